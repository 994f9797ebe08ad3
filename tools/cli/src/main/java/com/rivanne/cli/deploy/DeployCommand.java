package com.rivanne.cli.deploy;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.local.VenueOptions;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.configuration.ZoneRule;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.deployment.planning.DeploymentPlanner;
import com.rivanne.deployment.planning.HostFile;
import com.rivanne.orchestration.ClusterSetup;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rivanne deploy}. */
@Command(
    name = "deploy",
    description = {
      "Create a cluster for a list of hosts, with a bundle of files for each node.",
      "Connects to no host; see docs/operators/deployment.md."
    })
public final class DeployCommand extends ClusterCommand {
  @Parameters(
      paramLabel = "HOSTS",
      description = "CSV file with host, role, cores, and zone or rack or both.")
  Path hostFile = Path.of("");

  @Mixin VenueOptions venue = new VenueOptions();

  @Mixin FormatOption format = new FormatOption();

  @Override
  public Integer call() throws IOException {
    Deployment deployment =
        DeploymentPlanner.planDeployment(
            HostFile.readEntries(hostFile, venue.getIgnoredColumns()), venue.createVenue());
    ClusterDirectory directory = getClusterDirectory();
    BundleWriter writer = new BundleWriter(directory, deployment);
    try (var _ = directory.lockFiles()) {
      if (directory.hasCluster()) {
        throw new InputException(
            directory.getConfigFile() + " exists; pass another --cluster, or use 'rivanne bundle'");
      }
      new ClusterSetup(directory).createFiles(deployment);
      writer.writeBundles(deployment.config().nodes(), true);
      // Only the bundles may create the groups, or a node could be formatted twice.
      DurableFiles.deleteFile(directory.getUnformattedMarkerFile());
    }
    new ZoneRule(deployment)
        .describeViolations()
        .forEach(
            violation -> getErr().println("warning: with fewer than three zones, " + violation));
    writer.printBundles(deployment.config().nodes(), format.getFormat(), getOut());
    return ExitCode.SUCCESS;
  }
}
