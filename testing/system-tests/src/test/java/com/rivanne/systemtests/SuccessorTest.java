package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.deployment.planning.PortAllocator;
import com.rivanne.orchestration.NodeProcesses;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** A second cluster directory stands for the machine that matching-2 has left. */
class SuccessorTest extends UpFixture {
  private static final String NODE_NAME = "matching-2";
  // The only peer that the copy reaches, because the node with the lower ID connects.
  private static final String PEER_NAME = "matching-3";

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
    // Until the successor has read its disk, the copy's is current, and resumes its announced boot.
    Polling.waitForValue(
        "the successor has found a leader",
        () -> contentOf(current.getLogFile(NODE_NAME).toFile()),
        log -> log.lastIndexOf("leader_changed") > log.lastIndexOf("node_started"));
    new NodeProcesses(current).stopNodes(List.of(NODE_NAME));
    waitForPeerEvent(current, "peer_lost");
    Process successor;
    try {
      launchNode(old);
      // The peer logs its events late, so the next one can still be about the stopped process.
      // The copy opens its metrics port once the peers have reached no other process.
      Address metrics = readAddresses(old).listeners().get(Listener.METRICS).listen();
      Polling.waitUntil("the copy has passed the check", () -> isPortOpen(metrics));
      waitForPeerEvent(current, "peer_connected");
      successor = launchNode(current);

      Polling.waitForValue(
          "the copy is superseded and exits",
          () ->
              Stream.of(old, current)
                  .map(directory -> contentOf(directory.getLogFile(NODE_NAME).toFile()))
                  .toList(),
          _ -> hasExited(old, "has superseded"));
    } finally {
      new NodeProcesses(old).stopNodes(List.of(NODE_NAME));
    }

    // The shard then needs the successor for its majority.
    commands.runInProcess("up").assertSuccess();
    new NodeProcesses(current).stopNodes(List.of(PEER_NAME));
    Path orders = writeOrderFile("1,a,new,RV0001,buy,limit,day,10.00,1,\n");
    commands.runInProcess("replay", orders).assertSuccess();
    commands.runInProcess("order query --firm 1 --client-order-id a").assertSuccess();
    assertThat(successor.isAlive()).isTrue();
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

  /** Waits until {@code event} is the last that the peer has logged about the node. */
  private static void waitForPeerEvent(ClusterDirectory directory, String event)
      throws InterruptedException {
    Polling.waitForValue(
        PEER_NAME + " logs " + event,
        () ->
            contentOf(directory.getLogFile(PEER_NAME).toFile())
                .lines()
                .filter(line -> line.contains("\"peer\":\"" + NODE_NAME + "\""))
                .reduce("", (_, last) -> last),
        line -> line.contains(event));
  }

  private static boolean isPortOpen(Address address) {
    try (var _ = new Socket(address.host(), address.port())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static NodeAddresses readAddresses(ClusterDirectory directory) throws IOException {
    Deployment deployment = ClusterFileReader.readDeployment(directory);
    return deployment.getAddresses(deployment.getNode(NODE_NAME));
  }

  private static Process launchNode(ClusterDirectory directory) throws IOException {
    Deployment deployment = ClusterFileReader.readDeployment(directory);
    var node = deployment.getNode(NODE_NAME);
    return new NodeProcesses(directory)
        .startNode(
            node, deployment, List.of("-Xms256m", "-Xmn128m", "-XX:-AlwaysPreTouch"), List.of());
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
    NodeAddresses addresses = readAddresses(current);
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
