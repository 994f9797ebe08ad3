package com.rivanne.cli.local;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cli.status.DashboardCommand;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.LayoutGuard;
import com.rivanne.configuration.Listener;
import com.rivanne.console.ExitCode;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.orchestration.ClusterSetup;
import com.rivanne.orchestration.ClusterStarter;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne up}. */
@Command(
    name = "up",
    description = {
      "Create a local cluster, or start the stopped nodes of an existing one.",
      "Returns once orders are accepted and epochs settle. The nodes keep running."
    })
public final class UpCommand extends ClusterCommand {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(5);

  @Mixin PlanOptions planOptions = new PlanOptions();

  @Parameters(
      paramLabel = "NODE",
      description = "Start only these nodes, and return once they listen.")
  List<String> nodeNames = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "How long to wait (default: 300).")
  Duration timeout = Duration.ofMinutes(5);

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = getClusterDirectory();
    ClusterSetup setup =
        new ClusterSetup(nodeNames.isEmpty() ? directory : directory.requireCluster());
    Deployment deployment = setup.initializeFiles(planOptions);
    List<NodeConfig> nodes = deployment.selectLocalNodes(nodeNames);
    getErr().println("Starting the nodes in " + directory.root());
    setup.formatLocalNodes(deployment, nodes);
    LayoutGuard.checkLayout(directory);

    try (OperatorConnection connection = OperatorConnection.open(directory)) {
      ClusterStarter starter =
          ClusterStarter.createDetached(directory, connection, nodes, getErr());
      if (nodeNames.isEmpty()) {
        starter.startUntilReady(timeout);
        if (starter.isClosedToClients()) {
          getErr().println("Started, but " + ClientAccess.CLOSED_MESSAGE + ".");
          return ExitCode.SUCCESS;
        }
        var venue = new VenueControls(connection.getSession(), LISTING_TIMEOUT);
        Listing listing = venue.readListing().join();
        LayoutGuard.confirmInstruments(
            directory, listing.instruments(), venue.getConfig().instruments().size());
        printSummary(deployment.config());
        String fixAddresses = deployment.formatAddresses(Listener.FIX);
        if (!fixAddresses.isEmpty()) {
          getErr().println("FIX 4.4 over TLS: " + fixAddresses);
        }
        DashboardCommand.listBaseUrls(deployment).stream()
            .findFirst()
            .ifPresent(
                url ->
                    getErr()
                        .println(
                            "HTTP API and dashboard: "
                                + url
                                + " ('rivanne dashboard' prints a sign-in address)"));
      } else {
        starter.startUntilListening(timeout);
        getErr().println("Listening: " + String.join(", ", nodeNames));
      }
    }
    return ExitCode.SUCCESS;
  }

  private void printSummary(ClusterConfig config) {
    getErr()
        .printf(
            "Ready: %d nodes, %d shards, %d instruments, %d firms%n",
            config.nodes().size(),
            config.getShardCount(),
            config.instruments().size(),
            config.firmCount());
  }
}
