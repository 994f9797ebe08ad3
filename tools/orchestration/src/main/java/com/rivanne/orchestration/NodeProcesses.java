package com.rivanne.orchestration;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.configuration.PidFile;
import com.rivanne.console.CommandException;
import com.rivanne.deployment.planning.HeapOptions;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.server.StartupConfinement;
import com.rivanne.storage.local.FileCreation;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import java.util.function.Consumer;

/** Starts and stops the background processes of a cluster's local nodes. */
public final class NodeProcesses {
  private static final String MAIN_CLASS_NAME = "com.rivanne.cli.Main";
  private static final String PIN_LOOPS_OPTION = "--pin-loops";
  private static final Duration TERMINATE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final ClusterDirectory directory;

  public NodeProcesses(ClusterDirectory directory) {
    this.directory = directory;
  }

  public boolean isRunning(String nodeName) {
    return PidFile.findProcessId(directory, nodeName).isPresent();
  }

  /**
   * Returns a launcher of {@code nodes}. If their usual heaps do not fit the available memory, it
   * starts them with smaller ones, because the kernel would otherwise kill the largest processes,
   * such as the matching nodes of another cluster.
   */
  NodeLauncher createLauncher(List<NodeConfig> nodes, Deployment deployment, PrintWriter progress)
      throws IOException {
    Machine machine = Machine.detectResources();
    List<NodeConfig> localNodes = deployment.addLocalNodes(nodes);
    List<NodeConfig> stoppedNodes = nodes.stream().filter(node -> !isRunning(node.name())).toList();
    long availableBytes = Machine.readAvailableBytes();
    double heapFactor =
        machine.computeInitialHeapFactor(
            stoppedNodes, localNodes, deployment.config(), availableBytes);
    if (heapFactor < 1) {
      progress.printf(
          "warning: only %d MiB of memory is available, so the nodes start with small heaps, and pause when those grow%n",
          availableBytes >> 20);
    }
    List<String> nodeOptions =
        machine.shouldPinLoops(localNodes) ? List.of(PIN_LOOPS_OPTION) : List.of();
    return node -> {
      String heapOption =
          machine.getInitialHeapOption(node, localNodes, deployment.config(), heapFactor);
      return startNode(node, deployment, List.of(heapOption), nodeOptions);
    };
  }

  /**
   * Starts a process that outlives this one and appends its output to the node's log file. Its heap
   * is a share of the machine, which it divides with the local nodes of {@code deployment}.
   */
  public Process startNode(
      NodeConfig node,
      Deployment deployment,
      List<String> extraJvmOptions,
      List<String> nodeOptions)
      throws IOException {
    List<String> command = new ArrayList<>();
    // A new session keeps the terminal's signals from the node. setsid execs its argument.
    command.add("setsid");
    String javaPath = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    command.addAll(
        nodeOptions.contains(PIN_LOOPS_OPTION)
            ? StartupConfinement.createJavaCommand(javaPath)
            : List.of(javaPath));
    command.addAll(readCommonJvmOptions());
    List<NodeConfig> localNodes = deployment.addLocalNodes(List.of(node));
    command.addAll(Machine.detectResources().getJvmOptions(node, localNodes, deployment.config()));
    command.addAll(extraJvmOptions);
    Path nodeDirectory = DurableFiles.createDirectories(directory.getNodeDirectory(node.name()));
    command.add("-XX:ErrorFile=" + nodeDirectory.resolve("jvm-crash.log"));
    List<String> userOptions =
        new Scanner(System.getenv().getOrDefault("RIVANNE_NODE_JAVA_OPTIONS", ""))
            .tokens()
            .toList();
    command.addAll(HeapOptions.fitUserOptions(command, userOptions));
    command.addAll(List.of(MAIN_CLASS_NAME, "node", node.name(), "--cluster=" + directory.root()));
    command.addAll(nodeOptions);

    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(
                Redirect.appendTo(
                    FileCreation.createFile(directory.getLogFile(node.name())).toFile()))
            .redirectErrorStream(true);
    // On the command line, the class path would hide the node's name in process listings.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.start();
  }

  /**
   * Ends the processes of {@code nodeNames} and returns how many were running. A node has nothing
   * to save at exit, so one that ignores SIGTERM, as a paused one does, is killed.
   */
  public long stopNodes(List<String> nodeNames) throws InterruptedException {
    long runningCount = nodeNames.stream().filter(this::isRunning).count();
    if (!signalAndWait(nodeNames, ProcessHandle::destroy, TERMINATE_TIMEOUT)
        && !signalAndWait(nodeNames, ProcessHandle::destroyForcibly, KILL_TIMEOUT)) {
      List<String> names = nodeNames.stream().filter(this::isRunning).toList();
      throw new CommandException("cannot stop " + String.join(", ", names));
    }
    return runningCount;
  }

  private boolean signalAndWait(
      List<String> nodeNames, Consumer<ProcessHandle> signal, Duration timeout)
      throws InterruptedException {
    for (String nodeName : nodeNames) {
      PidFile.findProcessId(directory, nodeName)
          .ifPresent(processId -> ProcessHandle.of(processId).ifPresent(signal));
    }
    long startNs = System.nanoTime();
    while (nodeNames.stream().anyMatch(this::isRunning)) {
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private static List<String> readCommonJvmOptions() throws IOException {
    try (InputStream input =
        Objects.requireNonNull(NodeProcesses.class.getResourceAsStream("/node-jvm.options"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }
}
