package com.rivanne.transport.netty;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which connections an iteration of an event loop writes. Owned by that loop.
 *
 * <p>A write and its read take about 15 µs. Writing every connection between clients and gateways
 * would make an iteration last milliseconds, and a loop with spare time would saturate its peer
 * with tiny writes. These connections therefore take turns, at the rate of a token bucket. See
 * journal/decisions/performance/polling.md. Between hosts, {@link WriteIntervalController}
 * lengthens the interval, and links to nodes then take turns at the same rate.
 *
 * <p>Up to 16 connections are written at once, and then one in 4.5 times the median duration of a
 * write. At 8 µs, each of 40 busy connections is written every 1.4 ms. A loop that polls lowers the
 * multiple toward 2.7 as its writes shrink below 512 bytes. With many more, the rate rises so that
 * a round takes 8 ms, if the CPU allows. While clients wait for their turn, a gateway's links to
 * nodes take turns too, at half that rate.
 *
 * <p>Between hosts, a round takes 8 round trips as the kernel now measures them. More writes
 * lengthen the queues on the path and so the round, until the two balance. The writes of the
 * interval come on top, and go to the busy connections: a turn is shorter by the square root of the
 * messages in a round, which minimizes the mean wait for a given number of writes. Once the queues
 * would need more than the longest round, those further writes shrink in proportion. See
 * journal/decisions/performance/adaptive-turns.md.
 *
 * <p>A gateway writes a client's output at once when it reaches 16 KiB. Low-priority frames, which
 * many connections get at the same moment, leave with the connection's next other frame. Failing
 * that, such connections get a turn at four a millisecond, or faster if that would take over 50 ms.
 */
final class FlushScheduler<T> {
  /** The interval at the start. A longer one from the controller means that packets are scarce. */
  static final long WRITE_INTERVAL_NS = 35_000;

  /**
   * Where only CPU time limits writes, the interval is this multiple of their median duration. A
   * loop then spends the same share of its time on sockets on a slow machine as on a fast one.
   */
  static final double INTERVAL_PER_WRITE_DURATION = 4.5;

  /**
   * The multiple for an empty write of a polling loop, which rises to the one above at {@link
   * #LARGE_WRITE_BYTES}. Small writes show that both ends have few requests to process, so shorter
   * turns take only time that they would spend polling. See
   * journal/decisions/performance/system-calls.md.
   */
  static final double MIN_INTERVAL_PER_WRITE_DURATION = 2.7;

  static final int LARGE_WRITE_BYTES = 512;
  static final long MAX_CPU_INTERVAL_NS = 3 * WRITE_INTERVAL_NS;
  private static final long CPU_INTERVAL_STEP_NS = 32;

  static final int BURST_WRITE_COUNT = 16;

  /** With many connections waiting, the rate rises so that all are written within this time. */
  static final long MAX_ROUND_NS = 8_000_000;

  /** A longer interval lengthens a round, but heartbeats must arrive within an election timeout. */
  static final long MAX_NODE_ROUND_NS = 16_000_000;

  /** Between hosts, in round trips that include the current queueing delay. */
  static final int LOADED_ROUND_TRIPS_PER_ROUND = 8;

  /** The longest round without packet loss, in round trips without a queueing delay. */
  static final int MAX_ROUND_TRIPS_PER_ROUND = 64;

  // About one request or answer. Only the square root of an error matters.
  private static final int MESSAGE_BYTES = 64;

  private final Queue<T> nodeConnections = new ArrayDeque<>();
  private final DeadlineQueue<T> clientConnections = new DeadlineQueue<>();
  private double clientTokens = BURST_WRITE_COUNT;
  private long cpuIntervalNs = WRITE_INTERVAL_NS;
  private double nodeTokens;
  private long writeIntervalNs = WRITE_INTERVAL_NS;
  private long roundTripNs;
  private long loadedRoundTripNs;
  // Also advances with each added connection, so equal turns keep their order.
  private long clockNs;

  void setRoundTripNs(long newRoundTripNs) {
    roundTripNs = newRoundTripNs;
  }

  void setLoadedRoundTripNs(long newLoadedRoundTripNs) {
    loadedRoundTripNs = newLoadedRoundTripNs;
  }

  void setWriteIntervalNs(long intervalNs) {
    writeIntervalNs = intervalNs;
  }

  /** Moves the interval one step toward this write's, so that a pause hardly changes it. */
  void recordWrite(long durationNs, int byteCount, boolean polling) {
    double load = polling ? Math.min(1, (double) byteCount / LARGE_WRITE_BYTES) : 1;
    double multiple =
        load * INTERVAL_PER_WRITE_DURATION + (1 - load) * MIN_INTERVAL_PER_WRITE_DURATION;
    long targetNs = Math.min((long) (multiple * (double) durationNs), MAX_CPU_INTERVAL_NS);
    cpuIntervalNs += CPU_INTERVAL_STEP_NS * Long.signum(targetNs - cpuIntervalNs);
  }

