package com.rivanne.replication.disk;

import com.rivanne.raft.Entry;
import com.rivanne.raft.HardState;
import com.rivanne.raft.StoredState;
import com.rivanne.replication.delay.DelayWindow;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.replicationapi.DurationHistogram;
import com.rivanne.storage.Directory;
import com.rivanne.storage.wal.WalAppender;
import com.rivanne.storage.wal.WriteAheadLog;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * One event loop's writes to the write-ahead log, and what they show about the disk's health. The
 * writes of all groups in an iteration form one submission. Owned by the event loop.
 */
public final class LoopDisk {
  private static final long MAX_UNSYNCED_BYTES = 64L << 20;
  private static final int EXHAUSTED_RESERVE_DIVISOR = 4;
  private static final long SPACE_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private record Submission(long timeNs, int completionCount) {}

  private final EventLoop loop;
  private final WriteAheadLog log;
  private final WalAppender appender;
  private final DownloadSpace downloadSpace;
  private final long stallTimeoutNs;
  private final Queue<Submission> unsyncedSubmissions = new ArrayDeque<>();
  private final DurationHistogram syncDurations = new DurationHistogram();
  private final DelayWindow syncDelays = new DelayWindow();
  // Those of unsyncedSubmissions, and then those of the next submission.
  private final Queue<Runnable> completions = new ArrayDeque<>();
  private int submittedCompletionCount;
  private long usableBytes = Long.MAX_VALUE;
  private boolean spaceLow;
  private boolean reserveExhausted;
  private boolean memoryLow;
  private boolean stateNearHeapLimit;

  public LoopDisk(
      EventLoop loop, WriteAheadLog log, DownloadSpace downloadSpace, long stallTimeoutNs) {
    this.downloadSpace = downloadSpace;
    this.loop = loop;
    this.log = log;
    this.appender = log.createAppender(loop);
    this.stallTimeoutNs = stallTimeoutNs;
  }

  /** Polls the free space of {@code directory} on {@code worker} from now on. */
  public void monitorSpace(Directory directory, long minFreeBytes, Executor worker) {
    worker.execute(
        () -> {
          long downloadedBytes = downloadSpace.getWrittenBytes();
          long freeBytes = directory.getUsableBytes();
          downloadSpace.recordPoll(freeBytes, downloadedBytes);
          loop.execute(
              () -> {
                usableBytes = freeBytes;
                spaceLow = freeBytes < minFreeBytes;
                reserveExhausted = freeBytes < minFreeBytes / EXHAUSTED_RESERVE_DIVISOR;
                log.setSpaceLow(spaceLow);
                loop.schedule(
                    SPACE_POLL_INTERVAL_NS, () -> monitorSpace(directory, minFreeBytes, worker));
              });
        });
  }

  public void appendHardState(int groupId, HardState hardState, Runnable onSynced) {
    appender.appendHardState(groupId, WalCodec.encodeHardState(hardState));
    completions.add(onSynced);
  }

  public void appendEntries(int groupId, long firstIndex, List<Entry> entries, Runnable onSynced) {
    for (int offset = 0; offset < entries.size(); offset++) {
      Entry entry = entries.get(offset);
      appender.appendEntry(
          groupId,
          firstIndex + offset,
          entry.term(),
          entry.array(),
          entry.offset(),
          entry.length());
    }
    completions.add(onSynced);
  }

  /** Adds {@code commitIndex} to the next submission, without causing one. */
  public void appendCommitIndex(int groupId, long commitIndex) {
    appender.appendCommitIndex(groupId, commitIndex);
  }

  /** Discards a group's entries in favor of a durable snapshot. */
  public void resetLog(int groupId, long snapshotIndex, Runnable onSynced) {
    appender.appendReset(groupId, snapshotIndex);
    completions.add(onSynced);
  }

