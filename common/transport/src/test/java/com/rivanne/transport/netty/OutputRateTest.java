package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OutputRateTest {
  @Test
  void shouldFollowABurstAfterAnIdleDay() {
    OutputRate rate = new OutputRate(0);
    long nowNs = TimeUnit.DAYS.toNanos(1);
    for (int count = 0; count < 50; count++) {
      rate.recordWrite(5000, nowNs);
      nowNs += 5_000_000;
    }

    assertThat(rate.getBytesPerNs()).isCloseTo(0.001, withinPercentage(10));
  }
}