  /** Returns whether the network, and not CPU time, sets the rate. */
  boolean isThrottled() {
    return writeIntervalNs > WRITE_INTERVAL_NS;
  }

  /** {@code bytesPerNs} is the connection's {@link OutputRate}. */
  void addConnection(T connection, PeerKind peerKind, double bytesPerNs) {
    if (peerKind == PeerKind.NODE) {
      nodeConnections.add(connection);
    } else {
      long turnNs = isThrottled() ? computeTurnNs(bytesPerNs) : 0;
      clientConnections.addElement(connection, ++clockNs + turnNs);
    }
  }

  boolean isEmpty() {
    return nodeConnections.isEmpty() && clientConnections.isEmpty();
  }

  /** Adds the tokens for the {@code elapsedNs} since the previous call. */
  void addTokens(long elapsedNs) {
    clockNs += elapsedNs;
    double clientWritesPerNs = computeClientWritesPerNs();
    double nodeWritesPerNs =
        isThrottled()
            ? computeWritesPerNs(
                nodeConnections.size(), Math.min(computeMaxRoundNs(), MAX_NODE_ROUND_NS))
            : clientWritesPerNs / 2;
    clientTokens =
        limitTokens(
            clientTokens + clientWritesPerNs * (double) elapsedNs, clientConnections.size());
    nodeTokens =
        limitTokens(nodeTokens + nodeWritesPerNs * (double) elapsedNs, nodeConnections.size());
  }

  /**
   * Returns the next connection to write, or null. Unthrottled, nodes need tokens only while
   * clients wait.
   */
  @Nullable T pollConnection() {
    boolean nodesNeedTokens = isThrottled() || clientConnections.size() > clientTokens;
    if (!nodeConnections.isEmpty() && (nodeTokens >= 1 || !nodesNeedTokens)) {
      nodeTokens = Math.max(0, nodeTokens - 1);
      return nodeConnections.remove();
    }
    if (clientConnections.isEmpty() || clientTokens < 1) {
      return null;
    }
    clientTokens--;
    return clientConnections.removeEarliest();
  }

  /** Returns the shortest time from one iteration to the next, which is 0 unless writes wait. */
  long getMinIterationNs() {
    int waitingCount = clientConnections.size() + (isThrottled() ? nodeConnections.size() : 0);
    // A wake-up costs as much CPU time as several writes, and hardly matters within a round trip.
    long maxSleepNs = Math.max(BURST_WRITE_COUNT / 4 * WRITE_INTERVAL_NS, roundTripNs / 4);
    return Math.min(waitingCount * writeIntervalNs, maxSleepNs);
  }

  private long computeMaxRoundNs() {
    return Math.max(
        MAX_ROUND_NS * writeIntervalNs / WRITE_INTERVAL_NS,
        MAX_ROUND_TRIPS_PER_ROUND * roundTripNs);
  }

  /** Returns the round that the path can carry, which can exceed the longest round. */
  private long computePathRoundNs() {
    return Math.max(MAX_ROUND_NS, LOADED_ROUND_TRIPS_PER_ROUND * loadedRoundTripNs);
  }

  private long computeRoundNs() {
    return Math.min(computePathRoundNs(), computeMaxRoundNs());
  }

  private long computeTurnNs(double bytesPerNs) {
    double roundNs = (double) computeRoundNs();
    return (long) (roundNs / Math.sqrt(Math.max(1, bytesPerNs * roundNs / MESSAGE_BYTES)));
  }

  private double computeClientWritesPerNs() {
    int waitingCount = clientConnections.size();
    if (!isThrottled()) {
      return computeWritesPerNs(waitingCount, computeRoundNs());
    }
    double roundNs = (double) computeRoundNs();
    double busyWritesPerNs = roundNs / (double) computePathRoundNs() / (double) writeIntervalNs;
    return Math.max(1.0 / writeIntervalNs, waitingCount / roundNs + busyWritesPerNs);
  }

  private double computeWritesPerNs(int waitingCount, long roundNs) {
    long intervalNs = isThrottled() ? writeIntervalNs : cpuIntervalNs;
    return Math.max(1.0 / intervalNs, (double) waitingCount / roundNs);
  }

  private static double limitTokens(double tokens, int waitingCount) {
    return Math.min(tokens, Math.max(BURST_WRITE_COUNT, waitingCount));
  }
}
