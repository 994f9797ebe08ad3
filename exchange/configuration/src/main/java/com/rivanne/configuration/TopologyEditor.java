package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.console.InputException;
import com.rivanne.console.input.TextFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Brings one machine's {@code cluster.toml} to a later revision. It changes the revision, the
 * shards, the labels, and the tables of added and removed nodes, and keeps all other lines.
 */
public final class TopologyEditor {
  /** Matches the empty string before each {@code [[nodes]]} header. */
  public static final Pattern NODE_HEADER = Pattern.compile("(?m)^(?=\\h*\\[\\[\\h*nodes\\h*]])");

  private static final Pattern REVISION_VALUE = Pattern.compile("(?m)^(\\h*revision\\h*=\\h*)\\S+");
  private static final Pattern SHARDS_ARRAY =
      Pattern.compile("(?ms)^\\h*shards\\h*=\\h*\\[.*?^\\h*]");

  private TopologyEditor() {}

  /** Durably stores the topology of {@code source}, unless the file has it or a later one. */
  public static void storeTopology(ClusterDirectory directory, Deployment source)
      throws IOException {
    // The many nodes that may share the file need not queue for its lock.
    if (hasTopology(ClusterFileReader.readDeployment(directory), source)) {
      return;
    }
    try (var _ = directory.lockFiles()) {
      Deployment stored = ClusterFileReader.readDeployment(directory);
      if (hasTopology(stored, source)) {
        return;
      }
      if (stored.config().revision() == source.config().revision()) {
        throw new InputException(
            "cluster.toml has another revision %d; run one command at a time"
                .formatted(stored.config().revision()));
      }
      DurableFiles.writeFile(directory.getConfigFile(), formatRevision(directory, source));
    }
  }

  /**
   * Durably stores the revision of {@code source} if it is later, and the later replacements of the
   * nodes that pass {@code nodeFilter}. That is one edit, because each change can take an address
   * that another has vacated.
   */
  public static void storeChanges(
      ClusterDirectory directory, Deployment source, Predicate<NodeConfig> nodeFilter)
      throws IOException {
    try (var _ = directory.lockFiles()) {
      String storedText = TextFiles.readText(directory.getConfigFile());
      Deployment stored = ClusterFileReader.parseDeployment(storedText, directory);
      boolean isLater = source.config().revision() > stored.config().revision();
      Deployment merged = isLater ? mergeTopology(stored, source) : stored;
      String text = isLater ? editText(storedText, stored, merged) : storedText;
      List<NodeAddresses> addresses = new ArrayList<>(merged.addresses());
      for (Replacement replacement : listLaterReplacements(merged, source, nodeFilter)) {
        replacement.replaceAddresses(addresses);
        text = replacement.editText(text, addresses);
      }
      Deployment edited = ClusterFileReader.parseDeployment(text, directory);
      if (!listLaterReplacements(edited, source, nodeFilter).isEmpty()) {
        throw new InputException(
            "cannot edit the addresses in %s; write each as KEY = VALUE on one line"
                .formatted(directory.getConfigFile()));
      }
      if (!text.equals(storedText)) {
        DurableFiles.writeFile(directory.getConfigFile(), text);
      }
    }
  }

  /** Returns the replacements that {@code local} lacks, of the nodes that pass the filter. */
  public static List<Replacement> listLaterReplacements(
      Deployment local, Deployment source, Predicate<NodeConfig> nodeFilter) {
    return local.config().nodes().stream()
        .filter(node -> source.config().findNode(node.id()).isPresent())
        .filter(
            node ->
                source.getAddresses(node).incarnation() > local.getAddresses(node).incarnation())
        .filter(nodeFilter)
        .map(node -> Replacement.fromAddresses(node.id(), source.getAddresses(node)))
        .toList();
  }

  /**
   * Durably appends the gateways that follow the file's last node in {@code source}. They raise no
   * revision.
   */
  public static void storeAppendedGateways(ClusterDirectory directory, Deployment source)
      throws IOException {
    try (var _ = directory.lockFiles()) {
      Deployment stored = ClusterFileReader.readDeployment(directory);
      List<NodeConfig> appendedNodes = listAppendedNodes(source, stored);
      if (!appendedNodes.isEmpty()
          && source.config().revision() == stored.config().revision()
          && appendedNodes.stream().allMatch(node -> node.role() == Role.GATEWAY)) {
        String text =
            TextFiles.readText(directory.getConfigFile())
                + appendedNodes.stream()
                    .map(node -> "\n" + ClusterFileWriter.formatNode(source, node.id()))
                    .collect(Collectors.joining());
        var _ = ClusterFileReader.parseDeployment(text, directory);
        DurableFiles.writeFile(directory.getConfigFile(), text);
      }
    }
  }

