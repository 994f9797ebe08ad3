package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.StreamClosures;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The closures with which FIX sessions fence their earlier connections. */
class StreamClosureTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final TestClient client = fixture.logOn("firm-1");
  private long lastStreamId;

  @Test
  void shouldConfirmClosuresOfManySessionsOverSlowLinks() {
    List<TestClient> clients = Stream.generate(() -> fixture.logOn("firm-1")).limit(20).toList();
    fixture.simulator.getNetwork().setDelay(Duration.ofMillis(25), Duration.ofMillis(26));

    clients.forEach(each -> sendClosures(each, StreamClosures.MAX_STREAMS));

    for (TestClient each : clients) {
      assertResults(each, StreamClosures.MAX_STREAMS, Reason.NONE);
    }
  }

  @Test
  void shouldAnswerQueryWhileClosuresOfItsCredentialWait() {
    fixture.matchingNodes.get(0).host.pauseProcess();
    sendClosures(client, StreamClosures.MAX_STREAMS);

    client.sendQuery(1, 1, OrderIds.NONE, ClientOrderId.of(5));

    assertResults(client, 1, Reason.NONE);
  }

  @Test
  void shouldSendClosuresToNewLeader() {
    fixture.matchingNodes.get(0).host.pauseProcess();
    sendClosures(client, 3);
    fixture.runForMs(300);
    assertThat(client.queryResults).isEmpty();

    fixture.matchingNodes.get(1).startLeading(0);

    assertResults(client, 3, Reason.NONE);
  }

  @Test
  void shouldRefuseClosuresWithoutLeader() {
    fixture.matchingNodes.get(0).host.killProcess();

    sendClosures(client, 3);

    assertResults(client, 3, Reason.NO_LEADER);
  }

  private void sendClosures(TestClient sender, int count) {
    for (int index = 0; index < count; index++) {
      sender.sendQuery(StreamClosures.createQuery(0, ++lastStreamId));
    }
  }

  private void assertResults(TestClient receiver, int count, Reason expected) {
    fixture.runUntil(() -> receiver.queryResults.size() >= count);
    assertThat(receiver.queryResults)
        .hasSize(count)
        .extracting(QueryResult::reason)
        .containsOnly(expected);
  }
}
