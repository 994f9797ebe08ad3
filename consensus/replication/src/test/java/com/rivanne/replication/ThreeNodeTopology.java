package com.rivanne.replication;

import com.rivanne.replicationapi.Topology;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Three nodes with {@code loopCount} event loops each, and {@code groupCount} groups on {@code
 * replicaNodeIds}.
 */
record ThreeNodeTopology(int groupCount, int loopCount, int revision, List<Integer> replicaNodeIds)
    implements Topology {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  ThreeNodeTopology(int groupCount, int loopCount) {
    this(groupCount, loopCount, 0, NODE_IDS);
  }

  ThreeNodeTopology withReplicaNodeIds(List<Integer> nodeIds) {
    return new ThreeNodeTopology(groupCount, loopCount, revision + 1, nodeIds);
  }

  private record TestNode(int id, String name, int eventLoopCount) implements Node {
    @Override
    public int getInitialLoopIndex(int groupId) {
      return groupId % eventLoopCount;
    }
  }

  @Override
  public UUID clusterId() {
    return new UUID(1, 2);
  }

  @Override
  public int electionTimeoutMs() {
    return 200;
  }

  @Override
  public List<Node> nodes() {
    return NODE_IDS.stream().map(this::getNode).toList();
  }

  @Override
  public Node getNode(int nodeId) {
    return findNode(nodeId).orElseThrow();
  }

  @Override
  public Optional<Node> findNode(int nodeId) {
    return NODE_IDS.contains(nodeId)
        ? Optional.of(new TestNode(nodeId, "m" + nodeId, loopCount))
        : Optional.empty();
  }

  @Override
  public List<Node> getPeers(int nodeId) {
    return NODE_IDS.stream().filter(peerId -> peerId != nodeId).map(this::getNode).toList();
  }

  @Override
  public boolean canShareGroups(Node node, int peerId) {
    return NODE_IDS.contains(peerId);
  }

  @Override
  public int getMovableGroupCount() {
    return groupCount;
  }

  @Override
  public String getGroupName(int groupId) {
    return "shard-" + groupId;
  }

  @Override
  public List<Integer> getGroupIds(int nodeId) {
    return IntStream.range(0, replicaNodeIds.contains(nodeId) ? groupCount : 0).boxed().toList();
  }

  @Override
  public List<Integer> getReplicaNodeIds(int groupId) {
    return replicaNodeIds;
  }
}
