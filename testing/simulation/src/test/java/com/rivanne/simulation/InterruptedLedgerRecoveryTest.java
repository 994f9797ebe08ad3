package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.replicationapi.RecoveryRequest;
import com.rivanne.replicationapi.RecoveryRequest.Step;
import com.rivanne.replicationapi.RecoveryResponse;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery of the ledger stops after the shards have fenced its cuts. */
class InterruptedLedgerRecoveryTest {
  private static final int LEDGER = ClusterConfig.LEDGER_GROUP_ID;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void shouldSettleWithTheOriginalDisksAndWithoutAFencedReplica(long seed) {
    Scenario scenario = new Scenario(seed);
    List<SimulatedNode> members = scenario.getMembers(LEDGER);
    fenceLedgerAndRestoreMajority(scenario);
    // A restarted group waits for every replica, and would take the fence's term from these two.
    members.subList(3, 5).forEach(SimulatedNode::wipeDisk);
    members.forEach(SimulatedNode::restartProcess);

    // Shards seal at most MAX_LAG_EPOCHS beyond the last settled epoch that a cut has announced.
    long epoch = scenario.cluster.getSettledEpoch() + 2 * ShardEpochs.MAX_LAG_EPOCHS;
    scenario.waitUntil(() -> scenario.cluster.getSettledEpoch() > epoch);
    assertThat(scenario.collectStatus().getLedger().getTerm())
        .isGreaterThan(new RecoveryRequest(Step.FENCE, LEDGER, 1).getFenceTerm());
    scenario.finishRun();
  }

  /** Three trusted original disks stand for a replaced majority that has never stopped. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void shouldCloseNoShardOnTheCutsOfAReplacedMajority(long seed) {
    Scenario scenario = new Scenario(seed);
    fenceLedgerAndRestoreMajority(scenario);
    scenario.getMembers(LEDGER).subList(0, 3).forEach(SimulatedNode::restartProcess);
    var session =
        new OperatorSession(scenario.cluster.getConfig(), scenario.operator.getEventLoop());
    var collector = new StatusCollector(session, Duration.ofSeconds(1));
    scenario.waitUntil(
        () -> {
          scenario.awaitResult(
              collector.sendRequests(
                  scenario.cluster.getConfig().getNodes(Role.LEDGER), StatusRequest.TRUST_DISK));
          return scenario.collectStatus().getLedger().findLeader().isPresent();
        });

    var ledger = new ClusterHistory(session, Duration.ofSeconds(20)).getLedger();
    var _ = ledger.proposeCommand(new DayCommand(DayCommand.Type.CLOSE, 1, 0));
    scenario.runFor(Duration.ofSeconds(25));

    assertThat(scenario.collectStatus().getLedger().findLeader()).isPresent();
    for (int shard = 0; shard < scenario.cluster.getConfig().getShardCount(); shard++) {
      assertThat(readSchedules(scenario, shard)).containsExactly(DaySchedule.NONE);
    }
  }

  private static List<DaySchedule> readSchedules(Scenario scenario, int shard) {
    return scenario.getMembers(shard).stream()
        .map(node -> sendStep(scenario, node, Step.READ_POSITION, shard))
        .filter(RecoveryResponse::done)
        .map(response -> SettlementPosition.decode(response.encodedPosition()).schedule())
        .toList();
  }

  /**
   * Leaves every ledger node stopped, and the first three with their disks from before the fence.
   */
  private static void fenceLedgerAndRestoreMajority(Scenario scenario) {
    List<SimulatedNode> members = scenario.getMembers(LEDGER);
    List<SimulatedNode> lost = members.subList(0, 3);
    members.forEach(SimulatedNode::losePower);
    List<MemoryDisk.Image> images = lost.stream().map(n -> n.getDisk().captureImage()).toList();
    lost.forEach(SimulatedNode::wipeDisk);
    members.forEach(SimulatedNode::restartProcess);
    scenario.waitUntil(() -> scenario.collectStatus().getLedger().isMajorityLost());
    members.forEach(node -> scenario.waitUntil(() -> runStep(scenario, node, Step.FENCE, LEDGER)));
    for (int shard = 0; shard < scenario.cluster.getConfig().getShardCount(); shard++) {
      fenceCuts(scenario, shard);
    }

    members.forEach(SimulatedNode::losePower);
    for (int index = 0; index < lost.size(); index++) {
      lost.get(index).getDisk().restoreImage(images.get(index));
    }
  }

  private static void fenceCuts(Scenario scenario, int shard) {
    scenario.waitUntil(
        () ->
            scenario.getMembers(shard).stream()
                .anyMatch(node -> runStep(scenario, node, Step.FENCE_CUTS, shard)));
  }

  /** Returns whether {@code step} of round 1 is done. */
  private static boolean runStep(Scenario scenario, SimulatedNode node, Step step, int groupId) {
    return sendStep(scenario, node, step, groupId).done();
  }

  private static RecoveryResponse sendStep(
      Scenario scenario, SimulatedNode node, Step step, int groupId) {
    ClusterConfig config = scenario.cluster.getConfig();
    return scenario.awaitResult(
        new OperatorSession(config, scenario.operator.getEventLoop())
            .sendRequest(
                config.getEndpoint(node.getId(), groupId, ServiceId.RECOVERY),
                new RecoveryRequest(step, groupId, 1)::writeTo,
                RecoveryResponse::readFrom,
                Duration.ofSeconds(5)));
  }
}
