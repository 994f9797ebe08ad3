package com.rivanne.orchestration.faults;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.console.CommandException;
import com.rivanne.deployment.planning.PlacementPlanner;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.orchestration.temporary.ProxyNetwork;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/**
 * Injects, confirms and heals faults. Any number of processes and links may fail, but disk faults
 * hit only a fixed minority of each group, because a flipped bit can stay unnoticed for any time.
 * Not thread-safe.
 */
final class FaultInjector {
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(300);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_POLL_COUNT = 50;
  private static final int MAX_STAGGER_MS = 2000;
  private static final int MIN_SYNC_DELAY_MS = 50;
  private static final int MAX_SYNC_DELAY_MS = 500;
  private static final Duration FRESH_BACKUP_AGE = Duration.ofSeconds(1);

  private final TemporaryCluster cluster;
  private final DiskFaults disks;
  private final List<NodeConfig> damageableNodes = new ArrayList<>();
  private final Set<NodeConfig> killedNodes = new LinkedHashSet<>();
  private final Set<NodeConfig> pausedNodes = new LinkedHashSet<>();
  private final Set<NodeConfig> slowDiskNodes = new LinkedHashSet<>();
  private final Map<NodeConfig, Process> throttlesByNode = new LinkedHashMap<>();

  FaultInjector(TemporaryCluster cluster, Random random) {
    this.cluster = cluster;
    disks = new DiskFaults(cluster.getDirectory());
    damageableNodes.add(
        shuffleNodes(cluster.getConfig().getNodes(Role.MATCHING), random).getFirst());
    List<NodeConfig> ledgerNodes = shuffleNodes(cluster.getConfig().getNodes(Role.LEDGER), random);
    damageableNodes.addAll(ledgerNodes.subList(0, (ledgerNodes.size() - 1) / 2));
  }

  /** Returns what the fault hit, or nothing if it had no target or no observed effect. */
  Optional<String> injectFault(FaultKind kind, Random random)
      throws IOException, InterruptedException {
    NodeConfig node = drawTarget(kind, random).orElse(null);
    if (node == null) {
      return Optional.empty();
    }
    return switch (kind) {
      case KILL -> killNodes(List.of(node), node.name());
      case KILL_ALL -> killNodes(cluster.getConfig().nodes(), "all nodes");
      case RESTART -> {
        Optional<String> target = killNodes(List.of(node), node.name());
        startNodes(List.of(node));
        yield target;
      }
      case TERMINATE -> {
        cluster.terminateNode(node);
        yield killNodes(List.of(node), node.name());
      }
      case MOVE_REPLICAS -> moveReplicas(random);
      case PAUSE -> pauseNode(node);
      case SLOW_DISK -> {
        int delayMs = random.nextInt(MIN_SYNC_DELAY_MS, MAX_SYNC_DELAY_MS + 1);
        cluster.setSyncDelay(node, delayMs);
        slowDiskNodes.add(node);
        yield Optional.of(node.name() + ", " + delayMs + " ms");
      }
      case THROTTLED_CPU -> {
        throttlesByNode.put(node, cluster.throttleCpu(node));
        yield Optional.of(node.name());
      }
      case PACKET_LOSS -> {
        cluster.getNetwork().losePackets(node);
        yield confirmWithheld(List.of(node), cluster.getConfig().nodes(), node.name());
      }
      case ZONE_KILL, ZONE_PAUSE, ZONE_ISOLATION -> failZone(kind, node);
      case WIPED_DISK, ROLLED_BACK_DISK, BIT_FLIP -> damageDisk(kind, node, random);
      case ISOLATION, ONE_WAY_PARTITION, PARTIAL_PARTITION, LEDGER_PARTITION, SPLIT ->
          applyPartition(Partition.drawPartition(kind, node, cluster.getConfig(), random));
    };
  }

  /** Ends all faults. Killed nodes may return first, into a partition or beside a paused leader. */
  void healFaults(Random random) throws IOException, InterruptedException {
    if (!killedNodes.isEmpty() && random.nextBoolean()) {
      startNodes(List.copyOf(killedNodes));
      Thread.sleep(random.nextInt(MAX_STAGGER_MS));
    }
    for (NodeConfig node : List.copyOf(pausedNodes)) {
      resumeNode(node);
    }
    for (NodeConfig node : List.copyOf(throttlesByNode.keySet())) {
      stopThrottle(node);
    }
    for (NodeConfig node : slowDiskNodes) {
      cluster.setSyncDelay(node, 0);
    }
    slowDiskNodes.clear();
    cluster.getNetwork().healPartitions();
    startNodes(List.copyOf(killedNodes));
  }

  /** No fault of the fault model may make a node exit. */
  void checkNoCrash() {
    List<String> names = cluster.findCrashedNodes().stream().map(NodeConfig::name).toList();
    if (!names.isEmpty()) {
      throw new CommandException("nodes exited by themselves: " + String.join(", ", names));
    }
  }

  /** Draws a running node. Matching nodes and the ledger's leader are the most likely. */
  private Optional<NodeConfig> drawTarget(FaultKind kind, Random random) {
    checkNoCrash();
    ClusterStatus status = cluster.collectStatus(STATUS_TIMEOUT);
    List<NodeConfig> preferredNodes =
        switch (random.nextInt(5)) {
          case 0, 1 -> cluster.getConfig().getNodes(Role.MATCHING);
          case 2 -> status.getLedger().findLeader().stream().toList();
          default -> List.of();
        };
    List<NodeConfig> candidates =
        shuffleNodes(kind.damagesDisk() ? damageableNodes : cluster.getConfig().nodes(), random);
    candidates.removeIf(node -> killedNodes.contains(node) || pausedNodes.contains(node));
    // A throttle would resume a node that a later fault pauses.
    candidates.removeAll(throttlesByNode.keySet());
    candidates.removeIf(node -> kind == FaultKind.SLOW_DISK && node.role() == Role.GATEWAY);
    return candidates.stream()
        .filter(preferredNodes::contains)
        .findFirst()
        .or(() -> candidates.stream().findFirst());
  }

