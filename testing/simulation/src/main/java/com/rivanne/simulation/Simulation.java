package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.audit.Audit;
import com.rivanne.client.ClientOptions;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.simulation.check.ChangeChecker;
import com.rivanne.simulation.check.ControlChecker;
import com.rivanne.simulation.check.HistoryChecker;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Submission;
import com.rivanne.simulation.history.Subscription;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a whole cluster's production code under a workload and faults. The seed decides the
 * topology, the requests, the faults and every interleaving. See {@code
 * docs/contributors/testing.md}.
 */
public final class Simulation {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(6);
  private static final int BACK_OFFICE_PERCENT = 35;
  private static final int PRESENCE_CHECK_PERCENT = 30;
  private static final int MIXED_RELEASES_PERCENT = 20;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The result of a run without violations. Two runs of one seed have one {@code fingerprint}. */
  public record Outcome(long fingerprint, Coverage coverage) {
    /** The text of {@code results} must differ between runs that differ. */
    static Outcome of(RunContext run, Object results) {
      run.coverage()
          .addCount("simulated milliseconds", Duration.ofNanos(run.getTimeNs()).toMillis());
      return new Outcome(
          (run.simulator().getEventCount() << Integer.SIZE) + results.toString().hashCode(),
          run.coverage());
    }
  }

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Workload workload;

  private Simulation(long seed, Consumer<String> trace) {
    run = new RunContext(new Simulator(seed), new History(), new Coverage(), trace);
    cluster = new SimulatedCluster(run);
    workload = new Workload(run, cluster);
  }

  /**
   * Runs one seed on the calling thread.
   *
   * @param trace receives a line for each fault and phase
   * @throws AssertionError if a promise is broken, a node fails by itself, or progress stops
   */
  public static Outcome runSeed(long seed, Consumer<String> trace) {
    return new Simulation(seed, trace).runPhases();
  }

  private Outcome runPhases() {
    MixedReleases releases = startNodes();
    workload.startWithAdditionRacers();
    SimulatedOperator operator = new SimulatedOperator(run, cluster);
    operator.start();
    CreditOperator credit = new CreditOperator(run, cluster);
    credit.start();
    CredentialRotator credentials = new CredentialRotator(run, cluster);
    credentials.start();
    MarketReaders marketReaders = new MarketReaders(run, cluster);
    ShardMover mover = new ShardMover(run, cluster);
    mover.start();
    int finalFirmCount = cluster.getConfig().firmCount() + SimulatedOperator.ADDED_SYMBOLS.size();
    var reference = new Subscription(FirmSet.ofRange(1, finalFirmCount), ReportTopic.ALL_MASK);
    FeedReader feed = new FeedReader(run, cluster, reference.firms());
    // Once days are archived, only a reader that was there from the start has everything.
    Trader earlyProber =
        run.createChoices().drawPercent(BACK_OFFICE_PERCENT) ? addProber(reference) : null;
    BackOfficeChecks days = earlyProber == null ? null : startBackOffice(marketReaders, reference);
    new FaultInjector(run, cluster).runFaults(FAULT_DURATION);
    mover.stop();
    recoverNodes(releases);
    TradingCalendar calendar = days == null ? TradingCalendar.INITIAL : days.awaitFinalCalendar();
    operator.stop();
    credit.stop();
    credentials.stop();
    waitUntil("every command of the operator succeeds", () -> operator.isIdle() && credit.isIdle());
    workload.stop();
    List<Trader> traders = workload.getTraders();
    waitUntil("every request is resolved", () -> traders.stream().allMatch(Trader::isIdle));

    waitUntil("every session of a revoked token ends", credentials::isIdle);
    workload.endMonitoredSessions();

    Trader prober = earlyProber == null ? addProber(reference) : earlyProber;
    long lastEpoch = probeShards(prober, reference, calendar.schedule().archivedDay());
    waitUntil(
        "every reader receives epoch " + lastEpoch,
        () -> traders.stream().allMatch(trader -> trader.getClient().hasReceivedEpoch(lastEpoch)));
    waitUntil(
        "every replica passes epoch " + lastEpoch,
        () -> cluster.getNodes().stream().allMatch(node -> node.hasPassedEpoch(lastEpoch)));

    HistoryChecker.checkHistory(
        run.history(), cluster.getConfig().instruments(), reference, lastEpoch);
    waitUntil("the feed reaches epoch " + lastEpoch, () -> feed.hasReceivedEpoch(lastEpoch));
    feed.checkEpochs(reference.nets(), calendar, lastEpoch);
    waitUntil(
        "the orders of every closed cancel-on-disconnect session are cancelled",
        () -> ControlChecker.areMonitoredOrdersEnded(run.history(), reference.reports()));
    waitUntil(
        "every subscriber's books equal the shards'",
        () -> marketReaders.areBooksCurrent(reference.reports()));
    marketReaders.checkTrades(reference.reports());
    checkChanges(prober, reference, calendar);
    List<Long> closeEpochs = calendar.closedDays().stream().map(ClosedDay::closeEpoch).toList();
    new CreditChecks(run, cluster, credit, prober, reference, closeEpochs, this::waitUntil)
        .checkCredit();
    checkStoredData(days, calendar, lastEpoch);
    if (days == null && run.createChoices().drawPercent(PRESENCE_CHECK_PERCENT)) {
      new PresenceChecks(run, cluster).checkPresence();
    }
    return createOutcome(reference);
  }

