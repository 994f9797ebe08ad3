package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SilenceDetectorTest {
  private final SilenceDetector detector = new SilenceDetector();

  @Test
  void shouldRequestAStandbyOnlyInTheLastTwoTicks() {
    receiveFrames(100);

    for (int silentTicks = 1; silentTicks <= 5; silentTicks++) {
      detector.countTick(/* silent= */ true);
      assertThat(detector.isStandbyDue()).isEqualTo(silentTicks >= 4);
    }
  }

  @Test
  void shouldBackOffForThirtySecondsAfterATimeout() {
    receiveFrames(1000);
    assertThat(countTicksUntilTimeout()).isEqualTo(6);

    receiveFrames(500);
    assertThat(countTicksUntilTimeout()).isEqualTo(11);

    receiveFrames(600);
    assertThat(countTicksUntilTimeout()).isEqualTo(6);
  }

  private void receiveFrames(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      detector.countTick(/* silent= */ false);
      assertThat(detector.checkTimeout()).isFalse();
    }
  }

  private int countTicksUntilTimeout() {
    int tickCount = 0;
    do {
      detector.countTick(/* silent= */ true);
      tickCount++;
    } while (!detector.checkTimeout());
    return tickCount;
  }
}
