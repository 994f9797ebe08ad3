package com.rivanne.history;

import com.rivanne.codec.BitMixer;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;

/**
 * Client order IDs that are used, and whose orders have recently ended. The longer requests wait,
 * the more cancels name such an ID, and searching the history for each would make requests wait
 * still longer.
 *
 * <p>Two set-associative tables, for numeric and for text IDs, hold whole keys and evict the oldest
 * of a set. The shards of one event loop, which owns the cache, share it.
 */
final class EndedIdCache {
  private static final int WAY_COUNT = 4;
  // The first word of a key holds the owner, the firm and the instrument. The ID follows.
  private static final int INSTRUMENT_BITS = 16;
  private static final int FIRM_BITS = 20;
  private static final int NUMBER_KEY_WORDS = 2;
  private static final int TEXT_KEY_WORDS = 1 + ClientOrderId.TEXT_WORD_COUNT;
  // Pages are allocated on first use, so that an unused cache takes no memory.
  private static final int MAX_SETS_PER_PAGE = 1 << 16;
  private static final int INSERT_GROUP_SIZE = 32;
  private static final int NO_SET = -1;

  private final int setsPerPageLog2;
  private final int setsPerTable;
  // The pages of numeric IDs, and then those of text IDs. Sets are numbered across all of them.
  private final Page[] pages;
  // Insertions are made in groups, whose cache misses overlap.
  private final long[] pendingKeys = new long[INSERT_GROUP_SIZE * TEXT_KEY_WORDS];
  private final int[] pendingSets = new int[INSERT_GROUP_SIZE];
  private int pendingCount;

  // Only written, so that the compiler cannot remove the loads of insertPendingKeys.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  private record Page(long[] keys, byte[] insertCounts) {}

  /** Creates a cache for about {@code capacity} IDs of each kind. */
  EndedIdCache(int capacity) {
    int setCount = Math.max(1, capacity / WAY_COUNT);
    setsPerPageLog2 =
        Integer.numberOfTrailingZeros(Integer.highestOneBit(Math.min(setCount, MAX_SETS_PER_PAGE)));
    int pagesPerTable = setCount >> setsPerPageLog2;
    setsPerTable = pagesPerTable << setsPerPageLog2;
    pages = new Page[2 * pagesPerTable];
  }

  void addId(long ownerId, int firm, int instrumentId, ClientOrderId id) {
    int set = encodeNextKey(ownerId, firm, instrumentId, id);
    if (set == NO_SET) {
      return;
    }
    if (getPage(set) == null) {
      pages[set >> setsPerPageLog2] =
          new Page(
              new long[(WAY_COUNT * getKeyWords(set)) << setsPerPageLog2],
              new byte[1 << setsPerPageLog2]);
    }
    pendingSets[pendingCount++] = set;
    if (pendingCount == INSERT_GROUP_SIZE) {
      insertPendingKeys();
    }
  }

  /** Returns false if the ID is not cached, which says nothing about it. */
  boolean containsId(long ownerId, int firm, int instrumentId, ClientOrderId id) {
    insertPendingKeys();
    int set = encodeNextKey(ownerId, firm, instrumentId, id);
    if (set == NO_SET || getPage(set) == null) {
      return false;
    }
    int keyWords = getKeyWords(set);
    for (int way = 0; way < WAY_COUNT; way++) {
      int offset = getKeyOffset(set, way);
      if (Arrays.equals(getPage(set).keys(), offset, offset + keyWords, pendingKeys, 0, keyWords)) {
        return true;
      }
    }
    return false;
  }

  private void insertPendingKeys() {
    long sum = 0;
    for (int index = 0; index < pendingCount; index++) {
      int set = pendingSets[index];
      Page page = getPage(set);
      sum += page.insertCounts()[getIndexInPage(set)] + page.keys()[getKeyOffset(set, 1)];
    }
    loadSink = sum;
    for (int index = 0; index < pendingCount; index++) {
      int set = pendingSets[index];
      Page page = getPage(set);
      int offset = getKeyOffset(set, page.insertCounts()[getIndexInPage(set)]++ & (WAY_COUNT - 1));
      for (int word = 0; word < getKeyWords(set); word++) {
        page.keys()[offset + word] = pendingKeys[index * TEXT_KEY_WORDS + word];
      }
    }
    pendingCount = 0;
  }

  /** Writes a key after the pending ones, and returns its set, or NO_SET if it does not fit. */
  private int encodeNextKey(long ownerId, int firm, int instrumentId, ClientOrderId id) {
    if (firm >>> FIRM_BITS != 0 || instrumentId >>> INSTRUMENT_BITS != 0) {
      return NO_SET;
    }
    int offset = pendingCount * TEXT_KEY_WORDS;
    long firmAndInstrument = ((long) firm << INSTRUMENT_BITS) | instrumentId;
    pendingKeys[offset] = (ownerId << (FIRM_BITS + INSTRUMENT_BITS)) | firmAndInstrument;
    // The owner is left out, because it differs between two runs of one simulation.
    long hash = id.computeHash(BitMixer.mixBits(firmAndInstrument));
    int set = (int) Math.unsignedMultiplyHigh(hash, setsPerTable);
    if (id.isNumber()) {
      pendingKeys[offset + 1] = id.getNumber();
      return set;
    }
    id.copyTextWords(pendingKeys, offset + 1);
    return setsPerTable + set;
  }

  private Page getPage(int set) {
    return pages[set >> setsPerPageLog2];
  }

  private int getIndexInPage(int set) {
    return set & ((1 << setsPerPageLog2) - 1);
  }

  private int getKeyWords(int set) {
    return set < setsPerTable ? NUMBER_KEY_WORDS : TEXT_KEY_WORDS;
  }

  private int getKeyOffset(int set, int way) {
    return (getIndexInPage(set) * WAY_COUNT + way) * getKeyWords(set);
  }
}
