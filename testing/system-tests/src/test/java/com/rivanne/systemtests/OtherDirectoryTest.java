package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ConfigurationCopy;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.deployment.planning.PortAllocator;
import com.rivanne.deployment.security.CertificateAuthority;
import com.rivanne.orchestration.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commands in a second cluster directory, which stands for another machine. */
class OtherDirectoryTest extends UpFixture {
  private final PortAllocator ports = new PortAllocator();
  private ClusterDirectory cluster;
  private ClusterDirectory other;
  private Commands otherCommands;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ClusterDirectory(commands.clusterDirectory());
    other = new ClusterDirectory(directory.resolve("other"));
    otherCommands = new Commands(other.root());
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    ConfigurationCopy.writeFiles(
        ConfigurationCopy.readFiles(cluster),
        other,
        ClusterFileReader.readDeployment(cluster),
        OptionalInt.empty());
  }

  @AfterEach
  void stopOtherNodes() {
    otherCommands.runInProcess("down");
  }

  @Test
  void shouldRefuseToStartANodeThatRunsOnAnotherMachine() throws IOException {
    bindOtherPorts("matching-2");

    CommandOutput output = otherCommands.runInProcess("up matching-2");

    assertThat(output.assertExitCode(1).stderr()).contains("reaches another process");
    assertThat(new NodeProcesses(other).isRunning("matching-2")).isFalse();
    assertThat(new NodeProcesses(cluster).isRunning("matching-2")).isTrue();
  }

  @Test
  void shouldFollowAReplacementOntoThisHostAndTheReuseOfItsAddress() throws IOException {
    commands.runInProcess("bundle").assertSuccess();
    var operator = new Commands(cluster.root().resolve("bundles/operator"));
    Deployment before = ClusterFileReader.readDeployment(cluster);
    var vacatedAddress = before.getAddresses(before.getNode("matching-2")).nodePort().advertised();
    commands.runInProcess("down matching-2").assertSuccess();
    commands
        .runInProcess("replace matching-2 --address", ports.allocatePort().listen())
        .assertSuccess();
    String addition = "add-node matching-4 --address " + vacatedAddress;
    commands.runInProcess(addition, "--zone=zone-1").assertSuccess();

    operator.runInProcess("status");

    assertThat(ClusterFileReader.readDeployment(new ClusterDirectory(operator.clusterDirectory())))
        .isEqualTo(ClusterFileReader.readDeployment(cluster));
    commands.runInProcess(addition, "--zone=zone-1").assertSuccess();
    for (String option : List.of("--rack=r2", "--event-loops=7", "--metrics-address=127.0.0.1:9")) {
      assertThat(commands.runInProcess(addition, option).assertExitCode(2).stderr())
          .contains("with other options");
    }
  }

  @Test
  void shouldNameAnExpiredOperatorCertificateAndRenewItInTheBundle() throws IOException {
    CertificateAuthority.renewCertificate(
        cluster, ClusterFileReader.readDeployment(cluster), "operator", Duration.ofMinutes(-1));
    Path certificateFile = new CertificateFiles(cluster).getCertificateFile("operator");
    assertThat(commands.runInProcess("status").assertExitCode(1).stderr())
        .contains(certificateFile + " expired at", "rivanne renew operator");
    commands.runInProcess("renew operator --days 1").assertSuccess();
    commands.runInProcess("bundle").assertSuccess();

    assertThat(commands.runInProcess("renew").assertSuccess().stderr()).contains("each copy");

    assertThat(new CertificateFiles(cluster.getBundle("operator")).getCertificateFile("operator"))
        .hasSameTextualContentAs(certificateFile);
  }

  @Test
  void shouldRenewANodeThatAnotherDirectoryHasAdded() throws IOException {
    commands.runInProcess("add-node matching-4").assertSuccess();

    otherCommands.runInProcess("renew --days 30").assertSuccess();
    assertThat(readRemainingDays("matching-4")).isEqualTo(29);

    // As "up" does, which gives the node a second key in this directory.
    CertificateAuthority.issueMissingCertificates(other, ClusterFileReader.readDeployment(other));
    otherCommands.runInProcess("renew matching-4 --days 20").assertSuccess();
    assertThat(readRemainingDays("matching-4")).isEqualTo(19);
    new CertificateFiles(other).verifyCredential("matching-4");
  }

  @Test
  void shouldRenewAGatewayThatAnotherDirectoryHasAppended() throws IOException {
    String text = Files.readString(other.getConfigFile());
    Files.writeString(
        cluster.getConfigFile(),
        text
            + """

            [[nodes]]
            name = "gateway-2"
            role = "gateway"
            event_loops = 1
            address = "%s"
            client_address = "%s"
            """
                .formatted(ports.allocatePort().listen(), ports.allocatePort().listen()));
    commands.runInProcess("down").assertSuccess();
    commands.runInProcess("up").assertSuccess();

    otherCommands.runInProcess("renew --days 30").assertSuccess();

    assertThat(readRemainingDays("gateway-2")).isEqualTo(29);
  }

  private long readRemainingDays(String nodeName) throws IOException {
    Instant expiryTime =
        new CertificateFiles(cluster).readCertificate(nodeName).getNotAfter().toInstant();
    return Duration.between(Instant.now(), expiryTime).toDays();
  }

  /** Both directories share one network interface, so the node's ports are in use. */
  private void bindOtherPorts(String nodeName) throws IOException {
    Deployment deployment = ClusterFileReader.readDeployment(other);
    NodeAddresses addresses = deployment.getAddresses(deployment.getNode(nodeName));
    String address = "\"%s\"".formatted(addresses.nodePort().advertised());
    String metricsAddress =
        "\"%s\"".formatted(addresses.listeners().get(Listener.METRICS).listen());
    Files.writeString(
        other.getConfigFile(),
        Files.readString(other.getConfigFile())
            .replace(address, address + "\nlisten_address = " + allocateQuotedAddress())
            .replace(metricsAddress, allocateQuotedAddress()));
  }

  private String allocateQuotedAddress() {
    return "\"%s\"".formatted(ports.allocatePort().listen());
  }
}
