package com.rivanne.replicationapi;

import com.rivanne.transport.Endpoint;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** One immutable revision of a cluster's nodes, and of the placement of Raft groups on them. */
public interface Topology {
  /** A process that may hold replicas. */
  interface Node {
    int id();

    String name();

    int eventLoopCount();

    /** Returns the event loop on which this node's replica of {@code groupId} starts. */
    int getInitialLoopIndex(int groupId);
  }

  UUID clusterId();

  /** Returns 0 for a new cluster, and a higher value after each change of nodes or placement. */
  int revision();

  int electionTimeoutMs();

  List<? extends Node> nodes();

  /** Throws if {@link #findNode} returns nothing. */
  Node getNode(int nodeId);

  /** Returns nothing for a node that was removed, or added in a later revision. */
  Optional<? extends Node> findNode(int nodeId);

  /** Returns the other nodes that share a group with {@code nodeId}. */
  List<? extends Node> getPeers(int nodeId);

  /**
   * Returns whether {@code peerId} exists and may hold replicas of the groups of {@code node},
   * which may come from an earlier revision.
   */
  boolean canShareGroups(Node node, int peerId);

  /** Returns the exclusive bound on the IDs of the groups whose replicas can move. */
  int getMovableGroupCount();

  /** Returns the name of the group's directory, which log messages use too. It never changes. */
  String getGroupName(int groupId);

  /** Returns the groups that have a replica on {@code nodeId}, in ascending order. */
  List<Integer> getGroupIds(int nodeId);

  /** Returns the node IDs of the replicas of {@code groupId}, the preferred leader first. */
  List<Integer> getReplicaNodeIds(int groupId);

  /**
   * Returns {@code serviceId} on the loop where a node's replica of {@code groupId} starts. That
   * loop forwards requests once the replica has moved.
   */
  default Endpoint.Service getEndpoint(int nodeId, int groupId, int serviceId) {
    int loopIndex = findNode(nodeId).map(node -> node.getInitialLoopIndex(groupId)).orElse(0);
    return new Endpoint.Service(nodeId, loopIndex, serviceId);
  }
}
