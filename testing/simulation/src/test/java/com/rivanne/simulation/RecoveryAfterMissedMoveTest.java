package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.recovery.RecoveryPlan;
import com.rivanne.simulation.history.Subscription;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The survivor of shard 0 was down while the other replicas moved, so its membership is old. */
class RecoveryAfterMissedMoveTest {
  private final Scenario scenario = new Scenario(1);
  private final List<SimulatedNode> replicas = new ArrayList<>(scenario.getMembers(0));
  private final SimulatedNode survivor = replicas.getLast();

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void shouldRecoverFromTheSurvivor(int moveCount, boolean removesNodes) {
    moveWithoutSurvivor(moveCount, removesNodes);
    scenario.wipeNodes(replicas.subList(0, 2));

    assertThat(describeFirstProblem()).contains("has lost its data", "rivanne recover");
    RecoveryPlan plan = scenario.createRecovery().createPlan();
    assertThat(plan.refusals()).isEmpty();
    assertThat(plan.survivors())
        .extracting(each -> each.node().id())
        .containsOnly(survivor.getId());
    scenario.createRecovery().executePlan(plan);
    scenario.reopenAfterRecovery(/* historyChanged= */ true);
    scenario.waitUntil(() -> scenario.describeProblems().isEmpty());

    Subscription history = scenario.auditAndReadHistory();
    assertThat(history.nets()).isNotEmpty().isEqualTo(scenario.liveStream.nets());
    scenario.submitRequest(RequestGenerator.createProbe(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldRefuseWhileAReplicaThatTheSurvivorDoesNotKnowIsDown(int moveCount) {
    moveWithoutSurvivor(moveCount, /* removesNodes= */ true);
    SimulatedNode unknown = replicas.getFirst();
    unknown.killProcess();
    replicas.get(1).wipeDisk();
    replicas.get(1).restartProcess();
    survivor.restartProcess();
    scenario.runFor(Duration.ofSeconds(4));

    assertThat(describeFirstProblem()).endsWith("start " + unknown.getName());
    assertThat(scenario.createRecovery().createPlan().refusals())
        .containsExactly(
            unknown.getName() + " is down and may hold newer data; start or replace it");

    unknown.restartProcess();
    scenario.waitUntil(() -> scenario.describeProblems().isEmpty());
  }

  @Test
  void shouldKeepTheFilesOfAReplicaThatOnlyAnOldMembershipOmits() {
    moveWithoutSurvivor(1, /* removesNodes= */ true);
    SimulatedNode joined = replicas.getFirst();
    replicas.get(1).killProcess();
    joined.killProcess();
    MemoryDisk disk = joined.getDisk();
    var logDirectory = disk.getRoot().openSubdirectory("wal");
    logDirectory.listFiles().forEach(logDirectory::deleteFile);
    List<String> paths =
        disk.listPaths().stream().filter(path -> path.contains("shard-0")).toList();
    assertThat(paths).isNotEmpty();

    joined.restartProcess();
    survivor.restartProcess();
    scenario.runFor(Duration.ofSeconds(4));

    assertThat(disk.listPaths()).containsAll(paths);
  }

  /** Leaves the survivor down, with every fill, and the new nodes first in {@code replicas}. */
  private void moveWithoutSurvivor(int moveCount, boolean removesNodes) {
    placeAllShards();
    scenario.waitUntilUp();
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(10));
    survivor.killProcess();
    for (int index = 0; index < moveCount; index++) {
      scenario.cluster.addMatchingNode(1);
      SimulatedNode previous = replicas.set(index, scenario.cluster.getNodes().getLast());
      placeAllShards();
      scenario.waitUntil(
          () -> {
            ClusterStatus status = scenario.collectStatus();
            return status.getMovingShards().isEmpty()
                && status.findNodesWithObsoleteReplicas().isEmpty();
          });
      if (removesNodes) {
        scenario.cluster.removeNode(previous.getId());
        publishConfig();
      }
    }
    scenario.runFor(Duration.ofSeconds(1));
  }

  private void placeAllShards() {
    for (int shard = 0; shard < scenario.cluster.getConfig().getShardCount(); shard++) {
      scenario.cluster.placeShard(shard, replicas.stream().map(SimulatedNode::getId).toList());
    }
    publishConfig();
  }

  private void publishConfig() {
    var config = scenario.cluster.getConfig();
    config.nodes().forEach(node -> scenario.cluster.getNodes().get(node.id()).updateConfig(config));
  }

  private String describeFirstProblem() {
    // The first request finds that the operator's connections to the restarted nodes are closed.
    scenario.collectStatus();
    scenario.runFor(Duration.ofSeconds(1));
    return scenario.describeProblems().getFirst();
  }
}
