package com.rivanne.history;

import com.rivanne.history.index.GrowingFilter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Proves that an ID within a counter's {@linkplain RisingIds unindexed range} is unused, however
 * old the IDs around it are. A firm has such IDs if it interleaves counters, restarts one or
 * changes its scheme, and each would need a {@link RisingIdSearch}. Owned by the shard's event
 * loop.
 *
 * <p>Once searches that found nothing have cost about as much as reading their counters' blocks, a
 * {@link RisingIdScan} does that on a worker. Those counters are then <em>tracked</em>: their later
 * streaks enter a filter too. Their unindexed IDs so cost what indexed ones do, a filter's bits and
 * a probe. No answer and no file depends on any of this.
 *
 * <p>The filters share the budget of {@link UnusedIdFilter}. They are dropped if they exceed its
 * reserve, when the days change, and after a minute without a lookup.
 */
final class RisingIdFilter {
  private static final long IDLE_TIMEOUT_US = TimeUnit.MINUTES.toMicros(1);
  // A scan reads so many blocks in the time of one search.
  private static final int BLOCKS_PER_SEARCH = 4;
  // Each scan also costs a task and a filter, so it takes 64 searches with the default sizes.
  private static final int CACHED_SEQUENCES_PER_MISS = 1024;
  private static final int SCAN_NUMBER_SHIFT = Byte.SIZE;
  private static final long STREAK_MASK = (1 << SCAN_NUMBER_SHIFT) - 1;

  private final HistoryConfig config;
  private final Workers workers;
  private final EventLog log;
  private final HistoryKeys keys;
  private MemoryBudget budget;
  private DayEnds dayEnds = DayEnds.NONE;
  private State state = new State();
  // Whether any counter is tracked, which saves each request a cache line.
  private boolean tracking;
  private long chargedBytes;
  private long timeUs;
  private long lastUseTimeUs;

  /** The keys of a complete scan, whose blocks start at {@code firstBlock}. */
  private record ScannedKeys(long firstBlock, GrowingFilter filter) {}

  /** All that {@link #disable} drops. A scan of an earlier state ends after its current slice. */
  private static final class State {
    final BitSet trackedCounters = new BitSet();
    // For each tracked counter, its highest own ID. The word has its position in scannedKeys plus
    // one, or 0, and below that a streak which is at least as long as that of RisingIds.
    final FirmIdTable highestIds = new FirmIdTable();
    final List<ScannedKeys> scannedKeys = new ArrayList<>();
    // The IDs of full streaks that followed the start of their counter's first scan.
    final GrowingFilter laterKeys = new GrowingFilter();
    long scannedBytes;
    long runningScanBytes;
    boolean scanning;

    // The searches since the start of the last scan, and the blocks that they covered.
    final BitSet missedCounters = new BitSet();
    long missCount;
    long firstMissedBlock = Long.MAX_VALUE;
    long lastMissedBlock;
  }

  RisingIdFilter(
      HistoryConfig config, Workers workers, EventLog log, HistoryKeys keys, MemoryBudget budget) {
    this.config = config;
    this.workers = workers;
    this.log = log;
    this.keys = keys;
    this.budget = budget;
  }

  /** Moves the filters' memory to the budget of another event loop. */
  void setBudget(MemoryBudget newBudget) {
    budget.addUsedBytes(-chargedBytes);
    budget = newBudget;
    budget.addUsedBytes(chargedBytes);
  }

  /** Must also follow a change of the index's hasher. */
  void setDayEnds(DayEnds value) {
    dayEnds = value;
    disable();
  }

  /** Sets the log's time. */
  void setTime(long newTimeUs) {
    timeUs = newTimeUs;
    if (tracking && timeUs - lastUseTimeUs > IDLE_TIMEOUT_US) {
      disable();
    }
  }

  /** Brings the budget up to date, and frees the filters if they exceed its reserve. */
  void trimFilters() {
    if (tracking) {
      setChargedBytes(
          state.scannedBytes
              + state.runningScanBytes
              + state.laterKeys.getByteCount()
              + state.highestIds.estimateHeapBytes());
      if (budget.isReserveExceeded()) {
        disable();
      }
    }
  }

  void disable() {
    state = new State();
    tracking = false;
    setChargedBytes(0);
  }

  /** Must follow each {@link HistoryKeys#addOwnId}. */
  void addOwnId(OrderRequest request) {
    if (tracking) {
      ClientOrderId id = request.getClientOrderId();
      int counter = FirmIdTable.getCounter(request.getFirm(), id);
      if (isTracked(counter) && updateStreak(counter, id) == RisingIds.LATER_STREAK_LENGTH) {
        long earlierBytes = state.laterKeys.getByteCount();
        state.laterKeys.addHash(
            hashKey(request.getFirm(), request.getInstrumentId(), id), dayEnds.getOpenDay());
        if (state.laterKeys.getByteCount() != earlierBytes) {
          trimFilters();
        }
      }
    }
  }

