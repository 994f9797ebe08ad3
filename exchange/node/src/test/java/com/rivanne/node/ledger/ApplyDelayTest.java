package com.rivanne.node.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.settlement.LedgerConfig;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ApplyDelayTest {
  private static final LedgerEntry FULL_CHUNK = new LedgerEntry.Chunk(2, new byte[10 << 10]);

  private final Simulator simulator = new Simulator(1);
  private int resumeCount;
  private final ApplyDelay delay =
      new ApplyDelay(
          simulator.startClient(1).getEventLoop(0), LedgerConfig.DEFAULT, () -> resumeCount++);

  @Test
  void shouldDelayLargeEpochOnce() {
    settleEpochAndWait(80);
    assertThat(delay.delayEntry(FULL_CHUNK)).isTrue();

    simulator.runFor(Duration.ofMillis(60));

    assertThat(resumeCount).isEqualTo(1);
    assertThat(delay.delayEntry(FULL_CHUNK)).isFalse();
  }

  @Test
  void shouldResumeAtOnceWhenDelayIsEnded() {
    settleEpochAndWait(80);
    delay.delayEntry(FULL_CHUNK);

    delay.endDelay();

    assertThat(resumeCount).isEqualTo(1);
    assertThat(delay.delayEntry(FULL_CHUNK)).isFalse();
  }

  @Test
  void shouldDelayNeitherBacklogNorSmallEpoch() {
    settleEpochAndWait(1);
    assertThat(delay.delayEntry(FULL_CHUNK)).isFalse();

    settleEpochAndWait(80);
    assertThat(delay.delayEntry(new LedgerEntry.Chunk(2, new byte[100]))).isFalse();
  }

  private void settleEpochAndWait(long durationMs) {
    delay.onEpochSettled();
    simulator.runFor(Duration.ofMillis(durationMs));
  }
}
