package com.rivanne.verification.event;

import com.rivanne.client.Request;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.math.BigDecimal;

/**
 * A halt or a closure of {@code instrument}, its opening auction with the reference price {@code
 * limit}, its price band around {@code limit}, a block of {@code firm}, or a {@code limit} on that
 * firm's order quantity, value or rate, or gross exposure.
 *
 * @param reason the result that it causes, which tells them apart
 */
public record Restriction(Reason reason, String instrument, int firm, long limit) {
  public static final int BAND_BASIS_POINTS = 20;

  public boolean startsAuction() {
    return reason == Reason.NOT_ALLOWED_IN_PHASE;
  }

  /** Returns whether this concerns an instrument, and so lets a replace reduce a quantity. */
  public boolean concernsInstrument() {
    return startsAuction()
        || reason == Reason.INSTRUMENT_HALTED
        || reason == Reason.MARKET_CLOSED
        || reason == Reason.PRICE_BAND;
  }

  /** Returns 1 if {@code price} is above this band, -1 if it is below, and otherwise 0. */
  public int compareToBand(BigDecimal price) {
    long distance = Prices.toUnits(price) - limit;
    return Math.abs(distance) * 10_000 > limit * BAND_BASIS_POINTS ? Long.signum(distance) : 0;
  }

  public boolean forbidsRequest(Request request) {
    if (reason == Reason.PRICE_BAND) {
      return request.instrument().equals(instrument)
          && request.price() != null
          && compareToBand(request.price()) == (request.side() == Side.BUY ? 1 : -1);
    }
    if (concernsInstrument()) {
      boolean isImmediate =
          request.timeInForce() == TimeInForce.IOC || request.timeInForce() == TimeInForce.FOK;
      return request.instrument().equals(instrument)
          && (!startsAuction() || isImmediate || request.postOnly());
    }
    return request.firm() == firm
        && switch (reason) {
          case FIRM_BLOCKED -> true;
          case FIRM_QUANTITY_LIMIT -> request.quantity() > limit;
          case FIRM_VALUE_LIMIT ->
              request.price() != null
                  && Prices.toUnits(request.price()) * request.quantity() > limit;
          // Whatever else the firm has traded or holds only adds to its gross exposure.
          case CREDIT_LIMIT ->
              request.action() == Action.NEW
                  && request.price() != null
                  && Prices.toUnits(request.price()) * request.quantity() > limit;
          default -> false;
        };
  }

  /**
   * Also holds where the book decides: under a band or a credit limit, and for a market order under
   * a value limit.
   */
  public boolean mayForbidRequest(Request request) {
    return forbidsRequest(request)
        || (reason == Reason.PRICE_BAND && request.instrument().equals(instrument))
        || (reason == Reason.CREDIT_LIMIT && request.firm() == firm)
        || (reason == Reason.FIRM_VALUE_LIMIT
            && request.firm() == firm
            && request.type() == OrderType.MARKET);
  }
}
