package com.rivanne.client;

import static com.rivanne.client.ClientFixture.RETRYING;
import static com.rivanne.client.ClientFixture.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ResultStatus;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RequestDeliveryTest {
  private static final Request ORDER = createOrder("first", "AAA");

  private final ClientFixture fixture = new ClientFixture(1);
  private final FakeVenue venue = fixture.venue;

  @Test
  void shouldReturnARefusalAtOnceByDefault() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    refuseNewOrders();

    var order = client.submitRequest(ORDER);
    var cancel = client.submitRequest(ORDER.toCancel("cancel"));

    assertThat(fixture.awaitValue(order).reason()).isEqualTo(Reason.SETTLEMENT_LAG);
    assertThat(fixture.awaitValue(cancel).isAccepted()).isTrue();
    assertThat(venue.attemptCount).isEqualTo(2);
  }

  @Test
  void shouldContinueAfterRejectionsThatNeverReachTheShard() {
    RivanneClient client = fixture.connectClient(RETRYING);

    var unknown = client.submitRequest(createOrder("1", "ZZZ"));
    var foreign = client.submitRequest(Request.createCancel(11, "2", "AAA", "1"));
    var valid = client.submitRequest(ORDER);

    assertThat(fixture.awaitValue(unknown).reason()).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    assertThat(fixture.awaitValue(foreign).reason()).isEqualTo(Reason.NOT_AUTHORIZED);
    assertThat(fixture.awaitValue(valid).isAccepted()).isTrue();
  }

  @Test
  void shouldRecoverFromOneRefusalAtOnceAlthoughDuplicatesFollowIt() {
    RivanneClient client = fixture.connectClient(RETRYING);
    fixture.awaitValue(client.submitRequest(ORDER));
    List<Reason> refusals = new ArrayList<>(List.of(Reason.GATEWAY_QUEUE_FULL));
    venue.refusalPolicy = _ -> refusals.isEmpty() ? Reason.NONE : refusals.remove(0);
    List<String> ids = IntStream.range(0, 1_000).mapToObj(number -> "id" + number).toList();

    List<CompletableFuture<Result>> results = new ArrayList<>();
    for (int index = 0; index < ids.size(); index++) {
      results.add(client.submitRequest(createOrder(ids.get(index), "AAA")));
      if (index % 10 == 0) {
        results.add(client.submitRequest(ORDER));
      }
    }

    assertThat(results).allMatch(result -> fixture.awaitValue(result).isAccepted());
    assertThat(venue.orderIdsByClientId.keySet().stream().skip(1)).isEqualTo(ids);
    assertThat(venue.attemptCount).isEqualTo(1 + results.size() + ids.size());
  }

  @Test
  void shouldReportUnknownUntilAFinalResultArrives() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.resultsDropped = true;
    var firstResult = client.submitRequest(ORDER);
    fixture.runUntil(() -> venue.attemptCount == 1);
    venue.resultsDropped = false;
    venue.refusalPolicy = _ -> Reason.NO_LEADER;

    venue.getCurrentGateway().killProcess();

    assertThat(fixture.awaitValue(firstResult).getStatus()).isEqualTo(ResultStatus.UNKNOWN);

    // The final result of other content under the same ID says nothing about the order.
    venue.refusalPolicy =
        request -> request.getQuantity() == 1 ? Reason.DUPLICATE_CLIENT_ORDER_ID : Reason.NO_LEADER;
    Request conflicting = Request.createLimitOrder(1, "first", "AAA", Side.BUY, BigDecimal.TEN, 1);
    assertThat(fixture.awaitValue(client.submitRequest(conflicting)).getStatus())
        .isEqualTo(ResultStatus.REJECTED);
    assertThat(fixture.awaitValue(client.submitRequest(ORDER)).getStatus())
        .isEqualTo(ResultStatus.UNKNOWN);
    venue.refusalPolicy = _ -> Reason.NONE;
    assertThat(fixture.awaitValue(client.submitRequest(ORDER)).isAccepted()).isTrue();
  }

  @Test
  void shouldRepeatOnlyTheLatestRequestOfAShardWhileItsCreditIsPending() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.refusalPolicy = request -> request.hasTerms() ? Reason.CREDIT_PENDING : Reason.NONE;
    var overtaken = client.submitRequest(ORDER);
    fixture.runForMs(200);
    assertThat(overtaken).isNotDone();

    var cancel = client.submitRequest(Request.createCancel(1, "cancel", "AAA", "other"));
    assertThat(fixture.awaitValue(cancel).getStatus().isFinal()).isTrue();
    assertThat(overtaken.join().reason()).isEqualTo(Reason.CREDIT_PENDING);

    var repeated = client.submitRequest(ORDER);
    fixture.runForMs(200);
    venue.refusalPolicy = _ -> Reason.NONE;
    assertThat(fixture.awaitValue(repeated).isAccepted()).isTrue();
  }

  @Test
  void shouldReportUnavailableForARequestThatWasNeverSent() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.killGateways();
    fixture.runForMs(500);

    assertThat(fixture.awaitValue(client.submitRequest(ORDER)).reason())
        .isEqualTo(Reason.NO_GATEWAY);
  }

  @Test
  void shouldReportUnknownIfNoAnswerArrives() {
    RivanneClient client = fixture.connectClient(RETRYING);
    venue.resultsDropped = true;

    assertThat(fixture.awaitValue(client.submitRequest(ORDER)).reason()).isEqualTo(Reason.TIMEOUT);
  }

  @Test
  void shouldBoundPendingRequestsForEachShardSeparately() {
    RivanneClient client = fixture.connectClient(RETRYING.withMaxPendingPerShard(1));
    venue.refusalPolicy =
        request -> request.getInstrumentId() == 0 ? Reason.NO_LEADER : Reason.NONE;

    var blocked = client.submitRequest(ORDER);
    var excess = client.submitRequest(createOrder("second", "AAA"));
    var otherShard = client.submitRequest(createOrder("third", "BBB"));

    assertThat(fixture.awaitValue(excess).reason()).isEqualTo(Reason.CLIENT_QUEUE_FULL);
    assertThat(fixture.awaitValue(otherShard).isAccepted()).isTrue();
    assertThat(blocked).isNotDone();
  }

  @Test
  void shouldTakeCancelWhileOrdersFillTheShardsQueue() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT.withMaxPendingPerShard(4));

    var orders =
        IntStream.range(0, 5)
            .mapToObj(id -> client.submitRequest(createOrder("id" + id, "AAA")))
            .toList();
    var cancel = client.submitRequest(Request.createCancel(1, "cancel0", "AAA", "id0"));
    var excessCancel = client.submitRequest(Request.createCancel(1, "cancel1", "AAA", "id1"));

    assertThat(fixture.awaitValue(orders.get(4)).reason()).isEqualTo(Reason.CLIENT_QUEUE_FULL);
    assertThat(fixture.awaitValue(cancel).isAccepted()).isTrue();
    assertThat(fixture.awaitValue(excessCancel).reason()).isEqualTo(Reason.CLIENT_QUEUE_FULL);
  }

  @Test
  void shouldSendNoMoreUnansweredRequestsThanAGatewayTakes() {
    RivanneClient client = fixture.connectClient(RETRYING.withMaxPendingPerShard(100_000));
    venue.resultsDropped = true;

    var futures =
        IntStream.range(0, Limits.MAX_IN_FLIGHT_PER_SHARD + 100)
            .mapToObj(id -> client.submitRequest(createOrder("id" + id, "AAA")))
            .toList();
    fixture.runForMs(500);

    assertThat(venue.attemptCount).isEqualTo(Limits.MAX_IN_FLIGHT_PER_SHARD);
    assertThat(futures.get(futures.size() - 1)).isNotDone();
  }

  @Test
  void shouldProbeABusyShardWithOnlyTheOldestRequest() {
    RivanneClient client = fixture.connectClient(RETRYING);
    refuseNewOrders();
    var futures =
        IntStream.rangeClosed(1, 1_000)
            .mapToObj(id -> client.submitRequest(createOrder("id" + id, "AAA")))
            .toList();
    fixture.runForMs(5_000);

    venue.refusalPolicy = _ -> Reason.NONE;

    assertThat(futures.stream().map(fixture::awaitValue)).allMatch(Result::isAccepted);
    assertThat(venue.attemptCount).isLessThan(2_200);
  }

  @Test
  void shouldResumeWithAsManyRequestsAsWereAnsweredAfterARefusal() {
    RivanneClient client = fixture.connectClient(RETRYING);
    // Repeats of applied requests get their final results behind the refusal.
    IntStream.range(1, 100).forEach(id -> venue.orderIdsByClientId.put("id" + id, (long) id));
    venue.refusalPolicy = _ -> venue.attemptCount == 1 ? Reason.GATEWAY_QUEUE_FULL : Reason.NONE;
    var futures =
        IntStream.range(0, 1_000)
            .mapToObj(id -> client.submitRequest(createOrder("id" + id, "AAA")))
            .toList();
    fixture.runUntil(() -> venue.attemptCount == futures.size());

    venue.resultsDropped = true;
    fixture.runForMs(100);

    assertThat(venue.attemptCount).isEqualTo(futures.size() + 99);
  }

  @Test
  void shouldResendBacklogGraduallyAfterReconnecting() {
    RivanneClient client = fixture.connectClient(RETRYING);
    venue.killGateways();
    var futures =
        IntStream.rangeClosed(1, 1_000)
            .mapToObj(id -> client.submitRequest(createOrder("id" + id, "AAA")))
            .toList();
    fixture.runForMs(500);
    venue.resultsDropped = true;

    venue.startGateways();
    fixture.runForMs(3_000);

    assertThat(venue.attemptCount).isBetween(1, 10);
    assertThat(futures).noneMatch(future -> future.isDone());
  }

  @Test
  void shouldGiveEachExpiredRequestALastAttemptOfItsOwn() {
    RivanneClient client = fixture.connectClient(RETRYING);
    refuseNewOrders();
    var first = client.submitRequest(ORDER);
    fixture.runForMs(10);

    var second = client.submitRequest(createOrder("second", "AAA"));
    var cancel = client.submitRequest(ORDER.toCancel("cancel"));

    assertThat(fixture.awaitValue(first).reason()).isEqualTo(Reason.SETTLEMENT_LAG);
    assertThat(fixture.awaitValue(second).reason()).isEqualTo(Reason.SETTLEMENT_LAG);
    assertThat(fixture.awaitValue(cancel).isAccepted()).isTrue();
  }

  @Test
  void shouldSendNothingBehindAnUndecidedRequestOfItsInstrumentInStrictOrder() {
    RivanneClient client = fixture.connectClient(RETRYING.withStrictOrder(true));
    refuseNewOrders();

    var order = client.submitRequest(ORDER);
    var cancel = client.submitRequest(ORDER.toCancel("cancel"));

    assertThat(fixture.awaitValue(order).reason()).isEqualTo(Reason.SETTLEMENT_LAG);
    assertThat(fixture.awaitValue(cancel).reason()).isEqualTo(Reason.SETTLEMENT_LAG);
    assertThat(fixture.awaitValue(client.submitRequest(ORDER.toCancel("later"))).isFinal())
        .isFalse();
    assertThat(
            fixture
                .awaitValue(client.submitRequest(createOrder("other", "BBB").toCancel("free")))
                .isAccepted())
        .isTrue();
  }

  @Test
  void shouldSendNothingBehindAnUndecidableRequestOfItsInstrumentInStrictOrder() {
    RivanneClient client = fixture.connectClient(RETRYING.withStrictOrder(true));
    venue.refusalPolicy = _ -> venue.attemptCount == 1 ? Reason.TRADING_DAY_REQUIRED : Reason.NONE;

    var _ = client.submitRequest(ORDER);
    var cancel = client.submitRequest(ORDER.toCancel("cancel"));

    assertThat(fixture.awaitValue(cancel).reason()).isEqualTo(Reason.TRADING_DAY_REQUIRED);
    assertThat(fixture.awaitValue(client.submitRequest(ORDER.toCancel("later"))).reason())
        .isEqualTo(Reason.TRADING_DAY_REQUIRED);
    assertThat(venue.orderIdsByClientId).isEmpty();
  }

  @Test
  void shouldNotApplyADelayedAttemptBehindAnUndecidedRequestInStrictOrder() {
    venue.shardListing =
        new ReferenceData(
            FakeVenue.SHARD_COUNT,
            List.of(new Instrument(0, "AAA", 100, 0), new Instrument(1, "BBB", 100, 0)));
    venue.logonListing = venue.shardListing;
    RivanneClient client = fixture.connectClient(RETRYING.withStrictOrder(true));
    venue.refusalPolicy =
        request ->
            request.getClientOrderId().toString().equals("first")
                ? Reason.TRADING_DAY_REQUIRED
                : Reason.NONE;
    List<Runnable> delayedAttempts = new ArrayList<>();
    venue.delayedAttempts = delayedAttempts;
    var _ = client.submitRequest(ORDER);
    var other = client.submitRequest(createOrder("other", "BBB"));
    var blocked = client.submitRequest(createOrder("blocked", "AAA"));
    fixture.simulator.runUntil(() -> delayedAttempts.size() == 3, Duration.ofSeconds(1));
    venue.delayedAttempts = null;
    venue.getCurrentGateway().killProcess();
    assertThat(fixture.awaitValue(other).isAccepted()).isTrue();

    delayedAttempts.forEach(Runnable::run);

    assertThat(venue.orderIdsByClientId).containsOnlyKeys("other");
    assertThat(fixture.awaitValue(blocked).reason()).isEqualTo(Reason.TIMEOUT);
  }

  @Test
  void shouldRetryARequestThatPrecedesAnUndecidableOneInStrictOrder() {
    RivanneClient client = fixture.connectClient(RETRYING.withStrictOrder(true));
    List<Reason> firstReasons = List.of(Reason.RATE_LIMITED, Reason.TRADING_DAY_REQUIRED);
    venue.refusalPolicy =
        _ -> venue.attemptCount <= 2 ? firstReasons.get(venue.attemptCount - 1) : Reason.NONE;

    var earlier = client.submitRequest(ORDER);
    var undecidable = client.submitRequest(createOrder("second", "AAA"));

    assertThat(fixture.awaitValue(undecidable).reason()).isEqualTo(Reason.TRADING_DAY_REQUIRED);
    assertThat(fixture.awaitValue(earlier).reason()).isEqualTo(Reason.NONE);
  }

  @Property(seed = "7", tries = 100)
  void shouldApplyEveryRequestInOrderWhenItRetriesRefusals(@ForAll long seed) {
    List<Result> results = runUnderFaults(seed, RETRYING.withRequestTimeout(Duration.ofHours(1)));

    assertThat(results).allMatch(Result::isAccepted);
  }

  @Property(seed = "8", tries = 200)
  void shouldKeepOrderAndReportCorrectResultsWhenRequestsTimeOut(
      @ForAll long seed, @ForAll boolean retryRefusals) {
    ClientOptions options =
        ClientOptions.DEFAULT
            .withRetryRefusals(retryRefusals)
            .withRequestTimeout(Duration.ofMillis(1L << Math.floorMod(seed, 13)))
            .withLastAttemptTimeout(Duration.ofSeconds(1));

    assertThat(runUnderFaults(seed, options)).isNotEmpty();
  }

  /** Checks that each shard applies requests in send order, and that no result misstates that. */
  private static List<Result> runUnderFaults(long seed, ClientOptions options) {
    ClientFixture run = new ClientFixture(seed);
    List<Reason> refusals = List.of(Reason.GATEWAY_QUEUE_FULL, Reason.NO_LEADER, Reason.TIMEOUT);
    run.venue.refusalPolicy =
        _ ->
            run.random.nextInt(10) == 0
                ? refusals.get(run.random.nextInt(refusals.size()))
                : Reason.NONE;
    RivanneClient client = run.connectClient(options);
    List<CompletableFuture<Result>> futures = new ArrayList<>();
    for (int id = 1; id <= 300; id++) {
      futures.add(
          client.submitRequest(createOrder(Integer.toString(id), id % 2 == 0 ? "AAA" : "BBB")));
      if (run.random.nextInt(15) == 0) {
        run.simulator.runFor(Duration.ofNanos(1L << run.random.nextInt(16, 33)));
        run.injectRandomFault();
      }
    }
    run.venue.startGateways();
    List<Result> results = futures.stream().map(run::awaitValue).toList();
    run.runForMs(5_000);

    List<Integer> appliedIds =
        run.venue.orderIdsByClientId.keySet().stream().map(Integer::valueOf).toList();
    assertThat(appliedIds).filteredOn(id -> id % 2 == 0).isSorted();
    assertThat(appliedIds).filteredOn(id -> id % 2 == 1).isSorted();
    for (Result result : results) {
      if (result.getStatus() != ResultStatus.UNKNOWN) {
        assertThat(run.venue.orderIdsByClientId.get(result.request().clientOrderId()))
            .isEqualTo(result.isAccepted() ? Long.valueOf(result.orderId()) : null);
      }
    }
    return results;
  }

  private void refuseNewOrders() {
    venue.refusalPolicy =
        request -> request.getAction() == Action.NEW ? Reason.SETTLEMENT_LAG : Reason.NONE;
  }
}
