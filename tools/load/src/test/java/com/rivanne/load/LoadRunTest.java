package com.rivanne.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.rivanne.load.warmup.PrivateVenue.Account;
import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LoadRunTest {
  private static final LoadOptions OPTIONS =
      new LoadOptions(1, 80, Duration.ofMillis(1), Duration.ofSeconds(5), 0);
  private static final Workload SHORT_WORKLOAD = shrinkWorkload("open", 0.3);
  private static final Workload VARIED_WORKLOAD =
      WorkloadLoader.parseWorkload(
          "varied",
          """
          rate = 10000
          resting_orders = 500
          [flow]
          buy_share = 0.6
          mix = { passive = 40, aggressive = 15, sweep = 2, cancel = 15, replace = 28 }
          aggressive_types = { day = 1, ioc = 1, fok = 1, market = 1 }
          cancel_targets = { recent = 3, any = 1, filled = 1 }
          id_schemes = { sequential = 1, random = 1, timestamp = 1, prefixed = 1, text = 1 }
          market_makers = { count = 3, share = 0.5 }
          prices.trend_ticks_per_s = 20
          sizes.distribution = "log_uniform"
          microbursts.factor = 10
          retries = { in_flight_share = 0.1, any_age_share = 0.1, storm_period_s = 0.4, storm_size = 500 }
          [[phases]]
          duration_s = 1
          [[phases]]
          duration_s = 0.2
          rate_factor = 0
          [[phases]]
          duration_s = 0.5
          flow = { firm_skew = 0, id_schemes = { text = 1 }, market_makers = { count = 1, share = 1 } }
          """);

  private final Simulator simulator = new Simulator(1);
  private final FakeVenue venue = new FakeVenue(simulator.startNode(0, 1));
  private final List<LoadProgress> progress = new ArrayList<>();
  private Runnable burstAction = () -> {};

  @Test
  void shouldMeasureAndVerifyTheOpenWorkload() {
    LoadReport report = runWorkload(shrinkWorkload("open", 3));

    assertThat(report.violations()).isEmpty();
    assertThat(report.verified()).isTrue();
    assertThat(report.phases())
        .extracting(PhaseReport::offeredRate)
        .containsExactly(1000L, 10_000L, 1000L);
    assertThat(report.burst().achievedRate()).isCloseTo(10_000, withinPercentage(3));
    assertThat(report.burst().fillsPerRequest()).isBetween(0.9, 1.1);
    assertThat(report.burst().settleP99Ms()).isBetween(95.0, 120.0);
    // The venue announces the next open epoch just before it settles the current one.
    assertThat(report.burst().maxLagEpochs()).isEqualTo(2);
    assertThat(report.burst().refusedCount() + report.burst().unknownCount()).isZero();
    assertThat(report.restingOrders()).isCloseTo(4000, withinPercentage(15));
    assertThat(progress).extracting(LoadProgress::activity).contains("burst");
  }

  @Test
  void shouldMatchTheQuotingRatioAndForgetCancelledOrders() {
    LoadReport report = runWorkload(shrinkWorkload("quoting", 6));

    assertThat(report.violations()).isEmpty();
    assertThat(1 / report.burst().fillsPerRequest()).isBetween(33.0, 41.0);
    assertThat(report.peakTrackedRequests()).isLessThan(6000);
  }

  @Test
  void shouldVerifyEveryParameterAlsoAgainstTheBooksOfAnEarlierRun() {
    assertThat(runWorkload(VARIED_WORKLOAD).violations()).isEmpty();

    LoadReport report = runWorkload(VARIED_WORKLOAD);

    assertThat(report.violations()).isEmpty();
    assertThat(report.burst().requestCount()).isCloseTo(10_000, withinPercentage(4));
    assertThat(report.burst().rejectedCount()).isPositive();
  }

  @Test
  void shouldRetryRefusalsAndCountLatencyFromTheScheduledTime() {
    burstAction =
        () -> {
          venue.busyShards = _ -> true;
          simulator.schedule(Duration.ofMillis(500), () -> venue.busyShards = _ -> false);
        };

    LoadReport report = runWorkload(shrinkWorkload("open", 3));

    assertThat(report.violations()).isEmpty();
    assertThat(report.burst().refusedCount()).isPositive();
    assertThat(report.burst().requestCount()).isCloseTo(30_000, withinPercentage(3));
    assertThat(report.burst().ackP99Ms()).isBetween(450.0, 600.0);
  }

  @Test
  void shouldDropRefusedRequestsAndReportTheHotInstrumentApart() {
    burstAction =
        () -> {
          venue.busyShards = _ -> simulator.getTimeNs() / 5_000_000 % 2 == 0;
          simulator.schedule(Duration.ofSeconds(1), () -> venue.busyShards = _ -> false);
        };
    String droppingFirms =
        """
        rate = 10000
        resting_orders = 500
        firm_options.drop_refused_requests = true
        [flow]
        hot_instrument_share = 0.5
        mix = { passive = 50, aggressive = 15, cancel = 15, replace = 20 }
        cancel_targets = { recent = 1 }
        [[phases]]
        name = "burst"
        duration_s = 4
        """;

    LoadReport report = runWorkload(WorkloadLoader.parseWorkload("dropping", droppingFirms));

    PhaseReport burst = report.burst();
    assertThat(report.violations()).isEmpty();
    assertThat(burst.refusedCount()).isCloseTo(5000, withinPercentage(15));
    assertThat(burst.requestCount() + burst.refusedCount()).isCloseTo(40_000, withinPercentage(3));
    assertThat(burst.achievedRate()).isCloseTo(8750, withinPercentage(5));
    assertThat(burst.hotRequestCount()).isCloseTo(burst.requestCount() / 2, withinPercentage(15));
    assertThat(burst.hotRefusedCount()).isCloseTo(burst.refusedCount() / 2, withinPercentage(15));
    assertThat(List.of(burst.ackP99Ms(), burst.refusalP99Ms(), burst.hotAckP99Ms()))
        .allMatch(latencyMs -> latencyMs > 0 && latencyMs < 20);
    // The hot instrument has its shard to itself.
    assertThat(burst.hotNeighborAckP99Ms()).isZero();
  }

  @Test
  void shouldPostponeOnlyTheOrdersOfAShardThatDoesNotAnswer() {
    burstAction =
        () -> {
          venue.busyShards = shard -> shard == 0;
          simulator.schedule(Duration.ofSeconds(12), () -> venue.busyShards = _ -> false);
        };
    String uniformFlow =
        """
        rate = 10000
        resting_orders = 500
        flow.instrument_skew = 0
        [[phases]]
        name = "burst"
        duration_s = 14
        """;

    LoadReport report = runWorkload(WorkloadLoader.parseWorkload("uniform", uniformFlow));

    assertThat(report.violations()).isEmpty();
    assertThat(report.burst().requestCount()).isCloseTo(140_000, withinPercentage(2));
    // The shard's backlog is 30,000 requests, most of which wait without being sent.
    assertThat(progress).allMatch(update -> update.pendingCount() < 8000);
    assertThat(report.burst().worstShardAckP99Ms()).isGreaterThan(11_500);
    assertThat(report.burst().medianShardAckP99Ms()).isLessThan(20);
  }

  @Test
  void shouldNotTurnCancelsIntoOrdersWhileOrdersArePostponed() {
    burstAction =
        () -> {
          venue.busyShards = shard -> shard == 0;
          simulator.schedule(Duration.ofSeconds(20), () -> venue.busyShards = _ -> false);
        };
    String quotingFlow =
        """
        rate = 10000
        resting_orders = 500
        flow.instrument_skew = 0
        flow.mix = { passive = 50, cancel = 50 }
        [[phases]]
        name = "burst"
        duration_s = 22
        """;

    LoadReport report = runWorkload(WorkloadLoader.parseWorkload("quoting", quotingFlow));

    assertThat(report.violations()).isEmpty();
    assertThat(report.burst().requestCount()).isCloseTo(220_000, withinPercentage(2));
    assertThat(report.restingOrders()).isLessThan(3000);
  }

  @Test
  void shouldDetectADroppedFill() {
    injectFillFault(List::clear);

    assertViolation(SHORT_WORKLOAD, "have a gap or a repeat");
  }

  @Test
  void shouldDetectADoubledFill() {
    injectFillFault(sides -> sides.addAll(List.copyOf(sides)));

    assertViolation(SHORT_WORKLOAD, "have a gap or a repeat", "filled after it had ended");
  }

  @Test
  void shouldDetectADroppedPassiveSide() {
    injectFillFault(List::removeLast);

    assertViolation(SHORT_WORKLOAD, "the two sides of a fill");
  }

  @Test
  void shouldDetectAnAlteredPrice() {
    injectFillFault(sides -> sides.getFirst().setPrice(1));

    assertViolation(SHORT_WORKLOAD, "the two sides of a fill");
  }

  @Test
  void shouldDetectAnOverfillOnWhichBothSidesAndTheLedgerAgree() {
    injectFillFault(sides -> sides.forEach(side -> side.setQuantity(side.getQuantity() + 1)));

    assertViolation(SHORT_WORKLOAD, "is overfilled");
  }

  @Test
  void shouldDetectAFillThatSettlesInAnotherEpoch() {
    injectFillFault(sides -> sides.forEach(side -> side.setEpoch(side.getEpoch() + 1)));

    assertViolation(SHORT_WORKLOAD, "the ledger's nets");
  }

  @Test
  void shouldDetectADroppedNet() {
    injectNetsFault(Map::remove);

    assertViolation(SHORT_WORKLOAD, "the ledger's nets");
  }

  @Test
  void shouldDetectAnEpochThatIsCountedTwiceAndStillSumsToZero() {
    injectNetsFault((nets, _) -> nets.replaceAll((_, change) -> 2 * change));

    assertViolation(SHORT_WORKLOAD, "the ledger's nets");
  }

  @Test
  void shouldDetectOneUnitThatIsBookedToTheWrongFirm() {
    injectNetsFault(
        (nets, account) -> {
          nets.merge(new Account(1, account.asset()), 1L, Long::sum);
          nets.merge(new Account(2, account.asset()), -1L, Long::sum);
        });

    assertViolation(SHORT_WORKLOAD, "the ledger's nets");
  }

  @Test
  void shouldDetectARetryThatCreatesASecondOrder() {
    venue.detectsDuplicates = false;

    assertViolation(VARIED_WORKLOAD, "got another result on a retry");
  }

  @Test
  void shouldDetectARequestWithoutAResult() {
    AtomicInteger requestCount = new AtomicInteger();
    venue.dropsResult = _ -> requestCount.incrementAndGet() == 5000;

    assertViolation(SHORT_WORKLOAD, "waiting for every request's final result");
  }

  @Test
  void shouldFailWhenNoGatewayAnswers() {
    simulator.getNetwork().isolateHost(0);

    assertThatThrownBy(() -> runWorkload(SHORT_WORKLOAD))
        .hasCauseInstanceOf(LoadException.class)
        .hasMessageContaining("no gateway is reachable");
  }

  private static Workload shrinkWorkload(String name, double burstDurationS) {
    return WorkloadLoader.loadWorkload(name)
        .withRate(10_000)
        .withRestingOrders(4000)
        .withBurstDuration(burstDurationS);
  }

  private void injectFillFault(Consumer<List<ExecutionReport>> fault) {
    AtomicInteger fillCount = new AtomicInteger();
    venue.fillFault =
        sides -> {
          // A firm's trade with itself changes no net, in whichever epoch it settles.
          if (sides.getFirst().getFirm() != sides.getLast().getFirm()
              && fillCount.incrementAndGet() == 1000) {
            fault.accept(sides);
          }
        };
  }

  private void injectNetsFault(BiConsumer<Map<Account, Long>, Account> fault) {
    AtomicInteger epochCount = new AtomicInteger();
    venue.netsFault =
        nets -> {
          if (!nets.isEmpty() && epochCount.incrementAndGet() == 2) {
            fault.accept(nets, nets.keySet().iterator().next());
          }
        };
  }

  private void assertViolation(Workload workload, String... expectedTexts) {
    LoadReport report = runWorkload(workload);
    assertThat(report.verified()).isFalse();
    assertThat(String.join("\n", report.violations())).contains(expectedTexts);
  }

  private LoadReport runWorkload(Workload workload) {
    ClusterAccess cluster = new ClusterAccess(List.of(simulator.getClientPort(0)), "token");
    CompletableFuture<LoadReport> report =
        new LoadRun(cluster, workload, OPTIONS)
            .start(simulator.startClient(2).getEventLoops(), this::onProgress);
    simulator.runUntil(report::isDone, Duration.ofMinutes(1));
    return report.join();
  }

  private void onProgress(LoadProgress update) {
    progress.add(update);
    if (update.activity().equals("burst")) {
      burstAction.run();
      burstAction = () -> {};
    }
  }
}
