package com.rivanne.load.traffic;

import static com.rivanne.load.traffic.RequestTable.KEY;
import static com.rivanne.load.traffic.RequestTable.NO_SLOT;

import java.util.BitSet;
import java.util.SplittableRandom;

/**
 * The orders that are believed to rest and that no cancel or replace names yet, as one bit for each
 * slot of a {@link RequestTable}. Owned by one event loop.
 */
final class RestingOrders {
  static final int RECENT_ORDER_COUNT = 256;

  private static final int WORD_SHIFT = 6;
  private static final int RECENT_CAPACITY = 4096;
  private static final int CANDIDATE_BLOCK_SIZE = 16;
  private static final int MAX_PROBES_PER_BLOCK = 256;
  private static final int MAX_SLOTS_PER_ORDER_IF_DENSE = 32;

  private final RequestTable table;
  private long[] bits;
  private int orderCount;

  // A stack that overwrites its oldest element. It also holds orders that have been removed since.
  private final int[] recentSlots = new int[RECENT_CAPACITY];
  private int recentTop;
  private int recentCount;

  // Drawn ahead in blocks, so that the cache misses of their records overlap.
  private final int[] candidateSlots = new int[CANDIDATE_BLOCK_SIZE + Long.SIZE];
  private int candidateCount;

  // Keeps the JIT compiler from removing the loads of prefetchOrders.
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  RestingOrders(RequestTable table) {
    this.table = table;
    bits = new long[table.getCapacity() / Long.SIZE];
  }

  int getOrderCount() {
    return orderCount;
  }

  /** Does nothing if {@code flag}, one of {@link Flags}, is 0. */
  void addOrder(int slot, int flag) {
    orderCount += flag & ~getBit(slot);
    bits[slot >>> WORD_SHIFT] |= (long) flag << slot;
    // The element above the top is always unused.
    recentSlots[getRecentIndex(-1)] = slot;
    recentTop += flag;
    recentCount = Math.min(recentCount + flag, RECENT_CAPACITY - 1);
  }

  /** See {@link RequestTable#prefetchRecords}. */
  void prefetchOrders(long[] keys, int keyCount) {
    long sum = 0;
    for (int index = 0; index < keyCount; index++) {
      sum += bits[((int) keys[index] >>> WORD_SHIFT) & (bits.length - 1)];
    }
    prefetchSink = sum;
  }

  /** Does nothing if the order is absent, or if {@code flag} is 0. */
  void removeOrder(int slot, int flag) {
    orderCount -= flag & getBit(slot);
    bits[slot >>> WORD_SHIFT] &= ~((long) flag << slot);
  }

  /** Draws one of the newest orders, or else any. Returns its slot, or {@code NO_SLOT}. */
  int drawRecentOrder(SplittableRandom random) {
    int slot = popRecentOrder(random);
    return slot != NO_SLOT ? slot : popCandidate(random);
  }

  /** Draws each order with equal probability or, if there are very few, one of the newest. */
  int drawAnyOrder(SplittableRandom random) {
    int slot = popCandidate(random);
    return slot != NO_SLOT ? slot : popRecentOrder(random);
  }

  /** Follows the records that {@link RequestTable#doubleCapacity} has moved. */
  void onCapacityDoubled() {
    BitSet formerSlots = BitSet.valueOf(bits);
    bits = new long[2 * bits.length];
    formerSlots.stream().map(this::getMovedSlot).forEach(this::setBit);
    for (int index = 0; index < RECENT_CAPACITY; index++) {
      recentSlots[index] = getMovedSlot(recentSlots[index]);
    }
    candidateCount = 0;
  }

  private int getMovedSlot(int formerSlot) {
    return table.isSet(formerSlot, KEY) ? formerSlot : formerSlot + table.getCapacity() / 2;
  }

  private int popRecentOrder(SplittableRandom random) {
    while (recentCount > 0) {
      int index = getRecentIndex(random.nextInt(Math.min(recentCount, RECENT_ORDER_COUNT)));
      int slot = recentSlots[index];
      recentSlots[index] = recentSlots[getRecentIndex(0)];
      recentTop--;
      recentCount--;
      if (getBit(slot) != 0) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  private int popCandidate(SplittableRandom random) {
    if (candidateCount == 0 && orderCount > 0) {
      drawCandidates(random);
    }
    while (candidateCount > 0) {
      int slot = candidateSlots[--candidateCount];
      if (getBit(slot) != 0) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  /** Probes random slots. In a sparse table, a probe takes all 64 slots of a word. */
  private void drawCandidates(SplittableRandom random) {
    boolean isDense = orderCount > table.getCapacity() / MAX_SLOTS_PER_ORDER_IF_DENSE;
    for (int probe = 0;
        probe < MAX_PROBES_PER_BLOCK && candidateCount < CANDIDATE_BLOCK_SIZE;
        probe++) {
      int slot = table.getSlot(random.nextInt());
      if (isDense) {
        candidateSlots[candidateCount] = slot;
        candidateCount += getBit(slot);
      } else {
        for (long word = bits[slot >>> WORD_SHIFT]; word != 0; word &= word - 1) {
          candidateSlots[candidateCount++] = (slot & -Long.SIZE) + Long.numberOfTrailingZeros(word);
        }
      }
    }
    for (int index = 0; index < candidateCount; index++) {
      table.prefetchRecord(candidateSlots[index]);
    }
  }

  private int getRecentIndex(int depth) {
    return (recentTop - depth) & (RECENT_CAPACITY - 1);
  }

  private int getBit(int slot) {
    return (int) (bits[slot >>> WORD_SHIFT] >>> slot) & 1;
  }

  private void setBit(int slot) {
    bits[slot >>> WORD_SHIFT] |= 1L << slot;
  }
}
