package com.rivanne.protocol;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * What a firm uses of its credit limits on the open day, on one shard or summed over several. All
 * values are in units of 0.0001.
 *
 * @param gross bought, plus sold, plus open orders
 * @param netLong bought, less sold, plus open buys
 * @param netShort sold, less bought, plus open sells
 * @param maxGross the limit of {@code gross}, or 0 if it has none
 * @param maxNet the limit of both net values, or 0 if they have none
 */
public record FirmExposure(long gross, long netLong, long netShort, long maxGross, long maxNet) {
  /** The highest magnitude of an exposure. It exceeds every limit, and higher sums stop at it. */
  public static final long SATURATED = 1L << 60;

  /** Of a firm without a limit, whose exposure is not measured. */
  public static final FirmExposure UNLIMITED = new FirmExposure(0, 0, 0, 0, 0);

  public static FirmExposure readFrom(ByteReader reader) {
    return new FirmExposure(
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeSignedVarLong(gross);
    writer.writeSignedVarLong(netLong);
    writer.writeSignedVarLong(netShort);
    writer.writeVarLong(maxGross);
    writer.writeVarLong(maxNet);
  }

  public boolean isLimited() {
    return maxGross != 0 || maxNet != 0;
  }

  /** Returns the value that {@code maxNet} limits. */
  public long getNet() {
    return Math.max(netLong, netShort);
  }

  /** Returns the higher of the shares of the two limits that are in use, in percent. */
  public double getUsedPercent() {
    return Math.max(
        maxGross == 0 ? 0 : 100.0 * gross / maxGross, maxNet == 0 ? 0 : 100.0 * getNet() / maxNet);
  }

  /** Adds the exposure on another shard. Where the two shards' limits differ, the lower counts. */
  public FirmExposure addShard(FirmExposure other) {
    return new FirmExposure(
        addSaturated(gross, other.gross),
        addSaturated(netLong, other.netLong),
        addSaturated(netShort, other.netShort),
        selectLowerLimit(maxGross, other.maxGross),
        selectLowerLimit(maxNet, other.maxNet));
  }

  private static long addSaturated(long first, long second) {
    return Math.max(-SATURATED, Math.min(SATURATED, first + second));
  }

  private static long selectLowerLimit(long first, long second) {
    return first == 0 || second == 0 ? first + second : Math.min(first, second);
  }
}
