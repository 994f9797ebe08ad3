package com.rivanne.simulation;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.operator.OperatorSession;
import com.rivanne.protocol.FirmSet;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The nodes and client hosts of a small cluster with a seeded topology. */
final class SimulatedCluster {
  static final String TOKEN = "simulation";
  static final Credential CREDENTIAL =
      Credential.forToken("all firms", TOKEN, FirmSet.ofRange(1, ClusterConfig.MAX_FIRM_COUNT));
  static final long TICK_SIZE = 100;
  private static final int SHARD_REPLICA_COUNT = 3;
  private static final int LEDGER_NODE_COUNT = 5;
  private static final int GATEWAY_COUNT = 2;

  private final Simulator simulator;
  private final RunContext run;
  private final List<SimulatedNode> nodes;
  private final List<SimulatedHost> clientHosts = new ArrayList<>();

  private ClusterConfig config;

  SimulatedCluster(RunContext run) {
    this(run, /* maxMatchingLoopCount= */ 2);
  }

  SimulatedCluster(RunContext run, int maxMatchingLoopCount) {
    this.run = run;
    simulator = run.simulator();
    Choices choices = run.createChoices();
    simulator.getNetwork().setSocketBufferBytes(choices.pickOne(List.of(1 << 10, 256 << 10)));
    config = drawConfig(choices, maxMatchingLoopCount);
    nodes =
        config.nodes().stream()
            .map(node -> new SimulatedNode(run, config, node))
            .collect(Collectors.toCollection(ArrayList::new));
  }

  ClusterConfig getConfig() {
    return config;
  }

  /** Starts a matching node without replicas, of which no other node knows yet. */
  void addMatchingNode(int loopCount) {
    var added = new NodeConfig(nodes.size(), "matching-" + nodes.size(), Role.MATCHING, loopCount);
    List<NodeConfig> allNodes = Stream.concat(config.nodes().stream(), Stream.of(added)).toList();
    config = config.withTopology(config.revision() + 1, allNodes, config.shardReplicas());
    nodes.add(new SimulatedNode(run, config, added));
    nodes.getLast().restartProcess();
  }

  /** Changes only the operator's configuration. */
  void placeShard(int shard, List<Integer> nodeIds) {
    List<List<Integer>> shardReplicas = new ArrayList<>(config.shardReplicas());
    shardReplicas.set(shard, nodeIds);
    config = config.withTopology(config.revision() + 1, config.nodes(), shardReplicas);
  }

  /** Changes only the operator's configuration. The node's peers refuse it once they have that. */
  void removeNode(int nodeId) {
    List<NodeConfig> remaining =
        config.nodes().stream().filter(node -> node.id() != nodeId).toList();
    config = config.withTopology(config.revision() + 1, remaining, config.shardReplicas());
  }

