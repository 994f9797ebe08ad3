package com.rivanne.storage.wal;

import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.wal.WriteAheadLog.Submission;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * One event loop's access to the {@link WriteAheadLog}. Owned by that loop, and never blocks. A
 * group may switch to another appender once its records are submitted. Records are encoded at once,
 * so the caller keeps its arrays. A submission's buffer belongs to the writer until its completion,
 * and is then reused.
 */
public final class WalAppender {
  private static final byte[] NO_PAYLOAD = {};
  private static final int MAX_SPARE_BYTES = 4 << 20;

  private final WriteAheadLog log;
  private final Executor loop;
  private final Runnable completion = this::completeOldestSubmission;
  private final Queue<Submission> unsyncedSubmissions = new ArrayDeque<>();
  // One for each of unsyncedSubmissions.
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private final Deque<Submission> spareSubmissions = new ArrayDeque<>();
  private Submission openSubmission;
  private long submittedBytes;
  private long spareBytes;

  WalAppender(WriteAheadLog log, Executor loop) {
    this.log = log;
    this.loop = loop;
    openSubmission = takeSpareSubmission();
  }

  /**
   * Appends an entry, which replaces the group's entries at {@code index} and above. An entry that
   * leaves a gap, as the first after a snapshot may, replaces all of them.
   */
  public void appendEntry(int groupId, long index, long term, byte[] payload) {
    appendEntry(groupId, index, term, payload, 0, payload.length);
  }

  /** As above, with a payload of {@code length} bytes of {@code array} from {@code offset}. */
  public void appendEntry(
      int groupId, long index, long term, byte[] array, int offset, int length) {
    ByteWriter records = openSubmission.records();
    WalRecord.writeHeader(records, WalRecord.Type.ENTRY, groupId, index, term, length);
    records.writeBytes(array, offset, length);
  }

  /** Replaces the group's hard state, which is never recycled and pins no segment. */
  public void appendHardState(int groupId, byte[] hardState) {
    appendRecord(new WalRecord(WalRecord.Type.HARD_STATE, groupId, 0, 0, hardState));
  }

  /** Replaces the index of the group's durable snapshot, which is retained like the hard state. */
  public void appendSnapshotIndex(int groupId, long index) {
    appendRecord(new WalRecord(WalRecord.Type.SNAPSHOT_INDEX, groupId, index, 0, NO_PAYLOAD));
  }

  /**
   * Replaces the group's commit index, which is retained like the hard state. The entries through
   * {@code index} must be appended already.
   */
  public void appendCommitIndex(int groupId, long index) {
    appendRecord(new WalRecord(WalRecord.Type.COMMIT_INDEX, groupId, index, 0, NO_PAYLOAD));
  }

  /** Replaces the description of the log's owner, which is retained like a hard state. */
  public void appendOwner(String owner) {
    byte[] payload = owner.getBytes(StandardCharsets.UTF_8);
    appendRecord(new WalRecord(WalRecord.Type.OWNER, 0, 0, 0, payload));
  }

  void appendLineage(long lineageId) {
    appendRecord(new WalRecord(WalRecord.Type.LINEAGE, 0, lineageId, 0, NO_PAYLOAD));
  }

  /** Discards all of the group's entries in favor of the snapshot at {@code index}. */
  public void appendReset(int groupId, long index) {
    appendRecord(new WalRecord(WalRecord.Type.RESET, groupId, index, 0, NO_PAYLOAD));
  }

  /**
   * Lets the log recycle the group's entries and resets up to {@code throughIndex}, which a durable
   * snapshot must cover. Like an append, it takes effect with the next {@link #submitRecords}.
   */
  public void releaseEntries(int groupId, long throughIndex) {
    appendRecord(new WalRecord(WalRecord.Type.RELEASE, groupId, throughIndex, 0, NO_PAYLOAD));
  }

  /**
   * Hands the records appended since the last call to the writer. Recovery finds all of them or
   * none, and never finds them without all earlier submissions.
   *
   * @param onSynced runs on the loop, in submission order, once the records are durable; never runs
   *     after a failed write
   */
  public void submitRecords(Runnable onSynced) {
    submittedBytes += openSubmission.records().getLength();
    unsyncedSubmissions.add(openSubmission);
    callbacks.add(onSynced);
    Submission submission = openSubmission;
    openSubmission = takeSpareSubmission();
    log.enqueueSubmission(submission);
  }

  /** Returns the encoded bytes that are not durable yet. The caller must bound them. */
  public long getUnsyncedBytes() {
    return submittedBytes + openSubmission.records().getLength();
  }

  private void appendRecord(WalRecord record) {
    record.writeTo(openSubmission.records());
  }

  private Submission takeSpareSubmission() {
    if (spareSubmissions.isEmpty()) {
      return new Submission(new ByteWriter(), loop, completion);
    }
    Submission submission = spareSubmissions.removeLast();
    spareBytes -= submission.records().getArray().length;
    return submission;
  }

  private void completeOldestSubmission() {
    Submission submission = unsyncedSubmissions.remove();
    ByteWriter records = submission.records();
    submittedBytes -= records.getLength();
    if (spareBytes + records.getArray().length <= MAX_SPARE_BYTES) {
      records.clear();
      spareBytes += records.getArray().length;
      spareSubmissions.addLast(submission);
    }
    callbacks.remove().run();
  }
}
