package com.rivanne.transport.netty;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The kernel's measurements of a process's connections to other hosts. All event loops share them,
 * because a loop whose peers are all behind shared links has no socket to sample. Thread-safe.
 */
final class PathStatistics {
  /** How long a sample counts as recent. */
  static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A longer round trip indicates distance, and not a slower packet path. */
  static final long MAX_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int MIN_RETRANSMITTING_PEER_COUNT = 2;

  private final Map<InetAddress, Peer> peers = new HashMap<>();

  /** Records one connection's smoothed round trip, and whether it retransmitted recently. */
  synchronized void addSample(
      InetAddress peerAddress, long roundTripNs, boolean retransmitted, long nowNs) {
    Peer peer = peers.computeIfAbsent(peerAddress, address -> new Peer());
    // Delayed acknowledgements inflate the smoothed value, so only its minimum describes the path.
    peer.minRoundTripNs = Math.min(peer.minRoundTripNs, roundTripNs);
    peer.lastSampleNs = nowNs;
    if (retransmitted) {
      peer.hasRetransmitted = true;
      peer.lastRetransmissionNs = nowNs;
    }
  }

  /** Returns the median of the peers' shortest round trips, or 0 without a sample. */
  synchronized long computeRoundTripNs() {
    long[] roundTripsNs =
        peers.values().stream().mapToLong(peer -> peer.minRoundTripNs).sorted().toArray();
    return roundTripsNs.length == 0 ? 0 : roundTripsNs[(roundTripsNs.length - 1) / 2];
  }

  /** Returns whether so many peers recently needed retransmissions that the cause is local. */
  synchronized boolean isLossWidespread(long nowNs) {
    int sampledCount = 0;
    int retransmittingCount = 0;
    for (Peer peer : peers.values()) {
      sampledCount += nowNs - peer.lastSampleNs <= WINDOW_NS ? 1 : 0;
      retransmittingCount +=
          peer.hasRetransmitted && nowNs - peer.lastRetransmissionNs <= WINDOW_NS ? 1 : 0;
    }
    return retransmittingCount >= MIN_RETRANSMITTING_PEER_COUNT
        && 3 * retransmittingCount >= sampledCount;
  }

  private static final class Peer {
    long minRoundTripNs = MAX_ROUND_TRIP_NS;
    long lastSampleNs;
    long lastRetransmissionNs;
    boolean hasRetransmitted;
  }
}
