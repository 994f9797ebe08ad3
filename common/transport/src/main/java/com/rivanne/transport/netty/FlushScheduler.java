package com.rivanne.transport.netty;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which connections an iteration of an event loop writes. Owned by that loop.
 *
 * <p>A write and its read take about 13 µs. Writing every connection would make an iteration last
 * milliseconds, and a loop with spare time would saturate its peer with tiny writes. Links to nodes
 * and connections between clients and gateways therefore take turns, each kind at the rate of its
 * own token bucket. See journal/polling.md.
 */
final class FlushScheduler<T> {
  static final long WRITE_INTERVAL_NS = 25_000;
  static final int BURST_WRITE_COUNT = 16;

  /** Keeps iterations short, because requests and results wait for their end. */
  static final int MIN_CLIENT_WRITES_PER_ITERATION = 8;

  /** With many connections waiting, the rate rises so that all are written within this time. */
  static final long MAX_ROUND_NS = 8_000_000;

  private final Queue<T> nodeConnections = new ArrayDeque<>();
  private final Queue<T> clientConnections = new ArrayDeque<>();
  private double clientTokens = BURST_WRITE_COUNT;
  private double nodeTokens = BURST_WRITE_COUNT;
  private int remainingClientWrites;
  private @Nullable WriteLimit limit;

  void setLimit(WriteLimit writeLimit) {
    limit = writeLimit;
  }

  boolean hasLimit() {
    return limit != null;
  }

  void addConnection(T connection, PeerKind peerKind) {
    (peerKind == PeerKind.NODE ? nodeConnections : clientConnections).add(connection);
  }

  boolean isEmpty() {
    return nodeConnections.isEmpty() && clientConnections.isEmpty();
  }

  /** Adds the tokens for the {@code elapsedNs} since the previous call. */
  void addTokens(long elapsedNs) {
    clientTokens = refillTokens(clientTokens, clientConnections, elapsedNs);
    nodeTokens = refillTokens(nodeTokens, nodeConnections, elapsedNs);
    // Iterations that are long anyway must not stretch a round.
    remainingClientWrites =
        (int)
            Math.max(
                MIN_CLIENT_WRITES_PER_ITERATION,
                clientConnections.size() * Math.min(elapsedNs, MAX_ROUND_NS) / MAX_ROUND_NS);
    if (limit != null) {
      limit.addTokens(elapsedNs, nodeConnections.size());
    }
  }

  /** Returns the next connection to write, or null. */
  @Nullable T pollConnection() {
    if (!nodeConnections.isEmpty() && nodeTokens >= 1 && tryAcquireWrite(PeerKind.NODE)) {
      nodeTokens--;
      return nodeConnections.remove();
    }
    if (clientConnections.isEmpty()
        || clientTokens < 1
        || remainingClientWrites == 0
        || !tryAcquireWrite(PeerKind.CLIENT)) {
      return null;
    }
    clientTokens--;
    remainingClientWrites--;
    return clientConnections.remove();
  }

  /** Returns the shortest time from one iteration to the next, which is 0 unless writes wait. */
  long getMinIterationNs() {
    int waitingCount = clientConnections.size() + nodeConnections.size();
    return Math.min(waitingCount, MIN_CLIENT_WRITES_PER_ITERATION) * WRITE_INTERVAL_NS;
  }

  private boolean tryAcquireWrite(PeerKind peerKind) {
    return limit == null || limit.tryAcquire(peerKind);
  }

  private double refillTokens(double tokens, Queue<T> connections, long elapsedNs) {
    double writesPerNs =
        Math.max(1.0 / WRITE_INTERVAL_NS, (double) connections.size() / MAX_ROUND_NS);
    return Math.min(
        tokens + writesPerNs * (double) elapsedNs, Math.max(BURST_WRITE_COUNT, connections.size()));
  }
}