  private void checkStoredData(
      @Nullable BackOfficeChecks days, TradingCalendar calendar, long lastEpoch) {
    runAudit();
    // The audit can be the first to read a flipped bit, and finish before the repair does.
    waitUntil("every repair ends", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isUp));
    new ReplicaComparison(run, cluster).compareReplicas();
    if (days != null) {
      days.checkDays(calendar, lastEpoch);
      if (days.restoreBackup()) {
        runAudit();
      }
    }
  }

  /** Returns null unless the nodes start with an earlier release. */
  private @Nullable MixedReleases startNodes() {
    run.traceEvent(cluster.getConfig().toString());
    if (run.createChoices().drawPercent(50)) {
      cluster.getNodes().forEach(SimulatedNode::enableLoadBalancing);
    }
    MixedReleases releases =
        run.createChoices().drawPercent(MIXED_RELEASES_PERCENT)
            ? new MixedReleases(run, cluster)
            : null;
    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    waitUntil(
        "a new cluster starts", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isUp));
    return releases;
  }

  private void recoverNodes(@Nullable MixedReleases releases) {
    if (releases != null) {
      releases.finishUpgrade();
    }
    restoreLostBytes();
    workload.getTraders().forEach(trader -> trader.startResending(PROGRESS_TIMEOUT));
    waitUntil(
        "every node recovers under load",
        () -> cluster.getNodes().stream().allMatch(SimulatedNode::isUp));
    waitUntil(
        "every damaged log is replaced",
        () -> cluster.getNodes().stream().noneMatch(SimulatedNode::hasDamagedLog));
    if (releases != null) {
      waitUntil("the next cluster version starts", releases::hasNextVersionStarted);
    }
  }

  private void checkChanges(Trader reader, Subscription reference, TradingCalendar calendar) {
    List<ChangeRecord> changes = run.history().getAppliedChanges();
    List<InstrumentConfig> instruments = cluster.getConfig().instruments();
    ChangeChecker.checkChanges(changes, instruments, reference.reports(), calendar);
    ChangeChecker.computeTransfers(changes, reference.nets())
        .forEach(_ -> run.coverage().countEvent("nets of splits"));
    waitUntil(
        "a client learns the latest tick sizes",
        () ->
            ChangeChecker.hasLatestTickSizes(
                changes, instruments, reader.getClient().getSession().getLogon().referenceData()));
  }

  private Outcome createOutcome(Subscription reference) {
    run.coverage().addCount("reports", reference.reports().size());
    reference.reports().stream()
        .filter(report -> report.kind() == ReportKind.CANCELLED)
        .forEach(report -> run.coverage().countEvent("cancelled " + report.cancelCause()));
    reference.reports().stream()
        .filter(Report::auctionFill)
        .forEach(_ -> run.coverage().countEvent("auction fill reports"));
    run.history()
        .getAuctionEpisodes()
        .forEach(episode -> run.coverage().countEvent("auction episode " + episode.type()));
    run.coverage().addCount("nets", reference.nets().size());
    return Outcome.of(run, reference);
  }

  /**
   * If faults have destroyed every copy of a byte, requires that the status names its node, and
   * then puts the byte back. All other checks follow unchanged, progress included.
   */
  private void restoreLostBytes() {
    for (BitFlip flip : cluster.findLostBytes()) {
      var session =
          new OperatorSession(cluster.getConfig(), cluster.startClientHost().getEventLoop(0));
      String expectedProblem = flip.node().getName() + " is repairing corrupt files";
      // A replica may still rebuild the byte from its log.
      waitUntil(
          "the status says that " + expectedProblem,
          () -> !flip.hasDestroyedLastCopy(cluster) || hasProblem(session, expectedProblem));
      if (flip.hasDestroyedLastCopy(cluster)) {
        run.coverage().countEvent("group halted without any copy of a byte");
        flip.restoreByte();
      }
    }
  }

  private boolean hasProblem(OperatorSession session, String prefix) {
    var status = new StatusCollector(session, STATUS_TIMEOUT).collectStatus();
    run.simulator().runUntil(status::isDone, PROGRESS_TIMEOUT);
    return status.join().describeProblems().stream().anyMatch(line -> line.startsWith(prefix));
  }

  private Trader addProber(Subscription reference) {
    return workload.addTrader(
        reference,
        ClientOptions.DEFAULT.withRetryRefusals(true).withRequestTimeout(PROGRESS_TIMEOUT));
  }

  private BackOfficeChecks startBackOffice(MarketReaders marketReaders, Subscription reference) {
    var backOffice = new BackOffice(run, cluster, workload, marketReaders, reference);
    backOffice.start();
    // A close takes 2 s without faults, so they start at any point of the first few days.
    run.simulator().runFor(Duration.ofMillis(run.createChoices().drawInt(0, 5000)));
    return new BackOfficeChecks(run, cluster, workload, backOffice, reference, this::waitUntil);
  }

  /** Has each shard accept one last order, and returns the highest epoch among those orders. */
  private long probeShards(Trader trader, Subscription reference, int archivedDay) {
    waitUntil("a new client logs on", trader.getClient()::isUsable);
    // A client that is still reconnecting would send its orders with an archived day.
    waitUntil(
        "the client learns of a day that is not archived",
        () -> trader.getClient().getSession().getLogon().tradingDay() > archivedDay);
    List<Request> probes =
        IntStream.range(0, cluster.getConfig().getShardCount())
            .mapToObj(RequestGenerator::createProbe)
            .toList();
    probes.forEach(trader::submitRequest);
    waitUntil("every shard decides an order", trader::isIdle);
    for (Request probe : probes) {
      Submission submission = run.history().getSubmissions(probe.key()).getFirst();
      checkRule(submission.reason() == Reason.NONE, "a healed shard accepts orders", submission);
    }
    waitUntil(
        "the last orders are reported", () -> findProbeReports(reference).count() >= probes.size());
    return findProbeReports(reference).mapToLong(Report::epoch).max().orElseThrow();
  }

  private void runAudit() {
    EventLoop loop = cluster.startClientHost().getEventLoop(0);
    var session = new OperatorSession(cluster.getConfig(), loop);
    var report = new Audit(session, PROGRESS_TIMEOUT, loop, /* parallelism= */ 2).runChecks();
    waitUntil("the audit finishes", report::isDone);
    checkRule(report.join().isPassed(), "the operator's audit passes", report.join());
  }

  private static Stream<Report> findProbeReports(Subscription reference) {
    return reference.reports().stream()
        .filter(report -> report.kind() == ReportKind.ACCEPTED)
        .filter(report -> report.clientOrderId().equals(RequestGenerator.PROBE_ID));
  }

  private void waitUntil(String expectation, BooleanSupplier condition) {
    run.traceEvent("waiting until " + expectation);
    long deadlineNs = run.getTimeNs() + PROGRESS_TIMEOUT.toNanos();
    Object[] processes =
        Stream.concat(
                cluster.getNodes().stream(), workload.getTraders().stream().map(Trader::getClient))
            .toArray();
    while (!condition.getAsBoolean()) {
      checkRule(run.getTimeNs() < deadlineNs, "progress: " + expectation, processes);
      run.simulator().runFor(POLL_INTERVAL);
    }
  }
}
