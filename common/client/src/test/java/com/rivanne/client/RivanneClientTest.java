package com.rivanne.client;

import static com.rivanne.client.ClientFixture.createOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RivanneClientTest {
  private static final Request ORDER = createOrder("first", "BBB");
  private static final OrderQuery QUERY = OrderQuery.ofClientOrderId(1, "first");

  private final ClientFixture fixture = new ClientFixture(2);
  private final FakeVenue venue = fixture.venue;

  @Test
  void shouldFailCallsBeyondQueueLimitWhileItsThreadIsBlocked() {
    ClientFixture blocked = new ClientFixture(1);
    RivanneClient caller = blocked.connectClient(ClientOptions.DEFAULT);
    Request request = ClientFixture.createOrder("1", "UNLISTED");
    var futures =
        Stream.generate(() -> caller.submitRequest(request))
            .limit(RivanneClient.MAX_QUEUED_CALLS)
            .toList();

    assertThatThrownBy(() -> caller.submitRequest(request).getNow(null))
        .hasMessageContaining("not sent");
    futures.forEach(blocked::awaitValue);
    assertThat(blocked.awaitValue(caller.submitRequest(request)).isFinal()).isTrue();
  }

  @Test
  void shouldNotRetryAnInvalidCredential() {
    assertThatThrownBy(() -> fixture.connectClient("wrong", ClientOptions.DEFAULT))
        .hasCauseInstanceOf(ClientException.class)
        .hasMessageContaining("INVALID_CREDENTIAL");
    fixture.runForMs(5_000);
    assertThat(venue.logons).hasSize(1);
  }

  @Test
  void shouldFailToConnectWithoutAGateway() {
    venue.killGateways();

    assertThatThrownBy(() -> fixture.connectClient(ClientOptions.DEFAULT))
        .hasMessageContaining("no gateway is reachable");
  }

  @Test
  void shouldFailOverFromAPausedGatewayWithTheSameStream() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.getCurrentGateway().pauseProcess();

    var result = client.submitRequest(ORDER);
    fixture.simulator.runUntil(result::isDone, Duration.ofMillis(450));

    assertThat(result.join().isAccepted()).isTrue();
    assertThat(venue.logons.get(1).streamId()).isEqualTo(venue.logons.get(0).streamId());
    assertThat(venue.logons.get(1).referenceDigest())
        .isEqualTo(client.getReferenceData().getDigest());
  }

  @Test
  void shouldKeepItsConnectionThroughShortPauseOfTheGateway() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    var gateway = venue.getCurrentGateway();
    gateway.pauseProcess();

    var result = client.submitRequest(ORDER);
    fixture.runForMs(240);
    gateway.resumeProcess();

    assertThat(fixture.awaitValue(result).isAccepted()).isTrue();
    assertThat(venue.logons).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"260, 1", "360, 2"})
  void shouldOutlastOneRetransmissionTimeoutAfterSteadyResults(
      int pauseMs, int expectedLogonCount) {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    for (int count = 0; count < 250; count++) {
      var _ = client.submitRequest(ORDER);
      fixture.runForMs(10);
    }
    var gateway = venue.getCurrentGateway();
    gateway.pauseProcess();

    var result = client.submitRequest(ORDER);
    fixture.runForMs(pauseMs);
    assertThat(result.isDone()).isEqualTo(expectedLogonCount > 1);
    gateway.resumeProcess();
    fixture.runForMs(1_000);

    assertThat(fixture.awaitValue(result).isAccepted()).isTrue();
    assertThat(venue.logons).hasSize(expectedLogonCount);
  }

  @Test
  void shouldWaitForHeartbeatTimeoutWhileItsGatewayAnswersAnotherSession() {
    SessionGroup group = new SessionGroup(fixture.clientHost.getEventLoop(0));
    // Sessions alternate between the gateways, so the first and the last share one.
    List<RivanneClient> clients =
        Stream.generate(
                () ->
                    RivanneClient.connect(
                        group, venue.getGateways(), FakeVenue.TOKEN, ClientOptions.DEFAULT))
            .limit(3)
            .map(fixture::awaitValue)
            .toList();
    venue.silencedStreamIds.add(venue.logons.getFirst().streamId());

    var result = clients.getFirst().submitRequest(ORDER);
    for (int count = 0; count < 10; count++) {
      fixture.awaitValue(clients.getLast().submitRequest(ORDER));
      fixture.runForMs(150);
    }
    assertThat(venue.logons).hasSize(3);

    fixture.runUntil(() -> venue.logons.size() > 3);
    venue.silencedStreamIds.clear();
    assertThat(fixture.awaitValue(result).isAccepted()).isTrue();
  }

  @Test
  void shouldKeepItsConnectionWhenIdleOrPausedItself() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    fixture.runForMs(30_200);
    fixture.clientHost.pauseProcess();
    fixture.runForMs(5_000);
    fixture.clientHost.resumeProcess();

    assertThat(fixture.awaitValue(client.submitRequest(ORDER)).isAccepted()).isTrue();
    assertThat(venue.logons).hasSize(1);
  }

  @Test
  void shouldNotCountItsOwnPauseAgainstAnUnansweredHeartbeat() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    var gateway = venue.getCurrentGateway();
    gateway.pauseProcess();
    var result = client.submitRequest(ORDER);
    fixture.runForMs(120);

    fixture.clientHost.pauseProcess();
    fixture.runForMs(3_000);
    fixture.clientHost.resumeProcess();
    fixture.runForMs(10);
    gateway.resumeProcess();

    assertThat(fixture.awaitValue(result).isAccepted()).isTrue();
    assertThat(venue.logons).hasSize(1);
  }

  @Test
  void shouldRetryAQueryAcrossRefusalsAndReconnects() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    long orderId = fixture.awaitValue(client.submitRequest(ORDER)).orderId();
    venue.queryReason = Reason.NO_LEADER;
    var matches = client.queryOrders(QUERY);
    fixture.runForMs(1_000);

    venue.getCurrentGateway().pauseProcess();
    venue.queryReason = Reason.NONE;

    assertThat(fixture.awaitValue(matches))
        .containsExactly(
            new OrderState(
                "BBB",
                orderId,
                OrderStatus.LIVE,
                Reason.NONE,
                0,
                1,
                null,
                null,
                0,
                null,
                CancelCause.NONE));
  }

  @Test
  void shouldFailAQueryInsteadOfReportingNotFound() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.queryReason = Reason.NO_LEADER;

    assertThatThrownBy(() -> fixture.awaitValue(client.queryOrders(QUERY)))
        .hasMessageContaining("no_leader");
  }

  @Test
  void shouldCompleteEveryFutureWhenClosed() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    var pending = client.submitRequest(ORDER);

    client.close();
    var late = client.submitRequest(createOrder("late", "AAA"));

    assertThat(fixture.awaitValue(pending).getStatus()).isEqualTo(ResultStatus.UNKNOWN);
    assertThatThrownBy(() -> fixture.awaitValue(late)).hasMessageContaining("client is closed");
    assertThat(client.getTermination()).isCompleted();
    fixture.runForMs(1_000);
    assertThat(venue.orderIdsByClientId).doesNotContainKey("late");
  }
}
