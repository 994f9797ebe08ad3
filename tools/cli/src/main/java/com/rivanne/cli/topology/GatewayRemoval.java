package com.rivanne.cli.topology;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.ZoneRule;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.ProblemPoller;
import com.rivanne.server.GracefulShutdown;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends the clients of gateways to the remaining ones, before a revision cuts their links. */
final class GatewayRemoval {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  // Exceeds the time after which a draining gateway exits anyway.
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  private final OperatorConnection connection;
  private final List<NodeConfig> gateways;
  private final PrintWriter progress;

  GatewayRemoval(OperatorConnection connection, List<NodeConfig> gateways, PrintWriter progress) {
    this.connection = connection;
    this.gateways = gateways;
    this.progress = progress;
  }

  /** Throws unless the other gateways keep the {@link ZoneRule}, and one of them is up. */
  void checkRemainingGateways() {
    if (gateways.isEmpty()) {
      return;
    }
    Deployment changed = connection.getDeployment().withoutNodes(gateways);
    List<NodeConfig> remaining = changed.config().getNodes(Role.GATEWAY);
    if (remaining.isEmpty()) {
      throw new InputException("no gateway would remain; add one first");
    }
    ZoneRule.checkChange(connection.getDeployment(), changed);
    if (collectReports(remaining).stream()
        .noneMatch(report -> report.getState() == NodeReport.State.UP)) {
      throw new CommandException(
          "no other gateway is up; start " + remaining.getLast().name() + " first");
    }
  }

  /** Returns the number of gateways that were running, once their processes have exited. */
  long stopGateways() throws IOException, InterruptedException {
    Map<NodeConfig, Long> processIds = findProcessIds();
    for (NodeConfig gateway : processIds.keySet()) {
      // The exit can overtake the response.
      GracefulShutdown.requestShutdown(connection.getSession(), gateway, REQUEST_TIMEOUT)
          .exceptionally(_ -> null)
          .join();
    }
    // A service manager may start another process at once.
    ProblemPoller.waitUntilResolved(
        () ->
            findProcessIds().entrySet().stream()
                .filter(processIds.entrySet()::contains)
                .map(entry -> entry.getKey().name() + " is sending its clients to other gateways")
                .toList(),
        EXIT_TIMEOUT,
        "run the command again",
        progress);
    return processIds.size();
  }

  private Map<NodeConfig, Long> findProcessIds() {
    Map<NodeConfig, Long> processIds = new LinkedHashMap<>();
    for (NodeReport report : collectReports(gateways)) {
      if (report.status() != null) {
        processIds.put(report.node(), report.status().processId());
      }
    }
    return processIds;
  }

  private List<NodeReport> collectReports(List<NodeConfig> nodes) {
    return new StatusCollector(connection.getSession(), REQUEST_TIMEOUT)
        .sendRequests(nodes, StatusRequest.GET_STATUS)
        .join();
  }
}