  /** Extends {@link #getConfig}. Nodes keep their configuration, and must learn from the logs. */
  void addListing(Listing listing) {
    config = listing.extendConfig(config);
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  List<SimulatedNode> getNodes(Role role) {
    return nodes.stream().filter(node -> node.getRole() == role).toList();
  }

  /**
   * Returns the nodes in the zone of {@code member}. Each matching node has a zone of its own, and
   * the nodes of the other roles take the first three zones in turn.
   */
  List<SimulatedNode> listZoneNodes(SimulatedNode member) {
    return nodes.stream().filter(node -> getZoneIndex(node) == getZoneIndex(member)).toList();
  }

  private int getZoneIndex(SimulatedNode node) {
    int indexInRole = getNodes(node.getRole()).indexOf(node);
    return node.getRole() == Role.MATCHING ? indexInRole : indexInRole % SHARD_REPLICA_COUNT;
  }

  List<Endpoint.ClientPort> getClientPorts() {
    return getNodes(Role.GATEWAY).stream()
        .map(node -> simulator.getClientPort(node.getId()))
        .toList();
  }

  List<SimulatedHost> getClientHosts() {
    return clientHosts;
  }

  SimulatedHost startClientHost() {
    clientHosts.add(simulator.startClient(1));
    return clientHosts.getLast();
  }

  /** Returns the highest epoch that any ledger replica has ever applied. */
  long getSettledEpoch() {
    return sampleHighestEpoch(Role.LEDGER);
  }

  /** Returns an upper bound on the epoch of every event so far. */
  long getHighestOpenEpoch() {
    return sampleHighestEpoch(Role.MATCHING);
  }

  private long sampleHighestEpoch(Role role) {
    return getNodes(role).stream().mapToLong(SimulatedNode::sampleHighestEpoch).max().orElseThrow();
  }

  /** Returns the flipped bytes of which no replica has an intact copy any more. */
  List<BitFlip> findLostBytes() {
    return nodes.stream()
        .flatMap(node -> node.getBitFlips().stream())
        .filter(flip -> flip.hasDestroyedLastCopy(this))
        .toList();
  }

  /** Returns whether each group keeps an intact majority if {@code node} loses data now. */
  boolean toleratesDataLoss(SimulatedNode node) {
    // Any two matching nodes may come to share a shard.
    if (node.getRole() == Role.MATCHING && config.revision() > 0) {
      return getNodes(Role.MATCHING).stream()
          .allMatch(
              other -> other.equals(node) || (hasAllVotingReplicas(other) && other.isIntact()));
    }
    for (int groupId : config.getGroupIds(node.getId())) {
      List<Integer> memberIds = config.getReplicaNodeIds(groupId);
      long intactCount =
          memberIds.stream().filter(id -> id != node.getId() && nodes.get(id).isIntact()).count();
      if (intactCount <= memberIds.size() / 2) {
        return false;
      }
    }
    return true;
  }

  /** A wiped node starts without a shard that is moving away, although its vote may still count. */
  private boolean hasAllVotingReplicas(SimulatedNode node) {
    List<Integer> groupIds = node.getLatestGroups().stream().map(GroupStatus::groupId).toList();
    return nodes.stream()
        .flatMap(other -> other.getLatestGroups().stream())
        .filter(group -> group.voterIds().contains(node.getId()))
        .allMatch(group -> groupIds.contains(group.groupId()));
  }

  /** Instrument {@code i} is on shard {@code i % shardCount}. */
  private static ClusterConfig drawConfig(Choices choices, int maxMatchingLoopCount) {
    int matchingNodeCount = choices.drawInt(SHARD_REPLICA_COUNT, 4);
    int shardCount = choices.drawInt(1, 4);
    List<NodeConfig> nodes = new ArrayList<>();
    addNodes(nodes, Role.MATCHING, matchingNodeCount, maxMatchingLoopCount, choices);
    addNodes(nodes, Role.LEDGER, LEDGER_NODE_COUNT, 1, choices);
    addNodes(nodes, Role.GATEWAY, GATEWAY_COUNT, 2, choices);
    List<List<Integer>> shardReplicas = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      shardReplicas.add(
          IntStream.range(shard, shard + SHARD_REPLICA_COUNT)
              .mapToObj(index -> index % matchingNodeCount)
              .toList());
    }
    List<InstrumentConfig> instruments =
        IntStream.range(0, shardCount + choices.drawInt(0, 2))
            .mapToObj(id -> new InstrumentConfig(id, "SIM" + id, TICK_SIZE, id % shardCount))
            .toList();
    int firmCount = choices.drawInt(2, 12);
    int electionTimeoutMs = choices.pickOne(List.of(150, 300, 500));
    return new ClusterConfig(
        new UUID(0, 1), nodes, shardReplicas, instruments, firmCount, electionTimeoutMs);
  }

  private static void addNodes(
      List<NodeConfig> nodes, Role role, int count, int maxLoopCount, Choices choices) {
    for (int index = 0; index < count; index++) {
      String name = role.getLabel() + "-" + nodes.size();
      nodes.add(new NodeConfig(nodes.size(), name, role, choices.drawInt(1, maxLoopCount)));
    }
  }

  /** Returns the session of an operator on a new host. */
  OperatorSession openOperatorSession() {
    return new OperatorSession(this::getConfig, startClientHost().getEventLoop(0));
  }
}
