package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.archive.DayCommands;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.protocol.ReportKind;
import com.rivanne.recovery.MajorityRecovery;
import com.rivanne.recovery.RecoveryPlan;
import com.rivanne.simulation.history.Report;
import com.rivanne.testkit.disk.FileDamage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostMajorityTest {
  private static final int SEED_COUNT = Integer.getInteger("recovery.seedCount", 12);
  private static final int LEDGER = ClusterConfig.LEDGER_GROUP_ID;

  private enum Outcome {
    REFUSED,
    LOST_NOTHING,
    LOST_REPORTS
  }

  @Test
  void shouldRecoverAShardOrRefuseButNeverReviseAnEpoch() {
    assertThat(runSeeds(scenario -> loseMajority(scenario, 0))).containsKey(Outcome.LOST_NOTHING);
  }

  /** Few random partitions last until the majority has settled fills that the survivor lacks. */
  @Test
  void shouldRefuseToRecoverAShardThatLacksSettledFills() {
    assertThat(runSeeds(scenario -> loseMajority(scenario, 0, Duration.ofSeconds(4))))
        .containsKey(Outcome.REFUSED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, ClusterConfig.LEDGER_GROUP_ID})
  void shouldCloseAndArchiveADayAcrossARecovery(int groupId) {
    assertThat(runSeeds(scenario -> loseMajorityWhileClosing(scenario, groupId)))
        .containsKey(Outcome.LOST_NOTHING);
  }

  @Test
  void shouldRecoverTheLedgerAndNeverReviseAnEpoch() {
    assertThat(runSeeds(scenario -> loseMajority(scenario, LEDGER)))
        .containsOnlyKeys(Outcome.LOST_NOTHING);
  }

  @Test
  void shouldLoseNothingIfTheLostLedgerReplicasHadSettledFurtherEpochs() {
    assertThat(runSeed(1, scenario -> loseMajority(scenario, LEDGER, Duration.ofSeconds(3))))
        .isEqualTo(Outcome.LOST_NOTHING);
  }

  @Test
  void shouldNotReuseTheSequencesOfLostOrders() {
    assertThat(runSeeds(LostMajorityTest::loseUnsettledOrders)).containsKey(Outcome.LOST_REPORTS);
  }

  @Test
  void shouldNeverReviseAnEpochWhenStalledSealReportsArriveAfterTheLoss() {
    runSeeds(
        scenario -> {
          scenario.wipeNodes(stallSealReports(scenario));
          return recoverAndCheck(scenario);
        });
  }

  @Test
  void shouldNotReuseSequencesForTheUncommittedEntriesOfADeposedLeader() {
    assertThat(runSeeds(LostMajorityTest::loseSuccessorsOfDeposedLeader))
        .containsKey(Outcome.LOST_REPORTS);
  }

  @Test
  void shouldNotSettleLostFillsThatTheLedgerLeaderHasFetched() {
    assertThat(runSeeds(LostMajorityTest::loseFetchedDeltas)).containsKey(Outcome.LOST_REPORTS);
  }

  @Test
  void shouldNotReuseTheSequencesOfARecoveryThatTheNextSurvivorMissed() {
    assertThat(runSeeds(LostMajorityTest::loseForcedLeader)).containsKey(Outcome.LOST_REPORTS);
  }

  @Test
  void shouldNotForceASurvivorThatLostItsDiskAfterThePlan() {
    Scenario scenario = new Scenario(1);
    scenario.wipeNodes(partitionPreferredLeader(scenario));
    RecoveryPlan plan = scenario.createRecovery().createPlan();
    scenario.wipeNodes(scenario.getMembers(0).subList(0, 1));

    assertThatThrownBy(() -> scenario.createRecovery().executePlan(plan))
        .hasMessageContaining("shard 0 did not complete step FORCE_LEADERSHIP");
  }

  @Test
  void shouldWaitForAPausedSurvivorWithinTheStepTimeout() {
    Scenario scenario = new Scenario(1);
    scenario.wipeNodes(partitionPreferredLeader(scenario));
    MajorityRecovery recovery = scenario.createRecovery();
    RecoveryPlan plan = recovery.createPlan();
    var survivor = scenario.getMembers(0).getFirst().getHost();
    survivor.pauseProcess();
    scenario.run.schedule(Duration.ofSeconds(8), survivor::resumeProcess);

    recovery.executePlan(plan);

    assertThat(scenario.describeProblems()).noneMatch(line -> line.contains("rivanne recover"));
  }

  @Test
  void shouldRefuseIfAShardAndTheLedgerHaveBothLostAMajority() {
    Scenario scenario = new Scenario(1);
    scenario.wipeNodes(scenario.getMembers(0).subList(1, 3));
    scenario.wipeNodes(scenario.getMembers(LEDGER).subList(2, 5));

    assertThat(scenario.createRecovery().createPlan().refusals())
        .singleElement()
        .asString()
        .contains("both the ledger and shard 0");
  }

  @Test
  void shouldRefuseWhileAReplicaThatMayHoldNewerDataIsDown() {
    Scenario scenario = new Scenario(1);
    scenario.wipeNodes(scenario.getMembers(LEDGER).subList(2, 5));
    scenario.getMembers(LEDGER).getFirst().killProcess();

    assertThat(scenario.createRecovery().createPlan().refusals())
        .singleElement()
        .asString()
        .contains("is down and may hold newer data");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, ClusterConfig.LEDGER_GROUP_ID})
  void shouldChangeNoFileInThePlanForReplicasThatLostTheirLogs(int groupId) {
    Scenario scenario = new Scenario(1);
    scenario.runFor(Duration.ofSeconds(10));
    List<SimulatedNode> members = scenario.getMembers(groupId);
    members.forEach(SimulatedNode::killProcess);
    members.forEach(LostMajorityTest::deleteLog);
    // The files exceed the snapshot even if it is recent.
    members.forEach(node -> appendToRetainedFile(node, groupId));
    var expected = members.stream().map(node -> hashRetainedFiles(node, groupId)).toList();
    members.forEach(SimulatedNode::restartProcess);
    scenario.runFor(Duration.ofSeconds(5));

    RecoveryPlan plan = scenario.createRecovery().createPlan();
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(plan.survivors())
        .isNotEmpty()
        .allMatch(survivor -> survivor.decodePosition().settledEpoch() > 0);
    assertThat(members.stream().map(node -> hashRetainedFiles(node, groupId))).isEqualTo(expected);
    assertThat(recoverAndCheck(scenario) == Outcome.REFUSED).isEqualTo(!plan.refusals().isEmpty());
  }

  @Test
  void shouldLeaveAGroupWithAnIntactMajorityAlone() {
    Scenario scenario = new Scenario(1);
    scenario.getMembers(0).getFirst().killProcess();
    scenario.wipeNodes(scenario.getMembers(0).subList(1, 2));

    assertThat(scenario.createRecovery().createPlan().survivors()).isEmpty();
  }

  private static Map<Outcome, Long> runSeeds(Function<Scenario, Outcome> script) {
    return LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .mapToObj(seed -> runSeed(seed, script))
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }

  private static Outcome runSeed(long seed, Function<Scenario, Outcome> script) {
    try {
      return script.apply(new Scenario(seed));
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed " + seed + ": " + failure, failure);
    }
  }

  /** The survivors fall behind for a random time, during which one of them may still lead. */
  private static Outcome loseMajority(Scenario scenario, int groupId) {
    int maxPartitionMs = scenario.choices.pickOne(List.of(200, 2000));
    return loseMajority(scenario, groupId, scenario.choices.drawDuration(1, maxPartitionMs));
  }

  private static Outcome loseMajority(Scenario scenario, int groupId, Duration partitionDuration) {
    List<SimulatedNode> members = scenario.getMembers(groupId);
    List<SimulatedNode> survivors = members.subList(0, members.size() / 2);
    List<SimulatedNode> lost = members.subList(survivors.size(), members.size());
    scenario.partitionNodes(survivors, lost);
    scenario.runFor(partitionDuration);
    if (scenario.choices.drawPercent(50)) {
      survivors.forEach(SimulatedNode::losePower);
    }
    scenario.wipeNodes(lost);
    return recoverAndCheck(scenario);
  }

  private static Outcome loseMajorityWhileClosing(Scenario scenario, int groupId) {
    ClusterHistory history = new ClusterHistory(scenario.operator, Duration.ofSeconds(20));
    scenario.awaitResult(
        history.getLedger().proposeCommand(new DayCommand(DayCommand.Type.CLOSE, 1, 0)));
    scenario.runFor(Duration.ofMillis(scenario.choices.drawInt(0, 2500)));
    Outcome outcome = loseMajority(scenario, groupId);
    if (outcome != Outcome.REFUSED) {
      long closeEpoch = scenario.awaitResult(new DayCommands(history).closeDay(1, 0)).lastEpoch();
      scenario.runFor(Duration.ofSeconds(1));
      Set<Long> firstDayOrderIds = new HashSet<>();
      for (Report report : scenario.liveStream.reports()) {
        if (report.epoch() <= closeEpoch) {
          firstDayOrderIds.add(report.orderId());
        } else if (firstDayOrderIds.contains(report.orderId())) {
          assertThat(report.kind()).as("an event after the close").isEqualTo(ReportKind.CANCELLED);
        }
      }
      assertThat(scenario.archiveNextDay().isPassed()).isTrue();
    }
    return outcome;
  }

  private static Outcome loseUnsettledOrders(Scenario scenario) {
    scenario.wipeNodes(partitionPreferredLeader(scenario));
    return recoverAndCheck(scenario);
  }

  /** The power loss leaves the survivor with only the commit index in its write-ahead log. */
  private static Outcome loseSuccessorsOfDeposedLeader(Scenario scenario) {
    List<Report> earlyReports = List.copyOf(scenario.liveStream.reports());
    List<SimulatedNode> lost = partitionPreferredLeader(scenario);
    scenario.getMembers(0).getFirst().losePower();
    scenario.wipeNodes(lost);
    return recoverAndCheck(scenario, earlyReports);
  }

  /** The third replica loses only its log, and receives nothing from the first forced leader. */
  private static Outcome loseForcedLeader(Scenario scenario) {
    List<SimulatedNode> members = scenario.getMembers(0);
    SimulatedNode third = members.getLast();
    Runnable stopSettlement =
        () ->
            scenario.partitionNodes(
                scenario.getMembers(LEDGER), scenario.cluster.getNodes(Role.MATCHING));
    stopSettlement.run();
    scenario.runFor(Duration.ofSeconds(4));
    third.losePower();
    deleteLog(third);
    scenario.run.schedule(Duration.ZERO, stopSettlement);
    scenario.wipeNodes(members.subList(1, 2));
    RecoveryPlan plan = scenario.createRecovery().createPlan();
    scenario.partitionNodes(List.of(third), members.subList(0, 2));
    scenario
        .createRecovery()
        .executePlan(
            new RecoveryPlan(plan.survivors().subList(0, 1), plan.settledEpoch(), plan.refusals()));
    scenario.runFor(Duration.ofSeconds(6));
    scenario.wipeNodes(members.subList(0, 2));
    return recoverAndCheck(scenario);
  }

  /** Stops settlement, and returns the replicas of shard 0 that trade on without the leader. */
  private static List<SimulatedNode> stallSealReports(Scenario scenario) {
    List<SimulatedNode> members = scenario.getMembers(0);
    scenario.partitionNodes(scenario.getMembers(LEDGER), members);
    scenario.runFor(Duration.ofMillis(500));
    scenario.partitionNodes(members.subList(0, 1), members.subList(1, 3));
    scenario.runFor(Duration.ofSeconds(3));
    return members.subList(1, 3);
  }

  /** Also drops the stalled seal reports, which would settle epochs once the partition heals. */
  private static List<SimulatedNode> partitionPreferredLeader(Scenario scenario) {
    List<SimulatedNode> lost = stallSealReports(scenario);
    List<SimulatedNode> members = scenario.getMembers(0);
    for (SimulatedNode ledgerNode : scenario.getMembers(LEDGER)) {
      members.forEach(
          member ->
              scenario
                  .run
                  .simulator()
                  .getNetwork()
                  .resetConnections(ledgerNode.getId(), member.getId()));
    }
    return lost;
  }

  /** With four matching nodes, another shard loses its quorum and holds up settlement. */
  private static Outcome loseFetchedDeltas(Scenario scenario) {
    List<SimulatedNode> lost = scenario.getMembers(0).subList(1, 3);
    List<SimulatedNode> others = new ArrayList<>(scenario.cluster.getNodes(Role.MATCHING));
    others.removeAll(lost);
    others.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(2));
    // Takes effect after wipeNodes has healed the network, and keeps that shard without a leader.
    scenario.run.schedule(
        Duration.ZERO,
        () -> scenario.partitionNodes(others.subList(0, 1), others.subList(1, others.size())));
    scenario.wipeNodes(lost);
    return recoverAndCheck(scenario);
  }

  private static Outcome recoverAndCheck(Scenario scenario) {
    return recoverAndCheck(scenario, List.of());
  }

  private static Outcome recoverAndCheck(Scenario scenario, List<Report> unchangedReports) {
    assertThat(scenario.describeProblems()).anyMatch(line -> line.contains("rivanne recover"));
    MajorityRecovery recovery = scenario.createRecovery();
    RecoveryPlan plan = recovery.createPlan();
    assertThat(plan.survivors())
        .flatExtracting(survivor -> survivor.decodePosition().totals())
        .allMatch(totals -> totals.fillCount() == 0 || totals.lastFillTerm() > 0);
    if (!plan.refusals().isEmpty()) {
      return Outcome.REFUSED;
    }
    recovery.executePlan(plan);
    scenario.run.simulator().getNetwork().healPartitions();
    scenario.reopenAfterRecovery(plan.survivors().getFirst().groupId() != LEDGER);
    Set<Report> history = new HashSet<>(scenario.finishRun().reports());
    assertThat(unchangedReports).allMatch(history::contains);
    // A reused sequence would have hidden a new report behind the live client's cursor.
    Set<Report> received = new HashSet<>(scenario.liveStream.reports());
    assertThat(history).allMatch(received::contains);
    assertThat(received)
        .filteredOn(report -> report.kind() == ReportKind.ACCEPTED)
        .extracting(Report::orderId)
        .doesNotHaveDuplicates();
    return history.size() == received.size() ? Outcome.LOST_NOTHING : Outcome.LOST_REPORTS;
  }

  private static void deleteLog(SimulatedNode node) {
    node.getDisk().listPaths().stream()
        .filter(path -> path.endsWith(".wal"))
        .forEach(path -> FileDamage.DELETE.applyTo(node.getDisk(), path));
  }

  private static void appendToRetainedFile(SimulatedNode node, int groupId) {
    var replica = node.getDisk().getRoot().openSubdirectory(GroupNames.getDirectoryName(groupId));
    var files = replica.openSubdirectory("files");
    try (var file = files.openFile(files.listFiles().getLast())) {
      file.write(file.getLength(), new byte[1], 0, 1);
    }
  }

  private static Map<String, Integer> hashRetainedFiles(SimulatedNode node, int groupId) {
    return node.getDisk().captureImage().contentsByPath().entrySet().stream()
        .filter(file -> SimulatedNode.isRetainedFile(file.getKey()))
        .filter(file -> file.getKey().contains(GroupNames.getDirectoryName(groupId) + "/"))
        .collect(Collectors.toMap(Map.Entry::getKey, file -> Arrays.hashCode(file.getValue())));
  }
}
