package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RequestRoutingTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final FakeShard shard = fixture.shards.get(0);
  private final FakeMatchingNode leader = fixture.matchingNodes.get(0);
  private final FakeMatchingNode follower = fixture.matchingNodes.get(1);
  private final TestClient client = fixture.logOn("firm-1");

  @Test
  void shouldRouteRequestsToTheirShardsInBatches() {
    client.sendOrders(1, 0, 1, 40);
    client.sendOrders(1, 1, 41, 50);
    fixture.runForMs(10);

    assertThat(client.getReasons()).hasSize(50).containsOnly(Reason.NONE);
    assertAppliedInOrder(40);
    assertThat(fixture.shards.get(1).appliedRequests).hasSize(10);
    assertThat(shard.batchCount).isLessThan(20);
  }

  @Test
  void shouldDescribeOnlyTheLatestAttemptInARefusalAndGiveTheFirstResultLater() {
    TestClient restartedClient = retryAppliedOrderWithoutALeader();

    follower.startLeading(0);
    fixture.runForMs(100);
    restartedClient.sendOrder(1, 0, 1);
    fixture.runUntil(() -> restartedClient.results.size() == 2);

    assertThat(restartedClient.getReasons()).containsExactly(Reason.NO_LEADER, Reason.NONE);
    assertThat(shard.appliedRequests).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "Only the shard knows of an earlier session's attempt, and it is unreachable",
      withExceptions = AssertionError.class)
  void shouldAnswerUnknownForARefusedRetryFromANewSession() {
    assertThat(retryAppliedOrderWithoutALeader().getReasons()).containsExactly(Reason.TIMEOUT);
  }

  @Test
  void shouldHideBriefElection() {
    leader.host.killProcess();
    for (int number = 1; number <= 8; number++) {
      client.sendOrder(1, 0, number);
      fixture.runForMs(100);
    }
    follower.startLeading(0);
    fixture.runForMs(10);

    assertThat(client.getReasons()).hasSize(8).containsOnly(Reason.NONE);
    assertAppliedInOrder(8);
  }

  @Test
  void shouldResendAppliedRequestsAndAnswerEachOnce() {
    leader.droppingResults = true;
    client.sendOrders(1, 0, 1, 10);
    fixture.runForMs(10);
    leader.host.pauseProcess();
    client.sendOrders(1, 0, 11, 20);
    fixture.runForMs(600);
    follower.startLeading(0);
    fixture.runForMs(10);
    leader.host.resumeProcess();
    fixture.runForMs(6_000);

    assertThat(client.getReasons()).hasSize(20).containsOnly(Reason.NONE);
    assertAppliedInOrder(20);
  }

  @Test
  void shouldIgnoreClaimOfDeposedLeader() {
    follower.startLeading(0);
    fixture.runForMs(10);
    fixture.simulator.getNetwork().resetConnections(GatewayFixture.GATEWAY_ID, 0);
    fixture.runForMs(500);
    client.sendOrder(1, 0, 1);
    fixture.runForMs(10);

    assertThat(client.getReasons()).containsExactly(Reason.NONE);
  }

  @Test
  void shouldReportUnknownOnlyForRequestsThatTheLeaderAccepted() {
    leader.droppingResults = true;
    client.sendOrder(1, 0, 1);
    fixture.runForMs(10);
    // The gateway sends the second order before the notice reaches it, and gets a refusal.
    fixture.simulator.getNetwork().blockTraffic(0, GatewayFixture.GATEWAY_ID);
    leader.stopLeading(0);
    client.sendOrder(1, 0, 2);
    fixture.runForMs(10);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runForMs(300);
    client.sendOrder(1, 0, 3);
    fixture.runForMs(1_200);

    assertThat(client.results)
        .containsExactly(
            new TestClient.Result(1, Reason.TIMEOUT, OrderIds.NONE),
            new TestClient.Result(2, Reason.NO_LEADER, OrderIds.NONE),
            new TestClient.Result(3, Reason.NO_LEADER, OrderIds.NONE));
    follower.startLeading(0);
    fixture.runForMs(6_000);
    assertThat(client.results).hasSize(3);
    assertAppliedInOrder(1);
  }

  @Test
  void shouldRefuseAtOnceAcrossOneWayPartitionAndRecover() {
    fixture.simulator.getNetwork().blockTraffic(GatewayFixture.GATEWAY_ID, 0);
    fixture.runEpochs(30);
    client.sendOrder(1, 0, 1);
    fixture.runForMs(5);
    assertThat(client.getReasons()).containsExactly(Reason.NO_LEADER);

    fixture.simulator.getNetwork().healPartitions();
    fixture.runForMs(1_000);
    client.sendOrder(1, 0, 2);
    fixture.runForMs(5);
    assertThat(client.getReasons()).containsExactly(Reason.NO_LEADER, Reason.NONE);
  }

  @Test
  void shouldTimeOutWhenResponsiveLeaderNeverAnswers() {
    leader.droppingResults = true;
    client.sendOrder(1, 0, 1);
    fixture.runForMs(4_500);
    assertThat(client.results).isEmpty();

    fixture.runForMs(1_000);
    assertThat(client.getReasons()).containsExactly(Reason.TIMEOUT);
  }

  @Test
  void shouldNotTimeOutWhileAnOverloadedLeaderKeepsAnswering() {
    leader.withheldResults = new ArrayList<>();
    for (int number = 1; number <= 3; number++) {
      client.sendOrder(1, 0, number);
      fixture.runForMs(10);
    }

    for (Runnable sendResults : leader.withheldResults.subList(0, 2)) {
      fixture.runForMs(4_000);
      leader.host.getEventLoop(0).execute(sendResults);
    }
    fixture.runForMs(5_200);

    assertThat(client.getReasons()).containsExactly(Reason.NONE, Reason.NONE, Reason.TIMEOUT);
  }

  @Test
  void shouldNotReportBusyForRequestThatMayHaveBeenApplied() {
    leader.droppingResults = true;
    client.sendOrder(1, 0, 1);
    fixture.runForMs(10);
    shard.refusal = Reason.SHARD_QUEUE_FULL;
    follower.startLeading(0);
    fixture.runForMs(10);
    client.sendOrder(1, 0, 2);
    fixture.runForMs(10);

    assertThat(client.getReasons()).containsExactly(Reason.TIMEOUT, Reason.SHARD_QUEUE_FULL);
  }

  @Test
  void shouldConfineFloodToItsSessionsAndShard() {
    leader.stopLeading(0);
    List<TestClient> flooders =
        IntStream.range(0, 8).mapToObj(_ -> fixture.logOn("firm-2")).toList();
    for (int number = 100; number < 300; number++) {
      for (TestClient flooder : flooders) {
        flooder.sendOrder(2, 0, number);
      }
      fixture.runForMs(1);
    }
    client.sendOrders(1, 0, 1, 5);
    flooders.getFirst().sendOrder(2, 1, 1);
    fixture.runForMs(10);

    assertThat(flooders)
        .allMatch(flooder -> flooder.getReasons().contains(Reason.GATEWAY_QUEUE_FULL));
    assertThat(flooders.getFirst().getReasons()).endsWith(Reason.NONE);
    follower.startLeading(0);
    fixture.runForMs(50);
    assertThat(client.getReasons()).hasSize(5).containsOnly(Reason.NONE);
    assertThat(flooders.stream().mapToInt(flooder -> flooder.results.size()).sum())
        .isEqualTo(8 * 200 + 1);
  }

  @Test
  void shouldLeaveQueueSpaceWhenOneCredentialFloodsFromManySessions() {
    leader.stopLeading(0);
    for (int count = 0; count < 20; count++) {
      fixture.logOn("firm-2").sendOrders(2, 0, 100, 200);
      fixture.runForMs(5);
    }
    client.sendOrders(1, 0, 1, 20);
    fixture.runForMs(5);
    follower.startLeading(0);
    fixture.runForMs(50);

    assertThat(client.getReasons()).hasSize(20).containsOnly(Reason.NONE);
  }

  @Test
  void shouldStopReadingFromClientThatReadsNoResults() {
    client.connection.setReadingEnabled(false);
    client.sendOrders(1, 0, 1, 5_000);
    fixture.runForMs(1_000);
    assertThat(client.connection.getQueuedBytes()).isGreaterThan(200_000);

    client.connection.setReadingEnabled(true);
    fixture.runUntil(() -> client.results.size() == 5_000);
    assertThat(client.results.stream().map(TestClient.Result::sequence).distinct()).hasSize(5_000);
  }

  @Test
  void shouldBoundRequestsInFlightAndSendTheRestLater() {
    GatewayFixture large = new GatewayFixture(1, 1, GatewayLimits.DEFAULT);
    large.simulator.getNetwork().setSocketBufferBytes(1 << 20);
    large.matchingNodes.get(0).stopLeading(0);
    List<TestClient> clients = new ArrayList<>();
    for (int firm = 1; firm <= 3; firm++) {
      clients.add(large.logOn("bureau"));
      clients.getLast().sendOrders(firm, 0, firm * 100_000L + 1, firm * 100_000L + 12_000);
    }
    large.runForMs(100);
    large.matchingNodes.get(0).droppingResults = true;
    large.matchingNodes.get(0).startLeading(0);
    large.runForMs(100);
    assertThat(large.shards.get(0).appliedRequests)
        .hasSizeBetween(30_000, RequestBatch.MAX_IN_FLIGHT_REQUESTS);

    large.matchingNodes.get(1).startLeading(0);
    large.runForMs(50);
    clients.forEach(
        sender -> assertThat(sender.getReasons()).hasSize(12_000).allMatch(Reason.NONE::equals));
  }

  private void assertAppliedInOrder(long requestCount) {
    assertThat(shard.appliedRequests.stream().map(RequestRecord::getSequence).toList())
        .isEqualTo(LongStream.rangeClosed(1, requestCount).boxed().toList());
  }

  /** Returns the new session that has retried. */
  private TestClient retryAppliedOrderWithoutALeader() {
    client.sendOrder(1, 0, 1);
    fixture.runUntil(() -> shard.appliedRequests.size() == 1);
    leader.host.killProcess();
    TestClient restartedClient = fixture.logOn("firm-1");

    restartedClient.sendOrder(1, 0, 1);
    fixture.runUntil(() -> !restartedClient.results.isEmpty());
    return restartedClient;
  }
}
