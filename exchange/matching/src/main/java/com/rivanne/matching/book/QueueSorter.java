package com.rivanne.matching.book;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Orders the queues of all books of a store. Wide books have nearly one for each order, so it sorts
 * primitive keys and reads no record twice.
 */
final class QueueSorter {
  private static final int RANK_BITS = 48;

  private QueueSorter() {}

  /** Returns the first order of each queue, by instrument and rank. */
  static int[] listSortedHeads(OrderStore orders) {
    int[] heads =
        IntStream.range(0, orders.getHandleLimit())
            .filter(order -> orders.isLive(order) && orders.getPrevious(order) == OrderStore.NONE)
            .toArray();
    long[] keys = Arrays.stream(heads).mapToLong(head -> getKey(orders, head)).toArray();
    long[] sortedKeys = keys.clone();
    Arrays.sort(sortedKeys);
    int[] sortedHeads = new int[heads.length];
    for (int index = 0; index < heads.length; index++) {
      sortedHeads[Arrays.binarySearch(sortedKeys, keys[index])] = heads[index];
    }
    return sortedHeads;
  }

  /** Joins an instrument ID of 16 bits and a signed rank, so that signed keys keep their order. */
  private static long getKey(OrderStore orders, int head) {
    long signedInstrumentId = (long) orders.getInstrumentId(head) + Short.MIN_VALUE;
    return (signedInstrumentId << RANK_BITS) + orders.getRank(head) + (1L << (RANK_BITS - 1));
  }
}
