package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.wire.SessionError;
import org.junit.jupiter.api.Test;

class CausalEpochTest {
  private final GatewayFixture fixture = new GatewayFixture(1, 3, GatewayLimits.SMALL);

  @Test
  void shouldStampBatchesOfEveryLoopWithHighestFillEpoch() {
    TestClient reader = fixture.logOn("firm-1");
    reader.subscribeFromNow(FirmSet.of(1));
    fixture.runEpochs(6);
    fixture.publishReport(0, 1, ReportKind.FILL);
    fixture.runEpochs(2);

    for (int number = 1; number <= 10; number++) {
      fixture.logOn("firm-1").sendOrder(1, 1, number);
      fixture.runForMs(10);
      assertThat(fixture.shards.get(1).lastBatchFillEpoch).isEqualTo(7);
    }
  }

  @Test
  void shouldDelayLogonUntilShardConfirmsFillEpoch() {
    TestClient client = fixture.connectClient();
    client.sendLogon("firm-1", 1, 3);
    fixture.runEpochs(1);
    assertThat(client.loggedOn).isFalse();

    fixture.runEpochs(1);
    client.sendOrder(1, 1, 1);
    fixture.runForMs(10);
    assertThat(fixture.shards.get(1).lastBatchFillEpoch).isEqualTo(3);
  }

  @Test
  void shouldRefuseFillEpochThatNoRunningShardCanHaveOpened() {
    fixture.runEpochs(3);
    TestClient client = fixture.connectClient();
    client.sendLogon("firm-1", 1, 1_000);
    fixture.runEpochs(30);

    assertThat(client.errorCode).isEqualTo(SessionError.Code.INVALID_CURSOR);
  }

  @Test
  void shouldNeverForwardUnconfirmedFillEpoch() {
    TestClient client = fixture.connectClient();
    client.sendLogon("firm-1", 1, 1_000);
    fixture.runUntil(() -> client.closed);
    fixture.logOn("firm-2").sendOrder(2, 1, 1);
    fixture.runForMs(10);

    assertThat(client.errorCode).isEqualTo(SessionError.Code.UNAVAILABLE);
    assertThat(client.errorMessage).contains("highestFillEpoch 1000");
    assertThat(fixture.shards.get(1).appliedRequests).hasSize(1);
    assertThat(fixture.shards.get(1).lastBatchFillEpoch).isZero();
  }
}
