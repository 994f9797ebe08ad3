package com.rivanne.orchestration.temporary;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.NodeAddresses;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Partitions a local cluster without privileges, through one loopback proxy for each ordered pair
 * of nodes. A partition is silent: neither side sees a connection close. Clients and the operator
 * dial nodes directly, so they reach both sides. Thread-safe.
 */
public final class ProxyNetwork {
  private final Deployment deployment;
  private final Map<Direction, TrafficGate> gates = new HashMap<>();
  private final List<LinkProxy> proxies = new ArrayList<>();

  ProxyNetwork(Deployment deployment) {
    this.deployment = deployment;
  }

  /** Blocks what {@code senders} send to {@code receivers}, in addition to earlier blocks. */
  public synchronized void blockTraffic(
      Collection<NodeConfig> senders, Collection<NodeConfig> receivers) {
    for (NodeConfig sender : senders) {
      receivers.forEach(receiver -> getGate(sender, receiver).setBlocked(true));
    }
  }

  /** Blocks both directions between two sets of nodes. */
  public synchronized void partitionNodes(
      Collection<NodeConfig> firstSide, Collection<NodeConfig> secondSide) {
    blockTraffic(firstSide, secondSide);
    blockTraffic(secondSide, firstSide);
  }

  /** Blocks both directions between {@code nodes} and all other nodes. */
  public void isolateNodes(Collection<NodeConfig> nodes) {
    partitionNodes(
        nodes, deployment.config().nodes().stream().filter(node -> !nodes.contains(node)).toList());
  }

  /** Returns whether a block has stopped anything that a sender sent to a receiver. */
  public synchronized boolean isWithholdingTraffic(
      Collection<NodeConfig> senders, Collection<NodeConfig> receivers) {
    return senders.stream()
        .flatMap(sender -> receivers.stream().map(receiver -> getGate(sender, receiver)))
        .anyMatch(TrafficGate::isWithholding);
  }

  /** Loses 5% of what {@code node} exchanges with other nodes, until {@link #healPartitions}. */
  public synchronized void losePackets(NodeConfig node) {
    for (NodeConfig peer : deployment.config().nodes()) {
      getGate(node, peer).setLossy(true);
      getGate(peer, node).setLossy(true);
    }
  }

  public synchronized void healPartitions() {
    gates.values().forEach(gate -> gate.setLossy(false));
    gates.values().forEach(gate -> gate.setBlocked(false));
  }

  /** Starts the proxies of {@code dialer}, and returns a deployment that advertises them. */
  synchronized Deployment startProxies(NodeConfig dialer) throws IOException {
    List<NodeAddresses> addresses = new ArrayList<>(deployment.addresses());
    for (NodeConfig peer : deployment.config().nodes()) {
      if (!peer.equals(dialer)) {
        NodeAddresses direct = deployment.getAddresses(peer);
        LinkProxy proxy =
            new LinkProxy(direct.nodePort().listen(), getGate(dialer, peer), getGate(peer, dialer));
        proxies.add(proxy);
        var port = new NodeAddresses.Port(proxy.getAddress(), direct.nodePort().listen());
        addresses.set(peer.id(), direct.withNodePort(port));
      }
    }
    return new Deployment(
        deployment.config(), addresses, deployment.storage(), deployment.currency());
  }

  synchronized void closeProxies() throws IOException {
    for (LinkProxy proxy : proxies) {
      proxy.close();
    }
  }

  private TrafficGate getGate(NodeConfig sender, NodeConfig receiver) {
    return gates.computeIfAbsent(new Direction(sender, receiver), _ -> new TrafficGate());
  }

  private record Direction(NodeConfig sender, NodeConfig receiver) {}
}
