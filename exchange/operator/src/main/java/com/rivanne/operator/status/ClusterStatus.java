package com.rivanne.operator.status;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.protocol.Limits;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The answers of all nodes to one round of status requests, arranged by group. Immutable. */
public final class ClusterStatus {
  /** Nodes answer at slightly different times, so a smaller lag is no evidence of a problem. */
  private static final int NOTABLE_LAG_EPOCHS = 10;

  private final ClusterConfig config;
  private final List<NodeReport> nodes;
  private final Map<Integer, Map<NodeConfig, GroupStatus>> answersByGroupId = new HashMap<>();
  private final Map<NodeConfig, NodeStatus> statusesByNode = new HashMap<>();

  public ClusterStatus(ClusterConfig config, List<NodeReport> nodes) {
    this.config = config;

    for (NodeReport report : nodes) {
      if (report.status() != null) {
        statusesByNode.put(report.node(), report.status());
      }
      for (GroupStatus group : report.getGroups()) {
        answersByGroupId
            .computeIfAbsent(group.groupId(), _ -> new LinkedHashMap<>())
            .put(report.node(), group);
      }
    }
    this.nodes = nodes.stream().map(this::addMissingShards).toList();
  }

  /** Returns the reports in configuration order. */
  public List<NodeReport> getNodes() {
    return nodes;
  }

  public List<GroupView> getShards() {
    return IntStream.range(0, config.getShardCount()).mapToObj(this::getGroup).toList();
  }

  public GroupView getLedger() {
    return getGroup(ClusterConfig.LEDGER_GROUP_ID);
  }

  /** Returns the lowest cluster version among the groups that report one, or 0 if none does. */
  public int getClusterVersion() {
    return Stream.concat(getShards().stream(), Stream.of(getLedger()))
        .mapToInt(GroupView::getClusterVersion)
        .filter(version -> version > 0)
        .min()
        .orElse(0);
  }

  public long getSettledEpoch() {
    return getLedger().getEpoch();
  }

