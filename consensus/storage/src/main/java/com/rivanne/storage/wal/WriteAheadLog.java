package com.rivanne.storage.wal;

import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.SyncRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The log that all Raft groups of a node share. Thread-safe.
 *
 * <p>Group commit has no timer: a batch is whatever was submitted during the previous write. A
 * failed write throws on the writer, which stops the node, and nothing is written or completed
 * afterwards.
 */
public final class WriteAheadLog implements AutoCloseable {
  // One batch for each sync bounds the log's rate. At 3M requests/s this allows syncs of 100 ms.
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final Executor writer;
  private final BatchWriter batchWriter;
  private final LiveSegments liveSegments;
  private final WalScrubber scrubber;
  private final AtomicBoolean replacementRequested = new AtomicBoolean();
  private final Queue<Submission> queuedSubmissions = new ConcurrentLinkedQueue<>();
  // A write task is scheduled or running exactly while this count is positive.
  private final AtomicInteger incompleteCount = new AtomicInteger();
  private final List<Submission> batchSubmissions = new ArrayList<>();
  private long lineageId;
  // Set before the first submission, which publishes it to the writer.
  private boolean isLineageBatchDue;

  private WriteAheadLog(
      Executor writer,
      SegmentFiles files,
      SegmentPool pool,
      BatchWriter batchWriter,
      LiveSegments liveSegments,
      long lineageId) {
    this.lineageId = lineageId;
    this.writer = writer;
    this.batchWriter = batchWriter;
    this.liveSegments = liveSegments;
    scrubber = new WalScrubber(files, pool, liveSegments, batchWriter, this::requestReplacement);
  }

  /**
   * Recovers the log in {@code directory}, or creates one. Blocks.
   *
   * @param writer serial worker with a thread of its own
   * @param background serial worker that pre-writes and deletes segments
   */
  public static RecoveredWal open(
      Directory directory, WalConfig config, Executor writer, Executor background) {
    SegmentFiles files = new SegmentFiles(directory);
    files.prepareForRecovery();
    WalRecovery recovery;
    String damage = null;
    try {
      recovery = WalRecovery.recoverLog(files, config);
    } catch (CorruptDataException e) {
      damage = e.getMessage();
      files.quarantineSegments();
      recovery = WalRecovery.recoverLog(files, config);
    }
    LiveSegments liveSegments = recovery.getLiveSegments();
    SegmentPool pool = new SegmentPool(files, config, background, recovery.getSpareSegments());
    BatchWriter batchWriter = new BatchWriter(files, pool, liveSegments, recovery.getTail());
    return new RecoveredWal(
        new WriteAheadLog(writer, files, pool, batchWriter, liveSegments, recovery.getLineageId()),
        recovery.getGroups(),
        recovery.getOwner(),
        damage);
  }

  /**
   * Notes every further batch in {@code record}. Call it before any submission.
   *
   * <p>A killed process can leave one unrecorded batch on another copy of the log, under the number
   * that this process uses first. That batch therefore holds only the lineage.
   *
   * @return the ID of the earlier processes' lineage if the log has all that they synced, and
   *     otherwise a new one
   */
  public long joinLineage(SyncRecord record) {
    long lastSequence = batchWriter.getTail().sequence() - 1;
    if (!record.isComplete(lineageId, lastSequence)) {
      lineageId = record.startLineage();
    }
    record.recordBatch(lastSequence);
    batchWriter.setSyncListener(record::recordBatch);
    isLineageBatchDue = true;
    WalAppender appender = createAppender(Runnable::run);
    appender.appendLineage(lineageId);
    appender.submitRecords(() -> {});
    return lineageId;
  }

  /** Creates the appender of one event loop, on which its completions run. */
  public WalAppender createAppender(Executor loop) {
    return new WalAppender(this, loop);
  }

  /**
   * Returns the groups that must snapshot and release entries to bring the log within its budget,
   * those that pin the oldest segment first. Does not block. A release is reflected by the time its
   * completion runs.
   */
  public List<Integer> getPinningGroups() {
    return liveSegments.getPinningGroups();
  }

  /**
   * Returns the groups that pin damaged segments or have not released their entries in time. Each
   * must append all its unreleased entries again and repeat its release, in one submission. Does
   * not block.
   */
  public List<Integer> getGroupsToRewrite() {
    return liveSegments.getGroupsToRewrite();
  }

  /**
   * Reads about {@code maxBytes} of the log from the device. After any damage, the log replaces all
   * its segments, for which it needs {@link #getGroupsToRewrite}. Blocks; call it from one worker.
   *
   * @return whether this has ended a pass over the log
   */
  public boolean scrubNextBatches(long maxBytes) {
    return scrubber.scrubNextBatches(maxBytes);
  }

  /**
   * Shrinks the budget while {@code spaceLow}, so that the log recycles segments and stops growing.
   */
  public void setSpaceLow(boolean spaceLow) {
    liveSegments.setSpaceLow(spaceLow);
  }

  /** Closes the active segment. The writer must be idle or stopped. */
  @Override
  public void close() {
    batchWriter.close();
  }

  void enqueueSubmission(Submission submission) {
    queuedSubmissions.add(submission);
    if (incompleteCount.getAndIncrement() == 0) {
      writer.execute(this::writeBatch);
    }
  }

  private void requestReplacement() {
    replacementRequested.set(true);
    enqueueSubmission(new Submission(new ByteWriter(), Runnable::run, () -> {}));
  }

  private void writeBatch() {
    int availableCount = isLineageBatchDue ? 1 : incompleteCount.get();
    isLineageBatchDue = false;
    while (batchSubmissions.size() < availableCount
        && batchWriter.getBatchBytes() < MAX_BATCH_BYTES) {
      Submission submission = queuedSubmissions.remove();
      batchWriter.addRecords(submission.records());
      batchSubmissions.add(submission);
    }
    batchWriter.commitBatch();
    if (replacementRequested.getAndSet(false)) {
      batchWriter.replaceSegments();
    }
    for (Submission submission : batchSubmissions) {
      submission.loop().execute(submission.completion());
    }
    int completedCount = batchSubmissions.size();
    batchSubmissions.clear();
    if (incompleteCount.addAndGet(-completedCount) > 0) {
      writer.execute(this::writeBatch);
    }
  }

  /** The writer reads {@code records} only before it passes {@code completion} to {@code loop}. */
  record Submission(ByteWriter records, Executor loop, Runnable completion) {}
}
