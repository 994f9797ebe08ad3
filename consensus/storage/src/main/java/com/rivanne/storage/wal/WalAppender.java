package com.rivanne.storage.wal;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * One event loop's access to the {@link WriteAheadLog}. Owned by that loop, and never blocks. A
 * group may switch to another appender once its records are submitted. Arrays are not copied and
 * must not change afterwards.
 */
public final class WalAppender {
  private static final byte[] NO_PAYLOAD = {};

  private final WriteAheadLog log;
  private final Executor loop;
  private List<WalRecord> records = new ArrayList<>();
  private long appendedBytes;
  private long syncedBytes;

  WalAppender(WriteAheadLog log, Executor loop) {
    this.log = log;
    this.loop = loop;
  }

  /**
   * Appends an entry, which replaces the group's entries at {@code index} and above. An entry that
   * leaves a gap, as the first after a snapshot may, replaces all of them.
   */
  public void appendEntry(int groupId, long index, long term, byte[] payload) {
    appendRecord(new WalRecord(WalRecord.Type.ENTRY, groupId, index, term, payload));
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
    long submittedBytes = appendedBytes;
    List<WalRecord> submittedRecords = records;
    records = new ArrayList<>();
    Runnable completion =
        () -> {
          syncedBytes = submittedBytes;
          onSynced.run();
        };
    log.enqueueSubmission(new WriteAheadLog.Submission(submittedRecords, loop, completion));
  }

  /** Returns the payload bytes that are not durable yet. The caller must bound them. */
  public long getUnsyncedBytes() {
    return appendedBytes - syncedBytes;
  }

  private void appendRecord(WalRecord record) {
    records.add(record);
    appendedBytes += record.payload().length;
  }
}
