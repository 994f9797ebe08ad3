package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.rivanne.deployment.Address;
import com.rivanne.deployment.ClusterDirectory;
import com.rivanne.deployment.ClusterFileReader;
import com.rivanne.deployment.Deployment;
import com.rivanne.deployment.Listener;
import com.rivanne.deployment.planning.PortAllocator;
import com.rivanne.orchestration.NodeProcesses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** A second cluster directory stands for the machine that matching-2 has left. */
class SuccessorTest extends UpFixture {
  private static final String NODE_NAME = "matching-2";

  private final PortAllocator ports = new PortAllocator();

  @Test
  void shouldRefuseTheOldMachineWhateverItsFilesAndHostNamesSay() throws Exception {
    ClusterDirectory old = replaceNode();
    copySuccessorConfig(old);
    try {
      // The successor's host name resolves to this machine.
      assertStartIsRefused(old);
      assertStartIsRefused(old);
      // An earlier release wrote no such file.
      Files.delete(old.getIncarnationFile(NODE_NAME));
      assertStartIsRefused(old);
      assertThat(old.getIncarnationFile(NODE_NAME)).doesNotExist();
    } finally {
      new NodeProcesses(old).stopNodes(List.of(NODE_NAME));
    }

    // The successor is admitted without that file too.
    var current = new ClusterDirectory(commands.clusterDirectory());
    new NodeProcesses(current).stopNodes(List.of(NODE_NAME));
    Files.delete(current.getIncarnationFile(NODE_NAME));
    commands.runInProcess("up").assertSuccess();
    // Once admitted, it starts without its peers.
    commands.runInProcess("down").assertSuccess();
    commands.runInProcess("up", NODE_NAME).assertSuccess();
  }

  @Test
  void shouldRefuseTheProcessThatReplaceStartsOnTheOldMachine() throws Exception {
    ClusterDirectory old = replaceNode();
    copySuccessorConfig(old);
    try {
      // The successor answers the status request, so only the log shows the refusal.
      new Commands(old.root()).runInProcess("replace", NODE_NAME);
      waitForRefusal(old);
    } finally {
      new NodeProcesses(old).stopNodes(List.of(NODE_NAME));
    }
  }

  @Test
  void shouldRefuseACopyOfTheSuccessorsDirectory() throws Exception {
    ClusterDirectory old = copySuccessorDirectory();
    try {
      assertStartIsRefused(old);
    } finally {
      new NodeProcesses(old).stopNodes(List.of(NODE_NAME));
    }
  }

  @Test
  void shouldStopOneOfTwoProcessesThatBothPassedTheCheckAtTheirStart() throws Exception {
    ClusterDirectory old = copySuccessorDirectory();
    var current = new ClusterDirectory(commands.clusterDirectory());
    new NodeProcesses(current).stopNodes(List.of(NODE_NAME));
    try {
      Address metricsAddress = launchNode(old);
      Polling.waitUntil("the copy has passed the check", () -> isListening(metricsAddress));
      launchNode(current);

      Polling.waitUntil(
          "one process is superseded and exits",
          () -> hasExited(old, "has superseded") || hasExited(current, "has superseded"));
    } finally {
      new NodeProcesses(old).stopNodes(List.of(NODE_NAME));
    }
    commands.runInProcess("up").assertSuccess();
  }

  private ClusterDirectory copySuccessorDirectory() throws Exception {
    ClusterDirectory old = replaceNode();
    copySuccessorConfig(old);
    var current = new ClusterDirectory(commands.clusterDirectory());
    Files.write(
        old.getIncarnationFile(NODE_NAME),
        Files.readAllBytes(current.getIncarnationFile(NODE_NAME)));
    return old;
  }

  /** Returns the node's metrics address, which it binds after the check. */
  private static Address launchNode(ClusterDirectory directory) throws IOException {
    Deployment deployment = ClusterFileReader.readDeployment(directory);
    var node = deployment.getNode(NODE_NAME);
    new NodeProcesses(directory)
        .startNode(
            node, deployment, List.of("-Xms256m", "-Xmn128m", "-XX:-AlwaysPreTouch"), List.of());
    return deployment.getAddresses(node).listeners().get(Listener.METRICS).listen();
  }

  private static boolean isListening(Address address) {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      return true;
    } catch (IOException exception) {
      return false;
    }
  }

  private static boolean hasExited(ClusterDirectory directory, String message) {
    return contentOf(directory.getLogFile(NODE_NAME).toFile()).contains(message)
        && !new NodeProcesses(directory).isRunning(NODE_NAME);
  }

  private static void assertStartIsRefused(ClusterDirectory directory) throws Exception {
    Files.deleteIfExists(directory.getLogFile(NODE_NAME));
    new Commands(directory.root()).runInProcess("up", NODE_NAME);
    waitForRefusal(directory);
  }

  private static void waitForRefusal(ClusterDirectory directory) throws InterruptedException {
    Polling.waitUntil(
        NODE_NAME + " is refused and exits", () -> hasExited(directory, "reaches another process"));
  }

  /** Returns the directory as it was before the replacement. */
  private ClusterDirectory replaceNode() throws Exception {
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    var current = new ClusterDirectory(commands.clusterDirectory());
    new NodeProcesses(current).stopNodes(List.of(NODE_NAME));
    var old = new ClusterDirectory(directory.resolve("old"));
    FileUtils.copyDirectory(
        current.root().toFile(),
        old.root().toFile(),
        file ->
            !file.getParentFile().getName().equals("nodes") || file.getName().equals(NODE_NAME));
    commands
        .runInProcess("replace", NODE_NAME, "--address", "localhost:" + allocatePort())
        .assertSuccess();
    return old;
  }

  /** The old machine binds other ports, since both directories share one network interface. */
  private void copySuccessorConfig(ClusterDirectory old) throws IOException {
    var current = new ClusterDirectory(commands.clusterDirectory());
    Deployment deployment = ClusterFileReader.readDeployment(current);
    var addresses = deployment.getAddresses(deployment.getNode(NODE_NAME));
    String address = "\"%s\"".formatted(addresses.nodePort().advertised());
    int metricsPort = addresses.listeners().get(Listener.METRICS).listen().port();
    Files.writeString(
        old.getConfigFile(),
        Files.readString(current.getConfigFile())
            .replace(address, address + "\nlisten_address = \"127.0.0.1:" + allocatePort() + "\"")
            .replace(":" + metricsPort + "\"", ":" + allocatePort() + "\""));
  }

  private int allocatePort() {
    return ports.allocatePort().listen().port();
  }
}
