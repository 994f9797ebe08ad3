package com.rivanne.protocol;

/**
 * A reusable holder of one request: a new order, a cancel or a replace. Not thread-safe. Setters do
 * not check the venue's limits, because the shard decides every rejection.
 */
public final class OrderRequest {
  private final ClientOrderId clientOrderId = new ClientOrderId();
  private final ClientOrderId originalClientOrderId = new ClientOrderId();
  private int firm;
  private int instrumentId;
  private int tradingDay;
  private Action action = Action.NEW;
  private Side side = Side.BUY;
  private OrderType orderType = OrderType.LIMIT;
  private TimeInForce timeInForce = TimeInForce.DAY;
  private boolean postOnly;
  private long price;
  private long quantity;

  /** Returns the holder of the request's own ID, which the caller may modify. */
  public ClientOrderId getClientOrderId() {
    return clientOrderId;
  }

  /** Returns the holder of the ID that a cancel or a replace names; empty for a new order. */
  public ClientOrderId getOriginalClientOrderId() {
    return originalClientOrderId;
  }

  public int getFirm() {
    return firm;
  }

  public OrderRequest setFirm(int value) {
    firm = value;
    return this;
  }

  /** Returns the instrument's 0-based index in the venue's list. */
  public int getInstrumentId() {
    return instrumentId;
  }

  public OrderRequest setInstrumentId(int value) {
    instrumentId = value;
    return this;
  }

  /** Returns the trading day on which the request was first sent. */
  public int getTradingDay() {
    return tradingDay;
  }

  public OrderRequest setTradingDay(int value) {
    tradingDay = value;
    return this;
  }

  public Action getAction() {
    return action;
  }

  public OrderRequest setAction(Action value) {
    action = value;
    return this;
  }

  public Side getSide() {
    return side;
  }

  public OrderRequest setSide(Side value) {
    side = value;
    return this;
  }

  public OrderType getOrderType() {
    return orderType;
  }

  public OrderRequest setOrderType(OrderType value) {
    orderType = value;
    return this;
  }

  public TimeInForce getTimeInForce() {
    return timeInForce;
  }

  public OrderRequest setTimeInForce(TimeInForce value) {
    timeInForce = value;
    return this;
  }

  public boolean isPostOnly() {
    return postOnly;
  }

  public OrderRequest setPostOnly(boolean value) {
    postOnly = value;
    return this;
  }

  /** Returns the limit price in units of 0.0001, or {@link Prices#NONE}. */
  public long getPrice() {
    return price;
  }

  public OrderRequest setPrice(long value) {
    price = value;
    return this;
  }

  /** Returns the quantity; for a replace, the new total with earlier fills included. */
  public long getQuantity() {
    return quantity;
  }

  public OrderRequest setQuantity(long value) {
    quantity = value;
    return this;
  }

  public OrderRequest copyFrom(OrderRequest source) {
    clientOrderId.copyFrom(source.clientOrderId);
    originalClientOrderId.copyFrom(source.originalClientOrderId);
    firm = source.firm;
    instrumentId = source.instrumentId;
    tradingDay = source.tradingDay;
    action = source.action;
    side = source.side;
    orderType = source.orderType;
    timeInForce = source.timeInForce;
    postOnly = source.postOnly;
    price = source.price;
    quantity = source.quantity;
    return this;
  }

  /**
   * Packs five fields into 7 bits: action (bits 0 and 1), side (2), order type (3), time in force
   * (4 and 5) and post-only (6).
   */
  public int getAttributes() {
    return action.getCode()
        | (side.getCode() << 2)
        | (orderType.getCode() << 3)
        | (timeInForce.getCode() << 4)
        | (postOnly ? 1 << 6 : 0);
  }

  /** Unpacks the output of {@link #getAttributes()}, ignoring higher bits. */
  public OrderRequest setAttributes(int attributes) {
    action = Action.fromCode(attributes & 0b11);
    side = Side.fromCode((attributes >> 2) & 1);
    orderType = OrderType.fromCode((attributes >> 3) & 1);
    timeInForce = TimeInForce.fromCode((attributes >> 4) & 0b11);
    postOnly = (attributes & (1 << 6)) != 0;
    return this;
  }

  /** Resets the fields that the action ignores, so that equivalent requests have equal content. */
  public OrderRequest clearIgnoredFields() {
    if (action == Action.NEW) {
      originalClientOrderId.clear();
    } else if (action == Action.CANCEL) {
      side = Side.BUY;
      orderType = OrderType.LIMIT;
      timeInForce = TimeInForce.DAY;
      postOnly = false;
      price = Prices.NONE;
      quantity = 0;
    }
    return this;
  }

  @Override
  public String toString() {
    return "%s firm=%s instrument=%s id=%s original=%s %s %s %s postOnly=%s price=%s quantity=%s"
        .formatted(
            action,
            firm,
            instrumentId,
            clientOrderId,
            originalClientOrderId,
            side,
            orderType,
            timeInForce,
            postOnly,
            price,
            quantity);
  }
}
