package com.rivanne.history;

import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.ClientOrderId;

/**
 * Buffers the keys that events mention, and adds them to {@link RisingIds} and the {@link KeyIndex}
 * in batches, in which cache misses overlap and a firm's row is loaded once. Each accessor flushes
 * the buffer first, so no answer and no stored byte depends on when it is flushed. Owned by the
 * shard's event loop.
 *
 * <p>The buffer holds 8,192 keys. It is flushed when it is full, at the end of a span, and before
 * any lookup or snapshot.
 */
final class HistoryKeys {
  // The rows and texts of a group stay in the L1 cache.
  private static final int GROUP_WORDS = 128 * KeyRecords.RECORD_WORDS;

  private final EventLog log;
  private final KeyIndex index;
  private final RisingIds risingIds;
  private final KeyRecords records;
  private final int[] blockStartOffsets = new int[Span.MAX_BLOCK_COUNT];
  private int blockStartCount;
  // False while no block has started since the last check that found no backlog.
  private boolean backlogCheckDue = true;

  // The records of one group that need an index entry.
  private final int[] indexedOffsets = new int[GROUP_WORDS / KeyRecords.RECORD_WORDS];

  HistoryKeys(EventLog log, KeyIndex index, RisingIds risingIds, int capacity) {
    this.log = log;
    this.index = index;
    this.risingIds = risingIds;
    records = new KeyRecords(capacity);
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
    if (startsDay || risingIds.startsSpan(block) || blockStartCount == blockStartOffsets.length) {
      flushRecords(block - 1);
      risingIds.onBlockStart(block);
      if (!startsDay) {
        rotateFullTable(block);
      }
    } else {
      blockStartOffsets[blockStartCount++] = records.getEndOffset();
    }
  }

  /** Reads the memory that the next requests will overwrite, and returns an arbitrary value. */
  long preloadBuffer(int requestCount) {
    return records.preloadEnd(requestCount);
  }

  private void flushIfFull() {
    if (records.isFull()) {
      flushRecords(log.getOpenBlockNumber());
    }
  }

  void flushIfAny() {
    if (records.getEndOffset() + blockStartCount > 0) {
      flushRecords(log.getOpenBlockNumber());
    }
  }

  /** Empties the buffer, whose last record is of {@code lastBlock}. */
  private void flushRecords(long lastBlock) {
    long block = lastBlock - blockStartCount;
    int offset = 0;
    for (int start = 0; start < blockStartCount; start++) {
      flushBlock(offset, blockStartOffsets[start], block);
      offset = blockStartOffsets[start];
      rotateFullTable(++block);
    }
    flushBlock(offset, records.getEndOffset(), block);
    records.clear();
    blockStartCount = 0;
  }

  private void flushBlock(int firstOffset, int endOffset, long block) {
    for (int offset = firstOffset; offset < endOffset; offset += GROUP_WORDS) {
      int groupEndOffset = Math.min(endOffset, offset + GROUP_WORDS);
      risingIds.getHighestIds().preloadRecords(records, offset, groupEndOffset);
      addIndexEntries(
          risingIds.addOwnIds(records, offset, groupEndOffset, block, indexedOffsets), block);
    }
  }

  private void addIndexEntries(int count, long block) {
    KeyHasher hasher = getHasher();
    long[] words = records.words;
    for (int position = 0; position < count; position++) {
      long scope = words[indexedOffsets[position]];
      long value = words[indexedOffsets[position] + 1];
      index.addEntry(
          value > 0
              ? hasher.hashNumericKey(scope, value)
              : hasher.hashTextKey(
                  scope,
                  records.texts,
                  KeyRecords.getTextOffset(value),
                  KeyRecords.getTextWordCount(value)),
          block);
    }
  }

  private void rotateFullTable(long nextBlock) {
    if (index.isActiveTableFull(nextBlock)) {
      log.submitCompleteBlocks();
      index.rotateTable(nextBlock);
    }
  }
}
