package com.rivanne.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cli.CommandResult;
import com.rivanne.cli.local.VenueOptions;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ClusterFileResolver;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.ZoneRule;
import com.rivanne.deployment.planning.DeploymentPlanner;
import com.rivanne.deployment.planning.HostEntry;
import com.rivanne.transport.Endpoint;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeployTest {
  private static final String HOSTS =
      """
      Production hosts

      Host;Role;Zone;Rack;Cores;Client Host
      m1.invalid;matching;East;r1;12
      m2.invalid;matching;east;r2;12
      m3.invalid;matching;west;r1;12
      m4.invalid;matching;west;r2;12
      m5.invalid;matching;north;r1;12
      m6.invalid;Matching;north;r2;12
      m1.invalid;ledger;east;r1;2
      l2.invalid;ledger;east;r2;2
      l3.invalid;ledger;west;r1;2
      l4.invalid;ledger;west;r2;2
      l5.invalid;ledger;north;r1;2
      g1.invalid;gateway;east;r1;6;trade.invalid
      g2.invalid;gateway;west;r3;8
      """;

  @TempDir private Path temporaryDirectory;

  @Test
  void shouldRefuseAValueInAnUnknownColumn() throws IOException {
    deployHosts(HOSTS.replace("Client Host", "Client Address"))
        .assertBadInput(
            "'trade.invalid' is in an unknown column", "--ignore-column Client_Address");
  }

  @Test
  void shouldSpreadShardsOverZonesAndTheLedgerOverRacks() throws IOException {
    deployHosts(HOSTS).assertSuccess();

    Deployment deployment = ClusterFileReader.readDeployment(getBundle("ledger-1"));
    for (int shard = 0; shard < 64; shard++) {
      assertThat(deployment.config().getReplicaNodeIds(shard))
          .map(id -> deployment.addresses().get(id).zone())
          .containsExactlyInAnyOrder("east", "west", "north");
    }
    var ledger = deployment.getAddresses(deployment.getNode("ledger-1"));
    assertThat(ledger.zone()).isEqualTo("east");
    assertThat(ledger.rack()).isEqualTo("r1");
    assertThat(ledger.nodePort().advertised()).hasToString("m1.invalid:7010");
    assertThat(deployment.getGatewayAddresses())
        .containsExactly(new Address("trade.invalid", 7001), new Address("g2.invalid", 7001));
  }

  @Test
  void shouldSpreadTheLedgerOverZonesWithoutRacks() throws IOException {
    deployHosts(HOSTS.replaceAll(";r\\d;", ";;")).assertSuccess();

    Deployment deployment = ClusterFileReader.readDeployment(getBundle("ledger-1"));
    assertThat(deployment.listZones()).containsExactly("east", "west", "north");
    assertThat(new ZoneRule(deployment).describeViolations()).isEmpty();
  }

  @Test
  void shouldShareOnlyTheLinksOfTheOrderPathAndOnlyBetweenHosts() throws IOException {
    deployHosts(HOSTS).assertSuccess();
    var resolver = new ClusterFileResolver(getBundle("gateway-1"));
    Deployment deployment = resolver.getDeployment();
    int matchingId = deployment.getNode("matching-1").id();
    int ledgerId = deployment.getNode("ledger-1").id();

    assertThat(resolver.usesSharedLink(new Endpoint.Service(matchingId, 1, ServiceId.SHARD)))
        .isTrue();
    assertThat(resolver.usesSharedLink(new Endpoint.Service(matchingId, 1, ServiceId.SNAPSHOT)))
        .isFalse();
    assertThat(resolver.usesSharedLink(new Endpoint.Service(ledgerId, 0, ServiceId.RAFT_ENTRIES)))
        .isFalse();
    var oneHost =
        Collections.nCopies(deployment.addresses().size(), deployment.addresses().getFirst());
    assertThat(new Deployment(deployment.config(), oneHost).usesSharedLinks()).isFalse();
  }

  @Test
  void shouldKeepCompressedReferencesOnALargeHost() throws IOException {
    deployHosts(HOSTS).assertSuccess();
    String environment = Files.readString(getBundle("matching-2").root().resolve("node.env"));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@../orchestration/src/main/resources/node-jvm.options");
    command.addAll(List.of(environment.split("\"", -1)[1].split(" ", -1)));
    command.addAll(List.of("-XX:MaxRAM=128g", "-Xms8m", "-XX:+PrintFlagsFinal", "-version"));

    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();

    try (BufferedReader output = jvm.inputReader()) {
      assertThat(output.readAllAsString())
          .containsPattern("UseCompressedOops += true")
          .containsPattern(" MaxHeapSize += 3[0-9]{10} ")
          .doesNotContain("warning");
    }
  }

  @Test
  void shouldGiveEachBundleOnlyItsOwnSecrets() throws IOException {
    deployHosts(HOSTS).assertSuccess();

    assertThat(listCredentials("matching-2"))
        .containsExactly("ca.crt", "matching-2.crt", "matching-2.key");
    assertThat(listCredentials("gateway-1"))
        .containsExactly("ca.crt", "gateway-1.crt", "gateway-1.key");
    assertThat(listCredentials("operator"))
        .containsExactly(
            "ca.crt",
            "dashboard.properties",
            "operator.crt",
            "operator.key",
            "operator.properties");
  }

  @Test
  void shouldAllowFormattingOnlyInTheBundlesOfANewCluster() throws IOException {
    deployHosts(HOSTS).assertSuccess();
    assertFormatSyncsBundle("gateway-1");
    CommandResult.runCommand(getDirectory(), "format", "ledger-1")
        .assertFailure("already formatted");

    CommandResult.runCommand(getDirectory(), "bundle", "ledger-1").assertSuccess();

    CommandResult.runCommand(getBundle("ledger-1"), "format", "ledger-1")
        .assertFailure("already formatted");
    deployHosts(HOSTS).assertBadInput("exists");
  }

  @Test
  void shouldRefuseAnEditThatPutsTwoReplicasInOneZone() throws IOException {
    deployHosts(HOSTS).assertSuccess();
    Path file = getDirectory().getConfigFile();
    Files.writeString(file, Files.readString(file).replace("\"west\"", "\"EAST\""));

    CommandResult.runCommand(getDirectory(), "bundle")
        .assertBadInput("two replicas in zone 'east/r");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ledger;east;r2    | ledger;east;r1   | needs a zone or rack of its own
          ledger;west;r2    | ledger;east;r3   | the ledger would have no majority without zone 'east'
          matching;west;r2  | matching;east;r3 | would have no majority without zone 'east' (matching-
          gateway;west;r3   | gateway;east;r3  | no gateway would remain without zone 'east'
          gateway;east;r1   | gateway;;        | line 15, column 1
          g1.invalid        | m3.invalid       | is in 'west/r1' in an earlier row
          g1.invalid        | g1.invalid:7000  | without a port
          ;gateway;         | ;ledger;         | 1 to 256 gateway nodes
          r1;6              | r1;0             | is not a whole number
          """)
  void shouldRefuseABadHostListAndWriteNothing(String text, String replacement, String message)
      throws IOException {
    deployHosts(HOSTS.replace(text, replacement)).assertBadInput(message);

    assertThat(getDirectory().root()).doesNotExist();
  }

  @Test
  void shouldSeparateReplicasForAnySizesOfRacks() throws IOException {
    Random random = new Random(1);
    for (int nodeCount = 3; nodeCount <= 192; nodeCount++) {
      List<HostEntry> entries = new ArrayList<>();
      for (int rack = 0; entries.size() < nodeCount; rack++) {
        int endIndex = Math.min(nodeCount, entries.size() + 1 + random.nextInt(nodeCount / 3));
        while (entries.size() < endIndex) {
          addEntry(entries, Role.MATCHING, rack);
        }
      }
      Stream.of(0, 1, 2).forEach(rack -> addEntry(entries, Role.LEDGER, rack));
      addEntry(entries, Role.GATEWAY, 0);

      Deployment deployment =
          DeploymentPlanner.planDeployment(entries, new VenueOptions().createVenue());

      for (int shard = 0; shard < 64; shard++) {
        assertThat(listDomains(deployment, shard)).hasSize(3).doesNotHaveDuplicates();
      }
    }
  }

  private static void addEntry(List<HostEntry> entries, Role role, int rack) {
    entries.add(
        new HostEntry(new Address("h" + entries.size(), 7000), role, "", "r" + rack, 8, null));
  }

  private static List<String> listDomains(Deployment deployment, int shard) {
    return deployment.config().getReplicaNodeIds(shard).stream()
        .map(nodeId -> deployment.getFailureDomain(deployment.config().getNode(nodeId)))
        .toList();
  }

  private CommandResult deployHosts(String hosts) throws IOException {
    Path file = Files.writeString(temporaryDirectory.resolve("hosts.csv"), hosts);
    return CommandResult.runCommand(getDirectory(), "deploy", file.toString());
  }

  private ClusterDirectory getDirectory() {
    return new ClusterDirectory(temporaryDirectory.resolve("venue"));
  }

  private ClusterDirectory getBundle(String name) {
    return new ClusterDirectory(getDirectory().root().resolve("bundles", name));
  }

  private List<String> listCredentials(String name) throws IOException {
    try (Stream<Path> files = Files.list(getBundle(name).getCredentialDirectory())) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  private void assertFormatSyncsBundle(String nodeName) throws IOException {
    Path bundle = getBundle(nodeName).root();
    Path recordingFile = bundle.resolveSibling("syncs.jfr");
    try (Recording recording = new Recording();
        Stream<Path> tree = Files.walk(bundle)) {
      List<Path> copiedPaths = tree.toList();
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      CommandResult.runCommand(getBundle(nodeName), "format", nodeName).assertSuccess();
      recording.dump(recordingFile);

      assertThat(RecordingFile.readAllEvents(recordingFile))
          .map(event -> Path.of(event.getString("path")))
          .containsAll(copiedPaths)
          .contains(bundle.getParent());
    } finally {
      Files.deleteIfExists(recordingFile);
    }
  }
}
