package com.rivanne.history;

import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.ClientOrderId;

/**
 * Buffers the keys that events mention, and adds them to {@link RisingIds} and the {@link KeyIndex}
 * in batches, in which cache misses overlap and a firm's row is loaded once. Each accessor flushes
 * the buffer first, so no answer and no stored byte depends on when it is flushed. Owned by the
 * shard's event loop.
 */
final class HistoryKeys {
  // A record is a KeyHasher scope, and then the ID's number, the complement of its text's offset, or
  // the order's sequence.
  private static final int RECORD_WORDS = 2;
  private static final int TEXT_WORDS = ClientOrderId.TEXT_WORD_COUNT;
  private static final int WORDS_PER_CACHE_LINE = 8;
  // The rows and texts of a group stay in the L1 cache.
  private static final int GROUP_SIZE = 128;

  private final EventLog log;
  private final KeyIndex index;
  private final RisingIds risingIds;
  private final long[] records;
  // Empty until an ID is text.
  private long[] texts = {};
  private int wordCount;
  private int textWordCount;
  private final int[] blockStartOffsets = new int[Span.MAX_BLOCK_COUNT];
  private int blockStartCount;
  // False while no block has started since the last check that found no backlog.
  private boolean backlogCheckDue = true;

  // For the records of one group, their counters and later the offsets of the indexed ones.
  private final int[] groupValues = new int[GROUP_SIZE];
  private final long[] textReferences = new long[GROUP_SIZE];
  private final ClientOrderId textId = new ClientOrderId();

  // Only written, so that the compiler cannot remove the loads of preloadRows.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  HistoryKeys(EventLog log, KeyIndex index, RisingIds risingIds, int capacity) {
    this.log = log;
    this.index = index;
    this.risingIds = risingIds;
    records = new long[RECORD_WORDS * capacity];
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
    long value = ownId.isNumber() ? ownId.getNumber() : storeText(ownId);
    appendRecord(KeyHasher.getScope(firm, instrumentId), value);
  }

  /** Notes an ID that a cancel in the open block has used up. */
  void addUsedUpId(int firm, int instrumentId, ClientOrderId usedId) {
    getRisingIds().addUsedUpId(firm, usedId);
    index.addEntry(
        getHasher().hashRequestKey(firm, instrumentId, usedId), log.getOpenBlockNumber());
  }

  /** Lists the open block under an order, unless a query reads that block anyway. */
  void addOrderKey(long orderSequence, long acceptanceBlock) {
    if (index.needsOrderEntry(acceptanceBlock, log.getOpenBlockNumber())) {
      appendRecord(KeyHasher.ORDER_SCOPE, orderSequence);
    }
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
      blockStartOffsets[blockStartCount++] = wordCount;
    }
  }

  /**
   * Reads the memory that the next {@code requestCount} requests will overwrite into the CPU cache,
   * and returns an arbitrary value. A store that misses it would stall the stores after it.
   */
  long preloadBuffer(int requestCount) {
    int expectedWordCount = RECORD_WORDS * (requestCount + requestCount / 4);
    return preloadWords(records, wordCount, expectedWordCount)
        + (textWordCount == 0 ? 0 : preloadWords(texts, textWordCount, TEXT_WORDS * requestCount));
  }

  /** Reads up to {@code count} words from {@code offset}, and returns an arbitrary value. */
  static long preloadWords(long[] words, int offset, int count) {
    int endOffset = Math.min(words.length, offset + count + WORDS_PER_CACHE_LINE);
    long sum = 0;
    for (int next = offset; next < endOffset; next += WORDS_PER_CACHE_LINE) {
      sum += words[next];
    }
    return sum;
  }

  private long storeText(ClientOrderId id) {
    if (texts.length == 0) {
      texts = new long[records.length / RECORD_WORDS * TEXT_WORDS];
    }
    int offset = textWordCount;
    id.copyTextWords(texts, offset);
    textWordCount = offset + TEXT_WORDS;
    return ~offset;
  }

  private void appendRecord(long scope, long value) {
    int offset = wordCount;
    records[offset] = scope;
    records[offset + 1] = value;
    wordCount = offset + RECORD_WORDS;
    if (wordCount == records.length) {
      flushRecords(log.getOpenBlockNumber());
    }
  }

  private void flushIfAny() {
    if (wordCount + blockStartCount > 0) {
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
    flushBlock(offset, wordCount, block);
    wordCount = 0;
    textWordCount = 0;
    blockStartCount = 0;
  }

  private void flushBlock(int firstOffset, int endOffset, long block) {
    for (int offset = firstOffset; offset < endOffset; offset += GROUP_SIZE * RECORD_WORDS) {
      int groupEndOffset = Math.min(endOffset, offset + GROUP_SIZE * RECORD_WORDS);
      preloadRows(offset, groupEndOffset);
      addIndexEntries(addOwnIds(offset, groupEndOffset, block), block);
    }
  }

  private void preloadRows(int firstOffset, int endOffset) {
    int count = 0;
    for (int offset = firstOffset; offset < endOffset; offset += RECORD_WORDS) {
      // An order's record preloads firm 0.
      int firm = Math.max(0, (int) (records[offset] >> Integer.SIZE));
      int kind = (int) (records[offset + 1] >>> (Long.SIZE - 1));
      groupValues[count++] = FirmIdTable.getCounter(firm, kind);
    }
    loadSink = risingIds.getHighestIds().preloadCounters(groupValues, count, textReferences);
  }

  /** Lists the offsets of the records that need an index entry, and returns their number. */
  private int addOwnIds(int firstOffset, int endOffset, long block) {
    int count = 0;
    for (int offset = firstOffset; offset < endOffset; offset += RECORD_WORDS) {
      int firm = (int) (records[offset] >> Integer.SIZE);
      long value = records[offset + 1];
      groupValues[count] = offset;
      if (firm < 0) {
        count++;
      } else if (value > 0) {
        count += risingIds.addOwnNumber(firm, value, block);
      } else {
        count += risingIds.addOwnText(firm, texts, (int) ~value, block);
      }
    }
    return count;
  }

  private void addIndexEntries(int count, long block) {
    KeyHasher hasher = getHasher();
    for (int position = 0; position < count; position++) {
      long scope = records[groupValues[position]];
      long value = records[groupValues[position] + 1];
      index.addEntry(
          value > 0
              ? hasher.hashNumericKey(scope, value)
              : hasher.hashTextKey(scope, textId.setTextWords(texts, (int) ~value)),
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
