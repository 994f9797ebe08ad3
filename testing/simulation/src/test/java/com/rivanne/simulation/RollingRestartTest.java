package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.replicationapi.BackupRequest;
import com.rivanne.replicationapi.BackupResponse;
import com.rivanne.storage.Directory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Planned operations, as a client that never retries sees them in virtual time. */
class RollingRestartTest {
  private static final Duration ORDER_INTERVAL = Duration.ofMillis(5);
  private static final Duration HANDOVER_TIME = Duration.ofMillis(500);

  private final Scenario scenario = new Scenario(1);

  @Test
  void shouldFailNoOrderWhileEveryNodeRestarts() {
    var orders = new OrderStream(scenario, 1, ORDER_INTERVAL);

    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.prepareShutdown();
      scenario.runFor(HANDOVER_TIME);
      assertThat(node.isLeading()).isFalse();
      node.restartProcess();
      scenario.waitUntilUp();
      scenario.waitUntil(() -> scenario.describeProblems().isEmpty());
    }

    assertNoOrderFailedOrWaited(orders);
  }

  @Test
  void shouldFailNoOrderWhileAShardMovesToNewNodesAndBetweenLoops() {
    var orders = new OrderStream(scenario, 1, ORDER_INTERVAL);
    int firstId = scenario.cluster.getNodes().size();
    List<Integer> newIds = List.of(firstId, firstId + 1, firstId + 2);

    newIds.forEach(_ -> scenario.cluster.addMatchingNode(2));
    publishConfig();
    scenario.cluster.placeShard(0, newIds);
    publishConfig();
    scenario.waitUntilUp();
    for (int step = 0; step < 50; step++) {
      scenario.getMembers(0).forEach(SimulatedNode::moveShardToLoop);
      scenario.runFor(Duration.ofMillis(20));
    }

    assertNoOrderFailedOrWaited(orders);
  }

  @Test
  void shouldDeleteAShardThatMovedAwayWhileItsNodeWasDownAndLostItsLog() {
    SimulatedNode node = scenario.getMembers(0).getFirst();
    scenario.waitUntil(() -> node.getDisk().listPaths().contains("shard-0/snapshot"));
    node.killProcess();
    Directory log = node.getDisk().getRoot().openSubdirectory("wal");
    log.listFiles().forEach(log::deleteFile);
    moveFirstReplicaToNewNode();
    scenario.waitUntil(scenario.cluster.getNodes().getLast()::isUp);

    node.restartProcess();

    scenario.waitUntil(() -> !hasShardFiles(node));
  }

  @Test
  void shouldReportAMovedReplicaUntilItsFilesAreDeleted() {
    SimulatedNode node = scenario.getMembers(0).getFirst();
    scenario.waitUntil(() -> hasShardFiles(node));
    moveFirstReplicaToNewNode();

    boolean observedStoppedReplica = false;
    for (int pollCount = 0; hasShardFiles(node); pollCount++) {
      assertThat(pollCount).isLessThan(100_000);
      ClusterStatus status = scenario.collectStatus();
      if (hasShardFiles(node)) {
        assertThat(status.findNodesWithObsoleteReplicas())
            .extracting(NodeConfig::id)
            .containsExactly(node.getId());
        observedStoppedReplica |=
            status.getMovingShards().isEmpty()
                && status.getGroup(0).answers().keySet().stream()
                    .noneMatch(member -> member.id() == node.getId());
      }
    }

    assertThat(observedStoppedReplica)
        .as("a status between the end of the move and the deletion")
        .isTrue();
    scenario.waitUntil(() -> scenario.collectStatus().findNodesWithObsoleteReplicas().isEmpty());
  }

  @Test
  void shouldCloseFilesOfABackupWhenTheShardMovesAway() {
    moveFirstReplicaToNewNode();
    SimulatedNode node = scenario.cluster.getNodes().getLast();
    scenario.cluster.addMatchingNode(1);
    SimulatedNode emptyNode = scenario.cluster.getNodes().getLast();
    publishConfig();
    scenario.waitUntilUp();
    scenario.waitUntil(() -> scenario.collectStatus().getMovingShards().isEmpty());
    var endpoint = scenario.cluster.getConfig().getEndpoint(node.getId(), 0, ServiceId.BACKUP);
    var pin = new BackupRequest(BackupRequest.Step.PIN, 0, 1, "", 0, 0);
    scenario.waitUntil(
        () -> {
          var response =
              scenario.operator.sendRequest(
                  endpoint, pin::writeTo, BackupResponse::readFrom, Duration.ofSeconds(5));
          return scenario.awaitResult(response).status() == BackupResponse.Status.DONE;
        });

    moveFirstReplicaToNewNode();
    scenario.waitUntil(() -> !hasShardFiles(node));
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(node.getDisk().getOpenFileCount()).isEqualTo(emptyNode.getDisk().getOpenFileCount());
  }

  private static boolean hasShardFiles(SimulatedNode node) {
    return node.getDisk().listPaths().stream().anyMatch(path -> path.startsWith("shard-0/"));
  }

  private void moveFirstReplicaToNewNode() {
    List<Integer> nodeIds = new ArrayList<>(scenario.cluster.getConfig().getReplicaNodeIds(0));
    nodeIds.set(0, scenario.cluster.getNodes().size());
    scenario.cluster.addMatchingNode(1);
    scenario.cluster.placeShard(0, nodeIds);
    scenario.cluster.getNodes().forEach(node -> node.updateConfig(scenario.cluster.getConfig()));
  }

  private void publishConfig() {
    scenario.cluster.getNodes().forEach(node -> node.updateConfig(scenario.cluster.getConfig()));
    scenario.runFor(Duration.ofSeconds(1));
  }

  private void assertNoOrderFailedOrWaited(OrderStream orders) {
    scenario.runFor(Duration.ofSeconds(1));
    orders.assertAllFinalWithin(Duration.ofMillis(100), 500);
  }
}
