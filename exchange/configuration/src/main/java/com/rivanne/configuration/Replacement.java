package com.rivanne.configuration;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.console.InputException;
import com.rivanne.console.input.TextFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The new address of a node, under an incarnation that supersedes its earlier processes.
 *
 * @param zone with {@code rack}, the new labels; if both are null, the node keeps its labels
 */
public record Replacement(
    int nodeId,
    int incarnation,
    int replacementId,
    NodeAddresses.Port port,
    @Nullable String zone,
    @Nullable String rack) {
  private static final int VERSION = 3;

  public Replacement(int nodeId, int incarnation, NodeAddresses.Port port) {
    this(nodeId, incarnation, 0, port);
  }

  public Replacement(int nodeId, int incarnation, int replacementId, NodeAddresses.Port port) {
    this(nodeId, incarnation, replacementId, port, null, null);
  }

  /** Returns the last replacement that {@code addresses} record. */
  public static Replacement fromAddresses(int nodeId, NodeAddresses addresses) {
    return new Replacement(
        nodeId,
        addresses.incarnation(),
        addresses.replacementId(),
        addresses.nodePort(),
        addresses.zone(),
        addresses.rack());
  }

  public static Replacement readFrom(ByteReader reader) {
    FormatVersions.checkVersion(reader, VERSION, "replacement protocol");
    try {
      return new Replacement(
          reader.readVarInt(),
          reader.readVarInt(),
          reader.readVarInt(),
          new NodeAddresses.Port(
              Address.parse(reader.readString()), Address.parse(reader.readString())),
          readLabel(reader),
          readLabel(reader));
    } catch (InputException exception) {
      throw new MalformedDataException("invalid replacement: " + exception.getMessage());
    }
  }

  private static @Nullable String readLabel(ByteReader reader) {
    String text = reader.readString();
    return text.isEmpty() ? null : FailureDomains.parseLabel(text);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte(VERSION);
    writer.writeVarInt(nodeId);
    writer.writeVarInt(incarnation);
    writer.writeVarInt(replacementId);
    writer.writeString(port.advertised().toString());
    writer.writeString(port.listen().toString());
    writer.writeString(Objects.requireNonNullElse(zone, ""));
    writer.writeString(Objects.requireNonNullElse(rack, ""));
  }

  /**
   * Returns whether {@code deployment} has a later replacement of the node, or a different one with
   * this incarnation.
   */
  public boolean conflictsWith(Deployment deployment) {
    NodeAddresses current = getCurrentAddresses(deployment.addresses());
    return current.incarnation() > incarnation
        || (current.incarnation() == incarnation && current.replacementId() != replacementId);
  }

  /** Durably edits {@code cluster.toml}, unless it has this replacement. Other lines are kept. */
  public void applyTo(ClusterDirectory directory) throws IOException {
    try (var _ = directory.lockFiles()) {
      Deployment stored = ClusterFileReader.readDeployment(directory);
      List<NodeAddresses> nodes = new ArrayList<>(stored.addresses());
      NodeAddresses current = getCurrentAddresses(nodes);
      if (current.incarnation() != incarnation
          || current.replacementId() != replacementId
          || !current.nodePort().equals(port)) {
        checkAgainst(nodes);
        replaceAddresses(nodes);
        ClusterFileEdits.writeVerifiedText(
            directory,
            editText(TextFiles.readText(directory.getConfigFile()), nodes),
            new Deployment(stored.config(), nodes, stored.storage(), stored.currency()),
            "the addresses and incarnation of " + stored.config().getNodeName(nodeId));
      }
    }
  }

  /** Changes the node's element of {@code nodes}, without any check. */
  void replaceAddresses(List<NodeAddresses> nodes) {
    NodeAddresses current = getCurrentAddresses(nodes);
    var replaced =
        new NodeAddresses(
            port,
            current.clientPort(),
            moveMetricsPort(nodes),
            incarnation,
            replacementId,
            current.zone(),
            current.rack());
    nodes.set(nodeId, zone == null && rack == null ? replaced : replaced.withLabels(zone, rack));
  }

  private NodeAddresses getCurrentAddresses(List<NodeAddresses> nodes) {
    if (nodeId < 0 || nodeId >= nodes.size()) {
      throw new InputException("cluster.toml has no node with ID " + nodeId);
    }
    return nodes.get(nodeId);
  }

  /** Throws {@link InputException} if the incarnation is outdated or the address is in use. */
  public void checkAgainst(List<NodeAddresses> nodes) {
    NodeAddresses current = nodes.get(nodeId);
    if (current.incarnation() >= incarnation) {
      throw new InputException(
          "cluster.toml already has incarnation %d at %s"
              .formatted(current.incarnation(), current.nodePort().advertised()));
    }
    boolean isAddressTaken =
        nodes.stream()
            .filter(node -> !node.equals(current))
            .flatMap(node -> node.listPorts().stream())
            .anyMatch(other -> other.advertised().equals(port.advertised()));
    if (isAddressTaken) {
      throw new InputException("another node has the address " + port.advertised());
    }
  }

  /** A metrics port on the node's old host follows it to the new one, unless that port is taken. */
  private Map<Listener, NodeAddresses.Port> moveMetricsPort(List<NodeAddresses> nodes) {
    NodeAddresses current = nodes.get(nodeId);
    NodeAddresses.Port metrics = current.listeners().get(Listener.METRICS);
    if (metrics == null
        || !metrics.advertised().host().equals(current.nodePort().advertised().host())) {
      return current.listeners();
    }
    Address moved = new Address(port.advertised().host(), metrics.advertised().port());
    boolean isTaken =
        Stream.concat(Stream.of(port), nodes.stream().flatMap(node -> node.listPorts().stream()))
            .anyMatch(other -> other.advertised().equals(moved));
    Map<Listener, NodeAddresses.Port> listeners = new HashMap<>(current.listeners());
    if (!isTaken) {
      Address listen = metrics.listen().equals(metrics.advertised()) ? moved : metrics.listen();
      listeners.put(Listener.METRICS, new NodeAddresses.Port(moved, listen));
    }
    return listeners;
  }

  String editText(String text, List<NodeAddresses> nodes) {
    // The first section precedes the first node.
    String[] sections = TopologyEditor.NODE_HEADER.split(text, -1);
    if (sections.length != nodes.size() + 1) {
      throw new InputException("cluster.toml must have a [[nodes]] table for each node");
    }
    String section = sections[nodeId + 1];
    section = ClusterFileEdits.removeKey(section, "listen_address");
    section = ClusterFileEdits.removeKey(section, "incarnation");
    section = ClusterFileEdits.removeKey(section, "replacement_id");
    if (replacementId > 0) {
      section =
          ClusterFileEdits.insertLineAfter(section, "address", "replacement_id = " + replacementId);
    }
    section = ClusterFileEdits.replaceValue(section, "address", quoteAddress(port.advertised()));
    section = ClusterFileEdits.insertLineAfter(section, "address", "incarnation = " + incarnation);
    if (!port.listen().equals(port.advertised())) {
      section =
          ClusterFileEdits.insertLineAfter(
              section, "address", "listen_address = " + quoteAddress(port.listen()));
    }
    NodeAddresses.Port metrics = nodes.get(nodeId).listeners().get(Listener.METRICS);
    if (metrics != null) {
      section =
          ClusterFileEdits.replaceValue(
              section, "metrics_address", quoteAddress(metrics.advertised()));
      section =
          ClusterFileEdits.replaceValue(
              section, "metrics_listen_address", quoteAddress(metrics.listen()));
    }
    sections[nodeId + 1] = ClusterFileEdits.setLabels(section, nodes.get(nodeId));
    return String.join("", sections);
  }

  private static String quoteAddress(Address address) {
    return "\"" + address + "\"";
  }
}
