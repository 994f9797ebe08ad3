package com.rivanne.client;

import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.Prices;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * What a firm uses of its credit limits on the open day, over all shards.
 *
 * @param grossExposure the value that it has bought and sold, plus that of its open orders
 * @param maxGrossExposure null without that limit
 * @param longExposure bought, less sold, plus open buys
 * @param shortExposure sold, less bought, plus open sells
 * @param maxNetExposure the limit of each of the two, or null
 */
public record CreditUsage(
    int firm,
    BigDecimal grossExposure,
    @Nullable BigDecimal maxGrossExposure,
    BigDecimal longExposure,
    BigDecimal shortExposure,
    @Nullable BigDecimal maxNetExposure) {
  /** Converts the answer to a {@code Query.forCredit}. */
  public static CreditUsage of(int firm, FirmExposure exposure) {
    return new CreditUsage(
        firm,
        Prices.toDecimal(exposure.gross()),
        exposure.maxGross() == 0 ? null : Prices.toDecimal(exposure.maxGross()),
        Prices.toDecimal(exposure.netLong()),
        Prices.toDecimal(exposure.netShort()),
        exposure.maxNet() == 0 ? null : Prices.toDecimal(exposure.maxNet()));
  }

  /** Returns the higher of the long and the short exposure. */
  public BigDecimal getNetExposure() {
    return longExposure.max(shortExposure);
  }

  /** Returns the higher of the shares of the two limits that are in use, with two decimals. */
  public BigDecimal getUsedPercent() {
    return computePercent(grossExposure, maxGrossExposure)
        .max(computePercent(getNetExposure(), maxNetExposure));
  }

  private static BigDecimal computePercent(BigDecimal exposure, @Nullable BigDecimal limit) {
    return limit == null
        ? BigDecimal.ZERO
        : exposure.movePointRight(2).divide(limit, 2, RoundingMode.DOWN);
  }
}
