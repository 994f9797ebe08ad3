package com.rivanne.protocol;

import java.math.BigDecimal;
import java.math.BigInteger;

/** Exact conversions between decimals and integer units of 0.0001, for prices and cash. */
public final class Prices {
  public static final int DECIMAL_PLACES = 4;
  public static final long UNITS_PER_WHOLE = 10_000;

  /** The price field of a market order or a cancel. */
  public static final long NONE = 0;

  private Prices() {}

  /** Returns {@code price} in units, or {@link Limits#UNREPRESENTABLE}. Never rounds. */
  public static long toUnits(BigDecimal price) {
    return Limits.toExactLong(price.multiply(BigDecimal.valueOf(UNITS_PER_WHOLE)));
  }

  public static BigDecimal toDecimal(long units) {
    return BigDecimal.valueOf(units, DECIMAL_PLACES);
  }

  public static BigDecimal toDecimal(BigInteger units) {
    return new BigDecimal(units, DECIMAL_PLACES);
  }

  /** Formats {@code units} as a plain decimal without trailing zeros, such as {@code 12.5}. */
  public static String formatUnits(long units) {
    return formatUnits(BigInteger.valueOf(units));
  }

  public static String formatUnits(BigInteger units) {
    return toDecimal(units).stripTrailingZeros().toPlainString();
  }
}
