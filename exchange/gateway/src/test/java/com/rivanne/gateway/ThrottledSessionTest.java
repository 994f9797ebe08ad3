package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.gateway.limits.CredentialLimits;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.wire.SessionError;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ThrottledSessionTest {
  // One unit of work a second, which a heartbeat uses up.
  private static final CredentialLimits CREDENTIAL_LIMITS =
      new CredentialLimits(1, 8, 2, 1, 50, 500_000);

  private final GatewayFixture fixture =
      new GatewayFixture(
          1,
          1,
          new GatewayLimits(
              64, 32, 1_024, 256, 64, 64, 8 << 10, 1 << 20, 512, 4, CREDENTIAL_LIMITS));

  @Test
  void shouldCountSilenceOnlyWhileTheGatewayReads() {
    List<TestClient> clients = Stream.generate(() -> fixture.logOn("firm-1")).limit(20).toList();

    // The last heartbeat pauses its session's input for 20 s, which exceeds the idle timeout.
    clients.forEach(TestClient::sendHeartbeat);

    fixture.runForMs(15_500);
    assertThat(clients).noneMatch(client -> client.closed);
    fixture.runForMs(21_000);
    assertThat(clients).allMatch(client -> client.errorCode == SessionError.Code.TIMEOUT);
  }
}
