package com.rivanne.cli.config;

import com.rivanne.cli.InputException;
import com.rivanne.transport.netty.NodeResolver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows edits of the addresses in {@code cluster.toml}, so a node can move while peers run. */
public final class ClusterFileResolver implements NodeResolver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFileResolver.class);

  private final ClusterDirectory directory;
  private final Deployment initialDeployment;
  private final List<String> nodeNames;
  private volatile List<NodeAddresses> addresses;
  private FileTime modificationTime;

  public ClusterFileResolver(ClusterDirectory directory) throws IOException {
    this.directory = directory.requireCluster();
    modificationTime = readModificationTime();
    initialDeployment = ClusterFileReader.readDeployment(directory);
    nodeNames = initialDeployment.getNodeNames();
    addresses = initialDeployment.addresses();
  }

  /** Returns the file's content at the time of construction. */
  public Deployment getDeployment() {
    return initialDeployment;
  }

  @Override
  public List<String> getNodeNames() {
    return nodeNames;
  }

  @Override
  public int getIncarnation(int nodeId) {
    return addresses.get(nodeId).incarnation();
  }

  @Override
  public InetSocketAddress findAddress(int nodeId) {
    reloadIfEdited();
    return addresses.get(nodeId).nodePort().advertised().toSocketAddress();
  }

  /** Reads the file again if it has changed. Blocks. */
  public synchronized void reloadIfEdited() {
    FileTime currentTime = readModificationTime();
    if (!currentTime.equals(modificationTime)) {
      modificationTime = currentTime;
      reloadAddresses();
    }
  }

  private void reloadAddresses() {
    try {
      Deployment edited = ClusterFileReader.readDeployment(directory);
      List<NodeAddresses> merged = new ArrayList<>();
      for (int nodeId = 0; nodeId < nodeNames.size(); nodeId++) {
        NodeAddresses listed = edited.getAddresses(edited.getNode(nodeNames.get(nodeId)));
        // An outdated copy of the file must not readmit a replaced process.
        merged.add(listed.incarnation() < getIncarnation(nodeId) ? addresses.get(nodeId) : listed);
      }
      addresses = merged;
    } catch (InputException | IOException exception) {
      LOGGER.warn("Keeping the previous node addresses: {}", exception.getMessage());
    }
  }

  private FileTime readModificationTime() {
    try {
      return Files.getLastModifiedTime(directory.getConfigFile());
    } catch (IOException exception) {
      // An editor may be replacing the file.
      return FileTime.fromMillis(0);
    }
  }
}
