package com.rivanne.raft;

/** Always-on checks. A violation means that the replica must stop rather than risk its log. */
final class Invariants {
  private Invariants() {}

  static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalStateException(
          name + " " + value + " is outside " + minimum + ".." + maximum);
    }
  }
}
