package com.rivanne.matching.book;

/**
 * Reads the orders of the next levels of a sweep into the CPU cache. The orders of one level are a
 * chain of dependent misses, so it follows the chains of many levels together. Not thread-safe.
 */
final class SweepPreloader {
  static final int MAX_LEVELS = 16;

  // Bounds the work for a level of which a sweep takes little.
  private static final int MAX_ORDERS_PER_LEVEL = 32;

  private final OrderStore orders;
  private final long[] queues = new long[MAX_LEVELS];
  private final int[] nextOrders = new int[MAX_LEVELS];

  SweepPreloader(OrderStore orders) {
    this.orders = orders;
  }

  /** Preloads the levels of {@code side} that {@code quantity} reaches down to {@code minRank}. */
  void preloadOrders(PriceLevels levels, int side, long minRank, long quantity) {
    int chainCount = levels.copyBestQueues(side, minRank, quantity, queues);
    for (int chain = 0; chain < chainCount; chain++) {
      nextOrders[chain] = OrderBook.getHead(queues[chain]);
    }
    // A single chain has no misses that could overlap.
    for (int depth = 0; depth < MAX_ORDERS_PER_LEVEL && chainCount > 1; depth++) {
      for (int chain = 0; chain < chainCount; chain++) {
        nextOrders[chain] = orders.getNext(nextOrders[chain]);
      }
      int keptCount = 0;
      for (int chain = 0; chain < chainCount; chain++) {
        int order = nextOrders[chain];
        nextOrders[keptCount] = order;
        keptCount += Integer.signum(order);
      }
      chainCount = keptCount;
    }
  }
}
