package com.rivanne.history;

import java.util.Arrays;

/**
 * Maps the low 32 bits of uniform hashes to locations, by linear probing. So a lookup can return
 * the location of another hash, which the caller must detect. It consists of many small tables, so
 * that growing one does not stall an event loop. Not thread-safe.
 */
final class LocationTable {
  static final long NO_LOCATION = -1;
  private static final int PARTITION_BITS = 6;

  /** A location must be below 2 to this power, less 1. */
  static final int LOCATION_BITS = Integer.SIZE + PARTITION_BITS;

  private static final long LOCATION_MASK = (1L << LOCATION_BITS) - 1;
  private static final int MIN_SLOT_COUNT = 16;

  // A slot has the tag of a hash, and below it the location plus 1, so that a zeroed slot is empty.
  private final long[][] partitions = new long[1 << PARTITION_BITS][];
  private final int[] counts = new int[partitions.length];
  private long grownByteCount;

  LocationTable() {
    Arrays.setAll(partitions, _ -> new long[MIN_SLOT_COUNT]);
  }

  /** Returns the heap beyond that of an empty table: 11 to 21 bytes for each location. */
  long getByteCount() {
    return grownByteCount;
  }

  /** Reads the slot of {@code hash} into the CPU cache, and returns an arbitrary value. */
  long preloadSlot(long hash) {
    long[] slots = partitions[getPartition(hash)];
    return slots[getTag(hash) & (slots.length - 1)];
  }

  long getLocation(long hash) {
    long[] slots = partitions[getPartition(hash)];
    return (slots[findSlot(slots, getTag(hash))] & LOCATION_MASK) - 1;
  }

  /** Replaces any earlier location of {@code hash}. */
  void setLocation(long hash, long location) {
    int partition = getPartition(hash);
    long[] slots = partitions[partition];
    int slot = findSlot(slots, getTag(hash));
    boolean isNew = slots[slot] == 0;
    slots[slot] = ((long) getTag(hash) << LOCATION_BITS) | (location + 1);
    if (isNew && ++counts[partition] > slots.length / 4 * 3) {
      partitions[partition] = copyToLargerArray(slots);
      grownByteCount += (long) slots.length * Long.BYTES;
    }
  }

  private static long[] copyToLargerArray(long[] slots) {
    long[] grown = new long[2 * slots.length];
    for (long word : slots) {
      if (word != 0) {
        grown[findSlot(grown, (int) (word >>> LOCATION_BITS))] = word;
      }
    }
    return grown;
  }

  /** Returns the slot of {@code tag}, or else the empty one that it would take. */
  private static int findSlot(long[] slots, int tag) {
    int slot = tag & (slots.length - 1);
    while (slots[slot] != 0 && slots[slot] >>> LOCATION_BITS != tag) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private static int getPartition(long hash) {
    return (int) hash & ((1 << PARTITION_BITS) - 1);
  }

  private static int getTag(long hash) {
    return (int) hash >>> PARTITION_BITS;
  }
}