  /**
   * Returns true only if no block from {@code fromBlock} on has the key of {@code id} unindexed.
   */
  boolean excludesId(int firm, int instrumentId, ClientOrderId id, long fromBlock) {
    int counter = FirmIdTable.getCounter(firm, id);
    long firstBlock = Math.max(fromBlock, log.getFirstBlockNumber());
    if (!isScanned(counter, firstBlock)) {
      return false;
    }
    lastUseTimeUs = timeUs;
    long hash = hashKey(firm, instrumentId, id);
    int firstDay = dayEnds.getDayOfBlock(firstBlock);
    return !getScannedKeys(counter).filter().mightContain(hash, firstDay)
        && !state.laterKeys.mightContain(hash, firstDay);
  }

  /** Notes that a search from {@code fromBlock} on has not found an ID in its counter's range. */
  void recordMiss(int counter, long fromBlock) {
    long firstBlock = Math.max(fromBlock, log.getFirstBlockNumber());
    if (isScanned(counter, firstBlock)) {
      return;
    }
    lastUseTimeUs = timeUs;
    // The running scan will cover most counters that are tracked.
    if (state.scanning && isTracked(counter)) {
      return;
    }
    State missed = state;
    missed.missedCounters.set(counter);
    missed.firstMissedBlock = Math.min(missed.firstMissedBlock, firstBlock);
    missed.lastMissedBlock =
        Math.max(missed.lastMissedBlock, keys.getRisingIds().getLastUnindexedBlock(counter));
    long minMissCount =
        config.getCachedSequenceCount() / CACHED_SEQUENCES_PER_MISS
            + (missed.lastMissedBlock - missed.firstMissedBlock) / BLOCKS_PER_SEARCH;
    if (++missed.missCount > minMissCount && !missed.scanning && !budget.isExceeded()) {
      missed.scanning = true;
      // During a lookup, the latest keys may be missing from RisingIds.
      workers.runOnLoop(() -> startScan(missed));
    }
  }

  private void startScan(State scanState) {
    if (!scanState.equals(state)) {
      return;
    }
    RisingIds risingIds = keys.getRisingIds();
    int[] counters = state.missedCounters.stream().toArray();
    var scan =
        new RisingIdScan(keys.getHasher().getMemoryHasher(), dayEnds, state.firstMissedBlock);
    for (int counter : counters) {
      scan.addCounter(counter, risingIds.getLastUnindexedBlock(counter));
      state.trackedCounters.set(counter);
      state.highestIds.setId(counter, risingIds.getHighestIds().getId(counter));
      setStreak(counter, RisingIds.LATER_STREAK_LENGTH);
    }
    tracking = true;
    state.missedCounters.clear();
    state.missCount = 0;
    state.firstMissedBlock = Long.MAX_VALUE;
    state.lastMissedBlock = 0;
    continueScan(scanState, scan, counters);
  }

  private void continueScan(State scanState, RisingIdScan scan, int[] counters) {
    scanState.runningScanBytes = scan.getFilter().getByteCount();
    trimFilters();
    if (!scanState.equals(state)) {
      return;
    }
    long blockCount = Math.min(scan.getRemainingBlockCount(), config.maxWorkerScanBlockCount());
    if (blockCount > 0) {
      BlockRange blocks = log.captureRange(scan.getNextBlock(), blockCount);
      workers.runTask(
          workers.queryWorker,
          () -> scan.scanBlocks(blocks),
          () -> continueScan(scanState, scan, counters));
      return;
    }
    state.scannedKeys.add(new ScannedKeys(scan.getFirstBlock(), scan.getFilter()));
    for (int counter : counters) {
      long streak = state.highestIds.getWord(counter) & STREAK_MASK;
      state.highestIds.setWord(
          counter, (long) state.scannedKeys.size() << SCAN_NUMBER_SHIFT | streak);
    }
    state.scannedBytes += state.runningScanBytes;
    state.runningScanBytes = 0;
    state.scanning = false;
  }

  /** Returns the streak that ends with {@code id}, up to that of an unindexed ID. */
  private long updateStreak(int counter, ClientOrderId id) {
    long streak = 0;
    if (state.highestIds.isAbove(counter, id)) {
      state.highestIds.setId(counter, id);
      long earlierStreak = state.highestIds.getWord(counter) & STREAK_MASK;
      streak = Math.min(earlierStreak + 1, RisingIds.LATER_STREAK_LENGTH);
    }
    setStreak(counter, streak);
    return streak;
  }

  private void setStreak(int counter, long streak) {
    state.highestIds.setWord(counter, (state.highestIds.getWord(counter) & ~STREAK_MASK) | streak);
  }

  private boolean isTracked(int counter) {
    return counter != FirmIdTable.NO_COUNTER && state.trackedCounters.get(counter);
  }

  private boolean isScanned(int counter, long firstBlock) {
    return tracking
        && state.highestIds.getWord(counter) > STREAK_MASK
        && getScannedKeys(counter).firstBlock() <= firstBlock;
  }

  private ScannedKeys getScannedKeys(int counter) {
    return state.scannedKeys.get(
        (int) (state.highestIds.getWord(counter) >>> SCAN_NUMBER_SHIFT) - 1);
  }

  private long hashKey(int firm, int instrumentId, ClientOrderId id) {
    return keys.getHasher().getMemoryHasher().hashKey(firm, instrumentId, id);
  }

  private void setChargedBytes(long byteCount) {
    budget.addUsedBytes(byteCount - chargedBytes);
    chargedBytes = byteCount;
  }
}
