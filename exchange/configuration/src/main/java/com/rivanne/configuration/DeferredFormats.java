package com.rivanne.configuration;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.console.input.TextFiles;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes that a machine's first {@code up} did not format because they may belong to another
 * machine. A node's marker file is valid only for its address, incarnation and revision of that
 * time.
 */
public final class DeferredFormats {
  private final ClusterDirectory directory;
  private final Deployment deployment;

  public DeferredFormats(ClusterDirectory directory, Deployment deployment) {
    this.directory = directory;
    this.deployment = deployment;
  }

  public void addNode(NodeConfig node) throws IOException {
    DurableFiles.writeFile(getMarkerFile(node), formatMarker(node));
  }

  public void removeNode(NodeConfig node) throws IOException {
    DurableFiles.deleteFile(getMarkerFile(node));
  }

  public boolean containsNode(NodeConfig node) throws IOException {
    Path file = getMarkerFile(node);
    return FileStatus.exists(file) && TextFiles.readText(file).equals(formatMarker(node));
  }

  /** Returns those of {@code nodes} that have a valid marker. */
  public List<NodeConfig> selectNodes(List<NodeConfig> nodes) throws IOException {
    List<NodeConfig> selectedNodes = new ArrayList<>();
    for (NodeConfig node : nodes) {
      if (containsNode(node)) {
        selectedNodes.add(node);
      }
    }
    return selectedNodes;
  }

  public Path getMarkerFile(NodeConfig node) {
    return Path.of(directory.getUnformattedMarkerFile() + "-" + node.name());
  }

  private String formatMarker(NodeConfig node) {
    NodeAddresses addresses = deployment.getAddresses(node);
    return "address %s, incarnation %s, revision %s"
        .formatted(
            addresses.nodePort().advertised(),
            addresses.incarnation(),
            deployment.config().revision());
  }
}
