package com.rivanne.cli.backup;

import com.rivanne.archive.backup.Backup;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ConfigurationCopy;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.configuration.IncarnationGuard;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.RestoreGuard;
import com.rivanne.configuration.RestoreRecord;
import com.rivanne.configuration.security.CredentialFiles;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.deployment.EnvironmentFile;
import com.rivanne.deployment.planning.PortAllocator;
import com.rivanne.deployment.security.BundleCredentials;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.storage.local.LocalDirectory;
import com.rivanne.storage.local.SpaceRetry;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne restore}. */
@Command(
    name = "restore",
    description = {
      "Create the cluster directory and this machine's nodes from a backup. Start them with 'up'.",
      "A host of a cluster on several machines gets only the keys of its own nodes.",
      "Everything after the backup is lost. Never overwrites a cluster."
    })
public final class RestoreCommand extends ClusterCommand {
  // Exceeds the replacements since any backup, so the lost cluster's cluster.toml never looks
  // newer.
  private static final int INCARNATION_STEP = 1000;

  @Parameters(index = "0", paramLabel = "BACKUP", description = "The directory of a backup.")
  Path path = Path.of("");

  @Parameters(
      index = "1..*",
      paramLabel = "NODE",
      description =
          "All nodes of this machine (default: those with a local address), or 'operator' for the directory with all keys.")
  List<String> nodeNames = new ArrayList<>();

  @Option(
      names = "--loopback",
      description =
          "Put all nodes on free loopback ports, to test a backup while the cluster runs.")
  boolean usesLoopback;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "How long to wait for space on a full disk (default: 15).")
  Duration timeout = ReadTimeoutOption.DEFAULT;

  @Override
  public Integer call() throws IOException {
    Backup backup =
        FileStatus.isDirectory(path)
            ? Backup.findBackup(LocalDirectory.openForReading(path))
            : null;
    if (backup == null) {
      throw new InputException(path + " holds no complete backup");
    }
    ClusterDirectory target = getClusterDirectory();
    if (!FileStatus.isMissingOrEmpty(target.root())) {
      throw new InputException(target.root() + " is not empty; pass a new directory as --cluster");
    }
    ClusterDirectory source = new BackupConfiguration(path).getDirectory(backup);
    Map<String, byte[]> configuration = readConfiguration(source, backup);
    Deployment deployment = assignAddresses(ClusterFileReader.readDeployment(source));
    List<NodeConfig> nodes = selectNodes(deployment);
    boolean isWholeClusterLocal =
        deployment.addLocalNodes(nodes).equals(deployment.config().nodes());
    boolean hasAllKeys = isWholeClusterLocal || nodeNames.contains(NodeCredential.OPERATOR_NAME);
    if (!hasAllKeys) {
      configuration
          .keySet()
          .retainAll(
              nodes.stream()
                  .flatMap(node -> BundleCredentials.listNodeFiles(source, node).stream())
                  .map(file -> source.root().relativize(file).toString())
                  .toList());
    }
    DurableFiles.createTopDirectory(target.root());
    for (NodeConfig node : nodes) {
      if (node.role() != Role.GATEWAY) {
        getErr().println("Restoring " + node.name());
        SpaceRetry.runWithTimeout(
            timeout,
            () ->
                Node.restoreDataDirectory(
                    LocalDirectory.open(target.getDataDirectory(node.name())),
                    deployment.config(),
                    node.id(),
                    NodeSettings.DEFAULT,
                    backup::restoreGroup));
        RestoreGuard.markAsRestored(target.getDataDirectory(node.name()), backup.backupId());
      }
      // The restore's first ledger node admits each node once.
      IncarnationGuard.recordIncarnation(target, node.name(), deployment.getAddresses(node));
    }
    RestoreRecord.createForNodes(backup.backupId(), deployment.config(), nodes).writeFile(target);
    if (nodes.size() == 1) {
      EnvironmentFile.writeFile(target, deployment, nodes.getFirst());
    }
    // cluster.toml comes last, so an interrupted restore cannot be started.
    ConfigurationCopy.writeFiles(
        configuration, target, deployment, ClusterFileReader.readInitialInstrumentCount(source));
    if (usesLoopback) {
      // With the backup's gateway addresses, a test order would reach the original cluster.
      new CredentialFiles(target, deployment).refreshAllFiles();
    }
    getErr()
        .println(
            "Restored everything through settled epoch "
                + backup.settledEpoch()
                + " in "
                + target.root()
                + (isWholeClusterLocal
                    ? ". Run 'rivanne up', and then 'rivanne reopen' to admit clients."
                    : ". Start each node with 'rivanne node'. Then run 'rivanne reopen' in the directory that 'rivanne restore BACKUP operator' creates, to admit clients."));
    return ExitCode.SUCCESS;
  }

  private List<NodeConfig> selectNodes(Deployment deployment) {
    if (!nodeNames.isEmpty()) {
      return nodeNames.stream()
          .filter(name -> !name.equals(NodeCredential.OPERATOR_NAME))
          .distinct()
          .map(deployment::getNode)
          .toList();
    }
    List<NodeConfig> nodes = deployment.selectLocalNodes(nodeNames);
    if (nodes.isEmpty()) {
      throw new InputException(
          "no node has an address on this machine; name the nodes or 'operator', or pass --loopback");
    }
    return nodes;
  }

  private Map<String, byte[]> readConfiguration(ClusterDirectory source, Backup backup)
      throws IOException {
    if (!backup.configurationDigests().isEmpty()) {
      return BackupConfiguration.readVerifiedFiles(source, backup.configurationDigests());
    }
    BackupConfiguration.validateFiles(source);
    getErr()
        .println(
            "warning: the release that wrote this backup stored no checksums of cluster.toml and cluster-instruments.csv");
    return ConfigurationCopy.readFiles(source);
  }

  private Deployment assignAddresses(Deployment original) {
    PortAllocator ports = new PortAllocator();
    List<NodeAddresses> addresses = new ArrayList<>(original.addresses());
    for (NodeConfig node : original.config().nodes()) {
      NodeAddresses old = original.getAddresses(node);
      NodeAddresses assigned = usesLoopback ? ports.allocateAddresses(node.role()) : old;
      addresses.set(
          node.id(),
          new NodeAddresses(
              assigned.nodePort(),
              assigned.clientPort(),
              assigned.listeners(),
              old.incarnation() + INCARNATION_STEP,
              0,
              old.zone(),
              old.rack()));
    }
    return new Deployment(original.config(), addresses, original.storage(), original.currency());
  }
}
