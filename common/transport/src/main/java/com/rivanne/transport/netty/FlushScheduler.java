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

  /** Between hosts, a shorter round would let a thousand connections override the interval. */
  static final int MIN_ROUND_TRIPS_PER_ROUND = 64;

  private final Queue<T> nodeConnections = new ArrayDeque<>();
  private final Queue<T> clientConnections = new ArrayDeque<>();
  private double clientTokens = BURST_WRITE_COUNT;
  private long cpuIntervalNs = WRITE_INTERVAL_NS;
  private double nodeTokens;
  private long writeIntervalNs = WRITE_INTERVAL_NS;
  private long roundTripNs;

  void setRoundTripNs(long newRoundTripNs) {
    roundTripNs = newRoundTripNs;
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

  void addConnection(T connection, PeerKind peerKind) {
    (peerKind == PeerKind.NODE ? nodeConnections : clientConnections).add(connection);
  }

  boolean isEmpty() {
    return nodeConnections.isEmpty() && clientConnections.isEmpty();
  }

  /** Adds the tokens for the {@code elapsedNs} since the previous call. */
  void addTokens(long elapsedNs) {
    long roundNs =
        Math.max(
            MAX_ROUND_NS * writeIntervalNs / WRITE_INTERVAL_NS,
            MIN_ROUND_TRIPS_PER_ROUND * roundTripNs);
    double newClientTokens = computeTokens(clientConnections, roundNs, elapsedNs);
    double newNodeTokens =
        isThrottled()
            ? computeTokens(nodeConnections, Math.min(roundNs, MAX_NODE_ROUND_NS), elapsedNs)
            : newClientTokens / 2;
    clientTokens = limitTokens(clientTokens + newClientTokens, clientConnections);
    nodeTokens = limitTokens(nodeTokens + newNodeTokens, nodeConnections);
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
    return clientConnections.remove();
  }

  /** Returns the shortest time from one iteration to the next, which is 0 unless writes wait. */
  long getMinIterationNs() {
    int waitingCount = clientConnections.size() + (isThrottled() ? nodeConnections.size() : 0);
    return Math.min(waitingCount * writeIntervalNs, BURST_WRITE_COUNT / 4 * WRITE_INTERVAL_NS);
  }

  private double computeTokens(Queue<T> connections, long roundNs, long elapsedNs) {
    long intervalNs = isThrottled() ? writeIntervalNs : cpuIntervalNs;
    double writesPerNs = Math.max(1.0 / intervalNs, (double) connections.size() / roundNs);
    return writesPerNs * (double) elapsedNs;
  }

  private double limitTokens(double tokens, Queue<T> connections) {
    return Math.min(tokens, Math.max(BURST_WRITE_COUNT, connections.size()));
  }
}
