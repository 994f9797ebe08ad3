package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.operator.status.GroupView;
import com.rivanne.recovery.RecoveryPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two or three disks are lost at some step of the move of a replica of shard 0. */
class RecoveryDuringMoveTest {
  // Simulated time. Below any election timeout, so only a handover can end within it.
  private static final Duration HANDOVER_TIMEOUT = Duration.ofMillis(20);

  static LongStream listSeeds() {
    // With seed 61 the forced leader is the leaving replica, and hands over as the recovery ends.
    return LongStream.concat(
            LongStream.rangeClosed(1, Integer.getInteger("recovery.seedCount", 12)),
            LongStream.of(61))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldContinueOrRecoverAndThenFinishTheMove(long seed) {
    Scenario scenario = new Scenario(seed);
    List<SimulatedNode> nodes = startMove(scenario);
    int step = scenario.choices.drawInt(0, 2);
    if (step > 0) {
      waitForVoterChange(scenario, step);
    }
    scenario.runFor(scenario.choices.drawDuration(0.1, step == 0 ? 300 : 20));
    List<SimulatedNode> lost = new ArrayList<>(nodes);
    for (int count = scenario.choices.drawInt(1, 2); count > 0; count--) {
      lost.remove(scenario.choices.pickOne(lost));
    }

    scenario.wipeNodes(lost);
    // The first request finds that the operator's connections to the lost nodes are closed.
    scenario.collectStatus();
    scenario.runFor(Duration.ofSeconds(4));

    RecoveryPlan plan = scenario.createRecovery().createPlan();
    if (!plan.refusals().isEmpty()) {
      assertThat(plan.refusals()).allMatch(refusal -> refusal.contains("settled"));
      return;
    }
    if (!plan.survivors().isEmpty()) {
      assertThat(scenario.describeProblems()).anyMatch(line -> line.contains("rivanne recover"));
      scenario.createRecovery().executePlan(plan);
      assertShardsHaveLeaders(scenario);
      scenario.reopenAfterRecovery(/* historyChanged= */ true);
    }
    assertShardsHaveLeaders(scenario);
    scenario.waitUntil(() -> scenario.collectStatus().getMovingShards().isEmpty());
    scenario.finishRun();
  }

  @Test
  void shouldRefuseWhileTheJoiningReplicaIsDown() {
    Scenario scenario = new Scenario(1);
    SimulatedNode joining = startMove(scenario).getLast();
    joining.killProcess();
    scenario.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> lost = scenario.cluster.getNodes(Role.MATCHING).subList(1, 3);
    lost.forEach(SimulatedNode::losePower);
    lost.forEach(SimulatedNode::wipeDisk);
    lost.forEach(SimulatedNode::restartProcess);
    scenario.runFor(Duration.ofSeconds(4));

    assertThat(hasLearner(scenario)).isTrue();
    assertThat(scenario.createRecovery().createPlan().refusals())
        .contains(joining.getName() + " is down and may hold newer data; start or replace it");
  }

  private static void assertShardsHaveLeaders(Scenario scenario) {
    long deadlineNs = scenario.run.getTimeNs() + HANDOVER_TIMEOUT.toNanos();
    while (!scenario.collectStatus().getShards().stream()
        .allMatch(shard -> shard.findLeader().isPresent())) {
      assertThat(scenario.run.getTimeNs()).as("each shard has a leader").isLessThan(deadlineNs);
    }
  }

  private static boolean hasLearner(Scenario scenario) {
    return scenario.collectStatus().getGroup(0).answers().values().stream()
        .anyMatch(replica -> !replica.learnerIds().isEmpty());
  }

  /** Returns the old replicas and the new one. */
  private static List<SimulatedNode> startMove(Scenario scenario) {
    List<SimulatedNode> nodes = new ArrayList<>(scenario.getMembers(0));
    scenario.cluster.addMatchingNode(1);
    publishConfig(scenario);
    scenario.waitUntilUp();
    nodes.add(scenario.cluster.getNodes(Role.MATCHING).getLast());
    List<SimulatedNode> target = new ArrayList<>(nodes);
    target.remove(scenario.choices.drawInt(0, 2));
    scenario.cluster.placeShard(0, target.stream().map(SimulatedNode::getId).toList());
    publishConfig(scenario);
    return nodes;
  }

  private static void publishConfig(Scenario scenario) {
    scenario.cluster.getNodes().forEach(node -> node.updateConfig(scenario.cluster.getConfig()));
  }

  /** The new replica votes from the first change, and the old one until the second. */
  private static void waitForVoterChange(Scenario scenario, int changeCount) {
    int addedId = scenario.cluster.getNodes(Role.MATCHING).getLast().getId();
    for (int attempt = 0; attempt < 10_000; attempt++) {
      GroupView shard = scenario.collectStatus().getGroup(0);
      if (shard.members().stream().anyMatch(member -> member.id() == addedId)
          && (changeCount == 1 || shard.members().size() == 3)) {
        return;
      }
      scenario.runFor(Duration.ofMillis(1));
    }
    throw new AssertionError("node " + addedId + " did not become a voter");
  }
}
