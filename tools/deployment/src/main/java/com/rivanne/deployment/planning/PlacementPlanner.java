package com.rivanne.deployment.planning;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.ZoneRule;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Plans few moves of replicas, each of which keeps the {@link ZoneRule} and separate racks. */
public final class PlacementPlanner {
  private record Move(int shard, NodeConfig source, NodeConfig target) {}

  private final Deployment deployment;
  private final List<NodeConfig> availableNodes;
  private final List<NodeConfig> lowSpaceNodes;
  private final List<List<Integer>> shardReplicas = new ArrayList<>();
  private final int[] replicaCounts;

  /** Replicas move only to {@code availableNodes}. */
  public PlacementPlanner(Deployment deployment, List<NodeConfig> availableNodes) {
    this(deployment, availableNodes, List.of());
  }

  /** Those of {@code lowSpaceNodes} get a replica only by name, or if a drain has no other node. */
  public PlacementPlanner(
      Deployment deployment, List<NodeConfig> availableNodes, List<NodeConfig> lowSpaceNodes) {
    this.lowSpaceNodes = lowSpaceNodes;
    this.deployment = deployment;
    this.availableNodes = availableNodes;
    replicaCounts = new int[deployment.addresses().size()];
    for (List<Integer> nodeIds : deployment.config().shardReplicas()) {
      shardReplicas.add(new ArrayList<>(nodeIds));
      nodeIds.forEach(nodeId -> replicaCounts[nodeId]++);
    }
  }

  public Deployment getResult() {
    return deployment.withShardReplicas(shardReplicas);
  }

  /** Does nothing if the plan already has this move. */
  public void moveReplica(int shard, NodeConfig source, NodeConfig target) {
    List<Integer> nodeIds = shardReplicas.get(shard);
    Move move = new Move(shard, source, target);
    if (!nodeIds.contains(source.id())) {
      if (!nodeIds.contains(target.id())) {
        throw new InputException("shard " + shard + " has no replica on " + source.name());
      }
    } else if (!isAllowed(move)) {
      String domain =
          Objects.requireNonNullElse(
              deployment.getAddresses(target).zone(), deployment.getFailureDomain(target));
      throw new InputException(
          "shard %d already has a replica in the failure domain '%s'; its replicas are %s"
              .formatted(shard, domain, describeReplicas(shard)));
    } else if (!availableNodes.contains(target)) {
      throw new CommandException(target.name() + " is not a running matching node");
    } else {
      applyMove(move);
    }
  }

  /** Moves every replica of {@code source} to the least loaded node that may take it. */
  public void drainNode(NodeConfig source) {
    for (int shard : listShards(source)) {
      applyMove(
          availableNodes.stream()
              .map(target -> new Move(shard, source, target))
              .filter(this::isAllowed)
              .min(
                  Comparator.comparing((Move move) -> lowSpaceNodes.contains(move.target()))
                      .thenComparingDouble(move -> getLoad(move.target(), 1)))
              .orElseThrow(
                  () ->
                      new CommandException(
                          "no running matching node in a free failure domain can take shard %d from %s; its replicas are %s; add one first"
                              .formatted(shard, source.name(), describeReplicas(shard)))));
    }
  }

  /** Equalizes the available nodes' replicas per event loop, and then their preferred leaders. */
  public void rebalanceNodes() {
    for (Optional<Move> move = findBestMove(); move.isPresent(); move = findBestMove()) {
      applyMove(move.get());
    }
    int[] leaderCounts = new int[replicaCounts.length];
    shardReplicas.forEach(nodeIds -> leaderCounts[nodeIds.getFirst()]++);
    for (List<Integer> nodeIds : shardReplicas) {
      int bestId = Collections.min(nodeIds, Comparator.comparingInt(id -> leaderCounts[id]));
      if (leaderCounts[bestId] + 1 < leaderCounts[nodeIds.getFirst()]) {
        leaderCounts[bestId]++;
        leaderCounts[nodeIds.getFirst()]--;
        Collections.rotate(nodeIds, -nodeIds.indexOf(bestId));
      }
    }
  }

  /**
   * Moves a replica from the most loaded node that has a movable one. It prefers a shard that is
   * moving anyway, so that nodes added together get the same shards, and share their connections
   * and batches.
   */
  private Optional<Move> findBestMove() {
    List<NodeConfig> nodes =
        availableNodes.stream()
            .sorted(Comparator.comparingDouble(node -> getLoad(node, 0)))
            .toList();
    for (NodeConfig source : nodes.reversed()) {
      for (NodeConfig target : nodes) {
        if (!lowSpaceNodes.contains(target) && getLoad(target, 1) < getLoad(source, 0)) {
          Optional<Move> best =
              listShards(source).stream()
                  .map(shard -> new Move(shard, source, target))
                  .filter(this::isAllowed)
                  .max(Comparator.comparingLong(move -> countMovedReplicas(move.shard())));
          if (best.isPresent()) {
            return best;
          }
        }
      }
    }
    return Optional.empty();
  }

  private boolean isAllowed(Move move) {
    return isMoveAllowed(
        deployment, shardReplicas.get(move.shard()), move.source().id(), move.target().id());
  }

  /** Returns whether a shard on {@code nodeIds} may move its replica from one node to the other. */
  public static boolean isMoveAllowed(
      Deployment deployment, List<Integer> nodeIds, int sourceId, int targetId) {
    List<Integer> movedIds = nodeIds.stream().map(id -> id == sourceId ? targetId : id).toList();
    IntFunction<String> domainById =
        id -> deployment.getFailureDomain(deployment.config().getNode(id));
    return sourceId != targetId
        && nodeIds.stream()
            .filter(id -> id != sourceId)
            .noneMatch(id -> domainById.apply(id).equals(domainById.apply(targetId)))
        && (ZoneRule.toleratesZoneLoss(deployment, movedIds)
            || !ZoneRule.toleratesZoneLoss(deployment, nodeIds));
  }

  private String describeReplicas(int shard) {
    return shardReplicas.get(shard).stream()
        .map(deployment.config()::getNode)
        .map(
            node ->
                node.name()
                    + (deployment.getAddresses(node).zone() == null
                        ? ""
                        : " in " + deployment.getZone(node)))
        .collect(Collectors.joining(", "));
  }

  private void applyMove(Move move) {
    Collections.replaceAll(shardReplicas.get(move.shard()), move.source().id(), move.target().id());
    replicaCounts[move.source().id()]--;
    replicaCounts[move.target().id()]++;
  }

  private List<Integer> listShards(NodeConfig node) {
    return IntStream.range(0, shardReplicas.size())
        .filter(shard -> shardReplicas.get(shard).contains(node.id()))
        .boxed()
        .toList();
  }

  private long countMovedReplicas(int shard) {
    List<Integer> originalIds = deployment.config().getReplicaNodeIds(shard);
    return shardReplicas.get(shard).stream().filter(id -> !originalIds.contains(id)).count();
  }

  private double getLoad(NodeConfig node, int addedReplicaCount) {
    return (double) (replicaCounts[node.id()] + addedReplicaCount) / node.eventLoopCount();
  }
}
