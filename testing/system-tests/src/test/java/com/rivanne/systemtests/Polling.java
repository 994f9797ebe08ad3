package com.rivanne.systemtests;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for conditions. The timeout only ends a hung test; it is no limit on speed. */
final class Polling {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    waitForValue(description, condition::getAsBoolean, Boolean::booleanValue);
  }

  /** Returns the first value of {@code source} that meets {@code condition}. */
  static <T> T waitForValue(String description, Supplier<T> source, Predicate<T> condition)
      throws InterruptedException {
    long startNs = System.nanoTime();
    while (true) {
      T value = source.get();
      if (condition.test(value)) {
        return value;
      }
      if (System.nanoTime() - startNs > TIMEOUT.toNanos()) {
        throw new AssertionError(
            "timed out waiting until " + description + "; last value: " + value);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
