package com.rivanne.cli.local;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.configuration.Deployment;
import com.rivanne.console.ExitCode;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.orchestration.ClusterStarter;
import com.rivanne.orchestration.NodeProcesses;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.ProblemPoller;
import com.rivanne.server.GracefulShutdown;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne restart}. */
@Command(
    name = "restart",
    description = {
      "Restart nodes one at a time while trading goes on, each once the whole cluster is healthy.",
      "A node that 'up' did not start only exits; its service manager must start it."
    })
public final class RestartCommand extends ClusterCommand {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  @Parameters(paramLabel = "NODE", description = "Restart only these nodes.")
  List<String> nodeNames = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "How long to wait for each node (default: 300).")
  Duration timeout = Duration.ofMinutes(5);

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      Deployment deployment = connection.getDeployment();
      List<NodeConfig> nodes = deployment.selectNodes(nodeNames);
      startUntilReady(connection, List.of());
      for (NodeConfig node : nodes) {
        long startNs = System.nanoTime();
        boolean isManagedHere = new NodeProcesses(getClusterDirectory()).isRunning(node.name());
        stopNode(connection.getSession(), node);
        startUntilReady(connection, isManagedHere ? List.of(node) : List.of());
        getErr()
            .printf("Restarted %s in %.1f s%n", node.name(), (System.nanoTime() - startNs) / 1e9);
      }
    }
    return ExitCode.SUCCESS;
  }

  private void stopNode(OperatorSession session, NodeConfig node)
      throws IOException, InterruptedException {
    Optional<Long> processId = findProcessId(session, node);
    GracefulShutdown.requestShutdown(session, node, REQUEST_TIMEOUT).join();
    ProblemPoller.waitUntilResolved(
        () ->
            findProcessId(session, node).equals(processId)
                ? List.of(node.name() + " is still running")
                : List.of(),
        timeout,
        "no further node was restarted",
        getErr());
  }

  private static Optional<Long> findProcessId(OperatorSession session, NodeConfig node) {
    var reports =
        new StatusCollector(session, REQUEST_TIMEOUT)
            .sendRequests(List.of(node), StatusRequest.GET_STATUS);
    return Optional.ofNullable(reports.join().getFirst().status()).map(NodeStatus::processId);
  }

  private void startUntilReady(OperatorConnection connection, List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    ClusterStarter.createDetached(getClusterDirectory(), connection, nodes, getErr())
        .startUntilReady(timeout);
  }
}
