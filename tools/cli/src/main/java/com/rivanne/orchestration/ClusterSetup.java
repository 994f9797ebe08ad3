package com.rivanne.orchestration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.console.InputException;
import com.rivanne.deployment.ClusterDirectory;
import com.rivanne.deployment.ClusterFileReader;
import com.rivanne.deployment.ClusterFileWriter;
import com.rivanne.deployment.Deployment;
import com.rivanne.deployment.DurableFiles;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.deployment.security.CertificateAuthority;
import com.rivanne.deployment.security.InitialCredentials;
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
    void checkAgainst(ClusterConfig existing) throws IOException;
  }

  public ClusterSetup(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Writes the configuration unless there is one, and issues the credentials that it lacks. */
  public Deployment initializeFiles(Options options) throws IOException {
    // Options are checked before anything is written.
    ClusterPlan plan = directory.hasCluster() ? null : options.createPlan();
    try (var _ = directory.lockFiles()) {
      if (plan != null && !directory.hasCluster()) {
        writeConfiguration(plan.createDeployment(Machine.detectResources()));
      }
      Deployment deployment = ClusterFileReader.readDeployment(directory);
      if (plan == null) {
        options.checkAgainst(deployment.config());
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
    try (var _ = directory.lockFiles()) {
      if (!directory.isUnformatted()) {
        return false;
      }
      // A bundle that was just copied would be empty after a power loss, and no node could start.
      DurableFiles.syncTree(directory.root());
      for (NodeConfig node : nodes) {
        var data = LocalDirectory.open(directory.getDataDirectory(node.name()));
        // A directory that an interrupted run left half formatted recovers from its peers.
        if (node.role() != Role.GATEWAY && data.listFiles().isEmpty()) {
          Node.formatDataDirectory(data, deployment.config(), node.id(), NodeSettings.DEFAULT);
        }
      }
      DurableFiles.deleteFile(directory.getUnformattedMarkerFile());
      return true;
    }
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
      if (FileStatus.exists(path) && !directory.isUnformatted()) {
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
