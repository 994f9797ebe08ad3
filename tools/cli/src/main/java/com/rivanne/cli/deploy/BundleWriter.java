package com.rivanne.cli.deploy;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.configuration.RestoreRecord;
import com.rivanne.console.input.TextFiles;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.deployment.EnvironmentFile;
import com.rivanne.deployment.security.BundleCredentials;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Writes bundles: cluster directories that hold only the secrets of one node, or the operator's.
 */
record BundleWriter(ClusterDirectory source, Deployment deployment) {
  /** Also writes the operator's bundle. {@code format} works only if {@code isUnformatted}. */
  void writeBundles(List<NodeConfig> nodes, boolean isUnformatted) throws IOException {
    for (NodeConfig node : nodes) {
      ClusterDirectory bundle =
          writeCommonFiles(node.name(), BundleCredentials.listNodeFiles(source, node));
      EnvironmentFile.writeFile(bundle, deployment, node);
      if (isUnformatted) {
        DurableFiles.writeFile(
            bundle.getUnformattedMarkerFile(),
            "This cluster is new. 'rivanne format' deletes this file.\n");
      } else {
        DurableFiles.deleteFile(bundle.getUnformattedMarkerFile());
      }
    }
    ClusterDirectory operatorBundle =
        writeCommonFiles(NodeCredential.OPERATOR_NAME, BundleCredentials.listOperatorFiles(source));
    Optional<RestoreRecord> restore = RestoreRecord.readFile(source);
    if (restore.isPresent()) {
      restore.get().withoutNodes().writeFile(operatorBundle);
    }
  }

  void printBundles(List<NodeConfig> nodes, OutputFormat format, PrintWriter out) {
    try (RowWriter rows = format.openRowWriter(out, "node", "host", "zone", "replicas", "bundle")) {
      for (NodeConfig node : nodes) {
        rows.writeRow(
            node.name(),
            deployment.getAddresses(node).nodePort().advertised().host(),
            deployment.getFailureDomain(node),
            deployment.config().getGroupIds(node.id()).size(),
            source.getBundle(node.name()).root().toString());
      }
    }
  }

  private ClusterDirectory writeCommonFiles(String name, List<Path> credentialFiles)
      throws IOException {
    ClusterDirectory bundle = source.getBundle(name);
    copyFile(source.getConfigFile(), bundle);
    copyFile(source.getInstrumentFile(), bundle);
    if (FileStatus.exists(source.getRestoreFile())) {
      copyFile(source.getRestoreFile(), bundle);
    }
    for (Path file : credentialFiles) {
      copyFile(file, bundle);
    }
    return bundle;
  }

  private void copyFile(Path file, ClusterDirectory bundle) throws IOException {
    DurableFiles.writePrivateFile(
        bundle.root().resolve(source.root().relativize(file)), TextFiles.readText(file));
  }
}
