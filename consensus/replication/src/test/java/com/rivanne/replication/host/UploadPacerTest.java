package com.rivanne.replication.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UploadPacerTest {
  private static final int MIB = 1 << 20;

  private long appendedBytes;
  private long nowNs;
  private final UploadPacer pacer = new UploadPacer(() -> appendedBytes);

  @ParameterizedTest
  @CsvSource({"0, 0", "7, 0", "10, 3000", "40, 2000", "80, 1000"})
  void shouldLimitUploadsOnlyWhileTheLogsGrowFast(int logMibPerSecond, long expectedDelayMs) {
    appendForOneSecond(0);
    appendForOneSecond(logMibPerSecond);

    assertThat(pacer.reserveBytes(120 * MIB, nowNs)).isZero();

    assertThat(TimeUnit.NANOSECONDS.toMillis(pacer.reserveBytes(MIB, nowNs)))
        .isCloseTo(expectedDelayMs, within(1L));
  }

  @Test
  void shouldLiftTheLimitWhenTheLogsStopGrowing() {
    appendForOneSecond(0);
    appendForOneSecond(40);
    assertThat(pacer.reserveBytes(600 * MIB, nowNs)).isZero();

    appendForOneSecond(0);

    assertThat(pacer.reserveBytes(MIB, nowNs)).isZero();
  }

  private void appendForOneSecond(int logMib) {
    appendedBytes += (long) logMib * MIB;
    nowNs += TimeUnit.SECONDS.toNanos(1);
    pacer.sampleLogs(nowNs);
  }
}
