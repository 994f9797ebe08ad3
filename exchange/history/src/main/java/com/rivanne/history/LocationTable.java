package com.rivanne.history;

import java.util.Arrays;

/**
 * Maps uniform, non-negative hashes to locations, by linear probing. It consists of many small
 * tables, so that growing one does not stall an event loop. Not thread-safe.
 */
final class LocationTable {
  static final long NO_LOCATION = -1;
  // On average, since a quarter to half of the slots are in use.
  static final int BYTES_PER_LOCATION = 48;

  private static final int PARTITION_BITS = 6;
  // The complement of the hash, so that a zeroed slot is empty, and then the location.
  private static final int SLOT_WORDS = 2;
  private static final int MIN_SLOT_COUNT = 16;

  private final long[][] partitions = new long[1 << PARTITION_BITS][];
  private final int[] counts = new int[partitions.length];

  LocationTable() {
    Arrays.setAll(partitions, _ -> new long[MIN_SLOT_COUNT * SLOT_WORDS]);
  }

  /** Reads the slot of {@code hash} into the CPU cache, and returns an arbitrary value. */
  long preloadSlot(long hash) {
    long[] slots = partitions[getPartition(hash)];
    return slots[getHomeSlot(slots, hash)];
  }

  long getLocation(long hash) {
    long[] slots = partitions[getPartition(hash)];
    int slot = findSlot(slots, hash);
    return slots[slot] == 0 ? NO_LOCATION : slots[slot + 1];
  }

  /** Replaces any earlier location of {@code hash}. */
  void setLocation(long hash, long location) {
    int partition = getPartition(hash);
    long[] slots = partitions[partition];
    int slot = findSlot(slots, hash);
    boolean isNew = slots[slot] == 0;
    slots[slot] = ~hash;
    slots[slot + 1] = location;
    if (isNew && ++counts[partition] * SLOT_WORDS > slots.length / 2) {
      partitions[partition] = copyToLargerArray(slots);
    }
  }

  private static long[] copyToLargerArray(long[] slots) {
    long[] grown = new long[2 * slots.length];
    for (int slot = 0; slot < slots.length; slot += SLOT_WORDS) {
      if (slots[slot] != 0) {
        int target = findSlot(grown, ~slots[slot]);
        grown[target] = slots[slot];
        grown[target + 1] = slots[slot + 1];
      }
    }
    return grown;
  }

  /** Returns the slot of {@code hash}, or else the empty one that it would take. */
  private static int findSlot(long[] slots, long hash) {
    int slot = getHomeSlot(slots, hash);
    while (slots[slot] != 0 && slots[slot] != ~hash) {
      slot = (slot + SLOT_WORDS) & (slots.length - 1);
    }
    return slot;
  }

  private static int getPartition(long hash) {
    return (int) hash & ((1 << PARTITION_BITS) - 1);
  }

  private static int getHomeSlot(long[] slots, long hash) {
    return (int) (hash >>> PARTITION_BITS) * SLOT_WORDS & (slots.length - 1);
  }
}
