package com.rivanne.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.rivanne.cli.Main;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.Listing;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ClusterFileResolver;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.IncarnationGuard;
import com.rivanne.configuration.ListingFiles;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.Replacement;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacementTest {
  private static final Address NEW_ADDRESS = Address.parse("127.0.0.1:9");
  private static final NodeAddresses.Port NEW_PORT =
      new NodeAddresses.Port(NEW_ADDRESS, NEW_ADDRESS);

  private ClusterDirectory directory;

  @BeforeEach
  void createClusterFiles(@TempDir Path root) {
    directory = new ClusterDirectory(root);
    PrintWriter discarded = new PrintWriter(Writer.nullWriter());
    assertThat(Main.runCommand(discarded, discarded, "init", "--cluster=" + root)).isZero();
  }

  @Test
  void shouldEditOnlyTheAddressAndIncarnationOfTheNode() throws IOException {
    Path file = directory.getConfigFile();
    String text = Files.readString(file).replace("[[nodes]]", "# rack 4\n[[ nodes ]]");
    Files.writeString(file, text);
    Address oldAddress = readPort(1).advertised();

    new Replacement(1, 1, new NodeAddresses.Port(NEW_ADDRESS, oldAddress)).applyTo(directory);
    new Replacement(1, 2, NEW_PORT).applyTo(directory);
    new Replacement(1, 2, NEW_PORT).applyTo(directory);

    assertThat(file)
        .hasContent(text.replace(oldAddress + "\"", NEW_ADDRESS + "\"\nincarnation = 2"));
  }

  @Test
  void shouldNeedEveryMatchingNodeForARecoveryOnlyIfTheWholeLedgerWasReplaced() throws IOException {
    List<NodeConfig> ledgerNodes =
        ClusterFileReader.readDeployment(directory).config().getNodes(Role.LEDGER);
    for (NodeConfig node : ledgerNodes) {
      assertThat(
              ReplacementCheck.findProblems(
                  ClusterFileReader.readDeployment(directory), ledgerNodes, Map.of()))
          .isEmpty();
      new Replacement(node.id(), 1, 7, readPort(node.id())).applyTo(directory);
    }

    assertThat(
            ReplacementCheck.findProblems(
                ClusterFileReader.readDeployment(directory), ledgerNodes, Map.of()))
        .isNotEmpty()
        .allMatch(problem -> problem.matches("matching-.* is down .*"));
  }

  @Test
  void shouldRefuseAnAddressInUseAndAnOutdatedIncarnation() throws IOException {
    new Replacement(1, 2, NEW_PORT).applyTo(directory);

    assertThatThrownBy(() -> new Replacement(1, 3, readPort(0)).applyTo(directory))
        .hasMessageContaining("another node has the address");
    assertThatThrownBy(() -> new Replacement(1, 1, NEW_PORT).applyTo(directory))
        .hasMessageContaining("already has incarnation 2");
  }

  @Test
  void shouldNotReadmitAReplacedProcessAfterTheFileIsReverted() throws IOException {
    String oldText = Files.readString(directory.getConfigFile());
    new Replacement(1, 1, NEW_PORT).applyTo(directory);
    var resolver = new ClusterFileResolver(directory);

    Files.writeString(directory.getConfigFile(), oldText);
    Files.setLastModifiedTime(directory.getConfigFile(), FileTime.fromMillis(1));

    assertThat(resolver.findAddress(1)).isEqualTo(NEW_ADDRESS.toSocketAddress());
    assertThat(resolver.getIncarnation(1)).isEqualTo(1L << Integer.SIZE);
  }

  @Test
  void shouldNotStartAReplacedMachineAsItsSuccessor() throws IOException {
    Files.deleteIfExists(directory.getUnformattedMarkerFile());
    String name = ClusterFileReader.readDeployment(directory).config().getNodeName(1);
    checkIncarnation(name);
    new Replacement(1, 1, NEW_PORT).applyTo(directory);
    // The successor's address belongs to this machine.
    checkIncarnation(name);
    // An address that is reserved for documentation. The node is refused before it opens a socket.
    new Replacement(1, 2, NodeAddresses.Port.parse("192.0.2.1:9", "0.0.0.0:9")).applyTo(directory);

    StringWriter errors = new StringWriter();
    PrintWriter output = new PrintWriter(errors);
    int exitCode =
        assertTimeoutPreemptively(
            Duration.ofMinutes(2),
            () -> Main.runCommand(output, output, "node", name, "--cluster=" + directory.root()));
    assertThat(exitCode).isEqualTo(2);
    assertThat(errors.toString()).contains("replaced by incarnation 2 at 192.0.2.1:9");
    Files.delete(directory.getIncarnationFile(name));
    checkIncarnation(name);
  }

  @Test
  void shouldNotStartASuccessorHereBecauseItListensOnLoopback() throws IOException {
    String name = ClusterFileReader.readDeployment(directory).config().getNodeName(1);
    checkIncarnation(name);
    StringWriter errors = new StringWriter();
    PrintWriter output = new PrintWriter(errors);

    // An address that is reserved for documentation, which the command only records.
    Main.runCommand(
        output,
        output,
        "replace",
        name,
        "--address=192.0.2.1:9",
        "--listen-address=" + readPort(1).listen(),
        "--cluster=" + directory.root());

    assertThat(errors.toString()).contains("Install the output of 'rivanne bundle " + name);
    assertThatThrownBy(() -> checkIncarnation(name)).hasMessageContaining("has been replaced");
  }

  @Test
  void shouldSelectARemoteNodeThatListensOnLoopbackOnlyByName() throws IOException {
    var port = new NodeAddresses.Port(Address.parse("192.0.2.1:9"), readPort(1).listen());
    new Replacement(1, 1, port).applyTo(directory);
    Deployment deployment = ClusterFileReader.readDeployment(directory);
    NodeConfig node = deployment.config().getNode(1);

    assertThat(deployment.selectLocalNodes(List.of())).isNotEmpty().doesNotContain(node);
    assertThat(deployment.selectLocalNodes(List.of(node.name()))).containsExactly(node);
  }

  private void checkIncarnation(String name) throws IOException {
    IncarnationGuard.checkIncarnation(
        directory, name, ClusterFileReader.readDeployment(directory).addresses().get(1));
  }

  @Test
  void shouldMoveTheMetricsPortToTheNewHost() throws IOException {
    Address address = Address.parse("127.0.0.2:9");

    new Replacement(1, 1, new NodeAddresses.Port(address, address)).applyTo(directory);

    assertThat(ClusterFileReader.readDeployment(directory).addresses().get(1).listPorts())
        .map(port -> port.listen().host())
        .containsExactly("127.0.0.2", "127.0.0.2");
  }

  @Test
  void shouldEditFileWithCrlfSingleQuotesAndComments() throws IOException {
    Path file = directory.getConfigFile();
    String text =
        Files.readString(file)
            .replaceAll("(?m)^address = (.*)", "\taddress=$1  # rack 4\nincarnation = 0 # original")
            .replace('"', '\'')
            .replace("\n", "\r\n");
    Files.writeString(file, "\uFEFF" + text);
    Address address = Address.parse("127.0.0.2:9");

    new Replacement(1, 1, new NodeAddresses.Port(address, address)).applyTo(directory);

    assertThat(ClusterFileReader.readDeployment(directory).addresses().get(1).listPorts())
        .map(port -> port.listen().host())
        .containsExactly("127.0.0.2", "127.0.0.2");
    assertThat(Files.readString(file))
        .contains("\taddress=\"127.0.0.2:9\"  # rack 4\r\nincarnation = 1\r\n# original\r\n");
  }

  @Test
  void shouldKeepFileThatTheEditWouldCorrupt() throws IOException {
    Path file = directory.getConfigFile();
    Address oldAddress = readPort(1).advertised();
    String text =
        Files.readString(file).replace(oldAddress + "\"", "\"\"\n" + oldAddress + "\"\"\"");
    Files.writeString(file, text);

    assertThatThrownBy(() -> new Replacement(1, 1, NEW_PORT).applyTo(directory))
        .hasMessageContainingAll("cluster.toml", "address", "one line");
    assertThat(file).hasContent(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uFEFFfirm_count = 7", " 'firm_count'=7", "firm_count = +7"})
  void shouldRecordFirmCountInAnySpelling(String assignment) throws IOException {
    Path file = directory.getConfigFile();
    String remainder =
        " # members\r\n" + Files.readString(file).replaceAll("(?m)^firm_count.*", "");
    Files.writeString(file, assignment + remainder);

    ListingFiles.recordListing(directory, new Listing(12, List.of()));

    assertThat(ClusterFileReader.readDeployment(directory).config().firmCount()).isEqualTo(12);
    assertThat(Files.readString(file)).endsWith(remainder);
  }

  private NodeAddresses.Port readPort(int nodeId) throws IOException {
    return ClusterFileReader.readDeployment(directory).addresses().get(nodeId).nodePort();
  }
}
