package com.rivanne.transport.netty;

/**
 * Chooses the interval between the socket writes of one event loop, from its process's {@link
 * PathStatistics}. Owned by that loop. See journal/decisions/performance/packet-limits.md.
 *
 * <p>The base interval is proportional to the round trip, so batching adds a bounded share to the
 * latency of any network. Retransmissions to several hosts at once indicate that this host exceeds
 * a packet limit. They multiply the interval, which then decays to the base.
 *
 * <table>
 *   <caption>Write rates</caption>
 *   <tr><th>Condition<th>Write rate of a process, to nodes and to clients each
 *   <tr><td>All peers on this host, or a Java client without epoll<td>Limited only by CPU time
 *   <tr><td>Peers on other hosts<td>4 writes for each CPU, but 16 to 32, in the median peer's
 *       shortest round trip, counted as at most 3 ms
 *   <tr><td>Retransmissions to a third of the peer hosts, and at least two, while it writes at
 *       half of its rate or more<td>Divided by 1.4 every 200 ms, down to a sixteenth; it doubles
 *       again in 7 s
 * </table>
 *
 * <p>Connections take turns, and {@link FlushScheduler} raises the rate with their number as far as
 * the queueing delay allows. The loops of a node share its links. Links between nodes get their
 * turns far within the election timeout, and output of 16 KiB leaves at once. A gateway measures
 * only its links to nodes, so a firm's packet loss slows no other firm.
 */
final class WriteIntervalController {
  /** For each kind of connection, over all loops of the process. */
  static final int MAX_WRITES_PER_ROUND_TRIP = 32;

  static final int MIN_WRITES_PER_ROUND_TRIP = 16;

  static final double BACKOFF_FACTOR = 1.4;
  static final double MAX_BACKOFF = 16;
  private static final double DECAY_FACTOR = 0.98;
  // A delay of one window, such as a collection's, hardly changes the mean.
  private static final int QUEUEING_DELAY_WINDOW_COUNT = 4;
  // A small host also needs its CPUs for the packets of these writes.
  private static final int WRITES_PER_CPU = 4;

  private final int loopCount;
  private final int writesPerRoundTrip;
  private final PathStatistics paths;
  private long windowStartNs;
  private long writeCount;
  private long roundTripNs;
  private long queueingDelayNs;
  private double backoff = 1;
  private long intervalNs = FlushScheduler.WRITE_INTERVAL_NS;

  /** {@code loopCount} loops share the packet rate of this host. */
  WriteIntervalController(PathStatistics paths, int loopCount, int cpuCount, long nowNs) {
    this.paths = paths;
    this.loopCount = loopCount;
    writesPerRoundTrip =
        Math.max(
            MIN_WRITES_PER_ROUND_TRIP,
            Math.min(WRITES_PER_CPU * cpuCount, MAX_WRITES_PER_ROUND_TRIP));
    windowStartNs = nowNs;
  }

  void countWrite() {
    writeCount++;
  }

  PathStatistics getPathStatistics() {
    return paths;
  }

  /** Returns {@link PathStatistics#computeRoundTripNs} as of the last change of the interval. */
  long getRoundTripNs() {
    return roundTripNs;
  }

  /** Returns the round trip with the mean queueing delay, multiplied by the backoff. */
  long getLoadedRoundTripNs() {
    return (long) ((double) (roundTripNs + queueingDelayNs) * backoff);
  }

  /** Returns the interval, which changes at most once in {@link PathStatistics#WINDOW_NS}. */
  long updateIntervalNs(long nowNs) {
    long elapsedNs = nowNs - windowStartNs;
    if (elapsedNs >= PathStatistics.WINDOW_NS) {
      // A loop that uses under half of its rate does not cause the loss.
      boolean congested = 2 * writeCount * intervalNs >= elapsedNs && paths.isLossWidespread(nowNs);
      backoff = congested ? backoff * BACKOFF_FACTOR : backoff * DECAY_FACTOR;
      backoff = Math.max(1, Math.min(backoff, MAX_BACKOFF));
      roundTripNs = paths.computeRoundTripNs();
      queueingDelayNs +=
          (paths.computeQueueingDelayNs(nowNs) - queueingDelayNs) / QUEUEING_DELAY_WINDOW_COUNT;
      intervalNs = (long) (computeBaseIntervalNs() * backoff);
      windowStartNs = nowNs;
      writeCount = 0;
    }
    return intervalNs;
  }

  private long computeBaseIntervalNs() {
    return Math.max(FlushScheduler.WRITE_INTERVAL_NS, roundTripNs * loopCount / writesPerRoundTrip);
  }
}
