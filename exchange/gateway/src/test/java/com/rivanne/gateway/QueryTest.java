package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.wire.OrderDetails;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final TestClient client = fixture.logOn("firm-1");

  @BeforeEach
  void submitOrderOnEachShard() {
    client.sendOrder(1, 1, 5);
    client.sendOrder(1, 0, 5);
    fixture.runUntil(() -> client.results.size() == 2);
  }

  @Test
  void shouldMergeAnswersOfAllShards() {
    sendQuery(client, Query.ANY_INSTRUMENT);

    QueryResult result = awaitResult(client);
    assertThat(result.queryId()).isEqualTo(77);
    assertThat(result.matches()).extracting(QueryResult.Match::instrumentId).containsExactly(0, 1);
  }

  @Test
  void shouldFailRatherThanAnswerFromSomeShards() {
    fixture.matchingNodes.get(0).host.killProcess();
    sendQuery(client, Query.ANY_INSTRUMENT);
    assertThat(awaitResult(client)).isEqualTo(new QueryResult(77, Reason.NO_LEADER, List.of()));

    sendQuery(client, 1);
    assertThat(awaitResult(client).matches()).hasSize(1);
  }

  @Test
  void shouldAskNoShardWhileAnotherIsUnavailable() {
    fixture.matchingNodes.get(1).host.killProcess();
    fixture.runForMs(2000);

    sendQuery(client, Query.ANY_INSTRUMENT);
    fixture.runForMs(100);

    assertThat(awaitResult(client).reason()).isEqualTo(Reason.NO_LEADER);
    assertThat(fixture.matchingNodes.get(0).queryFirms).isEmpty();
  }

  @Test
  void shouldAskNewLeaderAgain() {
    fixture.matchingNodes.get(0).host.pauseProcess();
    sendQuery(client, Query.ANY_INSTRUMENT);
    fixture.runForMs(300);
    fixture.matchingNodes.get(1).startLeading(0);

    assertThat(awaitResult(client).matches()).hasSize(2);
  }

  @Test
  void shouldHideOrdersOfOtherFirms() {
    long orderId = client.results.getFirst().orderId();
    TestClient other = fixture.logOn("firm-2");

    sendQuery(other, 0);
    assertThat(awaitResult(other).reason()).isEqualTo(Reason.NOT_AUTHORIZED);
    other.sendQuery(Query.ANY_FIRM, Query.ANY_INSTRUMENT, orderId, new ClientOrderId());
    assertThat(awaitResult(other)).isEqualTo(new QueryResult(77, Reason.NONE, List.of()));
    client.sendQuery(Query.ANY_FIRM, Query.ANY_INSTRUMENT, orderId, new ClientOrderId());
    assertThat(awaitResult(client).matches()).hasSize(1);
  }

  @Test
  void shouldFindNothingForOrderIdOfAbsentShard() {
    client.sendQuery(1, Query.ANY_INSTRUMENT, OrderIds.createOrderId(900, 1), new ClientOrderId());

    assertThat(awaitResult(client)).isEqualTo(new QueryResult(77, Reason.NONE, List.of()));
  }

  @Test
  void shouldLeaveQueryCapacityForOtherSessions() {
    fixture.matchingNodes.get(0).host.pauseProcess();
    int capacity = GatewayLimits.SMALL.maxShardQueries();
    for (int count = 0; count < capacity; count++) {
      sendQuery(client, 0);
    }
    fixture.runForMs(10);
    assertThat(client.queryResults)
        .hasSize(capacity / 2)
        .allMatch(result -> result.reason() == Reason.GATEWAY_QUEUE_FULL);

    TestClient other = fixture.logOn("bureau");
    sendQuery(other, 1);
    assertThat(awaitResult(other).matches()).hasSize(1);
  }

  @Test
  void shouldCountQueriesForAbsentShard() {
    fixture.matchingNodes.get(0).host.pauseProcess();
    int capacity = GatewayLimits.SMALL.maxShardQueries();
    for (int count = 0; count < GatewayLimits.SMALL.credential().queryWindow(); count++) {
      sendQuery(client, 0);
    }
    for (int count = 0; count < capacity; count++) {
      client.sendQuery(
          1, Query.ANY_INSTRUMENT, OrderIds.createOrderId(900, 1), new ClientOrderId());
    }

    assertThat(awaitResult(client).reason()).isEqualTo(Reason.GATEWAY_QUEUE_FULL);
  }

  /** The counts exceed a frame only when merged, and on one shard alone. */
  @ParameterizedTest
  @ValueSource(ints = {30_000, 65_000})
  void shouldRefuseAnswerThatExceedsFrame(int matchesPerShard) {
    String id = "x".repeat(64);
    var details = new OrderDetails(id, id, Side.BUY, 1, 1, 0, BigInteger.ZERO, CancelCause.NONE, 1);
    var match =
        new QueryResult.Match(0, 1, OrderStatus.LIVE, Reason.NONE, 0, 1).withDetails(details);
    fixture.shards.forEach(
        shard -> shard.extraMatches = Collections.nCopies(matchesPerShard, match));
    fixture.simulator.getNetwork().setSocketBufferBytes(16 << 20);

    sendQuery(client, Query.ANY_INSTRUMENT);

    assertThat(awaitResult(client).reason()).isEqualTo(Reason.CONFLICTING_OPTIONS);
  }

  private static void sendQuery(TestClient sender, int instrumentId) {
    sender.sendQuery(1, instrumentId, OrderIds.NONE, ClientOrderId.of(5));
  }

  private QueryResult awaitResult(TestClient receiver) {
    fixture.runUntil(() -> !receiver.queryResults.isEmpty());
    return receiver.queryResults.removeFirst();
  }
}
