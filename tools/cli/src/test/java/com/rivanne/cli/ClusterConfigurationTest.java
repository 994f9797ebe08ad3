package com.rivanne.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ClusterFileResolver;
import com.rivanne.configuration.ClusterFileWriter;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.configuration.ListingFiles;
import com.rivanne.console.input.IgnoredColumns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that write and check a cluster's files. No node is started. */
class ClusterConfigurationTest {
  @TempDir private Path temporaryDirectory;
  private ClusterDirectory directory;

  @BeforeEach
  void selectDirectory() {
    directory = new ClusterDirectory(temporaryDirectory.resolve("my cluster"));
  }

  @Test
  void shouldPrintTheReleaseAndItsClusterVersions() {
    assertThat(runCommand("--version").assertSuccess())
        .matches("Rivanne \\d+\\.\\d+\\.\\d+\\S*\\RCluster versions: 1 to 6\\R");
  }

  @Test
  void shouldCreateDefaultVenueWithPrivateCredentials() throws IOException {
    runCommand("init").assertSuccess();

    ClusterConfig config = ClusterFileReader.readDeployment(directory).config();
    assertThat(config.getShardCount()).isEqualTo(64);
    assertThat(config.nodes()).hasSize(10);
    assertThat(config.firmCount()).isEqualTo(40_000);
    assertThat(config.instruments().getLast())
        .isEqualTo(new InstrumentConfig(2399, "RV2400", 100, 2399 % 64));
    try (var files = Files.newDirectoryStream(directory.getCredentialDirectory())) {
      for (Path file : files) {
        assertThat(Files.getPosixFilePermissions(file))
            .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      }
    }
  }

  @Test
  void shouldKeepCurrencyWhenClusterFileIsRewritten() throws IOException {
    runCommand("init").assertSuccess();
    Path file = directory.getConfigFile();
    Files.writeString(file, Files.readString(file).replace("USD", "EUR"));

    var deployment = ClusterFileReader.readDeployment(directory);
    ClusterFileWriter.writeDeployment(directory, deployment.withConfig(deployment.config()));

    assertThat(ClusterFileReader.readDeployment(directory).currency()).isEqualTo("EUR");
  }

  @Test
  void shouldReadInstrumentFileAsSpreadsheetsSaveIt() throws IOException {
    Path file =
        writeInstruments("\uFEFFListing\r\n\r\nTick Size;Symbol\r\n0,05;BRK.B\r\n1;A,B\r\n");
    runCommand("init", "--instruments", file.toString()).assertSuccess();
    assertThat(ClusterFileReader.readDeployment(directory).config().instruments())
        .containsExactly(
            new InstrumentConfig(0, "BRK.B", 500, 0), new InstrumentConfig(1, "A,B", 10_000, 1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "A,0.01 | is listed twice",
        "B,0 | is not a multiple of 0.0001",
        "B,0.00001 | is not a multiple of 0.0001",
        "cash,1 | is reserved",
        "B,1,64 | is not a shard number",
      })
  void shouldRefuseBadInstrumentWithoutCreatingFiles(String row, String message)
      throws IOException {
    Path file = writeInstruments("symbol,tick_size,shard\nA,0.01\n" + row + "\n");
    runCommand("init", "--instruments", file.toString()).assertBadInput("line 3", message);
    assertThat(directory.root()).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "version = 1 | version = 2 | expected version 1, found 2",
        "version = 1 | version 1 | line 2",
        "version = 1 | version\u00A0= 1 | line 2: Unknown token (the line has U+00A0 NO-BREAK SPACE)",
        "USD | euro | invalid currency: expected three capital letters",
        "firm_count | firms | unknown key 'firms'",
        "40000 | 0 | firm_count must be an integer from 1",
        "shard = 1, | shard = 0, | shard 0 appears twice",
        "\"matching-1\" | \"ledger-1\" | replica 'ledger-1' is not a matching node",
        "name = \"ledger-1\" | name = \"../ledger\" | nodes entry 4: invalid name",
        "name = \"ledger-1\" | name = \"operator\" | name 'operator' is already in use",
        "role = \"ledger\" | role = \"leger\" | is not matching, ledger or gateway",
        "127.0.0.1: | localhost | is not HOST:PORT",
      })
  void shouldExplainErrorInClusterFile(String original, String replacement, String message)
      throws IOException {
    runCommand("init").assertSuccess();
    editClusterFile(original, replacement);
    runCommand("init").assertBadInput("cluster.toml", message);
  }

  @ParameterizedTest
  @CsvSource({"Total, 0.06, 2", "TOTAL, 0.01, 3"})
  void shouldSkipOnlyRowThatSumsTheOthers(String symbol, String tickSize, int instrumentCount)
      throws IOException {
    Path file = writeInstruments("symbol,tick_size\nA,0.01\nB,0.05\n" + symbol + "," + tickSize);
    assertThat(InstrumentFile.readInstruments(file, 1, IgnoredColumns.NONE))
        .hasSize(instrumentCount);
  }

