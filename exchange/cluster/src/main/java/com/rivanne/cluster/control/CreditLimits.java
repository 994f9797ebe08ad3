package com.rivanne.cluster.control;

import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Prices;
import java.math.BigDecimal;

/**
 * The firms' credit limits as one shard has them, in units of 0.0001.
 *
 * @param maxGross 0 for a firm without that limit
 * @param maxNet 0 for a firm without that limit
 * @param shardCaps what a firm may add on one shard before the ledger has counted it, or 0 for the
 *     default
 * @param shardCount the cluster's, or 0 before the first limit is set
 */
public record CreditLimits(
    FirmValues maxGross, FirmValues maxNet, FirmValues shardCaps, int shardCount) {
  public static final CreditLimits NONE =
      new CreditLimits(FirmValues.EMPTY, FirmValues.EMPTY, FirmValues.EMPTY, 0);

  public static final long MAX_LIMIT = 100_000_000_000_000L * Prices.UNITS_PER_WHOLE;

  // By default the caps of all shards add up to the limit over this.
  private static final int DEFAULT_CAP_DIVISOR = 2;
  // The tolerances of all shards add up to at most the limit over this.
  private static final int TOLERANCE_DIVISOR = 64;

  public static CreditLimits readFrom(ByteReader reader) {
    return new CreditLimits(
        FirmValues.readFrom(reader),
        FirmValues.readFrom(reader),
        FirmValues.readFrom(reader),
        reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    maxGross.writeTo(writer);
    maxNet.writeTo(writer);
    shardCaps.writeTo(writer);
    writer.writeVarInt(shardCount);
  }

  public boolean isEmpty() {
    return maxGross.isEmpty() && maxNet.isEmpty();
  }

  public boolean hasSameValues(CreditLimits other) {
    return maxGross.hasSameValues(other.maxGross)
        && maxNet.hasSameValues(other.maxNet)
        && shardCaps.hasSameValues(other.shardCaps);
  }

  public FirmSet listLimitedFirms() {
    return maxGross.listFirms().union(maxNet.listFirms());
  }

  /** Returns the limit of an exposure of {@code ExposureRows}, whose first is the gross one. */
  public long getLimit(int firm, int exposure) {
    return (exposure == 0 ? maxGross : maxNet).getValue(firm);
  }

  /**
   * Returns the highest cap on each shard for {@code limit}, which is one of the firm's and not 0.
   * The ledger lowers it as the firm's remaining credit falls.
   */
  public long getShardCap(int firm, long limit) {
    long cap = shardCaps.getValue(firm);
    return cap == 0 ? getDefaultCap(limit) : Math.min(limit, cap);
  }

  /** Returns whether the caps of all shards are taken out of the remaining credit. */
  public boolean isHardLimit(int firm, long limit) {
    return shardCount == 1 || getShardCap(firm, limit) <= getDefaultCap(limit);
  }

  /**
   * Returns by how much an exposure on one shard may differ from what that shard has reported, for
   * a firm that is far from {@code limit}.
   */
  public long getShardTolerance(int firm, long limit) {
    return computeTolerance(getShardCap(firm, limit), limit);
  }

  /** With a {@code cap} above a third of {@code limit}, no firm is far from that limit. */
  public long computeTolerance(long cap, long limit) {
    return cap > limit / 3 ? 0 : Math.min(cap, limit / shardCount) / TOLERANCE_DIVISOR;
  }

  /** Returns the amount of money to which orders can raise an exposure with {@code limit}. */
  public BigDecimal computeBound(int firm, long limit) {
    return Prices.toDecimal(getShardCap(firm, limit))
        .multiply(BigDecimal.valueOf(isHardLimit(firm, limit) ? 0 : shardCount))
        .add(Prices.toDecimal(limit));
  }

  public CreditLimits withCommand(SetCreditLimits command) {
    return new CreditLimits(
        changeValues(maxGross, command.firms(), command.maxGross()),
        changeValues(maxNet, command.firms(), command.maxNet()),
        changeValues(shardCaps, command.firms(), command.shardCap()),
        command.shardCount());
  }

  private long getDefaultCap(long limit) {
    return limit / DEFAULT_CAP_DIVISOR / shardCount;
  }

  private static FirmValues changeValues(FirmValues values, FirmSet firms, long value) {
    return value == SetCreditLimits.UNCHANGED ? values : values.withValue(firms, value);
  }
}
