package com.rivanne.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClientAccessTest {
  private final ClientAccess closure = ClientAccess.INITIAL.createClosure();
  private final ClientAccess reopening = closure.createReopening(1, 77);

  @Test
  void shouldIgnoreDelayedDuplicates() {
    ClientAccess reopened = ClientAccess.INITIAL.applyChange(closure).applyChange(reopening);
    ClientAccess closedAgain = reopened.applyChange(reopened.createClosure());

    assertThat(reopened.applyChange(closure).closed()).isFalse();
    assertThat(closedAgain.applyChange(reopening).closed()).isTrue();
  }

  @Test
  void shouldKeepTheHistoryIfNoShardWasRecovered() {
    ClientAccess closed = reopening.applyChange(ClientAccess.createForcedClosure(1));

    assertThat(closed.closed()).isTrue();
    assertThat(closed.applyChange(closed.createReopening(1, 88)).historyId()).isEqualTo(77);
  }

  @Test
  void shouldChangeTheHistoryIfTheLedgerHasLostTheRecoveryOfAShard() {
    ClientAccess closed = ClientAccess.INITIAL.applyChange(ClientAccess.createForcedClosure(1));

    assertThat(closed.applyChange(reopening)).isEqualTo(closed);
    assertThat(closed.applyChange(closed.createReopening(1, 88)).historyId()).isEqualTo(88);
  }
}
