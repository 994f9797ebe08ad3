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

  static ShardLimits readFrom(ByteReader reader) {
    return new ShardLimits(reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(maxOrders);
    writer.writeVarInt(maxOrdersPerFirm);
    writer.writeVarInt(maxStreams);
  }
}
