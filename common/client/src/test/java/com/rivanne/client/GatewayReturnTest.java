package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.testkit.SimulatedHost;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GatewayReturnTest {
  private final ClientFixture fixture = new ClientFixture(1);
  private final FakeVenue venue = fixture.venue;
  private final ClientOptions options =
      ClientOptions.DEFAULT.withRequestTimeout(Duration.ofMillis(1));

  @Test
  void shouldFailNoCallWithAShortTimeoutDuringAReturn() {
    assertThat(countReturnsUnderLoad(options)).isEqualTo(10);
  }

  @Test
  void shouldStayIfBothTimeoutsTogetherCannotCoverAReturn() {
    assertThat(countReturnsUnderLoad(options.withLastAttemptTimeout(Duration.ofMillis(100))))
        .isZero();
  }

  @Test
  void shouldReturnWithTheCursorOfTheNextProgressMessages() {
    awaitProbeOfSubscribedSession();
    venue.lastReportSequence = 700;
    venue.sendProgress();
    fixture.runForMs(100);

    assertThat(venue.subscriptions).hasSize(3);
    assertThat(venue.subscriptions.getLast().reportSequences()).containsOnly(700);
  }

  @Test
  void shouldReturnAfterTheNextProbeIfNoProgressArrives() {
    awaitProbeOfSubscribedSession();
    fixture.runForMs(11_000);

    assertThat(venue.subscriptions).hasSize(3);
  }

  private void awaitProbeOfSubscribedSession() {
    RivanneClient client = fixture.connectClient(options);
    venue.eventsPerInterval = 0;
    fixture.awaitValue(
        client.subscribe(
            FakeVenue.FIRMS, Set.of(ReportTopic.FILLS), ReportCursor.NOW, new ReportListener() {}));
    venue.getCurrentGateway().killProcess();
    fixture.runForMs(1_000);
    venue.startGateways();
    int logonCount = venue.logons.size();
    fixture.runUntil(() -> venue.logons.size() > logonCount);
    fixture.runForMs(500);
  }

  private int countReturnsUnderLoad(ClientOptions clientOptions) {
    RivanneClient client = fixture.connectClient(clientOptions);
    SimulatedHost preferred = venue.getCurrentGateway();
    int preferredIndex = preferred.equals(venue.getGateway(0)) ? 0 : 1;
    int returnCount = 0;
    for (int round = 0; round < 10; round++) {
      venue.getGateway(preferredIndex).killProcess();
      fixture.runForMs(1_000);
      venue.startGateways();
      int logonCount = venue.logons.size();
      for (int index = 0; index < 5_500; index++) {
        var result = client.submitRequest(ClientFixture.createOrder("order", "AAA"));
        var matches = client.queryOrders(OrderQuery.ofClientOrderId(1, "order"));
        assertThat(fixture.awaitValue(result).reason()).isEqualTo(Reason.NONE);
        fixture.awaitValue(matches);
        fixture.runForMs(2);
      }
      // The logons of the probe and of the session.
      returnCount += (venue.logons.size() - logonCount) / 2;
    }
    return returnCount;
  }
}
