package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.archive.Archiver;
import com.rivanne.audit.Audit;
import com.rivanne.audit.AuditReport;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.recovery.MajorityRecovery;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Subscription;
import com.rivanne.testkit.Simulator;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A simulated cluster under load, whose faults a test scripts. */
final class Scenario {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  final RunContext run;
  final SimulatedCluster cluster;
  final Choices choices;
  final OperatorSession operator;

  /** Everything that a client received which was connected from the start. */
  final Subscription liveStream;

  private final Workload workload;

  Scenario(long seed) {
    this(seed, _ -> {});
  }

  /** {@code trace} receives a line for each fault and phase. */
  Scenario(long seed, Consumer<String> trace) {
    run = new RunContext(new Simulator(seed), new History(), new Coverage(), trace);
    cluster = new SimulatedCluster(run);
    choices = run.createChoices();
    operator = cluster.openOperatorSession();
    workload = new Workload(run, cluster);
    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    waitUntilUp();
    liveStream = subscribeToEverything();
    workload.start();
    runFor(Duration.ofSeconds(3));
  }

  List<SimulatedNode> getMembers(int groupId) {
    return cluster.getConfig().getReplicaNodeIds(groupId).stream()
        .map(cluster.getNodes()::get)
        .toList();
  }

  ClusterStatus collectStatus() {
    return awaitResult(new StatusCollector(operator, Duration.ofSeconds(1)).collectStatus());
  }

  List<String> describeProblems() {
    return collectStatus().describeProblems();
  }

  AuditReport archiveNextDay() {
    ClusterHistory history = new ClusterHistory(operator, TIMEOUT);
    TradingCalendar calendar = awaitResult(history.getLedger().readCalendar()).calendar();
    run.history().getTradingDays().allowArchiving(calendar.schedule().archivedDay() + 1);
    return awaitResult(
        new Archiver(history, operator.getEventLoop(), 2)
            .archiveNextDay(calendar, new MemoryDisk(0).getRoot()));
  }

  /** Returns a new token for all firms, which every gateway accepts. */
  String issueToken(String name) {
    var client = new CredentialClient(operator, TIMEOUT);
    Credential credential = Credential.forToken(name, name, SimulatedCluster.CREDENTIAL.firms());
    awaitResult(client.submitChange(new CredentialChange(credential, false)));
    var outdatedGateways = awaitResult(client.refreshGateways());
    checkRule(outdatedGateways.isEmpty(), "every gateway learns a new token", outdatedGateways);
    return name;
  }

  /** Connects a Java client on a new host, to any gateway. */
  RivanneClient connectClient(ClientOptions options) {
    return connectClient(cluster.getClientPorts(), options);
  }

  RivanneClient connectClient(List<Endpoint.ClientPort> ports, ClientOptions options) {
    EventLoop loop = cluster.startClientHost().getEventLoop(0);
    return awaitResult(RivanneClient.connect(loop, ports, SimulatedCluster.TOKEN, options));
  }

  /** Returns the logon of a new session on {@code gateway}, unless {@code timeout} expires. */
  Optional<LogonAccepted> tryLogon(SimulatedNode gateway, Duration timeout) {
    List<LogonAccepted> logons = new ArrayList<>();
    SessionListener listener =
        new SessionListener() {
          @Override
          public void onLogon(LogonAccepted logon) {
            logons.add(logon);
          }
        };
    var ports = List.of(run.simulator().getClientPort(gateway.getId()));
    EventLoop loop = cluster.startClientHost().getEventLoop(0);
    loop.execute(
        () ->
            new SessionGroup(loop)
                .openSession(ports, SimulatedCluster.TOKEN, ClientOptions.DEFAULT, listener));
    run.simulator().tryRunUntil(() -> !logons.isEmpty(), timeout);
    return logons.stream().findFirst();
  }

  void partitionNodes(List<SimulatedNode> first, List<SimulatedNode> second) {
    for (SimulatedNode node : first) {
      second.forEach(
          other -> run.simulator().getNetwork().partitionHosts(node.getId(), other.getId()));
    }
  }

