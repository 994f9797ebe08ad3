package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SilenceDetectorTest {
  private final SilenceDetector detector = new SilenceDetector();

  @ParameterizedTest
  @CsvSource({"0, 6", "39, 6", "40, 4"})
  void shouldTimeOutSoonerAfterSteadyFrames(int streamingTicks, int expectedTicks) {
    receiveFrames(streamingTicks);

    assertThat(countTicksUntilTimeout()).isEqualTo(expectedTicks);
  }

  @Test
  void shouldWaitLongerAfterOneSilentTick() {
    receiveFrames(100);
    detector.countTick(/* awaitedAnswers= */ true, /* receivedFrame= */ false);
    receiveFrames(30);

    assertThat(countTicksUntilTimeout()).isEqualTo(6);
  }

  @Test
  void shouldBackOffForThirtySecondsAfterATimeout() {
    receiveFrames(1000);
    assertThat(countTicksUntilTimeout()).isEqualTo(4);

    receiveFrames(500);
    assertThat(countTicksUntilTimeout()).isEqualTo(9);

    receiveFrames(600);
    assertThat(countTicksUntilTimeout()).isEqualTo(4);
  }

  private void receiveFrames(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      detector.countTick(/* awaitedAnswers= */ true, /* receivedFrame= */ true);
      assertThat(detector.checkTimeout()).isFalse();
    }
  }

  private int countTicksUntilTimeout() {
    int tickCount = 0;
    do {
      detector.countTick(/* awaitedAnswers= */ true, /* receivedFrame= */ false);
      tickCount++;
    } while (!detector.checkTimeout());
    return tickCount;
  }
}
