package com.rivanne.client;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * What all sessions of one event loop have seen of a gateway. Write pacing, a TCP retransmission or
 * a session's own backlog delays single connections of a gateway that is well.
 */
final class GatewayActivity {
  private static final int SAMPLE_COUNT = 5;
  // Exceeds the longest interval between two heartbeats.
  private static final long SAMPLE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(8);

  /** Whether any session has had a frame from the gateway in the current tick. */
  boolean receivedFrame;

  /** When any session last sent a heartbeat whose round trip it measures. */
  long lastMeasurementStartNs;

  private final long[] roundTripsNs = new long[SAMPLE_COUNT];
  private final long[] sortedRoundTripsNs = new long[SAMPLE_COUNT];
  private int nextIndex;
  private boolean hasSamples;
  private long lastSampleNs;

  /** Records the time until the answer to a heartbeat or to a standby connection's renewal. */
  void recordAnswer(long sentAtNs, long nowNs) {
    long roundTripNs = nowNs - sentAtNs;
    if (!hasRoundTrips(nowNs)) {
      Arrays.fill(roundTripsNs, roundTripNs);
      lastMeasurementStartNs = nowNs;
    }
    roundTripsNs[nextIndex] = roundTripNs;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    hasSamples = true;
    lastSampleNs = nowNs;
    System.arraycopy(roundTripsNs, 0, sortedRoundTripsNs, 0, SAMPLE_COUNT);
    Arrays.sort(sortedRoundTripsNs);
  }

  boolean hasRoundTrips(long nowNs) {
    return hasSamples && nowNs - lastSampleNs < SAMPLE_LIFETIME_NS;
  }

  long getMedianRoundTripNs() {
    return sortedRoundTripsNs[SAMPLE_COUNT / 2];
  }

  long getMaxRoundTripNs() {
    return sortedRoundTripsNs[SAMPLE_COUNT - 1];
  }
}
