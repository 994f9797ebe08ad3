package com.rivanne.cli.deploy;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.local.PlanOptions;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.Deployment;
import com.rivanne.console.ExitCode;
import com.rivanne.orchestration.ClusterSetup;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne bundle}. */
@Command(
    name = "bundle",
    description = "Write the nodes' bundles from the current configuration and credentials.")
public final class BundleCommand extends ClusterCommand {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

  @Parameters(paramLabel = "NODE", description = "The nodes (default: all).")
  List<String> nodeNames = new ArrayList<>();

  @Option(
      names = "--new-cluster",
      description = "Allow 'format' in the bundles. Only for a cluster that has never run.")
  boolean isNewCluster;

  @Mixin FormatOption format = new FormatOption();

  @Override
  public Integer call() throws IOException {
    Deployment deployment = initializeFiles();
    if (!isNewCluster) {
      deployment = fetchDeployment();
    }
    List<NodeConfig> nodes = deployment.selectNodes(nodeNames);
    BundleWriter writer = new BundleWriter(getClusterDirectory(), deployment);
    try (var _ = getClusterDirectory().lockFiles()) {
      writer.writeBundles(nodes, isNewCluster);
    }
    writer.printBundles(nodes, format.getFormat(), getOut());
    return ExitCode.SUCCESS;
  }

  /** Stores the revisions and replacements that this directory has missed. */
  private Deployment fetchDeployment() throws IOException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      if (!connection.getTopology().fetchFromAllNodes(FETCH_TIMEOUT)) {
        getErr()
            .println(
                "warning: no node answers, so the bundles lack any change that "
                    + getClusterDirectory().getConfigFile()
                    + " has missed");
      }
    }
    // A fetched node needs a certificate.
    return initializeFiles();
  }

  private Deployment initializeFiles() throws IOException {
    return new ClusterSetup(getClusterDirectory().requireCluster())
        .initializeFiles(new PlanOptions());
  }
}
