package com.rivanne.deployment.planning;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.NodeAddresses.Port;
import com.rivanne.configuration.ZoneRule;
import com.rivanne.console.InputException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Turns a host list into nodes, ports and a placement of replicas. */
public final class DeploymentPlanner {

  private final List<NodeConfig> nodes = new ArrayList<>();
  private final List<NodeAddresses> addresses = new ArrayList<>();

  private DeploymentPlanner() {}

  public static Deployment planDeployment(List<HostEntry> entries, VenuePlan venue) {
    int replicaCount = ShardPlacement.REPLICA_COUNT;
    int totalReplicaCount = replicaCount * venue.shardCount();
    List<HostEntry> matching = selectRole(entries, Role.MATCHING, replicaCount, totalReplicaCount);
    List<HostEntry> ledger = selectRole(entries, Role.LEDGER, 3, 7);
    List<HostEntry> gateways = selectRole(entries, Role.GATEWAY, 1, 256);
    DomainLayout matchingLayout = new DomainLayout(matching, replicaCount);
    checkLedgerRacks(ledger);

    DeploymentPlanner planner = new DeploymentPlanner();
    int replicasPerNode = Math.ceilDiv(totalReplicaCount, matching.size());
    matching.forEach(entry -> planner.addNode(entry, replicasPerNode));
    ledger.forEach(entry -> planner.addNode(entry, 1));
    gateways.forEach(entry -> planner.addNode(entry, NodeConfig.MAX_EVENT_LOOP_COUNT));
    ClusterConfig config =
        new ClusterConfig(
            UUID.randomUUID(),
            planner.nodes,
            planner.placeShards(venue.shardCount(), matchingLayout.interleaveDomains()),
            venue.instruments(),
            venue.firmCount(),
            Machine.ELECTION_TIMEOUT_MS);
    Deployment deployment = new Deployment(config, planner.addresses);
    // Fewer zones cannot hold a majority without one, so the racks are the failure domains.
    if (deployment.listZones().size() >= replicaCount) {
      ZoneRule.checkDeployment(deployment);
    }
    return deployment;
  }

  /** Ledger nodes without a rack may share a zone, if the zone rule limits their number. */
  private static void checkLedgerRacks(List<HostEntry> ledger) {
    long zoneCount =
        ledger.stream().map(HostEntry::zone).filter(zone -> !zone.isEmpty()).distinct().count();
    Map<String, HostEntry> entriesByRack = new HashMap<>();
    for (HostEntry entry : ledger) {
      HostEntry other = entriesByRack.put(entry.getRackPath(), entry);
      if (other != null && (!entry.rack().isEmpty() || zoneCount < ShardPlacement.REPLICA_COUNT)) {
        throw new InputException(
            "the ledger nodes on %s and %s are both in '%s', but each needs a zone or rack of its own"
                .formatted(other.address().host(), entry.address().host(), entry.getRackPath()));
      }
    }
  }

  private static List<HostEntry> selectRole(
      List<HostEntry> entries, Role role, int minCount, int maxCount) {
    List<HostEntry> selected = entries.stream().filter(entry -> entry.role() == role).toList();
    if (selected.size() < minCount || selected.size() > maxCount) {
      throw new InputException(
          "the host list must have %d to %d %s nodes, found %d"
              .formatted(minCount, maxCount, role.getLabel(), selected.size()));
    }
    return selected;
  }

  private void addNode(HostEntry entry, int maxLoopCount) {
    Role role = entry.role();
    long number = 1 + nodes.stream().filter(node -> node.role() == role).count();
    // The other cores serve the disk workers, the collector and the kernel's network stack.
    int loopCount =
        Math.clamp(
            entry.coreCount() * 2L / 3, 1, Math.min(maxLoopCount, NodeConfig.MAX_EVENT_LOOP_COUNT));
    nodes.add(new NodeConfig(nodes.size(), role.getLabel() + "-" + number, role, loopCount));

    Map<Listener, Port> listeners = new EnumMap<>(Listener.class);
    listeners.put(Listener.METRICS, createInternalPort(entry, 2));
    Port clientPort = null;
    if (role == Role.GATEWAY) {
      clientPort = createPortForFirms(entry, 1);
      listeners.put(Listener.HTTP, createPortForFirms(entry, 3));
      listeners.put(Listener.FIX, createPortForFirms(entry, 4));
    }
    addresses.add(
        new NodeAddresses(
            createInternalPort(entry, 0),
            clientPort,
            listeners,
            0,
            0,
            entry.zone().isEmpty() ? null : entry.zone(),
            entry.rack().isEmpty() ? null : entry.rack()));
  }

  /** Each shard takes neighbors in {@code nodeIdCycle}. */
  private List<List<Integer>> placeShards(int shardCount, List<Integer> nodeIdCycle) {
    return ShardPlacement.assignReplicas(
            shardCount, nodeIdCycle.size(), nodes.getFirst().eventLoopCount())
        .stream()
        .map(indexes -> indexes.stream().map(nodeIdCycle::get).toList())
        .toList();
  }

  private static Port createInternalPort(HostEntry entry, int portOffset) {
    Address address = new Address(entry.address().host(), entry.address().port() + portOffset);
    return new Port(address, address);
  }

  /** A client host may be a translated address, which the gateway cannot bind. */
  private static Port createPortForFirms(HostEntry entry, int portOffset) {
    int port = entry.address().port() + portOffset;
    return entry.clientHost() == null
        ? createInternalPort(entry, portOffset)
        : new Port(new Address(entry.clientHost(), port), new Address("0.0.0.0", port));
  }
}
