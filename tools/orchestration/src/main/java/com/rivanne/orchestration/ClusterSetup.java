package com.rivanne.orchestration;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ClusterFileWriter;
import com.rivanne.configuration.DeferredFormats;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.configuration.security.InitialCredentials;
import com.rivanne.console.InputException;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.deployment.security.CertificateAuthority;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.storage.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The steps that precede a cluster's first start. A marker file, and never an empty data directory,
 * says that the Raft groups have yet to be created.
 */
public final class ClusterSetup {
  private final ClusterDirectory directory;

  /** The requested size of a cluster that may exist already. */
  public interface Options {
    ClusterPlan createPlan() throws IOException;

    /** Refuses an option that contradicts {@code existing}, rather than ignoring it. */
    void checkAgainst(Deployment existing) throws IOException;
  }

  public ClusterSetup(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Writes the configuration unless there is one, and issues the credentials that it lacks. */
  public Deployment initializeFiles(Options options) throws IOException {
    // Options are checked before anything is written.
    Deployment plan =
        directory.hasCluster()
            ? null
            : options.createPlan().createDeployment(Machine.detectResources());
    try (var _ = directory.lockFiles()) {
      if (plan != null && !directory.hasCluster()) {
        writeConfiguration(plan);
      }
      Deployment deployment = ClusterFileReader.readDeployment(directory);
      if (plan == null) {
        options.checkAgainst(deployment);
      }
      issueCredentials(deployment);
      return deployment;
    }
  }

  /** Writes and formats {@code deployment} in an empty directory that no other process uses. */
  public void createCluster(Deployment deployment) throws IOException {
    createFiles(deployment);
    formatNodes(deployment, deployment.config().nodes());
  }

  /** Writes the configuration and credentials of {@code deployment}, and formats no node. */
  public void createFiles(Deployment deployment) throws IOException {
    writeConfiguration(deployment);
    issueCredentials(deployment);
  }

  /** Formats the data directories of {@code nodes}; returns false if that was done earlier. */
  public boolean formatNodes(Deployment deployment, List<NodeConfig> nodes) throws IOException {
    return formatNodes(deployment, nodes, List.of());
  }

  private boolean formatNodes(
      Deployment deployment, List<NodeConfig> nodes, List<NodeConfig> deferredNodes)
      throws IOException {
    var deferredFormats = new DeferredFormats(directory, deployment);
    try (var _ = directory.lockFiles()) {
      boolean isFirstFormat = directory.isUnformatted();
      List<NodeConfig> unformattedNodes =
          isFirstFormat ? nodes : deferredFormats.selectNodes(nodes);
      if (unformattedNodes.isEmpty()) {
        return false;
      }
      // A bundle that was just copied would be empty after a power loss, and no node could start.
      DurableFiles.syncTree(directory.root());
      for (NodeConfig node : unformattedNodes) {
        var data = LocalDirectory.open(directory.getDataDirectory(node.name()));
        // A directory that an interrupted run left half formatted recovers from its peers.
        if (node.role() != Role.GATEWAY && data.listFiles().isEmpty()) {
          Node.formatDataDirectory(data, deployment.config(), node.id(), NodeSettings.DEFAULT);
        }
        deferredFormats.removeNode(node);
      }
      if (isFirstFormat) {
        for (NodeConfig node : deferredNodes) {
          deferredFormats.addNode(node);
        }
      }
      DurableFiles.deleteFile(directory.getUnformattedMarkerFile());
      return true;
    }
  }

  /**
   * Formats {@code nodes} and the local nodes of a new cluster. Other nodes that may be local
   * remain for a later command that names them.
   */
  public void formatLocalNodes(Deployment deployment, List<NodeConfig> nodes) throws IOException {
    List<NodeConfig> localNodes = deployment.addLocalNodes(nodes);
    formatNodes(
        deployment,
        localNodes,
        deployment.config().nodes().stream()
            .filter(node -> node.role() != Role.GATEWAY && !localNodes.contains(node))
            .filter(node -> deployment.getAddresses(node).mayBeLocal())
            .toList());
  }

  private void issueCredentials(Deployment deployment) throws IOException {
    CertificateAuthority.issueMissingCertificates(directory, deployment);
    InitialCredentials.writeFiles(directory, deployment);
  }

  private void writeConfiguration(Deployment deployment) throws IOException {
    for (Path path :
        List.of(
            directory.getNodesDirectory(),
            directory.getCredentialDirectory(),
            directory.getInstrumentFile())) {
      boolean isEmptyMount = FileStatus.isDirectory(path) && FileStatus.listEntries(path).isEmpty();
      if (FileStatus.exists(path) && !isEmptyMount && !directory.isUnformatted()) {
        throw new InputException(
            path + " exists, but cluster.toml does not; restore it or pass another --cluster");
      }
    }
    DurableFiles.writeFile(
        directory.getUnformattedMarkerFile(),
        "This cluster is new. 'rivanne up' or 'rivanne format' deletes this file.\n");
    ClusterFileWriter.writeDeployment(directory, deployment);
  }
}
