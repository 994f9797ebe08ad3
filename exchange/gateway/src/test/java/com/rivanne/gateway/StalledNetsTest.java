package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.SessionError;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway that gets no settled epochs from any ledger replica. */
class StalledNetsTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final TestClient subscriber = fixture.logOn("firm-1");
  private final TestClient trader = fixture.logOn("firm-2");

  @BeforeEach
  void stallLedger() {
    subscriber.subscribeFromNow(FirmSet.of(1));
    runEpochs(5);
    fixture.ledgerNodes.forEach(node -> node.host.pauseProcess());
  }

  @Test
  void shouldSendOnlySubscribersAwayWhileEpochsSettle() {
    runEpochs(2 * Limits.MAX_LAG_EPOCHS);

    assertThat(subscriber.errorCode).isEqualTo(SessionError.Code.UNAVAILABLE);
    assertThat(trader.errorCode).isNull();
  }

  @Test
  void shouldKeepSubscribersWhileTheLedgerIsDown() {
    runEpochs(Limits.MAX_LAG_EPOCHS);
    for (int tick = 0; tick < 2 * Limits.MAX_LAG_EPOCHS; tick++) {
      sendHeartbeats();
      fixture.runForMs(100);
    }

    assertThat(subscriber.errorCode).isNull();
  }

  private void runEpochs(int epochCount) {
    for (int epoch = 0; epoch < epochCount; epoch++) {
      sendHeartbeats();
      fixture.runEpochs(1);
    }
  }

  private void sendHeartbeats() {
    subscriber.sendFrame(new MessageEncoder()::writeHeartbeat);
    trader.sendFrame(new MessageEncoder()::writeHeartbeat);
  }
}
