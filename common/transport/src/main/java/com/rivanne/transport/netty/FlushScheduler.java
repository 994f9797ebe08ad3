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
 * journal/polling.md.
 */
final class FlushScheduler<T> {
  static final long WRITE_INTERVAL_NS = 35_000;
  static final int BURST_WRITE_COUNT = 16;

  /** With many connections waiting, the rate rises so that all are written within this time. */
  static final long MAX_ROUND_NS = 8_000_000;

  private final Queue<T> nodeConnections = new ArrayDeque<>();
  private final Queue<T> clientConnections = new ArrayDeque<>();
  private double clientTokens = BURST_WRITE_COUNT;
  private double nodeTokens;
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
    double writesPerNs =
        Math.max(1.0 / WRITE_INTERVAL_NS, (double) clientConnections.size() / MAX_ROUND_NS);
    double tokens = writesPerNs * (double) elapsedNs;
    clientTokens = limitTokens(clientTokens + tokens, clientConnections);
    nodeTokens = limitTokens(nodeTokens + tokens / 2, nodeConnections);
    if (limit != null) {
      limit.addTokens(elapsedNs, nodeConnections.size());
    }
  }

  /** Returns the next connection to write, or null. Nodes need tokens only while clients wait. */
  @Nullable T pollConnection() {
    boolean clientsWait = clientConnections.size() > clientTokens;
    if (!nodeConnections.isEmpty()
        && (nodeTokens >= 1 || !clientsWait)
        && tryAcquireWrite(PeerKind.NODE)) {
      nodeTokens = Math.max(0, nodeTokens - 1);
      return nodeConnections.remove();
    }
    if (clientConnections.isEmpty() || clientTokens < 1 || !tryAcquireWrite(PeerKind.CLIENT)) {
      return null;
    }
    clientTokens--;
    return clientConnections.remove();
  }

  /** Returns the shortest time from one iteration to the next, which is 0 unless writes wait. */
  long getMinIterationNs() {
    int waitingCount = clientConnections.size() + (limit == null ? 0 : nodeConnections.size());
    return Math.min(waitingCount, BURST_WRITE_COUNT / 4) * WRITE_INTERVAL_NS;
  }

  private boolean tryAcquireWrite(PeerKind peerKind) {
    return limit == null || limit.tryAcquire(peerKind);
  }

  private double limitTokens(double tokens, Queue<T> connections) {
    return Math.min(tokens, Math.max(BURST_WRITE_COUNT, connections.size()));
  }
}
