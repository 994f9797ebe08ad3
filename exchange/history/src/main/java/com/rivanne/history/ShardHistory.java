package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.index.HashKey;
import com.rivanne.history.layout.HistoryLayout;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replication.HeapUsage;
import com.rivanne.replication.Replica;
import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.RetainedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one shard replica has decided: each request with its result, and each fill. Its
 * {@link EventRecorder} assigns report sequences, its {@link RequestIndex} detects duplicates, and
 * its {@link HistoryReader} serves reports, queries and the operator.
 *
 * <p>Owned by the shard's event loop, which it never blocks. Callbacks run on that loop, possibly
 * during the call that takes them and never after {@link #stop}. The caller bounds the number of
 * queries and pages in flight.
 */
public final class ShardHistory {
  private static final int STATE_VERSION = 5;
  // Release 0.4.0 wrote it, with all bounds of each closed day in place of their changes.
  private static final int FIRST_PACKED_VERSION = 4;
  // Releases up to 0.3.0 wrote varint rows: in version 2 until enableVersion2, and then in 3.
  private static final int FIRST_STATE_VERSION = 2;

  private final int shard;
  private final HistoryLayout layout;
  private final Workers workers;
  private final EventLog log;
  private final HistoryKeys keys;
  private final SpanLog spans;
  private final IdSearches searches;
  private final DuplicateDetector duplicates;
  private final EventRecorder recorder;
  private final HistoryReader reader;
  private final HistoryDays days;
  private final RequestIndex requests;
  private long entryTimeUs;

  private ShardHistory(
      Replica replica,
      Executor loop,
      RetryCache retryCache,
      Directory directory,
      HistoryConfig config) {
    shard = replica.getGroupId();
    layout = config.layout();
    workers = new Workers(replica, loop);
    log = new EventLog(config, workers, directory);
    KeyIndex index = new KeyIndex(shard, layout, workers, directory);
    spans = new SpanLog(layout, workers, directory);
    keys = new HistoryKeys(log, index, new RisingIds(log, spans), config.getKeyBufferCapacity());
    searches = new IdSearches(config, workers, log, keys, retryCache);
    duplicates = new DuplicateDetector(shard, config, log, keys, searches);
    recorder = new EventRecorder(shard, layout, log, keys, duplicates);
    days = new HistoryDays(workers, log, keys, spans, duplicates, recorder);
    reader = new HistoryReader(shard, config, workers, log, keys, recorder, days);
    requests = new RequestIndex(config, workers, keys, searches, duplicates, days);
  }

  /** Switches to the cache of the event loop to which the shard has moved. */
  public void setRetryCache(RetryCache retryCache) {
    duplicates.setRetryCache(retryCache);
  }

  /**
   * Opens a history. Blocks, so call it on a worker.
   *
   * @param retryCache the cache that the histories of {@code loop} share
   * @param directory holds exactly the retained files of the snapshot
   * @param state what {@link #captureSnapshot} wrote, or null for an empty shard
   */
  public static ShardHistory restore(
      Replica replica,
      Executor loop,
      RetryCache retryCache,
      Directory directory,
      HistoryConfig config,
      @Nullable ByteReader state) {
    ShardHistory history = new ShardHistory(replica, loop, retryCache, directory, config);
    try {
      if (state != null) {
        history.restoreState(state);
      }
      history.recorder.verifyBlockCount();
      return history;
    } catch (RuntimeException e) {
      history.closeFiles();
      throw e;
    }
  }

  /** Resumes the merges and deletions that a restart interrupted. */
  public void start() {
    days.dropArchivedFiles();
    keys.getIndex().scheduleMerge();
  }

  public void stop() {
    workers.stop();
    duplicates.disableCaches();
  }

  /** Call on a worker after {@link #stop}, once the replica's workers are idle. */
  public void closeFiles() {
    log.closeFiles();
    keys.closeFiles();
    spans.closeFiles();
  }

  /** Captures a state whose bytes are a pure function of the applied log. */
  public CapturedSnapshot captureSnapshot() {
    log.submitCompleteBlocks();
    Consumer<ByteWriter> counters = recorder.captureState();
    byte[] openBlock = log.copyOpenBlock();
    Consumer<ByteWriter> highestIds = keys.getRisingIds().captureState();
    CapturedSnapshot indexSnapshot = keys.getIndex().captureSnapshot();
    Consumer<ByteWriter> dayEnds = days.captureState();
    boolean hasVersion2 = days.isIdReuseEnabled();
    long timeUs = recorder.getTimeUs();
    List<String> obsolete = new ArrayList<>(days.takeObsoleteFileNames());
    return state -> {
      state.writeByte(STATE_VERSION);
      layout.writeTo(state);
      state.writeBoolean(hasVersion2);
      counters.accept(state);
      if (hasVersion2) {
        state.writeVarLong(timeUs);
      }
      dayEnds.accept(state);
      state.writeByteArray(openBlock);
      highestIds.accept(state);
      CapturedSnapshot.Files indexFiles = indexSnapshot.writeTo(state);
      List<RetainedFile> retained = new ArrayList<>(log.syncFiles());
      retained.addAll(spans.syncFiles());
      retained.addAll(indexFiles.retained());
      obsolete.addAll(indexFiles.obsolete());
      return new CapturedSnapshot.Files(retained, obsolete);
    };
  }

  /** Starts to record as cluster version 2 does. Idempotent. */
  public void enableVersion2() {
    log.raiseBlockVersion(EventFormat.PACKED_VERSION);
    if (!days.isIdReuseEnabled()) {
      days.enableIdReuse();
      keys.getRisingIds().enableOmission();
      keys.getIndex().enableOmission();
    }
  }

  /** Starts to follow the rules of cluster version 4, which no snapshot records. Idempotent. */
  public void enableVersion4() {
    duplicates.enableSendDayCheck();
  }

  /**
   * Starts to write the blocks and spans of cluster version 5, which no snapshot records.
   * Idempotent.
   */
  public void enableVersion5() {
    log.raiseBlockVersion(EventFormat.MASKED_VERSION);
    keys.enableVersion5();
  }

  /**
   * Starts to write the blocks and index files of cluster version 6, which no snapshot records.
   * Idempotent.
   */
  public void enableVersion6() {
    log.raiseBlockVersion(EventFormat.UUID_VERSION);
    keys.enableVersion6();
  }

  /** Gives the index its secret, unless it has one. Cluster version 4. */
  public void setHashKey(HashKey key) {
    if (keys.getHasher().getKey() == null) {
      keys.getIndex().setHashKey(key, getLastSequence() == 0 ? 0 : log.getOpenBlockNumber() + 1);
      // Discards the searches and cached uses under the earlier hashes.
      duplicates.setDayEnds(days.getDayEnds());
    }
  }

  /** Returns the shard's secret, which the log has had since cluster version 4, or null. */
  public @Nullable HashKey getHashKey() {
    return keys.getHasher().getKey();
  }

  /** Writes the effect of {@link #setHashKey}, which {@link #captureSnapshot} omits. */
  public void writeHashKey(ByteWriter state) {
    keys.getIndex().writeHashKey(state);
  }

  public void restoreHashKey(ByteReader state) {
    keys.getIndex().restoreHashKey(state);
  }

  /** Leaves out the caches that the event loop's {@link RetryCache} counts. */
  public HeapUsage estimateHeapUsage() {
    long cacheBytes =
        log.estimateHeapBytes()
            + spans.estimateHeapBytes()
            + duplicates.getRecentResults().estimateHeapBytes();
    long dayBytes = days.estimateHeapBytes() + recorder.getBusts().estimateHeapBytes();
    // A snapshot shares these, but its buffer grows by copying.
    return new HeapUsage(cacheBytes, dayBytes, 0, 3 * dayBytes, dayBytes)
        .addUsage(keys.estimateHeapUsage());
  }

  /** Takes a step towards the limit of {@link RetryCache#setMaxBytes}. Call it periodically. */
  public void trimCaches() {
    duplicates.trimCaches();
  }

  public HistoryLayout getLayout() {
    return layout;
  }

  public EventRecorder getRecorder() {
    return recorder;
  }

  public RequestIndex getRequests() {
    return requests;
  }

  public HistoryReader getReader() {
    return reader;
  }

  public HistoryDays getDays() {
    return days;
  }

  /** Returns the highest sequence assigned, or 0. A rejection takes one but has no report. */
  public long getLastSequence() {
    return recorder.getLastSequence();
  }

  public int getShard() {
    return shard;
  }

  public long getFillCount() {
    return recorder.getFillCount();
  }

  public long getEpoch() {
    return recorder.getEpoch();
  }

  /**
   * Skips every report sequence that lost log entries could have been given. That takes one gap for
   * each round of recovery, since the lost entries may include the gaps of earlier rounds.
   */
  public void skipSequences(long recoveryRound) {
    recorder.skipSequences(recoveryRound);
  }

  /** Sets the epoch of later events. It starts at 1 and never falls. */
  public void setEpoch(long openEpoch) {
    recorder.setEpoch(openEpoch);
  }

  /** Returns the time of the next event, in microseconds since 1970 UTC, or 0 if none is set. */
  public long getTimeUs() {
    return recorder.getTimeUs();
  }

  /** Sets the time of later events, unless it is later already. Needs {@link #enableVersion2}. */
  public void advanceTime(long timeUs) {
    entryTimeUs = timeUs;
    recorder.advanceTime(timeUs);
  }

  /**
   * Returns the argument of the last {@link #advanceTime}, which unlike the shard's time can fall.
   */
  public long getEntryTimeUs() {
    return entryTimeUs;
  }

  public void resetTime(long timeUs) {
    recorder.resetTime(timeUs);
  }

  /** Returns whether the entry must be suspended until background writes have caught up. */
  public boolean suspendIfBacklogged() {
    boolean backlogged = keys.isBacklogged();
    if (backlogged) {
      workers.suspendApply();
    }
    return backlogged;
  }

  /** Has an entry that the caller now suspends offered again by the loop's next iteration. */
  public void yieldApply() {
    workers.yieldApply();
  }

  /** Returns whether an entry has yielded since the last call, and so may continue at once. */
  public boolean takeYield() {
    return workers.takeYield();
  }

  /** Sets the sink that gets each later report while its event is recorded. */
  public void setLiveSink(@Nullable ReportSink sink) {
    setLiveTarget(sink == null ? null : ReportTarget.adaptSink(sink));
  }

  /** As {@link #setLiveSink}, without decoding the reports. */
  public void setLiveTarget(@Nullable ReportTarget target) {
    recorder.setLiveReports(
        target == null ? null : new ReportGenerator(shard, target, getLastSequence()));
  }

  /** Runs {@code task} in a later iteration of the loop, unless the history has stopped. */
  public void runOnLoop(Runnable task) {
    workers.runOnLoop(task);
  }

  private void restoreState(ByteReader state) {
    int version = state.readByte();
    if (version < FIRST_STATE_VERSION || version > STATE_VERSION) {
      FileFormat.verifyVersion("snapshot", version, STATE_VERSION);
    }
    HistoryLayout storedLayout = HistoryLayout.readFrom(state);
    if (!storedLayout.equals(layout)) {
      throw new IllegalStateException(
          "snapshot has " + storedLayout + ", but the node is configured with " + layout);
    }
    boolean packed = version >= FIRST_PACKED_VERSION;
    boolean hasVersion2 = packed ? state.readBoolean() : version > FIRST_STATE_VERSION;
    recorder.restoreState(state);
    if (hasVersion2) {
      recorder.resetTime(state.readVarLong());
    }
    days.restoreState(state, hasVersion2);
    log.restoreOpenBlock(state.readByteArray());
    keys.getRisingIds().restoreState(state, hasVersion2, packed);
    if (hasVersion2) {
      keys.getIndex().enableOmission();
      log.raiseBlockVersion(EventFormat.PACKED_VERSION);
    }
    keys.getIndex().restoreState(state, packed);
  }
}
