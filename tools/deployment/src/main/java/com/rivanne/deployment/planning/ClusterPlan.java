package com.rivanne.deployment.planning;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.NodeAddresses;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The size of a new cluster. */
public record ClusterPlan(
    int shardCount,
    int matchingNodeCount,
    int gatewayCount,
    int firmCount,
    List<InstrumentConfig> instruments) {
  private static final int LEDGER_NODE_COUNT = 5;

  /** Names the nodes, sizes them to {@code machine} and gives them free loopback ports. */
  public Deployment createDeployment(Machine machine) {
    int replicasPerNode =
        Math.ceilDiv(shardCount * ShardPlacement.REPLICA_COUNT, matchingNodeCount);
    int matchingLoopCount =
        Math.min(replicasPerNode, machine.getEventLoopCount(Role.MATCHING, matchingNodeCount));
    List<NodeConfig> nodes = new ArrayList<>();
    addNodes(nodes, Role.MATCHING, matchingNodeCount, matchingLoopCount);
    addNodes(nodes, Role.LEDGER, LEDGER_NODE_COUNT, 1);
    addNodes(
        nodes, Role.GATEWAY, gatewayCount, machine.getEventLoopCount(Role.GATEWAY, gatewayCount));

    PortAllocator ports = new PortAllocator();
    List<NodeAddresses> addresses = new ArrayList<>();
    for (NodeConfig node : nodes) {
      addresses.add(ports.allocateAddresses(node.role()));
    }
    ClusterConfig config =
        new ClusterConfig(
            UUID.randomUUID(),
            nodes,
            ShardPlacement.assignReplicas(shardCount, matchingNodeCount, matchingLoopCount),
            instruments,
            firmCount,
            machine.getElectionTimeoutMs(nodes.size()));
    return new Deployment(config, addresses);
  }

  private static void addNodes(List<NodeConfig> nodes, Role role, int nodeCount, int loopCount) {
    for (int number = 1; number <= nodeCount; number++) {
      String name = role.getLabel() + "-" + number;
      nodes.add(new NodeConfig(nodes.size(), name, role, loopCount));
    }
  }
}
