package com.rivanne.protocol;

/**
 * The venue's order IDs. An ID is positive, and packs the order's shard with the report sequence of
 * its acceptance.
 */
public final class OrderIds {
  /** The order ID in a result that concerns no order. */
  public static final long NONE = 0;

  private static final int SHARD_BITS = 10;

  public static final int MAX_SHARD_COUNT = 1 << SHARD_BITS;

  private OrderIds() {}

  /** Returns the ID of the order that {@code shard} accepted at {@code reportSequence}, from 1. */
  public static long createOrderId(int shard, long reportSequence) {
    return (reportSequence << SHARD_BITS) | shard;
  }

  public static int getShard(long orderId) {
    return (int) (orderId & (MAX_SHARD_COUNT - 1));
  }

  public static long getReportSequence(long orderId) {
    return orderId >>> SHARD_BITS;
  }
}
