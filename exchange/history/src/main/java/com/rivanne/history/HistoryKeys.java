package com.rivanne.history;

import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.replication.HeapUsage;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the keys that events mention, and adds them to {@link RisingIds} and the {@link KeyIndex}
 * in batches, in which cache misses overlap and a firm's row is loaded once. Each accessor flushes
 * the buffer first, so no answer and no stored byte depends on when it is flushed. Owned by the
 * shard's event loop.
 *
 * <p>The buffer holds 8,192 keys. It is flushed when it is full, at the end of a span, and before
 * any lookup or snapshot.
 *
 * <p>A hot leader lets another thread do most of a flush: see {@link #lendBuffer}. An accessor then
 * waits for that thread, or does the work itself if the thread has not started.
 */
final class HistoryKeys {
  // A buffer that is lent must hold the keys of several drafts.
  private static final int LENT_CAPACITY_FACTOR = 4;

  private final EventLog log;
  private final KeyIndex index;
  private final RisingIds risingIds;
  private final int capacity;
  private KeyBatch batch;
  // Those of the batch, which saves each request a load.
  private KeyRecords records;
  // False while no block has started since the last check that found no backlog.
  private boolean backlogCheckDue = true;

  // From lendBuffer until the buffer overflows, the batch that was last lent.
  private @Nullable KeyBatch lentBatch;
  // Set while another thread may own lentBatch and risingIds.
  private @Nullable LentFlush lentFlush;
  private boolean flushDeferred;

  /** The first step of a flush, which the first of its callers runs while the others wait. */
  private static final class LentFlush implements Runnable {
    private @Nullable Runnable update;

    LentFlush(Runnable update) {
      this.update = update;
    }

    @Override
    public synchronized void run() {
      if (update != null) {
        update.run();
        update = null;
      }
    }
  }

  HistoryKeys(EventLog log, KeyIndex index, RisingIds risingIds, int capacity) {
    this.log = log;
    this.index = index;
    this.risingIds = risingIds;
    this.capacity = capacity;
    batch = new KeyBatch(capacity);
    records = batch.records;
  }

  /** Returns the index, which lacks the keys that are added after this call. */
  KeyIndex getIndex() {
    flushIfAny();
    return index;
  }

  /** As {@link #getIndex}. */
  RisingIds getRisingIds() {
    flushIfAny();
    return risingIds;
  }

  /**
   * Copies each counter's highest ID, with no key deferred. Any thread may call the result once.
   */
  Supplier<FirmIdTable> captureHighestIds() {
    flushBuffer();
    return risingIds.getHighestIds().captureCopy();
  }

  /** Earlier keys and spans follow the earlier rules, whether or not they were flushed. */
  void enableVersion5() {
    flushBuffer();
    risingIds.enableVersion5();
  }

  /** As {@link #enableVersion5}. */
  void enableVersion6() {
    flushBuffer();
    index.enableVersion6();
  }

  /**
   * Returns a task that flushes the buffered keys, which any thread may run at any time, or none.
   * Nothing that an accessor has returned may be used afterwards.
   */
  Runnable lendBuffer() {
    log.markHot();
    finishLentFlush();
    KeyBatch lent = batch;
    boolean hasSpare = lentBatch != null && lentBatch.getCapacity() > capacity;
    setBatch(
        hasSpare
            ? Objects.requireNonNull(lentBatch)
            : new KeyBatch(LENT_CAPACITY_FACTOR * capacity));
    lent.finishBatch(log.getOpenBlockNumber());
    KeyHasher hasher = getHasher();
    lentBatch = lent;
    lentFlush = new LentFlush(() -> lent.updateRisingIds(risingIds, hasher));
    return lentFlush;
  }

  /**
   * While {@code deferred}, the accessors may lack the keys since the last {@link #lendBuffer}.
   * That suffices to look up an ID that is not among those.
   */
  void setFlushDeferred(boolean deferred) {
    flushDeferred = deferred;
  }

  /**
   * Captures the keys for another thread, until the next call. They include all that were added
   * before the last but one {@link #lendBuffer}, or before the last {@link #flushIfAny}. Returns
   * null while the index has entries under an earlier hash function.
   */
  @Nullable CapturedKeys captureKeys() {
    return index.findEarlierHasher(log.getFirstBlockNumber()) == null
        ? new CapturedKeys(
            getHasher(),
            index.captureFilters(),
            risingIds.getRangeCounters(),
            log,
            log.getFirstBlockNumber(),
            index.renewLease())
        : null;
  }

  KeyHasher getHasher() {
    return index.getHasher();
  }

  /** Returns whether the log's writer or the index's merges are too far behind. */
  boolean isBacklogged() {
    if (backlogCheckDue) {
      backlogCheckDue = log.isBacklogged() || index.isBacklogged();
    }
    return backlogCheckDue;
  }

  /** Runs on a worker once all others are idle, and discards the buffer. */
  void closeFiles() {
    index.closeFiles();
  }

  /** Returns the heap of the index's filters, with that of their next merge. */
  long estimateFilterBytes() {
    return index.estimateFilterBytes();
  }

  /** Flushes nothing. */
  HeapUsage estimateHeapUsage() {
    long bufferBytes =
        records.estimateHeapBytes()
            + (lentBatch == null ? 0 : lentBatch.records.estimateHeapBytes())
            + index.estimateTableBytes();
    long copyBytes = risingIds.sumTables(FirmIdTable::estimateCopyBytes);
    // The copy for a backup also covers the bounds that the next close adds.
    return new HeapUsage(
        bufferBytes,
        estimateFilterBytes() + risingIds.sumTables(FirmIdTable::estimateHeapBytes),
        0,
        2 * copyBytes,
        copyBytes);
  }

  /** Notes the ID that a request in the open block carries. */
  void addOwnId(int firm, int instrumentId, ClientOrderId ownId) {
    records.addId(firm, instrumentId, ownId);
    flushIfFull();
  }

  /** Notes an ID that a cancel in the open block has used up. */
  void addUsedUpId(int firm, int instrumentId, ClientOrderId usedId) {
    getRisingIds().addUsedUpId(firm, usedId);
    index.addEntry(
        getHasher().hashRequestKey(firm, instrumentId, usedId), log.getOpenBlockNumber());
  }

  /** Lists the open block under an order, unless a query reads that block anyway. */
  void addOrderKey(long orderSequence, long acceptanceBlock) {
    records.addOrderIf(
        orderSequence, index.needsOrderEntry(acceptanceBlock, log.getOpenBlockNumber()));
    flushIfFull();
  }

  /**
   * Notes that the log has just opened a block.
   *
   * @param startsDay whether the caller starts the index's next table itself
   */
  void onBlockStart(boolean startsDay) {
    long block = log.getOpenBlockNumber();
    backlogCheckDue = true;
    if (startsDay) {
      flushThrough(block - 1);
      if (risingIds.startsSpan(block)) {
        risingIds.storeSpan(risingIds.completeSpan(block));
      }
    } else if (!batch.startBlock()) {
      flushOverflow();
    } else if (lentBatch == null && risingIds.startsSpan(block)) {
      flushBuffer();
    }
  }

  /** Reads the memory that the next requests will overwrite, and returns an arbitrary value. */
  long preloadBuffer(int requestCount) {
    return records.preloadEnd(requestCount);
  }

  private void flushIfFull() {
    if (records.isFull()) {
      flushOverflow();
    }
  }

  void flushIfAny() {
    if (flushDeferred) {
      finishLentFlush();
    } else if (lentFlush != null || !batch.isEmpty()) {
      flushBuffer();
    }
  }

  private void flushBuffer() {
    flushThrough(log.getOpenBlockNumber());
  }

  /** A large buffer overflows only if it is no longer lent. */
  private void flushOverflow() {
    flushBuffer();
    if (lentBatch != null) {
      lentBatch = null;
      setBatch(new KeyBatch(capacity));
    }
  }

  /** Empties the buffer, whose last record is of {@code lastBlock}. */
  private void flushThrough(long lastBlock) {
    finishLentFlush();
    batch.finishBatch(lastBlock);
    batch.updateRisingIds(risingIds, getHasher());
    storeBatch(batch);
  }

  private void finishLentFlush() {
    if (lentFlush != null) {
      lentFlush.run();
      lentFlush = null;
      storeBatch(Objects.requireNonNull(lentBatch));
    }
  }

  private void storeBatch(KeyBatch updated) {
    updated.addIndexEntries(updated.getFirstBlock(), index);
    for (long block = updated.getFirstBlock() + 1; block <= updated.getLastBlock(); block++) {
      if (risingIds.startsSpan(block)) {
        risingIds.storeSpan(updated.removeSpan());
      }
      rotateFullTable(block);
      updated.addIndexEntries(block, index);
    }
    updated.clear();
  }

  private void setBatch(KeyBatch newBatch) {
    batch = newBatch;
    records = newBatch.records;
  }

  private void rotateFullTable(long nextBlock) {
    if (index.isActiveTableFull(nextBlock)) {
      log.submitCompleteBlocks();
      index.rotateTable(nextBlock);
    }
  }
}
