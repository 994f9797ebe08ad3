package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Reason;
import com.rivanne.testkit.SimulatedHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowGatewayTest {
  private static final int STEP_MS = 100;
  // The first regular heartbeat, three measurements, and the longest observation and drain.
  private static final int MAX_LEAVE_MS = 17_000;

  private final ClientFixture fixture = new ClientFixture(1);
  private final FakeVenue venue = fixture.venue;
  private final List<CompletableFuture<Result>> results = new ArrayList<>();
  private RivanneClient client = fixture.connectClient(ClientFixture.RETRYING);
  private final SimulatedHost preferred = venue.getCurrentGateway();
  private final SimulatedHost other = venue.getGateway(1 - preferred.getHostId());

  @ParameterizedTest
  @CsvSource({"10, 150", "500, 150", "500, 280", "500, 1500"})
  void shouldLeaveASlowGatewayWithoutFailingARequest(int requestsPerSecond, int delayMs) {
    sendOrders(requestsPerSecond, 3_000);
    // A sudden delay would be a silence.
    for (int step = 1; step <= 10; step++) {
      setDelay(preferred, delayMs * step / 10);
      sendOrders(requestsPerSecond, 300);
    }
    sendOrders(requestsPerSecond, MAX_LEAVE_MS);

    assertThat(venue.getCurrentGateway()).isEqualTo(other);
    assertThat(venue.logons).hasSize(2);
    assertThat(results.stream().map(result -> fixture.awaitValue(result).reason()))
        .containsOnly(Reason.NONE);
    assertThat(venue.orderIdsByClientId.keySet())
        .containsExactlyElementsOf(
            IntStream.range(0, results.size()).mapToObj(this::createId).toList());
  }

  @Test
  void shouldReturnAfterADelayThatDoublesWithEachMove() {
    for (int minAbsenceMs : List.of(30_000, 60_000)) {
      setDelay(preferred, 150);
      sendOrdersUntilAt(other);
      setDelay(preferred, 0);

      assertThat(sendOrdersUntilAt(preferred)).isBetween(minAbsenceMs, minAbsenceMs + 11_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"80, 0", "200, 200", "200, 60"})
  void shouldStayUnlessTheGatewayIsSlowAndMuchSlower(int delayMs, int otherDelayMs) {
    setDelay(preferred, delayMs);
    setDelay(other, otherDelayMs);
    sendOrders(100, 60_000);

    assertThat(venue.logons).hasSize(1);
  }

  @Test
  void shouldStayThroughShortDelays() {
    for (int count = 0; count < 10; count++) {
      setDelay(preferred, 250);
      sendOrders(100, 1_000);
      setDelay(preferred, 0);
      sendOrders(100, 3_700);
    }

    assertThat(venue.logons).hasSize(1);
  }

  @Test
  void shouldStayWhileOnlyTheResultsAreLate() {
    venue.resultsDropped = true;
    sendOrders(100, MAX_LEAVE_MS);

    assertThat(venue.logons).hasSize(1);
  }

  @Test
  void shouldStayWhileTheNextGatewayIsDead() {
    sendOrders(100, 3_000);
    other.cutPower();
    setDelay(preferred, 150);
    sendOrders(100, 60_000);

    assertThat(venue.logons).hasSize(1);
  }

  @Test
  void shouldStayWithCancelOnDisconnect() {
    client.close();
    client =
        fixture.connectClient(
            ClientFixture.RETRYING.withCancelOnDisconnect(CancelOnDisconnect.DEFAULT));
    setDelay(venue.getCurrentGateway(), 150);
    sendOrders(100, 2 * MAX_LEAVE_MS);

    assertThat(venue.logons).hasSize(2);
  }

  private void setDelay(SimulatedHost gateway, int delayMs) {
    fixture.simulator.getNetwork().setAddedDelay(gateway.getHostId(), Duration.ofMillis(delayMs));
  }

  /** Returns the elapsed milliseconds. */
  private int sendOrdersUntilAt(SimulatedHost gateway) {
    int elapsedMs = 0;
    for (; !venue.getCurrentGateway().equals(gateway); elapsedMs += STEP_MS) {
      assertThat(elapsedMs).isLessThan(120_000);
      sendOrders(10, STEP_MS);
    }
    return elapsedMs;
  }

  private void sendOrders(int requestsPerSecond, int durationMs) {
    for (int step = 0; step < durationMs / STEP_MS; step++) {
      for (int count = 0; count < requestsPerSecond * STEP_MS / 1000; count++) {
        results.add(
            client.submitRequest(ClientFixture.createOrder(createId(results.size()), "AAA")));
      }
      fixture.runForMs(STEP_MS);
    }
  }

  private String createId(int index) {
    return "o" + index;
  }
}
