package com.rivanne.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UrgentThreadsTest {
  /** Linux cuts a thread's name at 15 characters. */
  @ParameterizedTest
  @CsvSource({
    "C2 CompilerThre, 32, false",
    "C1 CompilerThre, 16, false",
    "C2 CompilerThre, 15, true",
    "foreground-5-1, 32, true",
    "scan-7-1, 8, false"
  })
  void shouldLetCompilersPreemptLoopsOnlyOnASmallMachine(
      String threadName, int cpuCount, boolean expected) {
    assertThat(LoopPinning.isUrgent(threadName, cpuCount)).isEqualTo(expected);
  }
}
