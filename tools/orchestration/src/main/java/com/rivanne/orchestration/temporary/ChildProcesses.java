package com.rivanne.orchestration.temporary;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.console.CommandException;
import com.rivanne.orchestration.NodeLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The node processes that this JVM has started and not yet killed. Thread-safe. */
final class ChildProcesses implements NodeLauncher {
  private final NodeLauncher launcher;
  private final Map<NodeConfig, Process> processes = new LinkedHashMap<>();
  private boolean closed;

  ChildProcesses(NodeLauncher launcher) {
    this.launcher = launcher;
  }

  @Override
  public synchronized Process launchNode(NodeConfig node) throws IOException {
    if (closed) {
      throw new CommandException("the temporary cluster has been stopped");
    }
    // A process that has exited by itself is returned again, so that a restart cannot hide a crash.
    Process process = processes.get(node);
    if (process == null) {
      process = launcher.launchNode(node);
      processes.put(node, process);
    }
    return process;
  }

  void killNodes(Collection<NodeConfig> nodes) {
    stopNodes(nodes, Process::destroyForcibly);
  }

  synchronized void stopNodes(Collection<NodeConfig> nodes, Consumer<Process> signal) {
    List<Process> killed =
        nodes.stream().filter(processes::containsKey).map(processes::remove).toList();
    killed.forEach(signal);
    killed.forEach(process -> process.onExit().join());
  }

  /** Returns once {@code node} has stopped. It runs on until one thread has handled SIGSTOP. */
  synchronized void pauseNode(NodeConfig node) throws IOException, InterruptedException {
    sendSignal(node, "STOP");
    Path statusFile = Path.of("/proc", Long.toString(getProcessId(node)), "status");
    while (!Files.readString(statusFile).contains("\nState:\tT")) {
      Thread.sleep(1);
    }
  }

  /** Java has no API for SIGSTOP and SIGCONT, and only the shell's {@code kill} is always there. */
  synchronized void sendSignal(NodeConfig node, String signalName)
      throws IOException, InterruptedException {
    String command = "kill -s " + signalName + " " + getProcessId(node);
    int exitCode = new ProcessBuilder("sh", "-c", command).start().waitFor();
    if (exitCode != 0) {
      throw new IOException("'" + command + "' exited with code " + exitCode);
    }
  }

  /**
   * Returns a process that pauses {@code node} for 90 ms of each 100. It ends with the node, with
   * this JVM, or on SIGTERM, and leaves the node running.
   */
  synchronized Process throttleCpu(NodeConfig node) throws IOException {
    String script =
        "trap 'kill -s CONT $1; exit' TERM;"
            + " while kill -0 $PPID && kill -s STOP $1; do sleep 0.09; kill -s CONT $1; sleep 0.01; done";
    return new ProcessBuilder("sh", "-c", script, "sh", Long.toString(getProcessId(node)))
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private long getProcessId(NodeConfig node) {
    Process process = processes.get(node);
    if (process == null || !process.isAlive()) {
      throw new IllegalStateException(node.name() + " is not running");
    }
    return process.pid();
  }

  synchronized List<NodeConfig> findCrashedNodes() {
    return processes.entrySet().stream()
        .filter(entry -> !entry.getValue().isAlive())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Kills every process and refuses to launch more. */
  synchronized void shutDown() {
    closed = true;
    killNodes(List.copyOf(processes.keySet()));
  }
}
