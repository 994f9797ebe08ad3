package com.rivanne.protocol;

/**
 * A reusable holder of one request: a new order, a cancel or a replace. Not thread-safe. Setters do
 * not check the venue's limits, because the shard decides every rejection.
 */
public final class OrderRequest {
  private static final int ACTION_MASK = 0b11;
  private static final int SELL = 1 << 2;
  private static final int MARKET = 1 << 3;
  private static final int TIME_IN_FORCE_SHIFT = 4;
  private static final int TIME_IN_FORCE_MASK = 0b11 << TIME_IN_FORCE_SHIFT;
  private static final int POST_ONLY = 1 << 6;
  private static final int ATTRIBUTES_MASK = 0x7F;

  private final ClientOrderId clientOrderId = new ClientOrderId();
  private final ClientOrderId originalClientOrderId = new ClientOrderId();
  private int firm;
  private int instrumentId;
  private int tradingDay;
  // Packed, because storing an enum constant in a field costs a garbage collector's write barrier.
  private int attributes;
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
    int code = attributes & ACTION_MASK;
    return code == 0 ? Action.NEW : Action.fromCode(code);
  }

  public OrderRequest setAction(Action value) {
    return setBits(ACTION_MASK, value.getCode());
  }

  public Side getSide() {
    return Side.fromCode((attributes & SELL) / SELL);
  }

  public OrderRequest setSide(Side value) {
    return setBits(SELL, value.getCode() * SELL);
  }

  public OrderType getOrderType() {
    return (attributes & MARKET) == 0 ? OrderType.LIMIT : OrderType.MARKET;
  }

  public OrderRequest setOrderType(OrderType value) {
    return setBits(MARKET, value.getCode() * MARKET);
  }

  public TimeInForce getTimeInForce() {
    return TimeInForce.fromCode((attributes & TIME_IN_FORCE_MASK) >> TIME_IN_FORCE_SHIFT);
  }

  public OrderRequest setTimeInForce(TimeInForce value) {
    return setBits(TIME_IN_FORCE_MASK, value.getCode() << TIME_IN_FORCE_SHIFT);
  }

  public boolean isPostOnly() {
    return (attributes & POST_ONLY) != 0;
  }

  public OrderRequest setPostOnly(boolean value) {
    return setBits(POST_ONLY, value ? POST_ONLY : 0);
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
    attributes = source.attributes;
    price = source.price;
    quantity = source.quantity;
    return this;
  }

  /**
   * Packs five fields into 7 bits: action (bits 0 and 1), side (2), order type (3), time in force
   * (4 and 5) and post-only (6).
   */
  public int getAttributes() {
    return attributes;
  }

  /** Unpacks the output of {@link #getAttributes()}, ignoring higher bits. */
  public OrderRequest setAttributes(int value) {
    // These two fields have an unassigned code, for which fromCode throws.
    Action.fromCode(value & ACTION_MASK);
    TimeInForce.fromCode((value & TIME_IN_FORCE_MASK) >> TIME_IN_FORCE_SHIFT);
    attributes = value & ATTRIBUTES_MASK;
    return this;
  }

  /** Resets the fields that the action ignores, so that equivalent requests have equal content. */
  public OrderRequest clearIgnoredFields() {
    if (getAction() == Action.NEW) {
      originalClientOrderId.clear();
    } else if (getAction() == Action.CANCEL) {
      attributes &= ACTION_MASK;
      price = Prices.NONE;
      quantity = 0;
    }
    return this;
  }

  @Override
  public String toString() {
    return "%s firm=%s instrument=%s id=%s original=%s %s %s %s postOnly=%s price=%s quantity=%s"
        .formatted(
            getAction(),
            firm,
            instrumentId,
            clientOrderId,
            originalClientOrderId,
            getSide(),
            getOrderType(),
            getTimeInForce(),
            isPostOnly(),
            price,
            quantity);
  }

  private OrderRequest setBits(int mask, int bits) {
    attributes = (attributes & ~mask) | bits;
    return this;
  }
}
