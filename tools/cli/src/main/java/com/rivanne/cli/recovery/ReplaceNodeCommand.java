package com.rivanne.cli.recovery;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.LabelOptions;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.Replacement;
import com.rivanne.configuration.ZoneRule;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.orchestration.ClusterStarter;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.transport.Endpoint;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne replace}. */
@Command(
    name = "replace",
    description = {
      "Give a dead matching or ledger node a new address, while the other nodes keep running.",
      "They refuse its old process from then on. Starts the node if the address is local."
    })
public final class ReplaceNodeCommand extends ClusterCommand {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  @Parameters(paramLabel = "NODE", description = "The node's name.")
  String nodeName = "";

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "The new address. Without it, the last replacement is announced again.")
  @Nullable String address;

  @Option(
      names = "--listen-address",
      paramLabel = "HOST:PORT",
      description = "The address to bind, if it differs from --address.")
  @Nullable String listenAddress;

  @Mixin LabelOptions labels = new LabelOptions();

  /** {@code error} is empty if the node has recorded the replacement. */
  private record Response(boolean hasConflict, String error) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = getClusterDirectory();
    Replacement replacement;
    List<String> failures;
    try (OperatorConnection connection = OperatorConnection.open(directory)) {
      connection.getTopology().fetchFromAllNodes(REQUEST_TIMEOUT);
      replacement = createReplacement(connection);
      failures = announceReplacement(connection, replacement);
    }
    replacement.applyTo(directory);
    try (OperatorConnection connection = OperatorConnection.open(directory)) {
      NodeConfig node = connection.getDeployment().getNode(nodeName);
      getErr()
          .printf(
              "%s is now incarnation %d at %s%n",
              nodeName, replacement.incarnation(), replacement.port().advertised());
      if (connection.getDeployment().getAddresses(node).isAdvertisedLocally()) {
        ClusterStarter.createDetached(directory, connection, List.of(node), getErr())
            .startUntilListening(START_TIMEOUT);
        getErr().println("Listening: " + nodeName);
      } else {
        getErr()
            .printf(
                "Install the output of 'rivanne bundle %1$s' on that machine, and run 'rivanne node %1$s' there%n",
                nodeName);
      }
      if (!failures.isEmpty()) {
        throw new CommandException(
            "these nodes have not recorded it; run 'rivanne replace %s' once they are up:\n  %s"
                .formatted(nodeName, String.join("\n  ", failures)));
      }
    }
    return ExitCode.SUCCESS;
  }

  private Replacement createReplacement(OperatorConnection connection) {
    NodeConfig node = connection.getDeployment().getNode(nodeName);
    NodeAddresses current = connection.getDeployment().getAddresses(node);
    if (node.role() == Role.GATEWAY) {
      throw new InputException(
          nodeName
              + " is a gateway, and a gateway has no state; use 'rivanne add-node --role gateway' and 'rivanne remove-node', or edit its addresses in cluster.toml and start it");
    }
    if (address == null) {
      if (current.incarnation() == 0
          || listenAddress != null
          || labels.hasZone()
          || labels.hasRack()) {
        throw new InputException("--address is required for a new replacement");
      }
      return Replacement.fromAddresses(node.id(), current);
    }
    var port = NodeAddresses.Port.parse(address, listenAddress);
    Deployment deployment = connection.getDeployment();
    NodeAddresses labeled = labels.applyTo(current, deployment);
    ZoneRule.checkChange(deployment, deployment.withAddresses(node, labeled));
    var collector = new StatusCollector(connection.getSession(), REQUEST_TIMEOUT);
    NodeReport report =
        collector.sendRequests(List.of(node), StatusRequest.GET_STATUS).join().getFirst();
    if (report.getState() != NodeReport.State.DOWN) {
      throw new CommandException(
          nodeName + " is still running at " + current.nodePort().advertised() + "; stop it first");
    }
    var replacement =
        new Replacement(
            node.id(),
            current.incarnation() + 1,
            new SecureRandom().nextInt(1, Integer.MAX_VALUE),
            port,
            labeled.zone(),
            labeled.rack());
    replacement.checkAgainst(connection.getDeployment().addresses());
    return replacement;
  }

  /**
   * Returns one line for each node that has not recorded {@code replacement}, or throws if any has
   * recorded a conflicting one.
   */
  private List<String> announceReplacement(OperatorConnection connection, Replacement replacement) {
    List<CompletableFuture<Response>> requests =
        connection.getDeployment().config().nodes().stream()
            .filter(node -> node.id() != replacement.nodeId())
            .map(node -> sendReplacement(connection, node, replacement))
            .toList();
    List<Response> responses = requests.stream().map(CompletableFuture::join).toList();
    List<String> conflicts =
        responses.stream().filter(Response::hasConflict).map(Response::error).toList();
    if (!conflicts.isEmpty()) {
      throw new CommandException(
          "the cluster has recorded another replacement of %s, so nothing was started; copy cluster.toml from one of these nodes, or supersede it with a new 'rivanne replace %s --address':\n  %s"
              .formatted(nodeName, nodeName, String.join("\n  ", conflicts)));
    }
    return responses.stream().map(Response::error).filter(error -> !error.isEmpty()).toList();
  }

  private CompletableFuture<Response> sendReplacement(
      OperatorConnection connection, NodeConfig node, Replacement replacement) {
    var endpoint = new Endpoint.Service(node.id(), 0, ServiceId.REPLACEMENT);
    // Such a node reads the file that was just edited when it starts again.
    boolean sharesFile =
        connection.getDeployment().getAddresses(node).mayBeLocal()
            && FileStatus.exists(getClusterDirectory().getPidFile(node.name()));
    return connection
        .getSession()
        .sendRequest(
            endpoint,
            replacement::writeTo,
            reader -> new Response(reader.readBoolean(), reader.readString()),
            REQUEST_TIMEOUT)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                return new Response(false, sharesFile ? "" : String.valueOf(failure.getMessage()));
              }
              return response.error().isEmpty()
                  ? response
                  : new Response(response.hasConflict(), node.name() + ": " + response.error());
            });
  }
}
