package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.gateway.limits.CredentialLimits;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 answers at most {@link #CAPACITY} requests in each step of 10 ms. */
class OverloadTest {
  private static final int CAPACITY = 20;
  private static final int STEPS_PER_SECOND = 100;
  // Another instrument of shard 0.
  private static final int NEIGHBOR_ID = 2;
  private static final int SESSION_COUNT = 20;
  private static final int MAX_SESSION_REQUESTS = 512;

  private GatewayFixture fixture;
  private FakeMatchingNode leader;
  private List<TestClient> clients;
  private int sentCount;
  private int answerCredit;
  private int roundTripSteps;
  private boolean retriesInOrder;

  @BeforeEach
  void startDefaultGateway() {
    startGateway(MAX_SESSION_REQUESTS, 8);
  }

  private void startGateway(int maxSessionRequests, int requestWindow) {
    GatewayLimits limits =
        new GatewayLimits(
            64,
            32,
            1 << 20,
            1 << 20,
            maxSessionRequests,
            64,
            1 << 20,
            1 << 24,
            512,
            4,
            new CredentialLimits(128, requestWindow, 2, 100_000, 50, 500_000));
    fixture =
        new GatewayFixture(1, 1, limits, List.of(new InstrumentConfig(NEIGHBOR_ID, "C", 100, 0)));
    leader = fixture.matchingNodes.get(0);
    clients = IntStream.range(0, SESSION_COUNT).mapToObj(_ -> fixture.logOn("bureau")).toList();
    fixture.simulator.getNetwork().setSocketBufferBytes(1 << 20);
    leader.withheldResults = new ArrayList<>();
  }

  @Test
  void shouldServeItsCapacityAndRefuseTheExcessAtOnce() {
    runSteps(2 * STEPS_PER_SECOND, 2 * CAPACITY, CAPACITY);
    long earlyCount = countResults(Reason.NONE);
    runSteps(4 * STEPS_PER_SECOND, 2 * CAPACITY, CAPACITY);

    assertThat(countResults(Reason.NONE) - earlyCount)
        .isGreaterThan(4L * STEPS_PER_SECOND * CAPACITY * 95 / 100);
    assertThat(countUnanswered()).isLessThan(CAPACITY * STEPS_PER_SECOND / 20);

    runSteps(STEPS_PER_SECOND / 2, CAPACITY / 4, CAPACITY);
    long refusedCount = countResults(Reason.GATEWAY_QUEUE_FULL);
    assertThat(countUnanswered()).isLessThan(CAPACITY);

    // The limit has ended, so the next stall is absorbed.
    runSteps(STEPS_PER_SECOND, CAPACITY / 4, CAPACITY);
    runSteps(STEPS_PER_SECOND / 2, CAPACITY, 0);
    assertThat(countResults(Reason.GATEWAY_QUEUE_FULL)).isEqualTo(refusedCount);
  }

  @Test
  void shouldPassCancelsLightCredentialsAndOtherShards() {
    TestClient quiet = fixture.logOn("firm-2");
    TestClient canceller = fixture.logOn("bureau");
    OrderRequest cancel = new OrderRequest().setAction(Action.CANCEL).setFirm(1);
    cancel.getOriginalClientOrderId().setNumber(1);
    for (int number = 1; number <= 40; number++) {
      runSteps(10, 2 * CAPACITY, CAPACITY);
      quiet.sendOrder(2, 0, number);
      cancel.getClientOrderId().setNumber(1_000_000L + number);
      canceller.sendRequest(cancel, number, false);
      canceller.sendOrder(1, 1, number);
    }
    runSteps(STEPS_PER_SECOND, 0, CAPACITY);

    assertThat(countResults(Reason.GATEWAY_QUEUE_FULL)).isPositive();
    assertThat(quiet.getReasons()).hasSize(40).containsOnly(Reason.NONE);
    assertThat(canceller.getReasons()).hasSize(80).containsOnly(Reason.NONE);
  }

  @Test
  void shouldServeTheOtherInstrumentsOfTheShardWithin50Ms() {
    TestClient neighbor = fixture.logOn("bureau");
    int ordersPerStep = CAPACITY / 4;
    int orderCount = 0;
    for (int step = 0; step < 8 * STEPS_PER_SECOND; step++) {
      neighbor.sendOrders(1, NEIGHBOR_ID, orderCount + 1, orderCount + ordersPerStep);
      orderCount += ordersPerStep;
      runSteps(1, 3 * CAPACITY / 2, CAPACITY);
      if (step > 3 * STEPS_PER_SECOND) {
        assertThat(orderCount - neighbor.results.size()).isLessThanOrEqualTo(5 * ordersPerStep);
      }
    }

    assertThat(neighbor.getReasons()).containsOnly(Reason.NONE);
    assertThat(countResults(Reason.NONE) + neighbor.results.size())
        .isGreaterThan(8L * STEPS_PER_SECOND * CAPACITY * 95 / 100);
  }

  @Test
  void shouldRefuseNothingThatItsSenderWouldRetryInOrder() {
    retriesInOrder = true;
    // The limit would be far below this round trip.
    roundTripSteps = 30;

    runSteps(3 * STEPS_PER_SECOND, 2 * CAPACITY, CAPACITY);
    runSteps(7 * STEPS_PER_SECOND / 2, 0, CAPACITY);

    assertThat(countResults(Reason.NONE)).isEqualTo(sentCount);
  }

  @Test
  void shouldHoldTheRequestsOfASenderThatRetriesInOrderWhileTheShardAnswers() {
    retriesInOrder = true;
    // The last requests wait for 8 s, nearly all of that in the gateway.
    startGateway(MAX_SESSION_REQUESTS, 1);

    runSteps(STEPS_PER_SECOND, 9 * CAPACITY / 2, CAPACITY / 2);
    runSteps(9 * STEPS_PER_SECOND, 0, CAPACITY / 2);

    assertThat(countResults(Reason.NONE)).isEqualTo(sentCount);
  }

  @Test
  void shouldExpireOnlyTheRequestsOfOtherSendersInTheSameBatches() {
    retriesInOrder = true;
    startGateway(MAX_SESSION_REQUESTS, 1);
    TestClient other = fixture.logOn("bureau");
    for (int number = 1; number <= STEPS_PER_SECOND; number++) {
      other.sendOrder(1, 0, 1_000_000 + number);
      runSteps(1, 4 * CAPACITY, CAPACITY / 2);
    }

    runSteps(11 * STEPS_PER_SECOND / 2, 0, CAPACITY / 2);
    assertThat(other.getReasons())
        .hasSize(STEPS_PER_SECOND)
        .containsOnly(Reason.NONE, Reason.GATEWAY_QUEUE_FULL);
    runSteps(3 * STEPS_PER_SECOND, 0, CAPACITY / 2);
    assertThat(countResults(Reason.NONE)).isEqualTo(sentCount);
    assertThat(fixture.shards.get(0).appliedRequests)
        .hasSize(sentCount + Collections.frequency(other.getReasons(), Reason.NONE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRefuseOnArrivalWhatWouldWaitTooLong(boolean isRetrying) {
    retriesInOrder = isRetrying;
    // Too few requests wait for the limit of an overloaded shard to start.
    startGateway(1 << 18, 1);
    int capacity = 3 * CAPACITY;
    int rate = 3 * capacity;

    for (int step = 0; step < 10 * STEPS_PER_SECOND; step++) {
      List<Integer> resultCounts = clients.stream().map(client -> client.results.size()).toList();
      runSteps(1, rate, capacity);

      int firstSequence = (sentCount - rate) / SESSION_COUNT;
      for (int index = 0; index < SESSION_COUNT; index++) {
        List<TestClient.Result> results = clients.get(index).results;
        assertThat(results.subList(resultCounts.get(index), results.size()))
            .allMatch(
                result -> result.reason() == Reason.NONE || result.sequence() >= firstSequence);
      }
    }
    assertThat(countResults(Reason.GATEWAY_QUEUE_FULL)).isPositive();
  }

  @Test
  void shouldRefuseNoSenderThatRetriesInOrderWhileANewLeaderIsSlow() {
    retriesInOrder = true;
    int rate = CAPACITY * 9 / 10;
    runSteps(STEPS_PER_SECOND, rate, CAPACITY);
    runSteps(3 * STEPS_PER_SECOND / 2, rate, 0);
    runSteps(2 * STEPS_PER_SECOND, rate, CAPACITY / 2);
    runSteps(3 * STEPS_PER_SECOND, 0, CAPACITY);

    assertThat(countResults(Reason.NONE)).isEqualTo(sentCount);
  }

  @Test
  void shouldServeOtherCredentialsWithin50MsWhileItHoldsRequests() {
    // A backlog leaves in whole batches. The flooding credential's window takes 160 ms.
    int capacity = 2 * RequestBatch.MAX_REQUEST_COUNT;
    startGateway(4096, 64);
    retriesInOrder = true;
    TestClient neighbor = fixture.logOn("firm-2");
    for (int number = 1; number <= 5 * STEPS_PER_SECOND / 2; number++) {
      neighbor.sendOrder(2, NEIGHBOR_ID, number);
      runSteps(1, 3 * capacity / 2, capacity);
      if (number > 2 * STEPS_PER_SECOND) {
        assertThat(number - neighbor.results.size()).isLessThanOrEqualTo(5);
      }
    }
    runSteps(3 * STEPS_PER_SECOND / 2, 0, capacity);

    assertThat(neighbor.getReasons()).containsOnly(Reason.NONE);
    assertThat(countResults(Reason.NONE)).isEqualTo(sentCount);
  }

  @Test
  void shouldShortenAQueueThatTheFixedLimitsKeepFromGrowing() {
    // The sessions' limits hold what the shard answers in about 500 ms.
    int capacity = SESSION_COUNT * MAX_SESSION_REQUESTS / 50;

    runSteps(3 * STEPS_PER_SECOND, 3 * capacity, capacity);

    assertThat(countUnanswered()).isLessThan(5 * capacity);
  }

  @Test
  void shouldRaiseItsLimitForAShardWithALongRoundTrip() {
    roundTripSteps = 8;
    runSteps(3 * STEPS_PER_SECOND, 2 * CAPACITY, CAPACITY);
    long earlyCount = countResults(Reason.NONE);
    runSteps(10 * STEPS_PER_SECOND, 2 * CAPACITY, CAPACITY);

    assertThat(countResults(Reason.NONE) - earlyCount)
        .isGreaterThan(10L * STEPS_PER_SECOND * CAPACITY * 80 / 100);

    runSteps(3 * STEPS_PER_SECOND, CAPACITY / 2, CAPACITY);
    long refusedCount = countResults(Reason.GATEWAY_QUEUE_FULL);
    runSteps(3 * STEPS_PER_SECOND, CAPACITY * 9 / 10, CAPACITY);
    assertThat(countResults(Reason.GATEWAY_QUEUE_FULL)).isEqualTo(refusedCount);
  }

  @Test
  void shouldKeepTheQueueShortWhenTheCapacityFalls() {
    int capacity = 3 * CAPACITY / 5;
    runSteps(3 * STEPS_PER_SECOND, 2 * CAPACITY, CAPACITY);
    long earlyCount = countResults(Reason.NONE);

    runSteps(2 * STEPS_PER_SECOND, 2 * CAPACITY, capacity);

    assertThat(countUnanswered()).isLessThanOrEqualTo(5 * capacity);
    assertThat(countResults(Reason.NONE) - earlyCount)
        .isGreaterThan(2L * STEPS_PER_SECOND * capacity * 95 / 100);
  }

  @Test
  void shouldNotRaiseItsLimitWhenItsShareOfASaturatedLeaderFalls() {
    int share = 3 * CAPACITY / 5;
    leader.saturatedShard = 0;
    runSteps(3 * STEPS_PER_SECOND, 2 * CAPACITY, CAPACITY);

    for (int step = 0; step < 2 * STEPS_PER_SECOND; step++) {
      runSteps(1, 2 * CAPACITY, share);

      // The sessions' oldest requests and the limit for the earlier share.
      assertThat(countUnanswered()).isLessThanOrEqualTo(5 * CAPACITY);
    }
  }

  @Test
  void shouldKeepServingWhenTheRoundTripGrowsBeyondTheLimit() {
    runSteps(3 * STEPS_PER_SECOND, 2 * CAPACITY, CAPACITY);
    roundTripSteps = 8;
    runSteps(STEPS_PER_SECOND, 2 * CAPACITY, CAPACITY);
    long earlyCount = countResults(Reason.NONE);

    runSteps(10 * STEPS_PER_SECOND, 2 * CAPACITY, CAPACITY);

    assertThat(countResults(Reason.NONE) - earlyCount)
        .isGreaterThan(10L * STEPS_PER_SECOND * CAPACITY * 80 / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 90, 150})
  void shouldRefuseNothingAfterStallWithinCapacity(int stallSteps) {
    int rate = CAPACITY * 9 / 10;
    runSteps(STEPS_PER_SECOND, rate, CAPACITY);
    runSteps(stallSteps, rate, 0);
    runSteps(3 * STEPS_PER_SECOND, rate, CAPACITY);
    runSteps(2 * STEPS_PER_SECOND, 0, CAPACITY);

    assertThat(countResults(Reason.NONE)).isEqualTo(sentCount);
  }

  @Test
  void shouldRefuseNothingInShortBurstAboveCapacity() {
    runSteps(STEPS_PER_SECOND, CAPACITY / 2, CAPACITY);
    runSteps(40, 4 * CAPACITY, CAPACITY);
    runSteps(4 * STEPS_PER_SECOND, CAPACITY / 2, CAPACITY);
    runSteps(10, 0, CAPACITY);

    assertThat(countResults(Reason.NONE)).isEqualTo(sentCount);
  }

  @Test
  void shouldRefuseNothingWhileAColdShardSpeedsUp() {
    runSteps(STEPS_PER_SECOND, CAPACITY / 10, CAPACITY);
    runSteps(70, CAPACITY * 9 / 10, CAPACITY / 4);
    runSteps(40, CAPACITY * 9 / 10, CAPACITY * 8 / 10);
    runSteps(2 * STEPS_PER_SECOND, CAPACITY * 9 / 10, CAPACITY);
    runSteps(STEPS_PER_SECOND, 0, CAPACITY);

    assertThat(countResults(Reason.NONE)).isEqualTo(sentCount);
  }

  @Test
  void shouldNotForwardRequestsThatRequireARefusedPredecessor() {
    TestClient client = clients.getFirst();
    long refusedNumber = MAX_SESSION_REQUESTS + 1;
    client.sendOrders(1, 0, 1, refusedNumber);
    runSteps(STEPS_PER_SECOND, 0, CAPACITY);
    client.results.clear();
    client.sendRequest(TestClient.createOrder(1, 0, refusedNumber + 1), refusedNumber + 1, true);
    client.sendRequest(TestClient.createOrder(1, 0, refusedNumber + 2), refusedNumber + 2, true);
    client.sendOrder(1, 0, refusedNumber);
    client.sendRequest(TestClient.createOrder(1, 0, refusedNumber + 1), refusedNumber + 1, true);
    runSteps(10, 0, CAPACITY);

    assertThat(client.getReasons())
        .containsExactly(
            Reason.GATEWAY_QUEUE_FULL, Reason.GATEWAY_QUEUE_FULL, Reason.NONE, Reason.NONE);
    assertThat(fixture.shards.get(0).appliedRequests).hasSize(MAX_SESSION_REQUESTS + 2);
  }

  @Test
  void shouldKeepBatchWithinItsLimitWhileResultsArrive() {
    runSteps(1, CAPACITY, 0);
    fixture.gatewayHost.pauseProcess();
    runSteps(1, 1, 0);
    runSteps(1, 0, CAPACITY);
    runSteps(1, RequestBatch.MAX_REQUEST_COUNT, 0);

    fixture.gatewayHost.resumeProcess();
    runSteps(5, 0, sentCount);

    assertThat(countResults(Reason.NONE)).isEqualTo(sentCount);
  }

  @Test
  void shouldPassCancelWhileOrdersFillTheCredentialsShare() {
    GatewayFixture small = new GatewayFixture();
    small.matchingNodes.get(0).host.pauseProcess();
    List<TestClient> senders = IntStream.range(0, 3).mapToObj(_ -> small.logOn("bureau")).toList();
    int orderCount = GatewayLimits.SMALL.maxSessionRequests() - 1;
    senders.forEach(sender -> sender.sendOrders(1, 0, 1, orderCount));
    small.runForMs(10);
    OrderRequest cancel = new OrderRequest().setAction(Action.CANCEL).setFirm(1);
    cancel.getClientOrderId().setNumber(orderCount + 1);
    cancel.getOriginalClientOrderId().setNumber(1);
    TestClient canceller = small.logOn("bureau");

    canceller.sendRequest(cancel, 1, false);
    canceller.sendOrder(1, 0, 2);
    small.runForMs(10);
    small.matchingNodes.get(0).host.resumeProcess();
    small.runForMs(100);

    assertThat(canceller.results)
        .extracting(TestClient.Result::sequence, TestClient.Result::reason)
        .containsExactly(tuple(2L, Reason.GATEWAY_QUEUE_FULL), tuple(1L, Reason.NONE));
  }

  private void runSteps(int stepCount, int offeredPerStep, int answeredPerStep) {
    for (int step = 0; step < stepCount; step++) {
      for (int count = 0; count < offeredPerStep; count++) {
        sentCount++;
        TestClient client = clients.get(sentCount % SESSION_COUNT);
        int sequence = Math.ceilDiv(sentCount, SESSION_COUNT);
        boolean requiresPredecessor = retriesInOrder && client.results.size() < sequence - 1;
        client.sendRequest(TestClient.createOrder(1, 0, sentCount), sequence, requiresPredecessor);
      }
      answerCredit = Math.min(answerCredit, 0) + answeredPerStep;
      while (answerCredit > 0 && !leader.withheldResults.isEmpty()) {
        answerCredit -= leader.withheldRequestCounts.removeFirst();
        Runnable sendResults = leader.withheldResults.removeFirst();
        fixture.simulator.schedule(
            Duration.ofMillis(10L * roundTripSteps),
            () -> leader.host.getEventLoop(0).execute(sendResults));
      }
      fixture.runForMs(10);
    }
  }

  private long countResults(Reason reason) {
    return clients.stream()
        .flatMap(client -> client.getReasons().stream())
        .filter(reason::equals)
        .count();
  }

  private int countUnanswered() {
    return sentCount - clients.stream().mapToInt(client -> client.results.size()).sum();
  }
}
