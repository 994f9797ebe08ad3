package com.rivanne.transport.netty;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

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
    Peer peer = peers.computeIfAbsent(peerAddress, address -> new Peer(nowNs));
    // Delayed acknowledgements inflate the smoothed value, so only its minimum describes the path.
    peer.minRoundTripNs = Math.min(peer.minRoundTripNs, roundTripNs);
    if (nowNs - peer.windowStartNs >= WINDOW_NS) {
      peer.previousWindowMinNs = peer.windowMinNs;
      peer.windowMinNs = roundTripNs;
      peer.windowStartNs = nowNs;
    }
    peer.windowMinNs = Math.min(peer.windowMinNs, roundTripNs);
    peer.lastSampleNs = nowNs;
    if (retransmitted) {
      peer.hasRetransmitted = true;
      peer.lastRetransmissionNs = nowNs;
    }
  }

  /** Returns the median of the peers' shortest round trips, or 0 without a sample. */
  synchronized long computeRoundTripNs() {
    return Math.min(
        computeMedian(peers.values().stream().mapToLong(peer -> peer.minRoundTripNs)),
        MAX_ROUND_TRIP_NS);
  }

  /**
   * Returns by how much the median peer's recent round trip exceeds its shortest, or 0 without a
   * recent sample. That is the time in the queues that most paths share, so it rises as this host
   * or its network nears a limit, and not with distance or with one slow peer.
   */
  synchronized long computeQueueingDelayNs(long nowNs) {
    return computeMedian(
        peers.values().stream()
            .filter(peer -> nowNs - peer.lastSampleNs <= WINDOW_NS)
            .mapToLong(
                peer ->
                    Math.min(peer.windowMinNs, peer.previousWindowMinNs) - peer.minRoundTripNs));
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

  private static long computeMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  private static final class Peer {
    long minRoundTripNs = Long.MAX_VALUE;
    long windowMinNs = Long.MAX_VALUE;
    long previousWindowMinNs = Long.MAX_VALUE;
    long windowStartNs;
    long lastSampleNs;
    long lastRetransmissionNs;
    boolean hasRetransmitted;

    Peer(long nowNs) {
      windowStartNs = nowNs;
    }
  }
}
