package com.rivanne.deployment.planning;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.ZoneRule;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The size of a new cluster.
 *
 * @param zoneCount each role's nodes take the zones in turn; 0 for a cluster without zones
 */
public record ClusterPlan(
    int shardCount,
    int matchingNodeCount,
    int gatewayCount,
    int firmCount,
    List<InstrumentConfig> instruments,
    int zoneCount) {
  private static final int LEDGER_NODE_COUNT = 5;

  /** Gives each matching node a zone, unless one gateway is a single point of failure anyway. */
  public ClusterPlan(
      int shardCount,
      int matchingNodeCount,
      int gatewayCount,
      int firmCount,
      List<InstrumentConfig> instruments) {
    this(
        shardCount,
        matchingNodeCount,
        gatewayCount,
        firmCount,
        instruments,
        gatewayCount > 1 ? matchingNodeCount : 0);
  }

  /** Returns the name of a local cluster's zone, whose {@code number} counts from 1. */
  public static String formatZoneName(int number) {
    return "zone-" + number;
  }

  public ClusterPlan withZoneCount(int count) {
    return new ClusterPlan(
        shardCount, matchingNodeCount, gatewayCount, firmCount, instruments, count);
  }

  /** Names the nodes, sizes them to {@code machine} and gives them free loopback ports. */
  public Deployment createDeployment(Machine machine) {
    int replicasPerNode =
        Math.ceilDiv(shardCount * ShardPlacement.REPLICA_COUNT, matchingNodeCount);
    int matchingLoopCount =
        Math.min(replicasPerNode, machine.getEventLoopCount(Role.MATCHING, matchingNodeCount));
    List<NodeConfig> nodes = new ArrayList<>();
    addNodes(nodes, Role.MATCHING, matchingNodeCount, matchingLoopCount);
    addNodes(nodes, Role.LEDGER, LEDGER_NODE_COUNT, 1);
    // Each loop of a gateway pings every matching node.
    int gatewayLoopCount =
        machine.isOversubscribed(matchingNodeCount)
            ? 1
            : machine.getEventLoopCount(Role.GATEWAY, gatewayCount);
    addNodes(nodes, Role.GATEWAY, gatewayCount, gatewayLoopCount);

    PortAllocator ports = new PortAllocator();
    List<NodeAddresses> addresses = new ArrayList<>();
    Map<Role, Integer> countsByRole = new EnumMap<>(Role.class);
    for (NodeConfig node : nodes) {
      int indexInRole = countsByRole.merge(node.role(), 1, Integer::sum) - 1;
      String zone = zoneCount == 0 ? null : formatZoneName(1 + indexInRole % zoneCount);
      addresses.add(ports.allocateAddresses(node.role()).withLabels(zone, null));
    }
    ClusterConfig config =
        new ClusterConfig(
            UUID.randomUUID(),
            nodes,
            ShardPlacement.assignReplicas(shardCount, matchingNodeCount, matchingLoopCount),
            instruments,
            firmCount,
            machine.getElectionTimeoutMs(nodes.size()));
    Deployment deployment = new Deployment(config, addresses);
    ZoneRule.checkDeployment(deployment);
    return deployment;
  }

  private static void addNodes(List<NodeConfig> nodes, Role role, int nodeCount, int loopCount) {
    for (int number = 1; number <= nodeCount; number++) {
      String name = role.getLabel() + "-" + number;
      nodes.add(new NodeConfig(nodes.size(), name, role, loopCount));
    }
  }
}
