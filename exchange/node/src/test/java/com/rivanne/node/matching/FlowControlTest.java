package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FlowControlTest {
  private static final int ENTRY_BYTES = 10_000;

  private final FlowControl flowControl = new FlowControl(0);
  private long nowNs;

  @Test
  void shouldLimitUnappliedEntriesToWhatTheLeaderRecentlyApplied() {
    assertThat(proposeUntilRefused()).isEqualTo(5);

    int entryCount = 5;
    for (int index = 0; index < 100; index++) {
      nowNs += Duration.ofMillis(20).toNanos();
      flowControl.recordApplied(nowNs);
      entryCount += proposeUntilRefused() - 1;
    }
    assertThat(entryCount).isEqualTo(16);

    for (int index = 0; index < 1000; index++) {
      flowControl.recordApplied(++nowNs);
      entryCount += proposeUntilRefused() - 1;
    }
    assertThat(entryCount).isEqualTo(Math.ceilDiv(FlowControl.MAX_UNAPPLIED_BYTES, ENTRY_BYTES));
  }

  private int proposeUntilRefused() {
    int proposalCount = 0;
    for (; flowControl.canPropose(); proposalCount++) {
      flowControl.recordProposal(ENTRY_BYTES);
    }
    return proposalCount;
  }
}
