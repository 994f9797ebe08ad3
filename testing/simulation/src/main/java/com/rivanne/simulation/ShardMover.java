package com.rivanne.simulation;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import java.util.ArrayList;
import java.util.List;

/** Moves shards at random while faults are injected, between event loops and between nodes. */
final class ShardMover {
  private static final int MAX_MATCHING_NODE_COUNT = 6;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private boolean stopped;

  ShardMover(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    this.cluster = cluster;
    choices = run.createChoices();
  }

  void start() {
    if (choices.drawPercent(60)) {
      moveBetweenLoops(choices.pickOne(List.of(10, 100, 1000)));
    }
    if (choices.drawPercent(50)) {
      moveBetweenNodes(choices.pickOne(List.of(300, 3000)));
    }
  }

  void stop() {
    stopped = true;
    cluster.getNodes().forEach(node -> node.updateConfig(cluster.getConfig()));
  }

  /** Each node receives a change after its own delay, and a change may overtake earlier ones. */
  private void moveBetweenNodes(int maxGapMs) {
    if (stopped) {
      return;
    }
    List<Integer> nodeIds =
        cluster.getNodes(Role.MATCHING).stream().map(SimulatedNode::getId).toList();
    int shard = choices.drawInt(0, cluster.getConfig().getShardCount() - 1);
    List<Integer> replicaIds = new ArrayList<>(cluster.getConfig().getReplicaNodeIds(shard));
    List<Integer> freeIds = nodeIds.stream().filter(id -> !replicaIds.contains(id)).toList();
    if (freeIds.isEmpty()
        || (nodeIds.size() < MAX_MATCHING_NODE_COUNT && choices.drawPercent(15))) {
      cluster.addMatchingNode(choices.drawInt(1, 3));
      run.coverage().countEvent("node added");
    } else {
      replicaIds.set(choices.drawInt(0, replicaIds.size() - 1), choices.pickOne(freeIds));
      cluster.placeShard(shard, replicaIds);
      run.coverage().countEvent("replica move requested");
    }
    ClusterConfig config = cluster.getConfig();
    run.traceEvent(
        "revision " + config.revision() + " places the shards on " + config.shardReplicas());
    for (SimulatedNode node : cluster.getNodes()) {
      run.schedule(choices.drawDuration(1, 1000), () -> node.updateConfig(config));
    }
    run.schedule(choices.drawDuration(20, maxGapMs), () -> moveBetweenNodes(maxGapMs));
  }

  private void moveBetweenLoops(int maxGapMs) {
    if (!stopped) {
      choices.pickOne(cluster.getNodes(Role.MATCHING)).moveShardToLoop();
      run.coverage().countEvent("loop move requested");
      run.schedule(choices.drawDuration(1, maxGapMs), () -> moveBetweenLoops(maxGapMs));
    }
  }
}