  @Test
  void shouldReadBackAnAddedInstrumentThatResemblesATotalRow() throws IOException {
    Path file = writeInstruments("symbol,tick_size\nA,0.01\nB,0.05");
    runCommand("init", "--instruments", file.toString()).assertSuccess();
    var added = new InstrumentConfig(2, "SUM", 600, 2);

    ListingFiles.recordListing(directory, new Listing(0, List.of(added)));

    assertThat(ClusterFileReader.readDeployment(directory).config().instruments()).endsWith(added);
  }

  @Test
  void shouldRefuseUnknownInstrumentColumnUnlessItIsIgnored() throws IOException {
    String file = writeInstruments("symbol,tick_size,lot_size\nA,0.01,100").toString();

    runCommand("init", "--instruments", file).assertBadInput("line 2", "--ignore-column lot_size");
    runCommand("init", "--instruments", file, "--ignore-column", "lot_size").assertSuccess();
  }

  @Test
  void shouldStoreSymbolsWithoutFormulasAndReadThemBack() throws IOException {
    Path file = writeInstruments("symbol,tick_size\n@ES,0.25\n'=A,1\nB,1");
    runCommand("init", "--instruments", file.toString()).assertSuccess();

    assertThat(directory.getInstrumentFile()).content().contains("\n'@ES,", "\n''=A,");
    assertThat(
            InstrumentFile.readInstruments(directory.getInstrumentFile(), 64, IgnoredColumns.NONE))
        .extracting(instrument -> instrument.symbol())
        .containsExactly("@ES", "'=A", "B");
  }

  @Test
  void shouldRefuseOptionThatContradictsExistingCluster() {
    runCommand("init", "--shards", "4").assertSuccess();
    runCommand("init", "--shards", "4").assertSuccess();
    runCommand("init", "--shards", "8").assertBadInput("--shards 8 conflicts");
  }

  @Test
  void shouldNotCreateNewClusterOverRemainsOfAnother() throws IOException {
    Files.createDirectories(directory.getDataDirectory("matching-1"));
    runCommand("init").assertBadInput("exists, but cluster.toml does not");
  }

  @Test
  void shouldCreateAClusterWhoseNodesDirectoryIsANewMount() throws IOException {
    Files.createDirectories(directory.getNodesDirectory().resolve("lost+found"));

    runCommand("init");

    assertThat(directory.hasCluster()).isTrue();
  }

  @Test
  void shouldReportBadUsage() {
    runCommand("status").assertBadInput("no cluster.toml", "rivanne up");
    runCommand("status", "--format", "xml").assertBadInput("--format", "rivanne status --help");
    runCommand("status", "--timeout", "0").assertBadInput("--timeout");
    runCommand("init", "--matching-nodes", "2").assertBadInput("must be from 3 to 192");
  }

  @Test
  void shouldFollowAddressChangeAndIgnoreBrokenEdit() throws IOException {
    runCommand("init").assertSuccess();
    ClusterFileResolver resolver = new ClusterFileResolver(directory);

    editClusterFile("127.0.0.1", "127.0.0.2");
    assertThat(resolver.findAddress(0).getHostString()).isEqualTo("127.0.0.2");
    editClusterFile("version = 1", "version");
    assertThat(resolver.findAddress(0).getHostString()).isEqualTo("127.0.0.2");
  }

  @Test
  void shouldIssueNoCredentialWithoutLedger() {
    runCommand("init").assertSuccess();

    runCommand("credential", "acme", "--firms", "7, 1-2", "--timeout", "0.1")
        .assertFailure("the ledger");
    assertThat(directory.getClientCredentialFile("acme")).doesNotExist();
    runCommand("credential", "other", "--firms", "40001", "--timeout", "0.1")
        .assertFailure("needs one shard");
  }

  @Test
  void shouldFormatOnlyOnceAndBeforeFirstStart() {
    runCommand("init").assertSuccess();
    runCommand("node", "ledger-1").assertFailure("rivanne format");
    runCommand("format", "ledger-1").assertSuccess();
    runCommand("format", "ledger-2").assertFailure("already formatted");
  }

  @Test
  void shouldRefuseToMoveReplicaOfFormattedCluster() throws IOException {
    runCommand("init", "--matching-nodes", "4").assertSuccess();
    runCommand("format", "gateway-1").assertSuccess();
    editClusterFile("matching-1", "matching-4");
    runCommand("up").assertBadInput("shard 0 is on matching-1, matching-2, matching-3");
  }

  @Test
  void shouldRefuseToRenumberInstrumentsOfFormattedCluster() throws IOException {
    runCommand("init").assertSuccess();
    runCommand("format", "gateway-1").assertSuccess();
    Path file = directory.getInstrumentFile();
    Files.writeString(file, Files.readString(file).replaceFirst("RV0002.*\n", ""));
    runCommand("node", "gateway-1").assertBadInput("instrument 1 is RV0002");
  }

  private CommandResult runCommand(String... arguments) {
    return CommandResult.runCommand(directory, arguments);
  }

  private Path writeInstruments(String content) throws IOException {
    return Files.writeString(temporaryDirectory.resolve("instruments.csv"), content);
  }

  private void editClusterFile(String pattern, String replacement) throws IOException {
    Path file = directory.getConfigFile();
    FileTime laterTime = FileTime.from(Files.getLastModifiedTime(file).toInstant().plusSeconds(1));
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
    Files.setLastModifiedTime(file, laterTime);
  }
}
