package com.rivanne.cli.common;

import java.math.BigDecimal;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts an option's positive number of seconds, such as {@code 2} or {@code 0.5}. */
public final class SecondsConverter implements ITypeConverter<Duration> {
  private static final int NANOSECOND_DIGITS = 9;

  @Override
  public Duration convert(String text) {
    long nanoseconds =
        text.matches("\\d{1,8}|\\d{0,8}\\.\\d+")
            ? new BigDecimal(text).movePointRight(NANOSECOND_DIGITS).longValue()
            : 0;
    if (nanoseconds == 0) {
      throw new TypeConversionException(
          "'" + text + "' is not a number of seconds above 0 and below 100000000");
    }
    return Duration.ofNanos(nanoseconds);
  }
}