  /** Returns the validated text of {@code cluster.toml} with the topology of {@code source}. */
  public static String formatRevision(ClusterDirectory directory, Deployment source)
      throws IOException {
    String storedText = TextFiles.readText(directory.getConfigFile());
    Deployment stored = ClusterFileReader.parseDeployment(storedText, directory);
    String text = editText(storedText, stored, mergeTopology(stored, source));
    var _ = ClusterFileReader.parseDeployment(text, directory);
    return text;
  }

  /**
   * Returns {@code local} with the revision, the shards, the labels and the set of nodes of {@code
   * source}.
   */
  static Deployment mergeTopology(Deployment local, Deployment source) {
    List<NodeConfig> nodes = new ArrayList<>();
    int idCount = Math.max(local.addresses().size(), source.addresses().size());
    List<NodeAddresses> addresses =
        new ArrayList<>(Collections.nCopies(idCount, NodeAddresses.REMOVED));
    for (NodeConfig node : source.config().nodes()) {
      Deployment origin = node.id() < local.addresses().size() ? local : source;
      if (!origin.config().getNodeName(node.id()).equals(node.name())) {
        throw new InputException(
            "node %d of cluster.toml is not %s".formatted(node.id(), node.name()));
      }
      nodes.add(origin.config().getNode(node.id()));
      NodeAddresses kept = origin.getAddresses(node);
      NodeAddresses listed = source.getAddresses(node);
      // The labels of a replacement that source has missed are the later ones.
      addresses.set(
          node.id(),
          kept.incarnation() > listed.incarnation()
              ? kept
              : kept.withLabels(listed.zone(), listed.rack()));
    }
    // A removed node keeps its table, so source has never known these.
    for (NodeConfig node : listAppendedNodes(local, source)) {
      if (node.role() == Role.GATEWAY) {
        nodes.add(node);
        addresses.set(node.id(), local.getAddresses(node));
      }
    }
    ClusterConfig config =
        local
            .config()
            .withTopology(source.config().revision(), nodes, source.config().shardReplicas());
    return new Deployment(config, addresses, local.storage(), local.currency());
  }

  private static List<NodeConfig> listAppendedNodes(Deployment longer, Deployment shorter) {
    return longer.config().nodes().stream()
        .filter(node -> node.id() >= shorter.addresses().size())
        .toList();
  }

  private static boolean hasTopology(Deployment stored, Deployment source) {
    return stored.config().revision() > source.config().revision()
        || mergeTopology(stored, source).config().equals(stored.config());
  }

  private static String editText(String text, Deployment stored, Deployment merged) {
    // The first section precedes the first node.
    List<String> sections = new ArrayList<>(List.of(NODE_HEADER.split(text, -1)));
    Matcher shards = SHARDS_ARRAY.matcher(sections.getFirst());
    if (sections.size() != stored.addresses().size() + 1 || !shards.find()) {
      throw new InputException(
          "cluster.toml must have a shards array that ends on a line of its own, and then a [[nodes]] table for each node");
    }
    String revisionLine =
        REVISION_VALUE.matcher(sections.getFirst()).find() ? "" : "revision = 0\n";
    String head =
        shards.replaceFirst(
            revisionLine + "shards = [\n" + ClusterFileWriter.formatShards(merged.config()) + "]");
    sections.set(
        0,
        REVISION_VALUE
            .matcher(head)
            .replaceFirst(match -> match.group(1) + merged.config().revision()));
    for (int nodeId = 0; nodeId < merged.addresses().size(); nodeId++) {
      if (nodeId >= stored.addresses().size()) {
        sections.add("\n" + ClusterFileWriter.formatNode(merged, nodeId));
      } else if (merged.config().findNode(nodeId).isEmpty()) {
        sections.set(nodeId + 1, ClusterFileWriter.formatNode(merged, nodeId) + "\n");
      } else if (!merged.addresses().get(nodeId).hasSameLabels(stored.addresses().get(nodeId))) {
        sections.set(
            nodeId + 1,
            ClusterFileEdits.setLabels(sections.get(nodeId + 1), merged.addresses().get(nodeId)));
      }
    }
    return String.join("", sections);
  }
}
