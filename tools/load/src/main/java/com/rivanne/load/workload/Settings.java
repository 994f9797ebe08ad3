package com.rivanne.load.workload;

import java.math.BigDecimal;
import java.util.Map;

/** Checks of user-supplied settings. Each throws {@link IllegalArgumentException}. */
public final class Settings {
  private static final double MAX_WEIGHT = 1e9;

  private Settings() {}

  public static void checkRange(String name, double value, double min, double max) {
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          "%s is %s, expected %s to %s"
              .formatted(name, formatNumber(value), formatNumber(min), formatNumber(max)));
    }
  }

  static void checkWeights(String name, Map<?, Double> weights) {
    weights.values().forEach(weight -> checkRange("a weight in " + name, weight, 0, MAX_WEIGHT));
    if (weights.values().stream().noneMatch(weight -> weight > 0)) {
      throw new IllegalArgumentException(name + " has no positive weight");
    }
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }
}
