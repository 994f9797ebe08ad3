package com.rivanne.verification.check;

import com.rivanne.client.OrderState;
import com.rivanne.client.Report;
import com.rivanne.client.Request;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.TimeInForce;
import java.math.BigDecimal;
import java.util.Objects;

/** An order of the {@link ModelBook}. */
final class ModelOrder {
  final long orderId;
  // The new order or its latest replace.
  Request terms;

  long filledQuantity;
  OrderStatus status = OrderStatus.LIVE;
  private CancelCause cancelCause = CancelCause.NONE;

  /** The order's part in a fill. A passive order has none. */
  enum Liquidity {
    NONE,
    AGGRESSOR,
    AUCTION
  }

  ModelOrder(long orderId, Request terms) {
    this.orderId = orderId;
    this.terms = terms;
  }

  /** Returns the limit price, or 0 for a market order. */
  BigDecimal getPrice() {
    return Objects.requireNonNullElse(terms.price(), BigDecimal.ZERO)
        .setScale(Prices.DECIMAL_PLACES);
  }

  /** Returns whether the order can rest only in an auction. */
  boolean isAuctionOnly() {
    return terms.type() != OrderType.LIMIT || terms.timeInForce() != TimeInForce.DAY;
  }

  long getOpenQuantity() {
    return status == OrderStatus.LIVE ? terms.quantity() - filledQuantity : 0;
  }

  /** Returns the state without its day and time; see {@link DayCheck} and {@link TimeCheck}. */
  OrderState getState() {
    return new OrderState(
        terms.instrument(),
        orderId,
        status,
        Reason.NONE,
        filledQuantity,
        0,
        terms.side(),
        terms.price() == null ? null : getPrice(),
        getOpenQuantity(),
        null,
        cancelCause);
  }

  Report reportTerms(ReportKind kind, long epoch) {
    return createReport(kind, epoch, getPrice(), terms.quantity(), 0, Liquidity.NONE);
  }

  Report cancelRemainder(long epoch, CancelCause cause) {
    cancelCause = cause;
    long removedQuantity = getOpenQuantity();
    status = OrderStatus.CANCELLED;
    return createReport(
        ReportKind.CANCELLED, epoch, getPrice(), removedQuantity, 0, Liquidity.NONE);
  }

  Report applyFill(
      long epoch, BigDecimal price, long quantity, long fillSequence, Liquidity liquidity) {
    filledQuantity += quantity;
    if (getOpenQuantity() == 0) {
      status = OrderStatus.FILLED;
    }
    return createReport(ReportKind.FILL, epoch, price, quantity, fillSequence, liquidity);
  }

  private Report createReport(
      ReportKind kind,
      long epoch,
      BigDecimal price,
      long quantity,
      long fillSequence,
      Liquidity liquidity) {
    return new Report(
        kind,
        epoch,
        terms.firm(),
        terms.instrument(),
        orderId,
        terms.clientOrderId(),
        terms.side(),
        price,
        quantity,
        getOpenQuantity(),
        fillSequence,
        liquidity == Liquidity.AGGRESSOR,
        cancelCause,
        null,
        liquidity == Liquidity.AUCTION);
  }
}