  /** Fails all nodes in the zone of {@code member}. */
  private Optional<String> failZone(FaultKind kind, NodeConfig member)
      throws IOException, InterruptedException {
    String zone = cluster.getDeployment().getZone(member);
    List<NodeConfig> nodes = new ArrayList<>(cluster.getDeployment().listZoneNodes(zone));
    if (kind == FaultKind.ZONE_ISOLATION) {
      List<NodeConfig> others = new ArrayList<>(cluster.getConfig().nodes());
      others.removeAll(nodes);
      return applyPartition(new Partition(nodes, others, true)).map(_ -> zone);
    }
    for (NodeConfig node : nodes) {
      stopThrottle(node);
    }
    if (kind == FaultKind.ZONE_KILL) {
      return killNodes(nodes, zone);
    }
    nodes.removeAll(killedNodes);
    for (NodeConfig node : nodes) {
      cluster.pauseNode(node);
      pausedNodes.add(node);
    }
    return confirmUnresponsive(nodes, zone);
  }

  private void stopThrottle(NodeConfig node) throws InterruptedException {
    Process throttle = throttlesByNode.remove(node);
    if (throttle != null) {
      throttle.destroy();
      throttle.waitFor();
    }
  }

  private Optional<String> damageDisk(FaultKind kind, NodeConfig node, Random random)
      throws IOException, InterruptedException {
    if (kind == FaultKind.ROLLED_BACK_DISK && (random.nextBoolean() || !disks.hasBackup(node))) {
      pauseNode(node);
      disks.createBackup(node);
      resumeNode(node);
      Thread.sleep(FRESH_BACKUP_AGE);
    }
    Optional<String> target = killNodes(List.of(node), node.name());
    switch (kind) {
      case WIPED_DISK -> cluster.wipeNode(node);
      case ROLLED_BACK_DISK -> disks.swapWithBackup(node);
      default -> {
        String location = disks.flipBit(node, random);
        return target.map(name -> name + ", " + location);
      }
    }
    return target;
  }

  /** Starts to move one replica of about half of the shards, also to nodes that are down. */
  private Optional<String> moveReplicas(Random random) throws IOException {
    ClusterConfig config = cluster.getOperatorSession().getConfig();
    List<List<Integer>> shardReplicas = new ArrayList<>();
    int moveCount = 0;
    for (List<Integer> currentIds : config.shardReplicas()) {
      List<Integer> nodeIds = new ArrayList<>(currentIds);
      List<NodeConfig> targets = shuffleNodes(config.getNodes(Role.MATCHING), random);
      targets.removeIf(target -> currentIds.contains(target.id()));
      int index = random.nextInt(nodeIds.size());
      targets.removeIf(
          target ->
              !PlacementPlanner.isMoveAllowed(
                  cluster.getDeployment(), currentIds, currentIds.get(index), target.id()));
      if (!targets.isEmpty() && random.nextBoolean()) {
        nodeIds.set(index, targets.getFirst().id());
        moveCount++;
      }
      shardReplicas.add(nodeIds);
    }
    return moveCount > 0 && cluster.tryPlaceShards(shardReplicas)
        ? Optional.of(moveCount + " shards")
        : Optional.empty();
  }

  private Optional<String> applyPartition(Partition partition) throws InterruptedException {
    ProxyNetwork network = cluster.getNetwork();
    network.blockTraffic(partition.senders(), partition.receivers());
    if (partition.symmetric()) {
      network.blockTraffic(
          /* senders= */ partition.receivers(), /* receivers= */ partition.senders());
    }
    return confirmWithheld(partition.senders(), partition.receivers(), partition.describeSides());
  }

  private Optional<String> confirmWithheld(
      Collection<NodeConfig> senders, Collection<NodeConfig> receivers, String description)
      throws InterruptedException {
    for (int pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount++) {
      if (cluster.getNetwork().isWithholdingTraffic(senders, receivers)) {
        return Optional.of(description);
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return Optional.empty();
  }

  private Optional<String> killNodes(List<NodeConfig> nodes, String description) {
    checkNoCrash();
    cluster.killNodes(nodes);
    killedNodes.addAll(nodes);
    nodes.forEach(pausedNodes::remove);
    return confirmUnresponsive(nodes, description);
  }

  private void startNodes(List<NodeConfig> nodes) throws IOException, InterruptedException {
    cluster.startNodes(nodes);
    nodes.forEach(killedNodes::remove);
  }

  private Optional<String> pauseNode(NodeConfig node) throws IOException, InterruptedException {
    cluster.pauseNode(node);
    pausedNodes.add(node);
    return confirmUnresponsive(List.of(node), node.name());
  }

  private void resumeNode(NodeConfig node) throws IOException, InterruptedException {
    cluster.resumeNode(node);
    pausedNodes.remove(node);
  }

  private Optional<String> confirmUnresponsive(List<NodeConfig> nodes, String description) {
    boolean silent =
        cluster.collectStatus(STATUS_TIMEOUT).getNodes().stream()
            .filter(report -> nodes.contains(report.node()))
            .allMatch(report -> report.getState() == NodeReport.State.DOWN);
    return silent ? Optional.of(description) : Optional.empty();
  }

  private static List<NodeConfig> shuffleNodes(List<NodeConfig> nodes, Random random) {
    List<NodeConfig> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
