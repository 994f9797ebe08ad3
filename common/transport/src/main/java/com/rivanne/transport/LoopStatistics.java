package com.rivanne.transport;

/**
 * How one event loop has spent its time.
 *
 * @param busyNs the time in iterations that had work, since the loop started
 * @param longestIterationNs the longest iteration of the last 10 to 20 s
 * @param longestIterationCause the class that took most of that iteration, or empty
 */
public record LoopStatistics(long busyNs, long longestIterationNs, String longestIterationCause) {
  public static final LoopStatistics NONE = new LoopStatistics(0, 0, "");
}
