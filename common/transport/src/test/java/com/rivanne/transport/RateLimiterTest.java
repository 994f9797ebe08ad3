package com.rivanne.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateLimiterTest {
  private static final long SECOND_NS = 1_000_000_000;

  @Test
  void shouldRefillAtItsRateUpToTheBurst() {
    RateLimiter limiter = new RateLimiter(10, 2 * SECOND_NS, 0);

    assertThat(acquireAllUnits(limiter, 0)).isEqualTo(20);
    assertThat(acquireAllUnits(limiter, SECOND_NS / 2)).isEqualTo(5);
    assertThat(acquireAllUnits(limiter, 60 * SECOND_NS)).isEqualTo(20);
  }

  @Test
  void shouldReturnTheDelayOfAnOverdraft() {
    RateLimiter limiter = new RateLimiter(10, SECOND_NS, -SECOND_NS);

    assertThat(limiter.acquireUnits(30, -SECOND_NS)).isEqualTo(2 * SECOND_NS);
    assertThat(limiter.getDelayNs(0)).isEqualTo(SECOND_NS);
    assertThat(limiter.hasUnit(SECOND_NS)).isFalse();
  }

  @Test
  void shouldChargeUnitsThatCostLessThanANanosecond() {
    assertThat(new RateLimiter(4e9, 0, 0).acquireUnits(4_000, 0)).isEqualTo(1_000);
  }

  private static long acquireAllUnits(RateLimiter limiter, long nowNs) {
    return IntStream.range(0, 100).filter(_ -> limiter.tryAcquireUnit(nowNs)).count();
  }
}
