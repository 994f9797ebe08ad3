package com.rivanne.simulation;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Seeded random decisions. */
record Choices(RandomGenerator random) {
  boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Both bounds are inclusive. */
  int drawInt(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  /** Draws log-uniformly, so that each order of magnitude is equally likely. */
  Duration drawDuration(double minMs, double maxMs) {
    return Duration.ofNanos(
        (long) (1e6 * minMs * StrictMath.pow(maxMs / minMs, random.nextDouble())));
  }

  <T> T pickOne(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** Picks mostly one of the last few items, and sometimes any. */
  <T> T pickRecent(List<T> items) {
    return pickOne(
        drawPercent(30) ? items : items.subList(Math.max(0, items.size() - 8), items.size()));
  }
}
