package com.rivanne.deployment.planning;

import com.rivanne.configuration.Deployment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Divides a change of the placement into revisions. A Raft group exchanges its voters in the order
 * in which the new ones catch up, so two moves of one shard could leave one zone with its majority
 * for the duration of a download.
 */
public final class MoveSequencer {
  private MoveSequencer() {}

  /**
   * Returns the next revision on the way from {@code current} to {@code target}. Replicas on {@code
   * downNodeIds} move first, because a revision that still needs them might never complete.
   */
  public static Deployment planNextRevision(
      Deployment current, Deployment target, Set<Integer> downNodeIds) {
    return current.withShardReplicas(
        IntStream.range(0, current.config().getShardCount())
            .mapToObj(
                shard ->
                    planShard(
                        current,
                        current.config().getReplicaNodeIds(shard),
                        target.config().getReplicaNodeIds(shard),
                        downNodeIds))
            .toList());
  }

  /**
   * Returns {@code next} with each shard that an earlier command has left in a move held back. No
   * further voter leaves such a shard, but a node that is still joining it can be exchanged.
   *
   * @param voterIdsByShard the voters of those shards
   */
  public static Deployment holdMovingShards(
      Deployment current,
      Deployment next,
      Deployment target,
      Map<Integer, List<Integer>> voterIdsByShard) {
    List<List<Integer>> shardReplicas = new ArrayList<>(next.config().shardReplicas());
    voterIdsByShard.forEach(
        (shard, voterIds) -> {
          List<Integer> configuredIds = current.config().getReplicaNodeIds(shard);
          if (!shardReplicas
              .get(shard)
              .containsAll(configuredIds.stream().filter(voterIds::contains).toList())) {
            List<Integer> targetIds = target.config().getReplicaNodeIds(shard);
            List<Integer> withdrawnIds =
                configuredIds.stream()
                    .filter(id -> !voterIds.contains(id) && !targetIds.contains(id))
                    .toList();
            List<List<Integer>> steps =
                listAllowedSteps(current, configuredIds, withdrawnIds, targetIds);
            shardReplicas.set(shard, steps.isEmpty() ? configuredIds : steps.getFirst());
          }
        });
    return next.withShardReplicas(shardReplicas);
  }

  private static List<Integer> planShard(
      Deployment deployment,
      List<Integer> currentIds,
      List<Integer> targetIds,
      Set<Integer> downNodeIds) {
    List<Integer> leavingIds =
        currentIds.stream()
            .filter(id -> !targetIds.contains(id))
            .sorted(Comparator.comparing(id -> !downNodeIds.contains(id)))
            .toList();
    long joiningCount = targetIds.stream().filter(id -> !currentIds.contains(id)).count();
    List<List<Integer>> allowedSteps =
        listAllowedSteps(deployment, currentIds, leavingIds, targetIds);
    boolean isAnyOrderAllowed = allowedSteps.size() == leavingIds.size() * joiningCount;
    return isAnyOrderAllowed || allowedSteps.isEmpty() ? targetIds : allowedSteps.getFirst();
  }

  /** Returns {@code currentIds} after each allowed exchange of one of {@code leavingIds}. */
  private static List<List<Integer>> listAllowedSteps(
      Deployment deployment,
      List<Integer> currentIds,
      List<Integer> leavingIds,
      List<Integer> targetIds) {
    List<List<Integer>> allowedSteps = new ArrayList<>();
    for (int leavingId : leavingIds) {
      for (int joiningId : targetIds) {
        if (!currentIds.contains(joiningId)
            && PlacementPlanner.isMoveAllowed(deployment, currentIds, leavingId, joiningId)) {
          allowedSteps.add(
              currentIds.stream().map(id -> id == leavingId ? joiningId : id).toList());
        }
      }
    }
    return allowedSteps;
  }
}
