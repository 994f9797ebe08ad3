package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Reason;
import com.rivanne.testkit.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyConnectionTest {
  private static final int STEP_MS = 100;

  private final ClientFixture fixture = new ClientFixture(1);
  private final FakeVenue venue = fixture.venue;
  private final RivanneClient client = fixture.connectClient(ClientFixture.RETRYING);
  private final SimulatedHost preferred = venue.getCurrentGateway();
  private final int preferredIndex = preferred.equals(venue.getGateway(0)) ? 0 : 1;
  private final List<CompletableFuture<Result>> results = new ArrayList<>();

  @Test
  void shouldKeepOneStandbyOnlyWhileTheSessionIsBusy() {
    sendOrders(20, 10_000);
    assertThat(venue.acceptedConnectionCount).isEqualTo(1);

    sendOrders(100, 30_000);
    assertThat(venue.openConnectionCount).isEqualTo(2);
    assertThat(venue.standbyMessageCount).isBetween(14, 15);

    fixture.runForMs(65_000);
    assertThat(venue.openConnectionCount).isEqualTo(1);
    assertThat(venue.acceptedConnectionCount).isEqualTo(2);
    assertThat(venue.logons).hasSize(1);
  }

  /** The durations surround a renewal, which is then unanswered at the failover. */
  @ParameterizedTest
  @ValueSource(ints = {2_900, 3_000, 3_100, 3_200, 4_000})
  void shouldFailOverWithoutANewConnection(int busyMs) {
    sendOrders(100, busyMs);
    SimulatedHost other = venue.getGateway(1 - preferredIndex);
    other.pauseProcess();
    sendOrders(100, 200);
    preferred.killProcess();
    sendOrders(100, 200);
    other.resumeProcess();
    sendOrders(100, 1_000);

    assertThat(venue.getCurrentGateway()).isEqualTo(other);
    assertThat(venue.acceptedConnectionCount).isEqualTo(2);
    assertAllAccepted();
  }

  @Test
  void shouldReplaceAStandbyWhoseGatewayLostPower() {
    sendOrders(100, 3_000);
    venue.getGateway(1 - preferredIndex).cutPower();
    sendOrders(100, 5_000);
    venue.startGateways();
    sendOrders(100, 15_000);
    assertThat(venue.acceptedConnectionCount).isEqualTo(3);

    preferred.killProcess();
    sendOrders(100, 1_000);
    assertThat(venue.acceptedConnectionCount).isEqualTo(3);
    assertAllAccepted();
  }

  @Test
  void shouldDelayTheReturnOfAFastSession() {
    preferred.killProcess();
    sendOrders(2_000, 2_000);
    venue.startGateways();
    int logonCount = venue.logons.size();
    while (venue.logons.size() == logonCount) {
      sendOrders(2_000, STEP_MS);
    }

    sendOrders(2_000, 3_800);
    assertThat(venue.logons).hasSize(logonCount + 1);
    sendOrders(2_000, 1_000);
    // The second probe and the session.
    assertThat(venue.logons).hasSize(logonCount + 3);
    assertThat(venue.getCurrentGateway()).isEqualTo(venue.getGateway(preferredIndex));
    assertAllAccepted();
  }

  private void sendOrders(int requestsPerSecond, int durationMs) {
    for (int step = 0; step < durationMs / STEP_MS; step++) {
      for (int count = 0; count < requestsPerSecond * STEP_MS / 1000; count++) {
        results.add(client.submitRequest(ClientFixture.createOrder("o" + results.size(), "AAA")));
      }
      fixture.runForMs(STEP_MS);
    }
  }

  private void assertAllAccepted() {
    assertThat(results.stream().map(result -> fixture.awaitValue(result).reason()))
        .containsOnly(Reason.NONE);
    assertThat(venue.orderIdsByClientId).hasSameSizeAs(results);
  }
}
