package com.rivanne.load;

import static com.rivanne.load.workload.Settings.checkRange;

import java.time.Duration;

/**
 * How a workload is sent.
 *
 * @param connectionCount connections to gateways; at most one for each firm is opened
 * @param sendInterval how often an event loop sends its due requests; the wait counts as latency
 * @param timeout how long the run waits for the cluster before and after the phases
 * @param reservedCount how many of the last firms and of the last instruments the run leaves unused
 */
public record LoadOptions(
    long seed, int connectionCount, Duration sendInterval, Duration timeout, int reservedCount) {
  public static final LoadOptions DEFAULT =
      new LoadOptions(0, 256, Duration.ofNanos(100_000), Duration.ofMinutes(1), 0);

  public LoadOptions {
    checkRange("the number of connections", connectionCount, 1, 1_000_000);
    checkRange("the send interval in microseconds", sendInterval.toNanos() / 1e3, 1, 10_000);
    checkRange("the timeout in seconds", timeout.toMillis() / 1e3, 1, 86_400);
    checkRange("the number of reserved firms and instruments", reservedCount, 0, 1_000_000);
  }

  public LoadOptions withConnectionCount(int count) {
    return new LoadOptions(seed, count, sendInterval, timeout, reservedCount);
  }
}
