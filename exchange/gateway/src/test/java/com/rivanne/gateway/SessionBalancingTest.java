package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.status.Activity;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
class SessionBalancingTest {
  private static final int CLIENT_COUNT = 6;
  private static final int ORDER_COUNT = 400;

  private final GatewayFixture fixture;
  // Client i acts for firm i + 1.
  private final List<TestClient> clients = new ArrayList<>();

  SessionBalancingTest(long seed) {
    fixture = new GatewayFixture(seed, 2, GatewayLimits.SMALL);
  }

  @BeforeEach
  void connectClientsToFirstLoop() {
    while (clients.size() < CLIENT_COUNT) {
      TestClient client = fixture.logOn("firm-" + (clients.size() + 1));
      if (countSessions(0) > clients.size()) {
        clients.add(client);
        client.usesPackedMessages = clients.size() % 2 == 0;
        client.subscribeFromNow(FirmSet.of(clients.size()));
      } else {
        client.connection.close();
      }
      fixture.runForMs(10);
    }
  }

  @Test
  void shouldNotPauseSessionsThatAwaitASilentShard() {
    fixture.matchingNodes.get(0).droppingResults = true;
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.get(index).sendOrder(index + 1, 0, 1);
    }
    fixture.runForMs(300);
    for (int number = 1; number <= 200; number++) {
      for (int index = 0; index < CLIENT_COUNT; index++) {
        clients.get(index).sendOrder(index + 1, 1, number);
      }
      fixture.runForMs(10);
      for (TestClient client : clients) {
        assertThat(client.results).hasSizeGreaterThanOrEqualTo(number - 1);
      }
    }
  }

  @Test
  void shouldMoveHalfOfEqualSessionsWithoutGapOrRepeat() {
    sendOrders(CLIENT_COUNT);

    assertThat(List.of(countSessions(0), countSessions(1))).containsExactly(3L, 3L);
    for (int firm = 1; firm <= CLIENT_COUNT; firm++) {
      TestClient client = clients.get(firm - 1);
      FirmSet firms = FirmSet.of(firm);
      assertThat(client.closed).isFalse();
      assertThat(client.getReasons()).containsOnly(Reason.NONE);
      assertThat(client.results.stream().map(TestClient.Result::sequence).toList())
          .isEqualTo(LongStream.rangeClosed(1, ORDER_COUNT).boxed().toList());
      for (FakeShard shard : fixture.shards) {
        assertThat(client.getReportSequences(shard.number))
            .isEqualTo(shard.selectSequences(firms, ReportTopic.ALL_MASK, 0));
      }
      assertThat(client.nets).isEqualTo(FakeLedgerNode.selectNets(firms, 0, fixture.settledEpoch));
    }
  }

  @Test
  void shouldKeepPermissionsOfMovedSessions() {
    sendOrders(CLIENT_COUNT);

    clients.forEach(client -> client.sendOrder(CLIENT_COUNT + 1, 0, ORDER_COUNT + 1));
    fixture.runForMs(10);

    assertThat(clients.stream().map(client -> client.getReasons().getLast()))
        .containsOnly(Reason.NOT_AUTHORIZED);
  }

  @Test
  void shouldNotMoveTheOnlyBusySession() {
    sendOrders(1);

    assertThat(countSessions(1)).isZero();
  }

  @Test
  void shouldNotMoveSessionsForOneShortBurst() {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.get(index).sendOrders(index + 1, 0, 1, 20);
    }
    fixture.runForMs(3_500);

    assertThat(countSessions(1)).isZero();
  }

  private void sendOrders(int senderCount) {
    for (int number = 1; number <= ORDER_COUNT; number++) {
      for (int firm = 1; firm <= senderCount; firm++) {
        clients.get(firm - 1).sendOrder(firm, 0, number);
      }
      for (int elapsedMs = 0; elapsedMs < 8; elapsedMs++) {
        for (int firm = 1; firm <= senderCount; firm++) {
          fixture.publishReport(1, firm, ReportKind.FILL);
        }
        fixture.runForMs(1);
      }
      if (number % 10 == 0) {
        fixture.settleEpoch();
      }
    }
    fixture.runForMs(500);
  }

  private long countSessions(int loopIndex) {
    Activity activity = new Activity(GatewayFixture.SHARD_COUNT);
    fixture.gateway.collectActivity(loopIndex, activity);
    return activity.getSessionCount();
  }
}
