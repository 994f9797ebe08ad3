package com.rivanne.operator.status;

import static com.rivanne.cluster.GroupNames.formatShards;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.GroupStatus.Phase;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.replicationapi.DiskCondition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Explains a {@link ClusterStatus} to an operator. Shards with the same problem share a line. */
final class Diagnosis {
  // Nodes that are launched together open their ports at different times.
  private static final long STARTUP_GRACE_MS = 15_000;
  private static final String NO_MAJORITY_PREFIX =
      "no majority of replicas is running with its data; start ";

  private final ClusterStatus status;
  private final List<GroupView> shards;
  private final List<String> problems = new ArrayList<>();

  Diagnosis(ClusterStatus status) {
    this.status = status;
    shards = status.getShards();
  }

  List<String> describeProblems() {
    // Such nodes look down, so the other remedies would mislead.
    status.findReleaseConflict().ifPresent(problems::add);
    // A missing leader stops trading, so its remedy comes first.
    checkLeaders();
    status.getNodes().stream()
        .map(CompatibilityDiagnosis::describeProblems)
        .forEach(problems::addAll);
    status.getNodes().forEach(this::checkDisk);
    status.getNodes().forEach(this::checkNode);
    checkSpace();
    checkSettlement();
    checkMoves();
    if (status.isClosedToClients()) {
      problems.add(ClientAccess.CLOSED_MESSAGE);
    }
    return problems;
  }

  List<String> describeAllProblems() {
    describeProblems();
    status.getNodes().forEach(this::checkHeap);
    status.getNodes().forEach(this::checkSchedule);
    checkZoneRules();
    List<Integer> frozenShards =
        shards.stream().filter(this::isFrozen).map(GroupView::groupId).toList();
    if (!frozenShards.isEmpty()) {
      problems.add(
          "the time of "
              + formatShards(frozenShards)
              + " is ahead of the nodes' clocks and does not advance; correct the clocks, or if they"
              + " are right, restart the matching nodes once with -Drivanne.trustClocks=true");
    }
    return problems;
  }

  private void checkSchedule(NodeReport report) {
    if (report.status() != null && !report.status().lateStep().isEmpty()) {
      problems.add(report.status().lateStep());
    }
  }

  private void checkZoneRules() {
    Map<String, List<NodeConfig>> nodesByVersion = new TreeMap<>();
    for (NodeReport report : status.getNodes()) {
      if (report.status() != null && !report.status().zoneRulesVersion().isEmpty()) {
        nodesByVersion
            .computeIfAbsent(report.status().zoneRulesVersion(), _ -> new ArrayList<>())
            .add(report.node());
      }
    }
    if (nodesByVersion.size() > 1) {
      problems.add(
          nodesByVersion.entrySet().stream()
              .map(entry -> entry.getKey() + " on " + formatNodes(entry.getValue()))
              .collect(
                  Collectors.joining(
                      "; ",
                      "the ledger's nodes have different time zone rules (",
                      "), so a change of leader can move the schedule; restart them with the same current JDK")));
    }
  }

  private void checkHeap(NodeReport report) {
    if (report.status() != null
        && report.status().nearHeapLimit()
        && report.getGroups().stream()
            .noneMatch(group -> group.disk() == DiskCondition.MEMORY_LOW)) {
      problems.add(
          report.node().name()
              + " is near its heap limit, so its shards answer the new day orders of a dominant firm"
              + " with busy; cancel orders, or restart it with a larger heap");
    }
  }

  private boolean isFrozen(GroupView shard) {
    List<NodeConfig> leaders = shard.findMembers(GroupStatus::leading);
    return !filterNodes(leaders, node -> node.frozenShards().contains(shard.groupId())).isEmpty();
  }

  private void checkNode(NodeReport report) {
    String name = report.node().name();
    switch (report.getState()) {
      case DOWN -> problems.add("no status from " + report.failure());
      case RECOVERING -> problems.add(name + " is recovering: " + describeRecovery(report));
      case UP -> checkLinks(report);
    }
  }

  private void checkLinks(NodeReport report) {
    NodeConfig node = report.node();
    List<Integer> unreachableShards =
        shards.stream()
            .filter(shard -> shard.findLeader().isPresent())
            .filter(
                shard ->
                    report.getUnreachableShards().contains(shard.groupId())
                        || shard.isDisconnectedFromLeader(node))
            .map(GroupView::groupId)
            .toList();
    if (!unreachableShards.isEmpty()) {
      problems.add(node.name() + " cannot reach the leader of " + formatShards(unreachableShards));
    }
    GroupView ledger = status.getLedger();
    boolean ledgerUnreachable = report.status() != null && report.status().ledgerUnreachable();
    if (ledger.isDisconnectedFromLeader(node)
        || (ledgerUnreachable && ledger.findLeader().isPresent() && !ledger.isRebuilding())) {
      problems.add(node.name() + " cannot reach the leader of the ledger");
    }
  }