  /** Checks that clients are locked out, reopens the venue, and checks their old cursors. */
  void reopenAfterRecovery(boolean historyChanged) {
    ReportCursor cursor = workload.findCursor();
    List<SimulatedClient> clients = workload.getTraders().stream().map(Trader::getClient).toList();
    RecoveryChecks checks = createRecoveryChecks();
    checks.checkClosed();
    checkRule(
        clients.stream().noneMatch(client -> client.getSession().isLoggedOn()),
        "no client is logged on before the reopening",
        clients);
    if (historyChanged) {
      clients.forEach(SimulatedClient::expectHistoryChange);
    }

    checks.reopenVenue();
    checks.checkCursor(cursor, historyChanged);
    waitUntil(() -> clients.stream().noneMatch(SimulatedClient::isExpectingHistoryChange));
  }

  MajorityRecovery createRecovery() {
    // Each run of the command has new connections.
    var session = new OperatorSession(cluster.getConfig(), operator.getEventLoop());
    return new MajorityRecovery(session, this::awaitResult, Duration.ofSeconds(20));
  }

  RecoveryChecks createRecoveryChecks() {
    return new RecoveryChecks(run, cluster, (_, condition) -> waitUntil(condition));
  }

  /** Also heals the network and starts every stopped node. */
  void wipeNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::losePower);
    nodes.forEach(SimulatedNode::wipeDisk);
    run.simulator().getNetwork().healPartitions();
    cluster.getNodes().stream()
        .filter(node -> !node.isRunning())
        .forEach(SimulatedNode::restartProcess);
    runFor(Duration.ofSeconds(4));
  }

  /** Has a new client send {@code request}, and awaits its result. */
  void submitRequest(Request request) {
    Trader trader =
        workload.addTrader(
            new Subscription(FirmSet.ofRange(1, 1), ReportTopic.ALL_MASK),
            ClientOptions.DEFAULT.withRetryRefusals(true));
    waitUntil(trader.getClient()::isUsable);
    trader.submitRequest(request);
    waitUntil(trader::isIdle);
  }

  /** Runs and repairs faults, and puts back any byte whose last copy they have destroyed. */
  void runRandomFaults(Duration duration) {
    new FaultInjector(run, cluster).runFaults(duration);
    cluster.findLostBytes().stream()
        .filter(flip -> flip.hasDestroyedLastCopy(cluster))
        .forEach(BitFlip::restoreByte);
  }

  void stopWorkload() {
    workload.stop();
  }

  void runFor(Duration duration) {
    run.simulator().runFor(duration);
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    run.simulator().runUntil(future::isDone, TIMEOUT);
    return future.join();
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineNs = run.getTimeNs() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      checkRule(run.getTimeNs() < deadlineNs, "progress within " + TIMEOUT, cluster.getNodes());
      runFor(POLL_INTERVAL);
    }
  }

  void waitUntilUp() {
    waitUntil(() -> cluster.getNodes().stream().allMatch(SimulatedNode::isUp));
  }

  /**
   * Requires that trading resumes and the audit passes. Returns what a new client then receives.
   */
  Subscription finishRun() {
    waitUntilUp();
    int reportCount = liveStream.reports().size();
    waitUntil(() -> liveStream.reports().size() > reportCount + 30);
    Subscription history = auditAndReadHistory();
    checkRule(
        history.nets().equals(liveStream.nets()),
        "settled nets never change",
        history.nets(),
        liveStream.nets());
    return history;
  }

  /** Stops the workload, and requires that a new client is served and that the audit passes. */
  Subscription auditAndReadHistory() {
    workload.stop();
    waitUntil(() -> workload.getTraders().stream().allMatch(Trader::isIdle));
    Subscription history = subscribeToEverything();
    runFor(Duration.ofSeconds(6));
    long epoch = cluster.getSettledEpoch();
    waitUntil(
        () ->
            workload.getTraders().stream()
                .allMatch(trader -> trader.getClient().hasReceivedEpoch(epoch)));
    waitUntilUp();
    AuditReport audit =
        awaitResult(new Audit(operator, TIMEOUT, operator.getEventLoop(), 2).runChecks());
    checkRule(audit.findings().isEmpty(), "the audit finds nothing", audit.findings());
    return history;
  }

  private Subscription subscribeToEverything() {
    var subscription =
        new Subscription(FirmSet.ofRange(1, cluster.getConfig().firmCount()), ReportTopic.ALL_MASK);
    workload.addTrader(subscription, ClientOptions.DEFAULT);
    return subscription;
  }
}
