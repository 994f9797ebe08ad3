package com.rivanne.matching;

import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.TimeInForce;

/**
 * One instrument's phase and reference prices in {@link NaiveVenue}. Auctions end without chance.
 */
final class NaiveMarket {
  final long tickSize;
  boolean halted;
  boolean closed;
  AuctionType auction;
  long auctionNumber;
  // The seals until the auction ends, or 0 if it waits for a command.
  long remainingSealCount;
  boolean extensible;
  VolatilityRanges ranges;
  long referencePrice = Prices.NONE;
  long staticPrice = Prices.NONE;

  NaiveMarket(long tickSize) {
    this.tickSize = tickSize;
  }

  void setReferences(long price) {
    if (price != Prices.NONE) {
      referencePrice = Math.round((double) price / tickSize) * tickSize;
      staticPrice = referencePrice;
    }
  }

  void startAuction(AuctionType type) {
    if (type != auction) {
      auctionNumber++;
      auction = type;
      closed = false;
      remainingSealCount = 0;
    } else if (halted) {
      remainingSealCount = 0;
    }
    halted = false;
  }

  /** An auction with an end has at least 50 whole epochs after a halt. */
  void setHalted(boolean value) {
    if (halted && remainingSealCount > 0) {
      remainingSealCount = Math.max(remainingSealCount, 51);
    }
    halted = value;
  }

  void startTimer(boolean mayExtend) {
    remainingSealCount = ranges.durationEpochs() + 1L;
    extensible = mayExtend;
  }

  /** Returns whether the auction is due. */
  boolean countSeal() {
    if (remainingSealCount > 0 && halted) {
      remainingSealCount = Math.max(remainingSealCount, 51);
      return false;
    }
    return remainingSealCount > 0 && --remainingSealCount == 0;
  }

  Reason checkPhase(OrderRequest request) {
    if (halted || closed) {
      return halted ? Reason.INSTRUMENT_HALTED : Reason.MARKET_CLOSED;
    }
    return acceptsTimeInForce(request) && (auction == null || !request.isPostOnly())
        ? Reason.NONE
        : Reason.NOT_ALLOWED_IN_PHASE;
  }

  boolean acceptsTimeInForce(OrderRequest terms) {
    TimeInForce timeInForce = terms.getTimeInForce();
    if (auction == null) {
      return timeInForce != TimeInForce.AT_OPEN && timeInForce != TimeInForce.AT_CLOSE;
    }
    return timeInForce == TimeInForce.DAY
        || (timeInForce == TimeInForce.AT_OPEN && auction == AuctionType.OPENING)
        || (timeInForce == TimeInForce.AT_CLOSE && auction == AuctionType.CLOSING);
  }

  boolean isInRanges(long price) {
    return ranges == null
        || (isWithin(price, referencePrice, ranges.dynamicBasisPoints())
            && (ranges.staticBasisPoints() == 0
                || isWithin(price, staticPrice, ranges.staticBasisPoints())));
  }

  boolean needsExtension(long price) {
    return extensible
        && ranges != null
        && price != Prices.NONE
        && !isWithin(price, referencePrice, 2 * ranges.dynamicBasisPoints());
  }

  private static boolean isWithin(long price, long reference, int basisPoints) {
    return reference == Prices.NONE
        || Math.abs(price - reference) * 10_000 <= reference * basisPoints;
  }
}
