package com.rivanne.cli.status;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.GroupStatus.Phase;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code rivanne trust}. */
@Command(
    name = "trust",
    description = {
      "Assert that the disks of restarted nodes are current, so that they vote at once.",
      "Acknowledged orders can be lost if a disk was in fact restored from a backup."
    })
public final class TrustCommand extends ClusterCommand {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Parameters(paramLabel = "NODE", arity = "1..*", description = "Running nodes.")
  List<String> nodeNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> failures = new ArrayList<>();
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      StatusCollector collector = new StatusCollector(connection.getSession(), REQUEST_TIMEOUT);
      List<NodeConfig> nodes = connection.getDeployment().selectNodes(nodeNames);
      // A node applies the assertion to each intact group, so the refusal must precede it.
      nodes = selectIntactNodes(pollUntilStarted(collector, nodes), failures);
      List<NodeReport> reports = collector.sendRequests(nodes, StatusRequest.TRUST_DISK).join();
      for (NodeConfig node : selectIntactNodes(reports, failures)) {
        getErr().println("Trusted the disk of " + node.name());
      }
    }
    if (!failures.isEmpty()) {
      throw new CommandException(String.join("; ", failures));
    }
    return ExitCode.SUCCESS;
  }

  /** Adds the reason for each other node of {@code reports} to {@code failures}. */
  private static List<NodeConfig> selectIntactNodes(
      List<NodeReport> reports, List<String> failures) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (NodeReport report : reports) {
      String name = report.node().name();
      if (report.status() == null) {
        failures.add(report.failure());
      } else if (isStarting(report)) {
        failures.add(name + " has not started its replicas; see 'rivanne status'");
      } else if (report.getGroups().stream().anyMatch(group -> group.phase() == Phase.NEW_GROUP)) {
        failures.add(name + " is newly formatted, and needs all of its peers; start them");
      } else if (report.getGroups().stream().anyMatch(group -> hasLostData(report.node(), group))) {
        failures.add(name + " has lost data, which it must copy from its peers");
      } else {
        nodes.add(report.node());
      }
    }
    return nodes;
  }

  /** A replica that is joining its group starts without data, which says nothing of the disk. */
  private static boolean hasLostData(NodeConfig node, GroupStatus group) {
    return group.damaged() && !group.learnerIds().contains(node.id());
  }

  /** A node listens before it has read its disk, and takes the assertion only afterwards. */
  private static List<NodeReport> pollUntilStarted(
      StatusCollector collector, List<NodeConfig> nodes) throws InterruptedException {
    long startNs = System.nanoTime();
    while (true) {
      List<NodeReport> reports = collector.sendRequests(nodes, StatusRequest.GET_STATUS).join();
      if (reports.stream().noneMatch(TrustCommand::isStarting)
          || System.nanoTime() - startNs > START_TIMEOUT.toNanos()) {
        return reports;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static boolean isStarting(NodeReport report) {
    return report.status() != null && !report.status().started();
  }
}