  /**
   * Returns the highest lag of a shard's leader, by which it refuses orders. Only a leader advances
   * the open epoch, so without any the lag is unknown and the result is null.
   */
  public @Nullable Long findLagEpochs() {
    return getShards().stream()
        .flatMap(
            shard ->
                findLeaderActivity(shard)
                    .map(activity -> activity.getLagEpochs(shard.groupId()))
                    .stream())
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  public boolean isSettlementLagging() {
    return isLagAbove(NOTABLE_LAG_EPOCHS);
  }

  /** Returns whether a group has no leader, or the lag is so high that orders are refused. */
  public boolean isSettlementStalled() {
    return Stream.concat(getShards().stream(), Stream.of(getLedger()))
            .anyMatch(group -> group.findLeader().isEmpty())
        || isLagAbove(Limits.MAX_LAG_EPOCHS);
  }

  /** Returns the shards without a leader, and those whose seal a lagging settlement waits for. */
  public List<Integer> getBlockingShards() {
    long nextEpoch = getSettledEpoch() + 1;
    boolean isLagging = isSettlementLagging();
    return getShards().stream()
        .filter(
            shard -> shard.findLeader().isEmpty() || (isLagging && shard.getEpoch() <= nextEpoch))
        .map(GroupView::groupId)
        .toList();
  }

  /** Returns whether a gateway refuses clients until the operator reopens the venue. */
  public boolean isClosedToClients() {
    return nodes.stream()
        .anyMatch(report -> report.status() != null && report.status().closedToClients());
  }

  /** Returns one sentence for each problem, with its remedy where the operator has one. */
  public List<String> describeProblems() {
    return new Diagnosis(this).describeProblems();
  }

  /** As {@link #describeProblems}, with those for whose end no command waits. */
  public List<String> describeAllProblems() {
    return new Diagnosis(this).describeAllProblems();
  }

  /** Returns the problem of nodes whose release cannot run with this one, if there are any. */
  public Optional<String> findReleaseConflict() {
    return CompatibilityDiagnosis.findReleaseConflict(nodes);
  }

  public GroupView getGroup(int groupId) {
    Map<NodeConfig, GroupStatus> answers = answersByGroupId.getOrDefault(groupId, Map.of());
    List<Integer> configuredIds = config.getReplicaNodeIds(groupId);
    List<Integer> voterIds = getVoterIds(groupId);
    return new GroupView(
        groupId,
        Stream.concat(configuredIds.stream(), voterIds.stream())
            .distinct()
            .filter(voterIds::contains)
            .flatMap(nodeId -> config.findNode(nodeId).stream())
            .toList(),
        voterIds.stream().filter(nodeId -> lacksReplica(nodeId, groupId)).toList(),
        hasVotersOfLaterRevision(groupId),
        Map.copyOf(answers));
  }

  /**
   * Returns the nodes that may store a replica of {@code group}, but did not answer for it. A
   * configured node counts even if no replica knows of it, and any matching node counts if the
   * group has left a voter, since nothing then shows where it has been.
   */
  public List<NodeConfig> findUnresponsiveReplicas(GroupView group) {
    Set<Integer> nodeIds = new HashSet<>(config.getReplicaNodeIds(group.groupId()));
    group.answers().values().forEach(replica -> nodeIds.addAll(replica.learnerIds()));
    if (!nodeIds.containsAll(group.absentVoterIds())) {
      config.getNodes(Role.MATCHING).forEach(node -> nodeIds.add(node.id()));
    }
    return Stream.concat(
            group.findUnresponsiveMembers().stream(),
            config.nodes().stream()
                .filter(node -> nodeIds.contains(node.id()) && !group.answers().containsKey(node))
                .filter(node -> !lacksReplica(node.id(), group.groupId())))
        .distinct()
        .toList();
  }

  /** Returns whether {@code node} answers, but has not started its replicas or its listeners. */
  public boolean isStarting(NodeConfig node) {
    return statusesByNode.containsKey(node) && findStartedStatus(node).isEmpty();
  }

  /**
   * Returns the starting nodes that need no other node to start. A gateway and a shard's only
   * replica also wait for the ledger.
   */
  public List<NodeConfig> findNodesReadingDisk() {
    return config.nodes().stream()
        .filter(node -> node.role() != Role.GATEWAY && !config.isSoleReplica(node.id()))
        .filter(this::isStarting)
        .toList();
  }

  /** Returns the voters that the replicas report, or the configured nodes if none answered. */
  public List<Integer> getVoterIds(int groupId) {
    return findBestAnswer(groupId)
        .map(GroupStatus::voterIds)
        .orElse(config.getReplicaNodeIds(groupId));
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Returns the shards whose replicas are known to differ from the configured ones. */
  public List<Integer> getMovingShards() {
    return IntStream.range(0, config.getShardCount()).filter(this::isMoving).boxed().toList();
  }

  /** Returns the nodes that still store a shard which the configuration places elsewhere. */
  public List<NodeConfig> findNodesWithObsoleteReplicas() {
    return nodes.stream()
        .filter(
            report ->
                report.status() != null
                    && !config
                        .getGroupIds(report.node().id())
                        .containsAll(report.status().storedGroupIds()))
        .map(NodeReport::node)
        .toList();
  }

  /** A node that lost its disk knows only the shards that the configuration places on it. */
  private NodeReport addMissingShards(NodeReport report) {
    NodeConfig node = report.node();
    List<Integer> shards =
        IntStream.range(0, config.getShardCount())
            .filter(shard -> !answersByGroupId.getOrDefault(shard, Map.of()).containsKey(node))
            .filter(
                shard ->
                    findBestAnswer(shard)
                        .filter(group -> group.voterIds().contains(node.id()))
                        .isPresent())
            .boxed()
            .toList();
    return new NodeReport(node, report.status(), report.failure(), shards);
  }

  private boolean lacksReplica(int nodeId, int groupId) {
    NodeConfig node = config.findNode(nodeId).orElse(null);
    if (node == null) {
      return !hasVotersOfLaterRevision(groupId);
    }
    return !answersByGroupId.getOrDefault(groupId, Map.of()).containsKey(node)
        && findStartedStatus(node)
            .filter(status -> !status.storedGroupIds().contains(groupId))
            .isPresent();
  }

  /** A voter that {@code config} lacks was removed, unless the membership is newer than it. */
  private boolean hasVotersOfLaterRevision(int groupId) {
    return findBestAnswer(groupId)
        .filter(group -> group.placementRevision() > config.revision())
        .filter(group -> group.voterIds().stream().anyMatch(id -> config.findNode(id).isEmpty()))
        .isPresent();
  }

  private Optional<NodeStatus> findStartedStatus(NodeConfig node) {
    return Optional.ofNullable(statusesByNode.get(node)).filter(NodeStatus::started);
  }

  private boolean isLagAbove(long limitEpochs) {
    Long lagEpochs = findLagEpochs();
    return lagEpochs != null && lagEpochs > limitEpochs;
  }

  private Optional<Activity> findLeaderActivity(GroupView shard) {
    return shard.findLeader().map(statusesByNode::get).map(NodeStatus::activity);
  }

  private boolean isMoving(int shard) {
    Set<Integer> configuredIds = Set.copyOf(config.getReplicaNodeIds(shard));
    return findBestAnswer(shard)
        .filter(
            group ->
                !group.learnerIds().isEmpty()
                    || !configuredIds.equals(Set.copyOf(group.voterIds())))
        .isPresent();
  }

  /** Returns the answer that most likely has the group's newest membership. */
  private Optional<GroupStatus> findBestAnswer(int groupId) {
    return answersByGroupId.getOrDefault(groupId, Map.of()).values().stream()
        .max(
            Comparator.comparingLong(GroupStatus::term)
                .thenComparing(GroupStatus::leading)
                .thenComparingLong(GroupStatus::appliedIndex));
  }
}
