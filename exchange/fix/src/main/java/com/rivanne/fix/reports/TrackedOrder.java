package com.rivanne.fix.reports;

import com.rivanne.client.LiveOrder;
import com.rivanne.fix.message.RequestKey;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
import com.rivanne.protocol.wire.OrderDetails;
import com.rivanne.protocol.wire.QueryResult;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.LeavesQty;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.Symbol;

/** The terms and totals of an order, which every ExecutionReport repeats. Not thread-safe. */
public final class TrackedOrder {
  private static final int AVERAGE_PRICE_SCALE = 8;

  private final long orderId;
  private final int firm;
  private final String symbol;
  // Empty until the terms are known.
  private String clientOrderId = "";
  private Side side = Side.BUY;
  private long price;
  private long quantity;
  private long filledQuantity;
  // In units of 0.0001. It exceeds 64 bits if a large order sells far above its limit.
  private BigInteger filledValue = BigInteger.ZERO;
  private OrderStatus status = OrderStatus.LIVE;
  private CancelCause cancelCause = CancelCause.NONE;
  private @Nullable Instant acceptanceTime;

  TrackedOrder(long orderId, int firm, String symbol) {
    this.orderId = orderId;
    this.firm = firm;
    this.symbol = symbol;
  }

  public static TrackedOrder fromMatch(QueryResult.Match match, int firm, String symbol) {
    TrackedOrder order = new TrackedOrder(match.orderId(), firm, symbol);
    order.applyMatch(match);
    return order;
  }

  public static TrackedOrder fromUnfilled(LiveOrder live, RequestKey key) {
    TrackedOrder order = new TrackedOrder(live.orderId(), key.firm(), key.symbol());
    order.clientOrderId = live.clientOrderId();
    order.side = live.side();
    order.price = Prices.toUnits(live.price());
    order.quantity = live.quantity();
    order.acceptanceTime = live.time();
    return order;
  }

  public boolean hasTerms() {
    return !clientOrderId.isEmpty();
  }

  public String getClientOrderId() {
    return clientOrderId;
  }

  public long getOrderId() {
    return orderId;
  }

  public RequestKey getKey() {
    return new RequestKey(firm, symbol, clientOrderId);
  }

  public Side getSide() {
    return side;
  }

  /** Returns null if the order has no time, or no query or listing has given it. */
  @Nullable Instant getAcceptanceTime() {
    return acceptanceTime;
  }

  public TrackedOrder copyAcceptanceTime(TrackedOrder queried) {
    acceptanceTime = queried.acceptanceTime;
    return this;
  }

  public boolean isLive() {
    return status == OrderStatus.LIVE;
  }

  /** Each report of an order changes its status, its client order ID or its filled quantity. */
  public boolean hasSameState(TrackedOrder other) {
    return status == other.status
        && clientOrderId.equals(other.clientOrderId)
        && filledQuantity == other.filledQuantity;
  }

  void applyMatch(QueryResult.Match match) {
    OrderDetails details = Objects.requireNonNull(match.details());
    applyDetails(details);
    addRestingFills(match.filledQuantity());
    status = match.status();
    cancelCause = details.cancelCause();
    acceptanceTime = Timestamps.toInstant(Objects.requireNonNull(match.terms()).timeUs());
  }

  void applyDetails(OrderDetails details) {
    clientOrderId = details.clientOrderId();
    side = details.side();
    price = details.price();
    quantity = details.quantity();
    filledQuantity = details.filledQuantity();
    filledValue = details.filledValue();
  }

  /** Adds the fills that precede {@code report} but that {@link OrderDetails} omit. */
  void addFillsBefore(ExecutionReport report) {
    if (report.getKind() == ReportKind.CANCELLED || report.isFill()) {
      addRestingFills(quantity - report.getRemainingQuantity() - report.getQuantity());
    }
  }

  /** Call {@link #addFillsBefore} first. */
  void applyReport(ExecutionReport report) {
    if (report.isBust()) {
      return;
    }
    switch (report.getKind()) {
      case ACCEPTED, REPLACED -> {
        clientOrderId = report.getClientOrderId().toString();
        side = report.getSide();
        price = report.getPrice();
        quantity = report.getQuantity();
      }
      case CANCELLED -> cancelCause = report.getCancelCause();
      case FILL -> addFill(report.getPrice(), report.getQuantity());
    }
    if (report.getRemainingQuantity() == 0) {
      status = report.getKind() == ReportKind.FILL ? OrderStatus.FILLED : OrderStatus.CANCELLED;
    }
  }

  /** Sets OrderID and OrdStatus. */
  public void writeStatus(Message message) {
    message.setString(OrderID.FIELD, Long.toString(orderId));
    message.setChar(
        OrdStatus.FIELD,
        switch (status) {
          case LIVE -> filledQuantity == 0 ? OrdStatus.NEW : OrdStatus.PARTIALLY_FILLED;
          case FILLED -> OrdStatus.FILLED;
          case CANCELLED ->
              cancelCause == CancelCause.DAY_CLOSED ? OrdStatus.EXPIRED : OrdStatus.CANCELED;
          case REJECTED -> OrdStatus.REJECTED;
        });
  }

  /** Sets all fields of an ExecutionReport that describe the order. */
  public void writeTo(Message message) {
    writeStatus(message);
    message.setInt(Account.FIELD, firm);
    message.setString(ClOrdID.FIELD, clientOrderId);
    message.setString(Symbol.FIELD, symbol);
    message.setChar(
        quickfix.field.Side.FIELD,
        side == Side.BUY ? quickfix.field.Side.BUY : quickfix.field.Side.SELL);
    message.setChar(OrdType.FIELD, price == Prices.NONE ? OrdType.MARKET : OrdType.LIMIT);
    if (price != Prices.NONE) {
      message.setString(Price.FIELD, Prices.formatUnits(price));
    }
    // A replace can lower the quantity below the fills.
    message.setString(OrderQty.FIELD, Long.toString(Math.max(quantity, filledQuantity)));
    message.setString(CumQty.FIELD, Long.toString(filledQuantity));
    message.setString(LeavesQty.FIELD, Long.toString(isLive() ? quantity - filledQuantity : 0));
    message.setString(AvgPx.FIELD, formatAveragePrice());
  }

  private String formatAveragePrice() {
    if (filledQuantity == 0) {
      return "0";
    }
    return Prices.toDecimal(filledValue)
        .divide(BigDecimal.valueOf(filledQuantity), AVERAGE_PRICE_SCALE, RoundingMode.HALF_EVEN)
        .stripTrailingZeros()
        .toPlainString();
  }

  /** {@link OrderDetails} omit the latest passive fills, all of which were at the order's price. */
  private void addRestingFills(long totalFilledQuantity) {
    if (totalFilledQuantity > filledQuantity) {
      addFill(price, totalFilledQuantity - filledQuantity);
    }
  }

  private void addFill(long fillPrice, long fillQuantity) {
    filledQuantity += fillQuantity;
    filledValue =
        filledValue.add(BigInteger.valueOf(fillPrice).multiply(BigInteger.valueOf(fillQuantity)));
  }
}
