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
  // A record's first word is the firm and the instrument of a request's own ID, or one of these.
  private static final long ORDER_KEY = -1;
  private static final long BLOCK_START = -2;
  // Its second word is the number, the complement of the text's offset, or the order's sequence.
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
  // The number of BLOCK_START records.
  private int blockStartCount;
  private final int[] counters = new int[GROUP_SIZE];
  private final ClientOrderId id = new ClientOrderId();

  // Only written, so that the compiler cannot remove the loads of preloadGroup.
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
    return log.isBacklogged() || index.isBacklogged();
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
    appendRecord(((long) firm << Integer.SIZE) | Integer.toUnsignedLong(instrumentId), value);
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
      appendRecord(ORDER_KEY, orderSequence);
    }
  }

  /**
   * Notes that the log has just opened a block.
   *
   * @param startsDay whether the caller starts the index's next table itself
   */
  void onBlockStart(boolean startsDay) {
    long block = log.getOpenBlockNumber();
    if (startsDay || risingIds.startsSpan(block)) {
      flushRecords(block - 1);
      risingIds.onBlockStart(block);
      if (!startsDay) {
        rotateFullTable(block);
      }
    } else {
      blockStartCount++;
      appendRecord(BLOCK_START, 0);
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

  private long storeText(ClientOrderId textId) {
    if (texts.length == 0) {
      texts = new long[records.length / RECORD_WORDS * TEXT_WORDS];
    }
    int offset = textWordCount;
    textId.copyTextWords(texts, offset);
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
    if (wordCount > 0) {
      flushRecords(log.getOpenBlockNumber());
    }
  }

  /** Empties the buffer, whose last record is of {@code lastBlock}. */
  private void flushRecords(long lastBlock) {
    long block = lastBlock - blockStartCount;
    for (int offset = 0; offset < wordCount; offset += GROUP_SIZE * RECORD_WORDS) {
      int endOffset = Math.min(wordCount, offset + GROUP_SIZE * RECORD_WORDS);
      preloadGroup(offset, endOffset);
      block = flushGroup(offset, endOffset, block);
    }
    wordCount = 0;
    textWordCount = 0;
    blockStartCount = 0;
  }

  private void preloadGroup(int firstOffset, int endOffset) {
    int count = 0;
    for (int offset = firstOffset; offset < endOffset; offset += RECORD_WORDS) {
      // The other records preload firm 0.
      int firm = Math.max(0, (int) (records[offset] >> Integer.SIZE));
      counters[count++] = FirmIdTable.getCounter(firm, (int) (records[offset + 1] >>> 63));
    }
    loadSink = risingIds.getHighestIds().preloadCounters(counters, count);
  }

  /** Returns the block of the last record. */
  private long flushGroup(int firstOffset, int endOffset, long firstBlock) {
    KeyHasher hasher = getHasher();
    long block = firstBlock;
    for (int offset = firstOffset; offset < endOffset; offset += RECORD_WORDS) {
      long scope = records[offset];
      long value = records[offset + 1];
      if (scope >= 0) {
        int firm = (int) (scope >>> Integer.SIZE);
        if (value > 0) {
          id.setNumber(value);
        } else {
          id.setTextWords(texts, (int) ~value);
        }
        if (!risingIds.addOwnId(firm, id, block)) {
          index.addEntry(hasher.hashRequestKey(firm, (int) scope, id), block);
        }
      } else if (scope == ORDER_KEY) {
        index.addEntry(hasher.hashOrderKey(value), block);
      } else {
        rotateFullTable(++block);
      }
    }
    return block;
  }

  private void rotateFullTable(long nextBlock) {
    if (index.isActiveTableFull(nextBlock)) {
      log.submitCompleteBlocks();
      index.rotateTable(nextBlock);
    }
  }
}
