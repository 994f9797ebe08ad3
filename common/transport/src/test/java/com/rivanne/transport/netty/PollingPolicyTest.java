package com.rivanne.transport.netty;

import static com.rivanne.transport.netty.PollingPolicy.MIN_READS_PER_WINDOW;
import static com.rivanne.transport.netty.PollingPolicy.WINDOW_NS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollingPolicyTest {
  private final PollingPolicy policy = new PollingPolicy();

  @Test
  void shouldNeverPollWithoutAReservedCpu() {
    countReads(10 * MIN_READS_PER_WINDOW);

    assertThat(policy.shouldPoll(1)).isFalse();
  }

  @Test
  void shouldPollOnlyUntilAWindowHasFewReads() {
    policy.reserveCpu(0);
    countReads(MIN_READS_PER_WINDOW - 1);
    assertThat(policy.shouldPoll(1)).isFalse();

    countReads(1);
    assertThat(policy.shouldPoll(2)).isTrue();
    assertThat(policy.shouldPoll(WINDOW_NS)).isTrue();

    countReads(MIN_READS_PER_WINDOW - 1);
    assertThat(policy.shouldPoll(2 * WINDOW_NS)).isFalse();
  }

  private void countReads(int readCount) {
    for (int index = 0; index < readCount; index++) {
      policy.countRead();
    }
  }
}
