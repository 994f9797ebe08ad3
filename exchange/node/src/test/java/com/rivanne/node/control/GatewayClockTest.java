package com.rivanne.node.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayClockTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long PING_INTERVAL_NS = 200 * MILLISECOND_NS;

  private final GatewayClock clock = new GatewayClock();
  private long gatewayTimeNs = -123_456 * MILLISECOND_NS;
  private long nowNs;

  @Test
  void shouldIgnoreThePingThatWasReadAfterAPause() {
    addPing(0, 0);
    addPing(PING_INTERVAL_NS, 7_000 * MILLISECOND_NS);

    assertThat(clock.convertTimeNs(gatewayTimeNs, nowNs))
        .isCloseTo(PING_INTERVAL_NS, within(10 * MILLISECOND_NS));
  }

  @ParameterizedTest
  @ValueSource(longs = {-100_000, 100_000})
  void shouldFollowADriftingClock(long driftPerPingNs) {
    for (int index = 0; index < 100_000; index++) {
      addPing(PING_INTERVAL_NS + driftPerPingNs, PING_INTERVAL_NS);
    }

    assertThat(clock.convertTimeNs(gatewayTimeNs, nowNs + PING_INTERVAL_NS)).isEqualTo(nowNs);
  }

  @Test
  void shouldFollowAClockThatStoppedForAMinute() {
    addPing(0, 0);
    addPing(PING_INTERVAL_NS, 60_000 * MILLISECOND_NS);
    addPing(PING_INTERVAL_NS, PING_INTERVAL_NS);

    assertThat(clock.convertTimeNs(gatewayTimeNs, nowNs))
        .isCloseTo(nowNs, within(PING_INTERVAL_NS));
  }

  private void addPing(long gatewayElapsedNs, long localElapsedNs) {
    gatewayTimeNs += gatewayElapsedNs;
    nowNs += localElapsedNs;
    clock.addPing(gatewayTimeNs, nowNs);
  }
}