  private void checkDisk(NodeReport report) {
    String name = report.node().name();
    List<DiskCondition> conditions = report.getGroups().stream().map(GroupStatus::disk).toList();
    if (conditions.contains(DiskCondition.SPACE_LOW)) {
      problems.add(name + " has less free disk space than min_free_disk_mib; free some");
    }
    if (conditions.contains(DiskCondition.MEMORY_LOW)) {
      problems.add(
          name
              + " has too little heap, so its shards answer new orders with busy; archive a closed day, cancel orders, or restart it with a larger heap");
    }
    if (conditions.contains(DiskCondition.STALLED)) {
      problems.add(name + " has a stalled disk; it resumes when its reads and writes complete");
    }
    if (conditions.contains(DiskCondition.CORRUPT)) {
      problems.add(
          name + " is repairing corrupt files; if this lasts, no running peer has an intact copy");
    }
  }

  private void checkSpace() {
    List<Integer> fullShards =
        shards.stream().filter(GroupView::isSpaceLow).map(GroupView::groupId).toList();
    if (!fullShards.isEmpty()) {
      problems.add("new orders are refused as disk_full on " + formatShards(fullShards));
    }
    if (status.getLedger().isSpaceLow()) {
      problems.add("all new orders are refused as disk_full, because the ledger lacks space");
    }
  }

  private String describeRecovery(NodeReport report) {
    if (report.node().role() == Role.GATEWAY) {
      return "it is waiting for the ledger's leader to send the credentials, or is stopping";
    }
    List<GroupStatus> groups = report.getGroups();
    long behindCount = groups.stream().filter(group -> !group.current()).count();
    if (behindCount == 0) {
      if (report.status() != null && report.status().started()) {
        return "it votes in "
            + formatShards(report.missingShards())
            + ", but has no replica there yet";
      }
      return status.getConfig().isSoleReplica(report.node().id())
          ? "it is reading its disk, or waits for a majority of the ledger nodes"
          : "it is reading its disk";
    }
    List<NodeConfig> awaitedNodes = findAwaitedNodes(groups.stream());
    return "%d of its %d replicas have not caught up".formatted(behindCount, groups.size())
        + (awaitedNodes.isEmpty() ? "" : "; it waits to hear from " + formatNodes(awaitedNodes))
        + (report.status() != null && report.status().downloadExceedsSpace()
            ? "; a snapshot download needs more disk space than it has free"
            : "");
  }

  private void checkLeaders() {
    Map<String, List<Integer>> shardsByCause = new LinkedHashMap<>();
    for (GroupView shard : shards) {
      if (shard.findLeader().isEmpty()) {
        shardsByCause
            .computeIfAbsent(explainMissingLeader(shard), _ -> new ArrayList<>())
            .add(shard.groupId());
      }
    }
    shardsByCause.forEach(
        (cause, numbers) -> problems.add("no leader for " + formatShards(numbers) + ": " + cause));
    if (status.getLedger().findLeader().isEmpty()) {
      problems.add("no leader for the ledger: " + explainMissingLeader(status.getLedger()));
    } else if (status.getLedger().isRebuilding()) {
      problems.add(
          "the recovery of the ledger is unfinished; unless it still runs, repeat 'rivanne recover --accept-data-loss'");
    }
  }

  private List<NodeConfig> filterNodes(List<NodeConfig> nodes, Predicate<NodeStatus> condition) {
    return status.getNodes().stream()
        .filter(report -> report.status() != null && condition.test(report.status()))
        .map(NodeReport::node)
        .filter(nodes::contains)
        .toList();
  }

