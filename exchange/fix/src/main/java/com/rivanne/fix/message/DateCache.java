package com.rivanne.fix.message;

import java.lang.reflect.Field;
import java.util.Map;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * Bounds the private map in which QuickFIX/J keeps every date that it has validated. An initiator
 * could otherwise add 10^8 entries. Thread-safe.
 */
public final class DateCache {
  public static final int MAX_DATE_COUNT = 4096;
  private static final Map<?, ?> DATES = getDates();

  private DateCache() {}

  public static int getDateCount() {
    return DATES.size();
  }

  public static void clearIfFull() {
    if (getDateCount() >= MAX_DATE_COUNT) {
      DATES.clear();
    }
  }

  private static Map<?, ?> getDates() {
    try {
      Field field = UtcTimestampConverter.class.getDeclaredField("DATE_CACHE");
      field.setAccessible(true);
      return (Map<?, ?>) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot access UtcTimestampConverter.DATE_CACHE", e);
    }
  }
}
