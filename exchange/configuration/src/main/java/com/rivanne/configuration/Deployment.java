package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.console.InputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The content of {@code cluster.toml}.
 *
 * @param addresses indexed by node ID
 * @param currency the ISO 4217 code of the venue's cash
 */
public record Deployment(
    ClusterConfig config, List<NodeAddresses> addresses, StorageOptions storage, String currency) {
  public static final String DEFAULT_CURRENCY = "USD";

  public Deployment(ClusterConfig config, List<NodeAddresses> addresses) {
    this(config, addresses, StorageOptions.DEFAULT, DEFAULT_CURRENCY);
  }

  public NodeAddresses getAddresses(NodeConfig node) {
    return addresses.get(node.id());
  }

  /** Returns the node's zone and rack as in {@code east/r1}, or its name if it has neither. */
  public String getFailureDomain(NodeConfig node) {
    String domain =
        Stream.of(getAddresses(node).zone(), getAddresses(node).rack())
            .filter(Objects::nonNull)
            .collect(Collectors.joining("/"));
    return domain.isEmpty() ? node.name() : domain;
  }

  /** Returns the node's zone, or its name if it has none. */
  public String getZone(NodeConfig node) {
    return Objects.requireNonNullElse(getAddresses(node).zone(), node.name());
  }

  /** Returns the distinct zone labels in the order of the nodes. */
  public List<String> listZones() {
    return config.nodes().stream()
        .flatMap(node -> Stream.ofNullable(getAddresses(node).zone()))
        .distinct()
        .toList();
  }

  /** Returns the nodes for which {@link #getZone} returns {@code zone}. */
  public List<NodeConfig> listZoneNodes(String zone) {
    return config.nodes().stream().filter(node -> getZone(node).equals(zone)).toList();
  }

  public Deployment withAddresses(NodeConfig node, NodeAddresses nodeAddresses) {
    List<NodeAddresses> changed = new ArrayList<>(addresses);
    changed.set(node.id(), nodeAddresses);
    return new Deployment(config, changed, storage, currency);
  }

  /**
   * Returns whether the event loops of two nodes share the order path's sockets. On one host,
   * packets are cheaper than the handoff between threads; see
   * journal/decisions/performance/shared-links.md.
   */
  public boolean usesSharedLinks() {
    return config.nodes().stream()
            .map(node -> getAddresses(node).nodePort().advertised().host())
            .distinct()
            .count()
        > 1;
  }

  public Deployment withConfig(ClusterConfig newConfig) {
    return new Deployment(newConfig, addresses, storage, currency);
  }

  public Deployment withoutNodes(List<NodeConfig> removedNodes) {
    List<NodeConfig> nodes =
        config.nodes().stream().filter(node -> !removedNodes.contains(node)).toList();
    return withConfig(config.withTopology(config.revision(), nodes, config.shardReplicas()));
  }

  public List<String> getNodeNames() {
    return config.nodes().stream().map(NodeConfig::name).toList();
  }

  public NodeConfig getNode(String name) {
    int index = getNodeNames().indexOf(name);
    if (index < 0) {
      throw new InputException(
          "no node is named '" + name + "'; the nodes are " + String.join(", ", getNodeNames()));
    }
    return config.nodes().get(index);
  }

  /** Returns the nodes in {@code names}, or all nodes if it is empty. */
  public List<NodeConfig> selectNodes(List<String> names) {
    return names.isEmpty() ? config.nodes() : names.stream().distinct().map(this::getNode).toList();
  }

  /** Returns the nodes in {@code names}, which must be local, or all local nodes if it is empty. */
  public List<NodeConfig> selectLocalNodes(List<String> names) {
    if (names.isEmpty()) {
      return addLocalNodes(List.of());
    }
    List<NodeConfig> nodes = selectNodes(names);
    for (NodeConfig node : nodes) {
      if (!getAddresses(node).mayBeLocal()) {
        throw new InputException(
            "the address of %s, %s, is not on this machine"
                .formatted(node.name(), getAddresses(node).nodePort().advertised()));
      }
    }
    return nodes;
  }

  /** Returns {@code nodes} and the local nodes, in the order of the configuration. */
  public List<NodeConfig> addLocalNodes(List<NodeConfig> nodes) {
    return config.nodes().stream()
        .filter(node -> nodes.contains(node) || getAddresses(node).isLocal())
        .toList();
  }

  /** Returns a copy with other node IDs for each shard's replicas, the preferred leader first. */
  public Deployment withShardReplicas(List<List<Integer>> shardReplicas) {
    return withConfig(config.withTopology(config.revision(), config.nodes(), shardReplicas));
  }

  /** Returns the advertised addresses of {@code listener}, separated by commas. */
  public String formatAddresses(Listener listener) {
    return addresses.stream()
        .flatMap(node -> Stream.ofNullable(node.listeners().get(listener)))
        .map(port -> port.advertised().toString())
        .collect(Collectors.joining(","));
  }

  /** Returns the addresses that clients dial. */
  public List<Address> getGatewayAddresses() {
    return addresses.stream()
        .flatMap(node -> Stream.ofNullable(node.clientPort()))
        .map(NodeAddresses.Port::advertised)
        .toList();
  }
}
