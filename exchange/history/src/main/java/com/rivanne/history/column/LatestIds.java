package com.rivanne.history.column;

import java.util.Arrays;

/**
 * The latest numeric ID of each firm in a column of IDs, as far as a direct-mapped table keeps it.
 * The writer and the reader update it alike, so the stored form needs no flag for a hit.
 */
final class LatestIds {
  private static final int SLOT_COUNT_LOG2 = 9;
  private static final int HASH_FACTOR = 0x9E37_79B9;

  // The complement of each firm, so that a zeroed slot matches none.
  private final int[] firms = new int[1 << SLOT_COUNT_LOG2];
  // Meaningful only after a hit, so never cleared.
  private final long[] ids = new long[1 << SLOT_COUNT_LOG2];

  static int getSlot(int firm) {
    return (firm * HASH_FACTOR) >>> (Integer.SIZE - SLOT_COUNT_LOG2);
  }

  /** Returns 1 if the slot holds an ID of {@code firm}, or else 0. */
  int countHits(int slot, int firm) {
    return Integer.numberOfLeadingZeros(firms[slot] ^ ~firm) / Integer.SIZE;
  }

  long getId(int slot) {
    return ids[slot];
  }

  void setId(int slot, int firm, long id) {
    firms[slot] = ~firm;
    ids[slot] = id;
  }

  void clear() {
    Arrays.fill(firms, 0);
  }
}
