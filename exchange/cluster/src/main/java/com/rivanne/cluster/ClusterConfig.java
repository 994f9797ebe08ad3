package com.rivanne.cluster;

import com.rivanne.protocol.FirmSet;
import com.rivanne.replicationapi.Topology;
import com.rivanne.transport.Endpoint;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The topology and reference data that all nodes of a cluster share.
 *
 * @param nodes in order of ID; the IDs of removed nodes are missing, and never used again
 * @param shardReplicas the nodes that should have each shard's replicas, the preferred leader
 *     first; each Raft group moves there by itself
 * @param firmCount firms are numbered from 1 through this value
 * @param electionTimeoutMs how long a follower waits for a silent leader
 * @param revision rises with every change of {@code nodes} or {@code shardReplicas}
 */
public record ClusterConfig(
    UUID clusterId,
    List<NodeConfig> nodes,
    List<List<Integer>> shardReplicas,
    List<InstrumentConfig> instruments,
    int firmCount,
    int electionTimeoutMs,
    int revision)
    implements ClusterView, Topology {
  public static final int MAX_SHARD_COUNT = 1024;
  public static final int MAX_FIRM_COUNT = 1_000_000;

  /** Includes the firms that are added later. */
  public static final FirmSet ALL_FIRMS = FirmSet.ofRange(1, MAX_FIRM_COUNT);

  /** The Raft group of the ledger. A shard's group ID is its shard number. */
  public static final int LEDGER_GROUP_ID = MAX_SHARD_COUNT;

  public ClusterConfig {
    nodes = List.copyOf(nodes);
    shardReplicas = shardReplicas.stream().map(List::copyOf).toList();
    instruments = List.copyOf(instruments);
  }

  /** Describes a new cluster. */
  public ClusterConfig(
      UUID clusterId,
      List<NodeConfig> nodes,
      List<List<Integer>> shardReplicas,
      List<InstrumentConfig> instruments,
      int firmCount,
      int electionTimeoutMs) {
    this(clusterId, nodes, shardReplicas, instruments, firmCount, electionTimeoutMs, 0);
  }

  /** A configuration is a view that never changes. */
  @Override
  public ClusterConfig getConfig() {
    return this;
  }

  public ClusterConfig withTopology(
      int newRevision, List<NodeConfig> newNodes, List<List<Integer>> newShardReplicas) {
    return new ClusterConfig(
        clusterId,
        newNodes,
        newShardReplicas,
        instruments,
        firmCount,
        electionTimeoutMs,
        newRevision);
  }

  public ClusterConfig withReferenceData(List<InstrumentConfig> newInstruments, int newFirmCount) {
    return new ClusterConfig(
        clusterId, nodes, shardReplicas, newInstruments, newFirmCount, electionTimeoutMs, revision);
  }

  public int getShardCount() {
    return shardReplicas.size();
  }

  /** The shards' replicas can move, and the ledger's cannot. */
  @Override
  public int getMovableGroupCount() {
    return getShardCount();
  }

  @Override
  public NodeConfig getNode(int nodeId) {
    return findNode(nodeId)
        .orElseThrow(() -> new IllegalArgumentException("no node has the ID " + nodeId));
  }

  @Override
  public Optional<NodeConfig> findNode(int nodeId) {
    int index = Math.min(nodeId, nodes.size() - 1);
    while (index >= 0 && nodes.get(index).id() > nodeId) {
      index--;
    }
    return index >= 0 && nodes.get(index).id() == nodeId
        ? Optional.of(nodes.get(index))
        : Optional.empty();
  }

  /** Returns a name for messages, also if this revision lacks the node. */
  public String getNodeName(int nodeId) {
    return findNode(nodeId).map(NodeConfig::name).orElse("node " + nodeId);
  }

  public List<NodeConfig> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  @Override
  public List<Integer> getReplicaNodeIds(int groupId) {
    return groupId == LEDGER_GROUP_ID
        ? getNodes(Role.LEDGER).stream().map(NodeConfig::id).toList()
        : shardReplicas.get(groupId);
  }

  /** Returns whether {@code nodeId} is the only replica of a shard. */
  public boolean isSoleReplica(int nodeId) {
    return shardReplicas.contains(List.of(nodeId));
  }

  /** Returns the IDs of the shards, and then the ledger's. */
  public List<Integer> listGroupIds() {
    return IntStream.concat(IntStream.range(0, getShardCount()), IntStream.of(LEDGER_GROUP_ID))
        .boxed()
        .toList();
  }

  @Override
  public List<Integer> getGroupIds(int nodeId) {
    return listGroupIds().stream()
        .filter(groupId -> getReplicaNodeIds(groupId).contains(nodeId))
        .toList();
  }

  @Override
  public List<NodeConfig> getPeers(int nodeId) {
    return getGroupIds(nodeId).stream()
        .flatMap(groupId -> getReplicaNodeIds(groupId).stream())
        .distinct()
        .filter(peerId -> peerId != nodeId)
        .map(this::getNode)
        .toList();
  }

  @Override
  public boolean canShareGroups(Node node, int peerId) {
    return node instanceof NodeConfig config
        && findNode(peerId).filter(peer -> peer.role() == config.role()).isPresent();
  }

  @Override
  public String getGroupName(int groupId) {
    return GroupNames.getDirectoryName(groupId);
  }

  /**
   * Returns whether {@code service} carries orders, their log entries or the shards' heartbeats.
   */
  public boolean isOnOrderPath(Endpoint.Service service) {
    return switch (service.serviceId()) {
      case ServiceId.SHARD, ServiceId.RAFT_ENTRIES, ServiceId.RAFT_CONTROL ->
          findNode(service.nodeId()).filter(node -> node.role() == Role.MATCHING).isPresent();
      default -> false;
    };
  }
}
