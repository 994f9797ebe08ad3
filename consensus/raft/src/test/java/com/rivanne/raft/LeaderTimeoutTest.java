package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderTimeoutTest {
  private LeaderTimeout timeout = new LeaderTimeout(35);
  private long currentTick;

  @ParameterizedTest
  @CsvSource({"35, 1, 25", "35, 5, 25", "35, 6, 30", "35, 7, 35", "100, 1, 90", "15, 1, 15"})
  void shouldFollowTheGapBetweenMessages(int electionTicks, int gapTicks, int expectedTicks) {
    timeout = new LeaderTimeout(electionTicks);

    assertThat(receiveMessages(1, gapTicks)).isEqualTo(electionTicks);
    assertThat(receiveMessages(1000, gapTicks)).isEqualTo(expectedTicks);
  }

  @Test
  void shouldKeepTheFullTimeoutForSecondsAfterOneLongGap() {
    receiveMessages(1000, 1);

    assertThat(receiveMessages(1, 19)).isEqualTo(35);
    assertThat(receiveMessages(500, 1)).isEqualTo(35);
    assertThat(receiveMessages(300, 1)).isEqualTo(25);
  }

  /** Returns the timeout after the last message. */
  private long receiveMessages(int messageCount, int gapTicks) {
    long expiryTick = 0;
    for (int count = 0; count < messageCount; count++) {
      currentTick += gapTicks;
      expiryTick = timeout.recordMessage(currentTick);
    }
    return expiryTick - currentTick;
  }
}
