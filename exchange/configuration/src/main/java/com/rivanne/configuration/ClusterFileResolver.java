package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.console.InputException;
import com.rivanne.protocol.GatewayList;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.netty.NodeResolver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows edits of the addresses in {@code cluster.toml}, and its later revisions. */
public final class ClusterFileResolver implements NodeResolver, ClusterView {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFileResolver.class);

  private final ClusterDirectory directory;
  private volatile Deployment deployment;
  private volatile long restoreId;
  private FileTime modificationTime;

  public ClusterFileResolver(ClusterDirectory directory) throws IOException {
    this.directory = directory.requireCluster();
    modificationTime = readModificationTime();
    deployment = ClusterFileReader.readDeployment(directory);
    restoreId = RestoreRecord.readRestoreId(directory);
  }

  /** Returns the file's content at the time of construction, with the latest topology. */
  public Deployment getDeployment() {
    return deployment;
  }

  @Override
  public ClusterConfig getConfig() {
    return deployment.config();
  }

  @Override
  public GatewayList createGatewayList() {
    Deployment current = deployment;
    return new GatewayList(
        current.config().revision(),
        current.getGatewayAddresses().stream()
            .map(address -> new GatewayList.Address(address.host(), address.port()))
            .toList());
  }

  /** A removed node has a name that no certificate can have. */
  @Override
  public List<String> getNodeNames() {
    Deployment current = deployment;
    return IntStream.range(0, current.addresses().size())
        .mapToObj(current.config()::getNodeName)
        .toList();
  }

  @Override
  public long getIncarnation(int nodeId) {
    return deployment.addresses().get(nodeId).getUniqueIncarnation();
  }

  @Override
  public long getRestoreId() {
    return restoreId;
  }

  @Override
  public boolean acceptsOtherRestores(Endpoint.Service service) {
    return service.serviceId() == ServiceId.RESTORE_JOIN;
  }

  @Override
  public boolean usesSharedLink(Endpoint.Service service) {
    Deployment current = deployment;
    return current.config().isOnOrderPath(service) && current.usesSharedLinks();
  }

  @Override
  public InetSocketAddress findAddress(int nodeId) throws IOException {
    reloadIfEdited();
    Deployment current = deployment;
    NodeConfig node =
        current
            .config()
            .findNode(nodeId)
            .orElseThrow(() -> new IOException("node " + nodeId + " has been removed"));
    return current.getAddresses(node).nodePort().advertised().toSocketAddress();
  }

  /** Reads the file again if it has changed. Blocks. */
  public synchronized void reloadIfEdited() {
    if (RestoreRecord.isProvisional(restoreId)) {
      reloadRestoreId();
    }
    FileTime currentTime = readModificationTime();
    if (!currentTime.equals(modificationTime)) {
      modificationTime = currentTime;
      reloadAddresses();
    }
  }

  /** Also adopts the nodes that were appended to the file without a new revision. Blocks. */
  public synchronized void reloadWithAppendedNodes() throws IOException {
    reloadIfEdited();
    Deployment edited = ClusterFileReader.readDeployment(directory);
    if (edited.addresses().size() > deployment.addresses().size()) {
      deployment = TopologyEditor.mergeTopology(deployment, edited);
    }
  }

  /** Adopts the revision of {@code source} if it is later, without a write to the file. */
  public synchronized void adoptRevision(Deployment source) {
    deployment = mergeLaterRevision(source);
  }

  /** Adopts the later replacements of {@code source}, without a write to the file. */
  public synchronized void adoptReplacements(Deployment source) {
    Deployment current = deployment;
    List<NodeAddresses> merged = new ArrayList<>(current.addresses());
    for (NodeConfig node : source.config().nodes()) {
      if (current.config().findNode(node.id()).isPresent()
          && source.getAddresses(node).incarnation() > current.getAddresses(node).incarnation()) {
        merged.set(node.id(), source.getAddresses(node));
      }
    }
    deployment = new Deployment(current.config(), merged, current.storage(), current.currency());
  }

  private Deployment mergeLaterRevision(Deployment source) {
    return source.config().revision() > getConfig().revision()
        ? TopologyEditor.mergeTopology(deployment, source)
        : deployment;
  }

  private void reloadRestoreId() {
    try {
      RestoreRecord.readFile(directory).ifPresent(record -> restoreId = record.restoreId());
    } catch (InputException | IOException exception) {
      LOGGER.warn("Keeping the previous restore ID: {}", exception.getMessage());
    }
  }

  private void reloadAddresses() {
    try {
      Deployment edited = ClusterFileReader.readDeployment(directory);
      Deployment current = mergeLaterRevision(edited);
      List<NodeAddresses> merged = new ArrayList<>(current.addresses());
      for (NodeConfig node : current.config().nodes()) {
        NodeAddresses listed = edited.getAddresses(edited.getNode(node.name()));
        // An outdated copy of the file must not readmit a replaced process.
        if (!Replacement.fromAddresses(node.id(), listed).conflictsWith(current)) {
          merged.set(node.id(), listed);
        }
      }
      deployment = new Deployment(current.config(), merged, current.storage(), current.currency());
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
