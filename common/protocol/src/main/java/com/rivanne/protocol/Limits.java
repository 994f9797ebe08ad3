package com.rivanne.protocol;

import java.math.BigDecimal;

/** The venue's limits on prices and quantities. Prices and money are in units of 0.0001. */
public final class Limits {
  /** New orders are refused while settlement trails matching by more epochs. */
  public static final int MAX_LAG_EPOCHS = 100;

  public static final long MIN_PRICE = 1;
  public static final long MAX_PRICE = 1_000_000 * Prices.UNITS_PER_WHOLE;
  public static final long MAX_QUANTITY = 1_000_000_000_000L;

  /** The largest price times quantity. */
  public static final long MAX_NOTIONAL = 1_000_000_000_000L * Prices.UNITS_PER_WHOLE;

  /**
   * Stands for a price or a quantity that no long represents exactly. It is outside the limits, so
   * the shard rejects the request.
   */
  public static final long UNREPRESENTABLE = -1;

  /** The last trading day, which cannot be closed. */
  public static final int MAX_TRADING_DAY = 65_534;

  /** The most unanswered requests that a gateway takes from one session for one shard. */
  public static final int MAX_IN_FLIGHT_PER_SHARD = 16_384;

  private Limits() {}

  /** Returns {@code value} as a long, or {@link #UNREPRESENTABLE}. Never rounds. */
  public static long toExactLong(BigDecimal value) {
    try {
      return value.longValueExact();
    } catch (ArithmeticException e) {
      return UNREPRESENTABLE;
    }
  }

  /**
   * Returns the length at which a queue that takes {@code orderCapacity} orders refuses {@code
   * request}. Cancels get a quarter more, so that they pass while orders keep the queue full.
   */
  public static int getQueueCapacity(int orderCapacity, OrderRequest request) {
    return request.hasTerms() ? orderCapacity : orderCapacity + orderCapacity / 4;
  }

  public static boolean isValidPrice(long price) {
    return price >= MIN_PRICE && price <= MAX_PRICE;
  }

  public static boolean isValidQuantity(long quantity) {
    return quantity >= 1 && quantity <= MAX_QUANTITY;
  }

  /** Checks the product of a non-negative {@code price} and {@code quantity} without overflow. */
  public static boolean isValidNotional(long price, long quantity) {
    return Math.multiplyHigh(price, quantity) == 0
        && Long.compareUnsigned(price * quantity, MAX_NOTIONAL) <= 0;
  }
}
