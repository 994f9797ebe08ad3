package com.rivanne.operator.control;

import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** An instrument's auction, prices and ranges, as commands and the HTTP API show them. */
public record MarketSummary(
    @Nullable String auctionType,
    @Nullable BigDecimal indicativePrice,
    @Nullable Long indicativeVolume,
    @Nullable Long surplus,
    @Nullable String surplusSide,
    @Nullable BigDecimal referencePrice,
    @Nullable BigDecimal openingPrice,
    @Nullable BigDecimal closingPrice,
    @Nullable String closingPriceSource,
    @Nullable BigDecimal dynamicPercent,
    @Nullable BigDecimal staticPercent) {
  static final MarketSummary EMPTY =
      new MarketSummary(null, null, null, null, null, null, null, null, null, null, null);

  static MarketSummary of(InstrumentStatus status) {
    InstrumentStatus.Auction auction = status.auction();
    AuctionIndication indication = auction == null ? AuctionIndication.EMPTY : auction.indication();
    ClosingPrice close = status.closingPrice();
    VolatilityRanges ranges = status.ranges();
    return new MarketSummary(
        auction == null ? null : auction.type().getLabel(),
        toPrice(indication.getPrice()),
        auction == null ? null : indication.getVolume(),
        auction == null ? null : indication.getSurplus(),
        Side.getLabelOrNull(indication.getSurplusSide()),
        toPrice(status.referencePrice()),
        toPrice(status.openingPrice()),
        close == null ? null : toPrice(close.price()),
        close == null ? null : close.source().getLabel(),
        ranges == null ? null : toPercent(ranges.dynamicBasisPoints()),
        ranges == null ? null : toPercent(ranges.staticBasisPoints()));
  }

  private static @Nullable BigDecimal toPrice(long price) {
    return price == Prices.NONE ? null : Prices.toDecimal(price);
  }

  private static @Nullable BigDecimal toPercent(int basisPoints) {
    return basisPoints == 0 ? null : BigDecimal.valueOf(basisPoints, 2);
  }
}
