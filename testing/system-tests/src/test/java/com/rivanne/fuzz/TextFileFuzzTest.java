package com.rivanne.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rivanne.cli.order.OrderFiles;
import com.rivanne.client.ClientCredential;
import com.rivanne.client.ReportCursor;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.configuration.security.InitialCredentials;
import com.rivanne.console.InputException;
import com.rivanne.console.input.IgnoredColumns;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.HostFile;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.load.workload.InvalidWorkloadException;
import com.rivanne.load.workload.WorkloadLoader;
import com.rivanne.orchestration.ClusterSetup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/** A file that users edit is either read, or refused with a message and no stack trace. */
class TextFileFuzzTest {
  @TempDir static Path root;
  private static ClusterDirectory directory;
  private static Deployment deployment;

  @BeforeAll
  static void writeValidFiles() throws IOException {
    directory = new ClusterDirectory(root);
    deployment =
        new ClusterPlan(1, 3, 1, 10, List.of(SampleOrders.INSTRUMENT))
            .createDeployment(new Machine(2, 8L << 30));
    new ClusterSetup(directory).createFiles(deployment);
    Files.writeString(
        getOrderFile(),
        """
        firm,client_order_id,action,instrument,side,type,time_in_force,price,quantity,original_client_order_id,post_only
        1,a,new,RV,buy,limit,day,"1,000.5",1e3,,true
        1,"b""c",replace,RV,BUY,,,9.25,10,a,
        2,7,cancel,RV,,,,,,6,
        """);
  }

  static Stream<Object> createOrderFiles() throws IOException {
    return Seeds.addMutations(Files.readString(getOrderFile()));
  }

  @MethodSource("createOrderFiles")
  @FuzzTest
  void shouldReadOrRefuseOrderFile(byte[] input) throws IOException {
    parseReplacedFile(getOrderFile(), input, OrderFiles::readRequests);
  }

  static Stream<Object> createInstrumentFiles() {
    return Seeds.addMutations("Instruments\r\nSymbol;Tick size;shard\r\nA;0,01;0\r\n\"B\";5;\r\n");
  }

  @MethodSource("createInstrumentFiles")
  @FuzzTest
  void shouldReadOrRefuseInstrumentFile(byte[] input) throws IOException {
    parseReplacedFile(
        directory.getInstrumentFile(),
        input,
        file -> InstrumentFile.readInstruments(file, 2, IgnoredColumns.NONE));
  }

  static Stream<Object> createHostFiles() {
    return Seeds.addMutations(
        "host,role,cores,zone,rack,port,client_host\nA,gateway,8,x,1,7000,b\n::1,ledger,2,y,,,\n");
  }

  @MethodSource("createHostFiles")
  @FuzzTest
  void shouldReadOrRefuseHostFile(byte[] input) throws IOException {
    parseReplacedFile(
        getOrderFile(), input, file -> HostFile.readEntries(file, IgnoredColumns.NONE));
  }

  static Stream<Object> createWorkloads() throws IOException {
    try (var resource = WorkloadLoader.class.getResourceAsStream("open.toml")) {
      return Seeds.addMutations(resource.readAllBytes());
    }
  }

  @MethodSource("createWorkloads")
  @FuzzTest
  void shouldReadOrRefuseWorkload(byte[] input) {
    try {
      WorkloadLoader.parseWorkload("own.toml", new String(input, StandardCharsets.UTF_8));
    } catch (InvalidWorkloadException exception) {
      assertThat(exception).hasMessageContaining("own.toml");
    }
  }

  static Stream<Object> createClusterFiles() {
    return Seeds.addMutations(
        """
        version = 1
        cluster_id = "00000000-0000-0000-0000-000000000001"
        firm_count = 10
        election_timeout_ms = 500
        shards = [{shard = 0, replicas = ["m"]}]
        nodes = [
          {name = "m", role = "matching", event_loops = 1, address = "127.0.0.1:1"},
          {name = "l", role = "ledger", event_loops = 1, address = "[::1]:2"},
          {name = "g", role = "gateway", event_loops = 2, address = "localhost:3", client_address = "localhost:4"},
        ]
        """);
  }

  @MethodSource("createClusterFiles")
  @FuzzTest
  void shouldReadOrRefuseClusterFile(byte[] input) throws IOException {
    parseReplacedFile(
        directory.getConfigFile(), input, _ -> ClusterFileReader.readDeployment(directory));
  }

  static Stream<Object> createInitialCredentialsFiles() {
    return Seeds.addMutations(
        """
        version = 1
        [[clients]]
        name = "bureau"
        firms = "1-3,7"
        token_sha256 = "%s"
        """
            .formatted("0f".repeat(32)));
  }

  @MethodSource("createInitialCredentialsFiles")
  @FuzzTest
  void shouldReadOrRefuseInitialCredentials(byte[] input) throws IOException {
    parseReplacedFile(
        directory.getInitialCredentialsFile(),
        input,
        _ -> InitialCredentials.readCredentials(directory));
  }

  static Stream<Object> createCredentialFiles() throws IOException {
    try (var resource = TextFileFuzzTest.class.getResourceAsStream("/client.properties")) {
      return Seeds.addMutations(resource.readAllBytes());
    }
  }

  @MethodSource("createCredentialFiles")
  @FuzzTest
  void shouldReadOrRefuseCredentialFile(byte[] input) {
    Path file = directory.getOperatorCredentialFile();
    try {
      parseReplacedFile(file, input, ClientCredential::load);
    } catch (IOException exception) {
      assertThat(exception).hasMessageContaining(file.toString());
    }
  }

  static Stream<Object> createCursors() {
    return Seeds.addMutations(Base64.getUrlDecoder().decode(ReportCursor.NOW.toString()));
  }

  @MethodSource("createCursors")
  @FuzzTest
  void shouldReadOrRefuseCursor(byte[] input) {
    for (String text :
        List.of(
            new String(input, StandardCharsets.UTF_8),
            Base64.getUrlEncoder().encodeToString(input))) {
      try {
        ReportCursor cursor = ReportCursor.parse(text);
        assertThat(ReportCursor.parse(cursor.toString())).isEqualTo(cursor);
      } catch (IllegalArgumentException exception) {
        assertThat(exception).hasMessageStartingWith("invalid report cursor");
      }
    }
  }

  private static Path getOrderFile() {
    return root.resolve("orders.csv");
  }

  private static void parseReplacedFile(Path file, byte[] input, IOConsumer<Path> parser)
      throws IOException {
    byte[] original = Files.readAllBytes(file);
    try {
      parser.accept(Files.write(file, input));
    } catch (InputException exception) {
      assertThat(exception).hasMessageContaining(root.toString());
    } finally {
      Files.write(file, original);
    }
  }
}
