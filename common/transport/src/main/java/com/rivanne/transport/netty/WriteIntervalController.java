package com.rivanne.transport.netty;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the interval between the socket writes of one event loop, from the kernel's measurements
 * of its connections to other hosts. Owned by that loop. See journal/packet-limits.md.
 *
 * <p>The base interval is proportional to the round trip, so batching adds a bounded share to the
 * latency of any network. Retransmissions to several hosts at once indicate that this host exceeds
 * a packet limit. They multiply the interval, which then decays to the base.
 */
final class WriteIntervalController {
  static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** For each kind of connection, over all loops of the process. */
  static final int WRITES_PER_ROUND_TRIP = 32;

  /** A longer round trip indicates distance, and not a slower packet path. */
  static final long MAX_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(3);

  static final double BACKOFF_FACTOR = 1.4;
  static final double MAX_BACKOFF = 16;
  private static final double DECAY_FACTOR = 0.98;
  private static final int MIN_RETRANSMITTING_PEER_COUNT = 2;

  private final int loopCount;
  private final Map<InetAddress, Peer> peers = new HashMap<>();
  private long windowStartNs;
  private long writeCount;
  private double backoff = 1;
  private long intervalNs = FlushScheduler.WRITE_INTERVAL_NS;

  /** {@code loopCount} loops share the packet rate of this host. */
  WriteIntervalController(int loopCount, long nowNs) {
    this.loopCount = loopCount;
    windowStartNs = nowNs;
  }

  void countWrite() {
    writeCount++;
  }

  /** Records one connection's smoothed round trip, and whether it retransmitted recently. */
  void addSample(InetAddress peerAddress, long roundTripNs, boolean retransmitted) {
    Peer peer = peers.computeIfAbsent(peerAddress, address -> new Peer());
    // Delayed acknowledgements inflate the smoothed value, so only its minimum describes the path.
    peer.minRoundTripNs = Math.min(peer.minRoundTripNs, roundTripNs);
    peer.sampled = true;
    peer.retransmitted |= retransmitted;
  }

  /** Returns the interval, which changes at most once in {@link #WINDOW_NS}. */
  long updateIntervalNs(long nowNs) {
    long elapsedNs = nowNs - windowStartNs;
    if (elapsedNs >= WINDOW_NS && !peers.isEmpty()) {
      // A loop that uses under half of its rate does not cause the loss.
      boolean congested = 2 * writeCount * intervalNs >= elapsedNs && isLossWidespread();
      backoff = congested ? backoff * BACKOFF_FACTOR : backoff * DECAY_FACTOR;
      backoff = Math.max(1, Math.min(backoff, MAX_BACKOFF));
      intervalNs = (long) (computeBaseIntervalNs() * backoff);
      startWindow(nowNs);
    }
    return intervalNs;
  }

  private boolean isLossWidespread() {
    int sampledCount = 0;
    int retransmittingCount = 0;
    for (Peer peer : peers.values()) {
      sampledCount += peer.sampled ? 1 : 0;
      retransmittingCount += peer.retransmitted ? 1 : 0;
    }
    return retransmittingCount >= MIN_RETRANSMITTING_PEER_COUNT
        && 3 * retransmittingCount >= sampledCount;
  }

  private long computeBaseIntervalNs() {
    long[] roundTripsNs =
        peers.values().stream().mapToLong(peer -> peer.minRoundTripNs).sorted().toArray();
    long medianNs = roundTripsNs[(roundTripsNs.length - 1) / 2];
    return Math.max(FlushScheduler.WRITE_INTERVAL_NS, medianNs * loopCount / WRITES_PER_ROUND_TRIP);
  }

  private void startWindow(long nowNs) {
    windowStartNs = nowNs;
    writeCount = 0;
    for (Peer peer : peers.values()) {
      peer.sampled = false;
      peer.retransmitted = false;
    }
  }

  private static final class Peer {
    long minRoundTripNs = MAX_ROUND_TRIP_NS;
    boolean sampled;
    boolean retransmitted;
  }
}
