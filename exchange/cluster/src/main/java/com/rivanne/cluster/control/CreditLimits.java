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

  // By default the caps of all shards add up to this many limits. The journal's credit-limits.md
  // has the overshoot and the refusals of other values.
  private static final int DEFAULT_TOTAL_CAP_FACTOR = 4;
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

  /** Returns the cap on each shard for {@code limit}, which is one of the firm's and not 0. */
  public long getShardCap(int firm, long limit) {
    long cap = shardCaps.getValue(firm);
    return Math.min(
        limit, cap == 0 ? Math.ceilDiv(DEFAULT_TOTAL_CAP_FACTOR * limit, shardCount) : cap);
  }

  /**
   * Returns by how much an exposure on one shard may differ from what that shard has reported, for
   * a firm that is far from {@code limit}. With a cap above a third of the limit, no firm is.
   */
  public long getShardTolerance(int firm, long limit) {
    long cap = getShardCap(firm, limit);
    return cap > limit / 3 ? 0 : Math.min(cap, limit / shardCount) / TOLERANCE_DIVISOR;
  }

  /** Returns the amount of money to which orders can raise an exposure with {@code limit}. */
  public BigDecimal computeBound(int firm, long limit) {
    return Prices.toDecimal(getShardCap(firm, limit))
        .multiply(BigDecimal.valueOf(shardCount))
        .add(Prices.toDecimal(limit));
  }

  public CreditLimits withCommand(SetCreditLimits command) {
    return new CreditLimits(
        changeValues(maxGross, command.firms(), command.maxGross()),
        changeValues(maxNet, command.firms(), command.maxNet()),
        changeValues(shardCaps, command.firms(), command.shardCap()),
        command.shardCount());
  }

  private static FirmValues changeValues(FirmValues values, FirmSet firms, long value) {
    return value == SetCreditLimits.UNCHANGED ? values : values.withValue(firms, value);
  }
}
