package com.rivanne.simulation.check;

/** Reports broken promises. */
public final class Violations {
  private Violations() {}

  /** Throws an {@link AssertionError} that states {@code rule} and lists {@code evidence}. */
  public static void checkRule(boolean holds, String rule, Object... evidence) {
    if (!holds) {
      throw createViolation(rule, evidence);
    }
  }

  static AssertionError createViolation(String rule, Object... evidence) {
    StringBuilder message = new StringBuilder("violated: ").append(rule);
    for (Object item : evidence) {
      message.append("\n  ").append(item);
    }
    return new AssertionError(message.toString());
  }
}
