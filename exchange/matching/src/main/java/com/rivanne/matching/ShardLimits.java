package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Limits;

/**
 * Bounds on the live state of a shard. They affect results, so they reach replicas through the log.
 *
 * @param maxOrders resting orders in all books of the shard
 * @param maxOrdersPerFirm resting orders of one firm in all books of the shard
 * @param maxStreams client streams whose send order is remembered
 */
public record ShardLimits(int maxOrders, int maxOrdersPerFirm, int maxStreams) {
  public static final ShardLimits DEFAULT = new ShardLimits(4_000_000, 1_000_000, 131_072);

  // This fraction of maxOrders is divided equally among the firms.
  private static final int RESERVE_DIVISOR = 8;

  // The quantities of this many orders cannot overflow a long.
  private static final long MAX_SUMMABLE_ORDERS = Long.MAX_VALUE / Limits.MAX_QUANTITY;

  public ShardLimits {
    if (maxOrders < 1 || maxOrders > MAX_SUMMABLE_ORDERS) {
      throw new IllegalArgumentException(
          "maxOrders " + maxOrders + " is outside 1.." + MAX_SUMMABLE_ORDERS);
    }
    if (maxOrdersPerFirm < 1 || maxStreams < 1) {
      throw new IllegalArgumentException(
          "maxOrdersPerFirm "
              + maxOrdersPerFirm
              + " and maxStreams "
              + maxStreams
              + " must be positive");
    }
  }

  /** Returns the count below which {@link #admitsOrder} holds even for a firm with every order. */
  int getUncontendedOrderCount() {
    return Math.min(maxOrdersPerFirm, maxOrders / 4);
  }

  /**
   * Returns whether a firm with {@code firmOrderCount} of the shard's {@code orderCount} resting
   * orders may add one. Beyond its reserved share, a firm may hold as many orders as the shared
   * capacity has left, so the largest firms are refused first.
   */
  boolean admitsOrder(int orderCount, int firmOrderCount, int firmCount) {
    int reservedPerFirm = maxOrders / RESERVE_DIVISOR / firmCount;
    int freeSharedCount = maxOrders - reservedPerFirm * firmCount - orderCount;
    return orderCount < maxOrders
        && firmOrderCount < maxOrdersPerFirm
        && (firmOrderCount < reservedPerFirm || firmOrderCount <= freeSharedCount);
  }

  static ShardLimits readFrom(ByteReader reader) {
    return new ShardLimits(reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(maxOrders);
    writer.writeVarInt(maxOrdersPerFirm);
    writer.writeVarInt(maxStreams);
  }
}