  private String explainMissingLeader(GroupView group) {
    if (group.hasUnknownVoters()) {
      return "one may run on the nodes that this cluster directory lacks;"
          + " the directory is updated once a ledger node answers";
    }
    int majority = group.members().size() / 2 + 1;
    List<NodeConfig> missingNodes = new ArrayList<>(findMissingNodes(group));
    String unresponsiveNames = formatNodes(missingNodes);
    if (group.isCopyingFromForcedLeader()) {
      return "the replicas that lost their data are copying it from the survivor";
    }
    if (group.isMajorityLost()) {
      return explainLostMajority(group);
    }
    List<NodeConfig> haltedMembers =
        group.findMembers(replica -> replica.compatibility().isHalted());
    if (group.members().size() - haltedMembers.size() < majority) {
      return "a majority has halted (" + formatNodes(haltedMembers) + ")";
    }
    if (unresponsiveNames.isEmpty() || group.findMembers(GroupStatus::current).size() >= majority) {
      return "an election is in progress; if this lasts, check the network between the replicas";
    }
    List<NodeConfig> startingNodes = filterNodes(missingNodes, node -> !node.started());
    if (!startingNodes.isEmpty()) {
      missingNodes.removeAll(startingNodes);
      return "wait for the startup of "
          + formatNodes(startingNodes)
          + (missingNodes.isEmpty() ? "" : ", and start " + formatNodes(missingNodes));
    }
    if (!group.findMembers(replica -> replica.phase() == Phase.NEW_GROUP).isEmpty()) {
      return "a newly formatted replica needs all of its peers; start " + unresponsiveNames;
    }
    if (group.findMembers(replica -> !replica.damaged()).size() < majority) {
      return NO_MAJORITY_PREFIX + unresponsiveNames;
    }
    List<NodeConfig> restartedNodes =
        group.findMembers(replica -> !replica.current() && !replica.damaged());
    String restartedNames = formatNodes(restartedNodes);
    if (!filterNodes(restartedNodes, node -> node.uptimeMs() < STARTUP_GRACE_MS).isEmpty()) {
      return "a restart of %s is in progress; start %s, unless already starting"
          .formatted(restartedNames, unresponsiveNames);
    }
    return ("the disk of %s may be an old copy after a restart; start %s, or run"
            + " 'rivanne trust %s' if that is impossible and no disk was replaced, restored or cloned")
        .formatted(restartedNames, unresponsiveNames, restartedNames.replace(",", ""));
  }

  /** A handshake may also await nodes that do not vote, and that answer it without a replica. */
  private List<NodeConfig> findMissingNodes(GroupView group) {
    List<NodeConfig> awaitedNodes =
        findAwaitedNodes(
            group.members().stream().map(group.answers()::get).filter(Objects::nonNull));
    List<NodeConfig> startedNodes = filterNodes(awaitedNodes, NodeStatus::started);
    return Stream.concat(
            group.findUnresponsiveMembers().stream(),
            awaitedNodes.stream().filter(node -> !startedNodes.contains(node)))
        .distinct()
        .toList();
  }

  private List<NodeConfig> findAwaitedNodes(Stream<GroupStatus> replicas) {
    return replicas
        .filter(replica -> replica.phase() == Phase.HANDSHAKE)
        .flatMap(replica -> replica.awaitedNodeIds().stream())
        .distinct()
        .flatMap(nodeId -> status.getConfig().findNode(nodeId).stream())
        .toList();
  }

  private String explainLostMajority(GroupView group) {
    List<NodeConfig> unresponsiveNodes = status.findUnresponsiveReplicas(group);
    if (!unresponsiveNodes.isEmpty()
        && group.findMembers(replica -> replica.phase() == Phase.MAJORITY_DAMAGED).isEmpty()) {
      return NO_MAJORITY_PREFIX + formatNodes(unresponsiveNodes);
    }
    // The members may be the nodes that the group has left.
    List<Integer> configuredIds = status.getConfig().getReplicaNodeIds(group.groupId());
    List<NodeConfig> damagedNodes =
        group.absentVoterIds().isEmpty()
            ? group.findMembers(GroupStatus::damaged)
            : configuredIds.stream()
                .map(status.getConfig()::getNode)
                .filter(node -> !unresponsiveNodes.contains(node))
                .filter(
                    node ->
                        !group.answers().containsKey(node) || group.answers().get(node).damaged())
                .toList();
    return "a majority has lost its data (%s); reattach the original disks, or run 'rivanne recover'"
        .formatted(formatNodes(damagedNodes));
  }

  private void checkMoves() {
    List<Integer> movingShards = status.getMovingShards();
    if (!movingShards.isEmpty()) {
      problems.add(
          "replicas of "
              + formatShards(movingShards)
              + " are moving; if this lasts, check that their new nodes are up");
    }
  }

  private void checkSettlement() {
    List<Integer> blockingShards = status.getBlockingShards();
    String cause = blockingShards.isEmpty() ? "" : " and waits for " + formatShards(blockingShards);
    if (status.isSettlementLagging()) {
      problems.add("settlement trails matching by " + status.findLagEpochs() + " epochs" + cause);
    } else if (status.isSettlementStalled()) {
      problems.add("settlement has stalled" + cause);
    }
  }

  static String formatNodes(List<NodeConfig> nodes) {
    return nodes.stream()
        .sorted(Comparator.comparingInt(NodeConfig::id))
        .map(NodeConfig::name)
        .collect(Collectors.joining(", "));
  }
}