  /** Lets the log recycle the entries that a durable snapshot covers. */
  public void releaseEntries(int groupId, long throughIndex, Runnable onReleased) {
    // Reveals the loss of the snapshot, whichever entries remain.
    appender.appendSnapshotIndex(groupId, throughIndex);
    appender.releaseEntries(groupId, throughIndex);
    completions.add(onReleased);
  }

  /** Appends a group's stored entries again, so that their older copies pin no segment. */
  public void rewriteLog(int groupId, LogSuffix suffix, Runnable onSynced) {
    appendEntries(groupId, suffix.snapshotIndex() + 1, suffix.entries(), () -> {});
    releaseEntries(groupId, suffix.snapshotIndex(), onSynced);
  }

  /** Atomically replaces all records of a group with {@code state}, which has no entries. */
  public void replaceState(int groupId, StoredState state, Runnable onSynced) {
    appendHardState(groupId, state.hardState(), onSynced);
    resetLog(groupId, state.snapshotIndex(), () -> {});
    releaseEntries(groupId, state.snapshotIndex(), () -> {});
  }

  /** Runs {@code onSynced} once everything appended so far is durable. */
  public void runAfterSync(Runnable onSynced) {
    completions.add(onSynced);
  }

  /** Also submits records that cause no submission, so that they precede another loop's. */
  public void submitAllWrites() {
    completions.add(() -> {});
    submitWrites();
  }

  /** Hands everything appended since the last call to the log's writer. */
  public void submitWrites() {
    int completionCount = completions.size() - submittedCompletionCount;
    if (completionCount > 0) {
      unsyncedSubmissions.add(new Submission(loop.getTimeNs(), completionCount));
      submittedCompletionCount += completionCount;
      appender.submitRecords(this::completeSubmission);
    }
  }

  /** Returns the time from each submission to its completion on this loop. */
  public DurationHistogram getSyncDurations() {
    return syncDurations;
  }

  public long computeSyncDelayNs() {
    return syncDelays.computeMeanNs(loop.getTimeNs());
  }

  private void completeSubmission() {
    Submission submission = unsyncedSubmissions.remove();
    long nowNs = loop.getTimeNs();
    syncDurations.recordDuration(nowNs - submission.timeNs(), 1);
    syncDelays.recordDelay(nowNs, nowNs - submission.timeNs());
    for (int remainingCount = submission.completionCount(); remainingCount > 0; remainingCount--) {
      submittedCompletionCount--;
      completions.remove().run();
    }
  }

  /** Returns whether so many bytes await a sync that no more entries may be appended. */
  public boolean isCongested() {
    return appender.getUnsyncedBytes() > MAX_UNSYNCED_BYTES;
  }

  public DiskCondition getCondition() {
    if (spaceLow) {
      return DiskCondition.SPACE_LOW;
    }
    if (isStalled()) {
      return DiskCondition.STALLED;
    }
    return memoryLow ? DiskCondition.MEMORY_LOW : DiskCondition.HEALTHY;
  }

  /** Returns whether a write is overdue, whatever the free space. */
  public boolean isStalled() {
    Submission oldest = unsyncedSubmissions.peek();
    return oldest != null && loop.getTimeNs() - oldest.timeNs() > stallTimeoutNs;
  }

  public void setMemoryLow(boolean memoryLow) {
    this.memoryLow = memoryLow;
  }

  public boolean isStateNearHeapLimit() {
    return stateNearHeapLimit;
  }

  public void setStateNearHeapLimit(boolean stateNearHeapLimit) {
    this.stateNearHeapLimit = stateNearHeapLimit;
  }

  /** Returns whether so little space is left that only writes which a quorum needs may use it. */
  public boolean isReserveExhausted() {
    return reserveExhausted;
  }

  /** Returns the space that the downloads of all event loops share. */
  public DownloadSpace getDownloadSpace() {
    return downloadSpace;
  }

  /** Returns the free space at the last poll. */
  public long getUsableBytes() {
    return usableBytes;
  }
}
