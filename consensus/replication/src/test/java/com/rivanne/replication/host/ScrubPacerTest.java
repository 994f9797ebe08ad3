package com.rivanne.replication.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ScrubPacerTest {
  private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

  private final ScrubPacer pacer = new ScrubPacer(0);
  private long nowNs;
  private long logBytes;

  @Test
  void shouldAdmitEveryStepWhileTheLogIsQuiet() {
    assertThat(countAdmittedSteps(20, ScrubPacer.BUSY_LOG_BYTES_PER_SECOND)).isEqualTo(20);
  }

  @Test
  void shouldSlowDownUnderSustainedLoadAndResumeAfterIt() {
    assertThat(countAdmittedSteps(21, 2 * ScrubPacer.BUSY_LOG_BYTES_PER_SECOND))
        .isEqualTo(21 * SECOND_NS / ScrubPacer.MAX_POSTPONEMENT_NS);
    assertThat(countAdmittedSteps(3, 0)).isEqualTo(3);
  }

  /** Offers one step a second. */
  private int countAdmittedSteps(int stepCount, long logBytesPerSecond) {
    int admittedCount = 0;
    for (int step = 0; step < stepCount; step++) {
      nowNs += SECOND_NS;
      logBytes += logBytesPerSecond;
      admittedCount += pacer.admitStep(nowNs, logBytes) ? 1 : 0;
    }
    return admittedCount;
  }
}
