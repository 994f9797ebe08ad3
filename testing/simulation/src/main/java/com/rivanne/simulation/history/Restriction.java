package com.rivanne.simulation.history;

import com.rivanne.protocol.Reason;
import java.util.function.BiPredicate;
import java.util.function.LongToIntFunction;

/**
 * A control that the operator set and later lifted.
 *
 * @param scope whether it can forbid a new order or a replace with a key and a quantity, or is a
 *     band of its instrument
 * @param bandComparison 1 for a price above the band, -1 for one below it, and otherwise 0
 * @param maxValue the highest value of an order in the scope of a value limit, or else 0
 * @param possible from the start of the first command to the success of the second
 * @param certain from the success of the first command to the start of the second
 */
public record Restriction(
    Reason reason,
    BiPredicate<Request.Key, Long> scope,
    LongToIntFunction bandComparison,
    long maxValue,
    Period possible,
    Period certain) {
  public record Period(long startTimeNs, long endTimeNs) {
    public boolean overlapsPeriod(Period other) {
      return startTimeNs <= other.endTimeNs && endTimeNs >= other.startTimeNs;
    }

    public boolean containsPeriod(Period other) {
      return startTimeNs < other.startTimeNs && endTimeNs > other.endTimeNs;
    }
  }
}
