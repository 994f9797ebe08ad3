package com.rivanne.transport.netty;

import static com.rivanne.transport.netty.FlushScheduler.WRITE_INTERVAL_NS;
import static com.rivanne.transport.netty.PathStatistics.MAX_ROUND_TRIP_NS;
import static com.rivanne.transport.netty.PathStatistics.WINDOW_NS;
import static com.rivanne.transport.netty.WriteIntervalController.BACKOFF_FACTOR;
import static com.rivanne.transport.netty.WriteIntervalController.MAX_BACKOFF;
import static com.rivanne.transport.netty.WriteIntervalController.MAX_WRITES_PER_ROUND_TRIP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteIntervalControllerTest {
  private static final int LOOP_COUNT = 4;
  private static final int PEER_COUNT = 5;
  private static final long ROUND_TRIP_NS = 2_000_000;
  private static final long BASE_INTERVAL_NS =
      ROUND_TRIP_NS * LOOP_COUNT / MAX_WRITES_PER_ROUND_TRIP;

  private final PathStatistics paths = new PathStatistics();
  private final WriteIntervalController controller =
      new WriteIntervalController(paths, LOOP_COUNT, /* cpuCount= */ 64, 0);
  private long nowNs;
  private long intervalNs = WRITE_INTERVAL_NS;

  @Test
  void shouldKeepTheShortestIntervalWithoutRemotePeers() {
    assertThat(endWindow(1)).isEqualTo(WRITE_INTERVAL_NS);
  }

  @Test
  void shouldKeepTheShortestIntervalOnAFastNetwork() {
    addSamples(PEER_COUNT, 50_000, 0);

    assertThat(endWindow(1)).isEqualTo(WRITE_INTERVAL_NS);
  }

  @Test
  void shouldDeriveTheIntervalFromTheMedianOfMinimumRoundTrips() {
    addSamples(PEER_COUNT, 40_000_000, 0);
    addSamples(PEER_COUNT - 1, ROUND_TRIP_NS, 0);
    addSamples(1, 50_000, 0);
    addSamples(PEER_COUNT, 40_000_000, 0);

    assertThat(endWindow(1)).isEqualTo(BASE_INTERVAL_NS);
  }

  @Test
  void shouldHalveTheRateOnASmallHost() {
    addSamples(PEER_COUNT, ROUND_TRIP_NS, 0);
    var smallHost = new WriteIntervalController(paths, LOOP_COUNT, /* cpuCount= */ 3, 0);

    assertThat(smallHost.updateIntervalNs(WINDOW_NS)).isEqualTo(2 * BASE_INTERVAL_NS);
  }

  @Test
  void shouldLimitTheIntervalForDistantPeers() {
    addSamples(PEER_COUNT, 80_000_000, 0);

    assertThat(endWindow(1)).isEqualTo(MAX_ROUND_TRIP_NS * LOOP_COUNT / MAX_WRITES_PER_ROUND_TRIP);
  }

  @Test
  void shouldBackOffToALimitUnderLossAndRecoverAfterwards() {
    assertThat(runWindows(1, PEER_COUNT, 1)).isEqualTo((long) (BASE_INTERVAL_NS * BACKOFF_FACTOR));
    assertThat(runWindows(100, PEER_COUNT, 1)).isEqualTo((long) (BASE_INTERVAL_NS * MAX_BACKOFF));
    assertThat(runWindows(1, 0, 1)).isGreaterThan((long) (BASE_INTERVAL_NS * MAX_BACKOFF / 2));
    assertThat(runWindows(300, 0, 1)).isEqualTo(BASE_INTERVAL_NS);
  }

  @Test
  void shouldIgnoreRetransmissionsToOnePeerOnManyConnections() {
    addSamples(2, ROUND_TRIP_NS, 0);
    for (int connectionIndex = 0; connectionIndex < 100; connectionIndex++) {
      addSamples(1, ROUND_TRIP_NS, 1);
    }

    assertThat(endWindow(1)).isEqualTo(BASE_INTERVAL_NS);
  }

  @Test
  void shouldIgnoreRetransmissionsToAFewOfManyPeers() {
    addSamples(24, ROUND_TRIP_NS, 3);

    assertThat(endWindow(1)).isEqualTo(BASE_INTERVAL_NS);
  }

  @Test
  void shouldIgnoreLossWhileTheLoopWritesLittle() {
    assertThat(runWindows(10, PEER_COUNT, 0.2)).isEqualTo(BASE_INTERVAL_NS);
  }

  @ParameterizedTest
  @ValueSource(longs = {ROUND_TRIP_NS, 80_000_000})
  void shouldFollowTheQueueingDelayAtAnyDistance(long shortestRoundTripNs) {
    long expectedNs = Math.min(shortestRoundTripNs, MAX_ROUND_TRIP_NS);
    for (long delayNs : new long[] {0, 10_000_000, 0}) {
      for (int index = 0; index < 40; index++) {
        // A quiet connection, whose acknowledgements are delayed.
        addSamples(PEER_COUNT, shortestRoundTripNs + 40_000_000, 0);
        addSamples(PEER_COUNT, shortestRoundTripNs + delayNs, 0);
        endWindow(1);
      }
      assertThat(controller.getLoadedRoundTripNs()).isCloseTo(expectedNs + delayNs, within(1000L));
    }
  }

  @Test
  void shouldIgnoreTheQueueingDelayOfAMinorityOfPeers() {
    addSamples(PEER_COUNT, ROUND_TRIP_NS, 0);
    for (int index = 0; index < 10; index++) {
      endWindow(1);
      addSamples(PEER_COUNT, 500_000_000, 0);
      addSamples(PEER_COUNT / 2 + 1, ROUND_TRIP_NS, 0);
    }

    assertThat(controller.getLoadedRoundTripNs()).isEqualTo(ROUND_TRIP_NS);
  }

  @Test
  void shouldLengthenTheLoadedRoundTripUnderLoss() {
    runWindows(100, PEER_COUNT, 1);

    assertThat(controller.getLoadedRoundTripNs()).isEqualTo((long) (ROUND_TRIP_NS * MAX_BACKOFF));
  }

  private long runWindows(int windowCount, int retransmittingCount, double utilization) {
    for (int index = 0; index < windowCount; index++) {
      addSamples(PEER_COUNT, ROUND_TRIP_NS, retransmittingCount);
      endWindow(utilization);
    }
    return intervalNs;
  }

  private void addSamples(int peerCount, long roundTripNs, int retransmittingCount) {
    for (int index = 0; index < peerCount; index++) {
      paths.addSample(
          InetAddress.ofLiteral("192.0.2." + index),
          roundTripNs,
          index < retransmittingCount,
          nowNs);
    }
  }

  /** Makes the share {@code utilization} of a window's writes, and returns the next interval. */
  private long endWindow(double utilization) {
    for (int index = 0; index < utilization * WINDOW_NS / (double) intervalNs; index++) {
      controller.countWrite();
    }
    nowNs += WINDOW_NS;
    intervalNs = controller.updateIntervalNs(nowNs);
    return intervalNs;
  }
}
