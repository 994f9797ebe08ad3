package com.rivanne.orchestration;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.PidFile;
import com.rivanne.console.CommandException;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.operator.status.StatusCollector;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Starts those of some local nodes that are stopped, and waits for them. Used once. */
public final class ClusterStarter {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
  private static final int LOG_EXCERPT_BYTES = 4096;

  private final ClusterDirectory directory;
  private final List<NodeConfig> nodes;
  private final NodeLauncher launcher;
  private final PrintWriter progress;
  private final NodeProcesses processes;
  private final StatusCollector collector;
  private final Map<NodeConfig, StartedNode> startedNodes = new HashMap<>();
  private long firstSettledEpoch = Long.MAX_VALUE;
  private boolean closedToClients;

  public ClusterStarter(
      ClusterDirectory directory,
      OperatorConnection connection,
      NodeLauncher launcher,
      List<NodeConfig> nodes,
      PrintWriter progress) {
    this.directory = directory;
    this.launcher = launcher;
    this.nodes = nodes;
    this.progress = progress;
    processes = new NodeProcesses(directory);
    collector = new StatusCollector(connection.getSession(), STATUS_TIMEOUT);
  }

  /** Returns a starter whose nodes keep running after this process has exited. */
  public static ClusterStarter createDetached(
      ClusterDirectory directory,
      OperatorConnection connection,
      List<NodeConfig> nodes,
      PrintWriter progress)
      throws IOException {
    NodeLauncher launcher =
        new NodeProcesses(directory).createLauncher(nodes, connection.getDeployment(), progress);
    return new ClusterStarter(directory, connection, launcher, nodes, progress);
  }

  /** Returns once the processes of this directory answer the status requests for the nodes. */
  public void startUntilListening(Duration timeout) throws IOException, InterruptedException {
    waitUntilResolved(this::findUnresponsiveNodes, timeout);
  }

  /** Returns once the whole cluster is up, gateways reach every shard, and an epoch has settled. */
  public void startUntilReady(Duration timeout) throws IOException, InterruptedException {
    waitUntilResolved(this::findClusterProblems, timeout);
  }

  /** Returns whether {@link #startUntilReady} found the venue closed to clients. */
  public boolean isClosedToClients() {
    return closedToClients;
  }

  private List<String> findUnresponsiveNodes() {
    return collector.sendRequests(nodes, StatusRequest.GET_STATUS).join().stream()
        .flatMap(report -> findResponseProblem(report).stream())
        .toList();
  }

  private Optional<String> findResponseProblem(NodeReport report) {
    NodeStatus status = report.status();
    if (status == null) {
      return Optional.of(report.failure());
    }
    String name = report.node().name();
    StartedNode started = startedNodes.get(report.node());
    boolean isLocalProcess =
        (started != null && started.process().pid() == status.processId())
            || PidFile.findProcessId(directory, name).equals(OptionalLong.of(status.processId()));
    return isLocalProcess
        ? Optional.empty()
        : Optional.of(
            "process %d answers as %s, but does not run in %s"
                .formatted(status.processId(), name, directory.root()));
  }

  private List<String> findClusterProblems() {
    ClusterStatus status = collector.collectStatus().join();
    Optional<String> releaseConflict = status.findReleaseConflict();
    if (releaseConflict.isPresent()) {
      throw new CommandException(releaseConflict.get());
    }
    closedToClients = status.isClosedToClients();
    List<String> problems = new ArrayList<>();
    // Progress shows the first problem, which must not ask the operator to start these nodes.
    for (NodeReport report : status.getNodes()) {
      if (report.getState() == NodeReport.State.DOWN && startedNodes.containsKey(report.node())) {
        problems.add(report.node().name() + " was started, but does not answer yet");
      }
    }
    problems.addAll(status.describeProblems());
    // Only the operator can resolve this one, and needs the running cluster to do so.
    problems.remove(ClientAccess.CLOSED_MESSAGE);
    if (!problems.isEmpty()) {
      return problems;
    }
    firstSettledEpoch = Math.min(firstSettledEpoch, status.getSettledEpoch());
    return status.getSettledEpoch() > firstSettledEpoch
        ? findNodesInWarmUp()
        : List.of("no epoch after " + firstSettledEpoch + " has settled");
  }

  private List<String> findNodesInWarmUp() {
    return nodes.stream()
        .filter(node -> Files.exists(directory.getWarmUpDirectory(node.name())))
        .map(node -> node.name() + " serves, but is still warming up")
        .toList();
  }

  private void waitUntilResolved(Supplier<List<String>> problemFinder, Duration timeout)
      throws IOException, InterruptedException {
    ProblemPoller.ProblemFinder round =
        () -> {
          // In every round, because a node that was just killed looks alive until it has exited.
          for (NodeConfig node : nodes) {
            superviseNode(node);
          }
          return problemFinder.get();
        };
    ProblemPoller.waitUntilResolved(round, timeout, "the nodes keep running", progress);
  }

  private void superviseNode(NodeConfig node) throws IOException {
    StartedNode started = startedNodes.get(node);
    if ((started != null && started.process().isAlive()) || processes.isRunning(node.name())) {
      return;
    }
    Path logFile = directory.getLogFile(node.name());
    if (started != null) {
      throw new CommandException(
          "%s exited with code %d; %s ends with:\n%s"
              .formatted(
                  node.name(),
                  started.process().exitValue(),
                  logFile,
                  readLogExcerpt(logFile, started.logOffset())));
    }
    long logOffset = logFile.toFile().length();
    Process process = launcher.launchNode(node);
    // A launcher may return a process that crashed earlier, whose output precedes logOffset.
    startedNodes.put(node, new StartedNode(process, process.isAlive() ? logOffset : 0));
  }

  private static String readLogExcerpt(Path logFile, long minOffset) throws IOException {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(minOffset, Files.size(logFile) - LOG_EXCERPT_BYTES));
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).indent(2).stripTrailing();
    }
  }

  private record StartedNode(Process process, long logOffset) {}
}
