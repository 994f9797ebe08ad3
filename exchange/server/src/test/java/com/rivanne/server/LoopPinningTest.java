package com.rivanne.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopPinningTest {
  @ParameterizedTest
  @CsvSource({
    "5, 8, 8, true",
    "24, 32, 32, true",
    "2, 4, 4, false",
    "9, 8, 8, false",
    "5, 64, 8, false",
    "5, 64, 10, true"
  })
  void shouldRequireTwoCpusForEachLoopOnlyUnderAQuota(
      int loopCount, int allowedCpuCount, int processorCount, boolean expected) {
    assertThat(LoopPinning.canPinLoops(loopCount, allowedCpuCount, processorCount))
        .isEqualTo(expected);
  }
}
