package com.rivanne.transport.netty;

/**
 * A hard limit on the socket writes of one event loop, as two token buckets. Nodes are guaranteed a
 * third of it and clients the rest, and each kind gets what the other leaves unused.
 */
final class WriteLimit {
  private static final double BURST_SECONDS = 0.004;

  private final double writesPerNs;
  private final double maxTokens;
  private double nodeTokens;
  private double clientTokens;

  WriteLimit(double writesPerSecond) {
    writesPerNs = writesPerSecond / 1e9;
    maxTokens = Math.max(2, writesPerSecond * BURST_SECONDS);
  }

  /**
   * Nodes keep a token for each of {@code waitingNodeCount} connections. Otherwise long iterations
   * would lower the rate, and a heartbeat behind hundreds of links would miss the election timeout.
   */
  void addTokens(long elapsedNs, int waitingNodeCount) {
    double tokens = writesPerNs * (double) elapsedNs;
    double forNodes = nodeTokens + tokens / 3;
    double forClients = clientTokens + tokens * 2 / 3;
    double maxNodeTokens = Math.max(maxTokens, waitingNodeCount);
    nodeTokens = Math.min(maxNodeTokens, forNodes + Math.max(0, forClients - maxTokens));
    clientTokens = Math.min(maxTokens, forClients + Math.max(0, forNodes - maxNodeTokens));
  }

  boolean tryAcquire(PeerKind peerKind) {
    if (peerKind == PeerKind.NODE ? nodeTokens < 1 : clientTokens < 1) {
      return false;
    }
    if (peerKind == PeerKind.NODE) {
      nodeTokens--;
    } else {
      clientTokens--;
    }
    return true;
  }
}
