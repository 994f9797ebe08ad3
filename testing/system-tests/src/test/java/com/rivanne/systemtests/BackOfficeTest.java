package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.Address;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A trading day from its first order to its archive, and a restore, as the manual describes them.
 */
class BackOfficeTest extends UpFixture {
  private static final String ORDERS =
      """
      1,S-1,new,RV0001,sell,limit,day,10.25,100,
      7,B-1,new,RV0001,buy,limit,day,10.30,60,
      7,=1+1,new,RV0002,sell,limit,day,2.00,5,
      7,007,new,RV0002,buy,limit,day,2.00,5,
      """;
  private static final List<String> FIRST_STATEMENT =
      List.of("asset,opening,change,closing", "CASH,0.0000,-615.0000,-615.0000", "RV0001,0,60,60");

  @Test
  void shouldCloseArchiveAndRestoreADay() throws IOException, InterruptedException {
    commands.runInProcess("up --shards 2 --gateways 1 --firms 10").assertSuccess();
    Path orders = writeOrderFile(ORDERS);
    commands.runInProcess("replay", orders).assertSuccess();
    String fillCursor =
        connectApi().sendGet("/v1/fills?firm=7").assertStatus(200).get("next_cursor").asText();
    String historyId = readHistoryId();
    Path backup = directory.resolve("backup");
    changeCredentialsFromBundle(backup);
    commands.runInProcess("credential leaked --firms 7").assertSuccess();
    commands.runInProcess("backup", backup).assertSuccess();
    commands.runInProcess("revoke leaked").assertSuccess();

    closeFirstDay();
    exportStatement();
    exportAllStatements();
    Path archives = directory.resolve("archives");
    archiveFirstDay(archives, orders);
    followFillsOfAddedInstrument();
    exportFirmWhoseFillsOffset();
    commands.runInProcess("down").assertSuccess();
    readArchiveOffline(archives);
    restoreBackup(backup, orders);
    checkCursorsAfterRestore(fillCursor, historyId);
  }

  private void changeCredentialsFromBundle(Path backup) throws IOException {
    commands.runInProcess("credential acme --firms 7").assertSuccess();
    commands.runInProcess("bundle").assertSuccess();
    commands.runInProcess("firm add 11").assertSuccess();

    Commands bundle = new Commands(commands.clusterDirectory().resolve("bundles/operator"));
    bundle.runInProcess("credential added --firms 11").assertSuccess();
    bundle.runInProcess("revoke acme").assertSuccess();
    assertThat(bundle.runInProcess("backup", backup).assertExitCode(2).stderr()).contains("ca.key");
  }

  private void followFillsOfAddedInstrument() throws IOException, InterruptedException {
    File output = directory.resolve("followed-fills.csv").toFile();
    List<String> arguments =
        List.of("fills", "--follow", "--format=csv", "--cluster=" + commands.clusterDirectory());
    Process follower =
        Commands.createProcessBuilder(List.of(), arguments).redirectOutput(output).start();
    try {
      for (String symbol : List.of("FIRST", "SECOND")) {
        commands.runInProcess("instrument add --tick-size 1", symbol).assertSuccess();
        String rows =
            "1,a,new,%1$s,buy,limit,day,1,1,\n2,a,new,%1$s,sell,limit,day,1,1,\n".formatted(symbol);
        commands.runInProcess("replay --trading-day 2", writeOrderFile(rows)).assertSuccess();
        Polling.waitUntil(
            "the fill of " + symbol + " is printed", () -> contentOf(output).contains(symbol));
      }
    } finally {
      follower.destroyForcibly();
    }
  }

  private void closeFirstDay() throws IOException {
    commands.runInProcess("day close 2").assertExitCode(2);
    commands.runInProcess("day close 1").assertSuccess();
    commands.runInProcess("day close 1").assertSuccess();

    assertThat(readRows("day"))
        .extracting(row -> row.getText("state"))
        .containsExactly("closed", "open");
    assertThat(readOrderStatus()).isEqualTo("cancelled");
    assertThat(readLines("statement --firm 7 --day 1")).isEqualTo(FIRST_STATEMENT);
    assertThat(readRows("statement --day 1"))
        .extracting(row -> row.getLong("firm"))
        .containsExactly(1L, 1L, 7L, 7L);
  }

  private void exportStatement() throws IOException {
    Path export = directory.resolve("export");
    commands.runInProcess("statement --firm 7 --day 1 --output-directory", export).assertSuccess();

    assertThat(Files.readAllLines(export.resolve("statement.csv"))).isEqualTo(FIRST_STATEMENT);
    assertThat(Files.readAllLines(export.resolve("fills.csv"))).hasSize(4);
    assertThat(export.resolve("fills.csv")).content().contains(",B-1,", ",'=1+1,", ",'007,");
    assertThat(String.join("\n", readLines("statement --firm 7 --fills")))
        .contains(",'=1+1,", ",007,");
    CsvRow control = CsvRow.parseRows(Files.readString(export.resolve("control.csv"))).getFirst();
    assertThat(
            Stream.of("fill_rows", "bought_quantity", "sold_quantity", "cash_paid", "cash_received")
                .map(control::getText))
        .containsExactly("3", "65", "5", "625.0000", "10.0000");
  }

  private void exportAllStatements() throws IOException {
    Path export = directory.resolve("export-all");
    commands.runInProcess("statement --day 1 --output-directory", export).assertSuccess();

    assertThat(export.toFile().list()).containsExactlyInAnyOrder("firm-1", "firm-7", "control.csv");
    for (String name : List.of("statement.csv", "fills.csv", "control.csv")) {
      assertThat(export.resolve("firm-7").resolve(name))
          .hasSameBinaryContentAs(directory.resolve("export").resolve(name));
    }
    assertThat(CsvRow.parseRows(Files.readString(export.resolve("control.csv"))))
        .extracting(row -> row.getText("cash_received"))
        .containsExactly("615.0000", "10.0000");
    commands.runInProcess("statement --day 1 --output-directory", export).assertExitCode(2);
  }

  private void exportFirmWhoseFillsOffset() throws IOException {
    String rows = "3,b,new,RV0003,buy,limit,day,1,1,\n3,s,new,RV0003,sell,limit,day,1,1,\n";
    commands.runInProcess("replay --trading-day 2", writeOrderFile(rows)).assertSuccess();
    long epoch = readRows("fills --firm 3").getFirst().getLong("epoch");
    Path export = directory.resolve("export-open-day");
    commands
        .runInProcess("statement --to-epoch " + epoch + " --output-directory", export)
        .assertSuccess();

    assertThat(Files.readAllLines(export.resolve("firm-3/statement.csv"))).hasSize(1);
    assertThat(Files.readAllLines(export.resolve("firm-3/fills.csv"))).hasSize(3);
  }

  private void archiveFirstDay(Path archives, Path orders)
      throws IOException, InterruptedException {
    File shardFiles =
        commands.clusterDirectory().resolve("nodes/matching-1/data/shard-0/files").toFile();
    Polling.waitUntil("the day is in files", () -> shardFiles.list().length > 0);
    commands.runInProcess("day archive 2", archives).assertExitCode(2);
    commands.runInProcess("day archive 1", archives).assertSuccess();
    Polling.waitUntil("the day's files are deleted", () -> shardFiles.list().length == 0);

    Polling.waitUntil(
        "every retry is refused",
        () ->
            commands.runInProcess("replay --format=csv --trading-day 1", orders).getLines().stream()
                .skip(1)
                .allMatch(line -> line.endsWith(",unknown,trading_day_archived,")));
    assertThat(
            commands
                .runInProcess("replay --format=csv", orders)
                .assertExitCode(1)
                .getLines()
                .stream()
                .skip(1))
        .hasSize(4)
        .allMatch(line -> line.endsWith(",unknown,trading_day_required,"));
    assertThat(commands.runInProcess("replay", orders).stderr()).contains("--trading-day 2");
    assertThat(commands.runInProcess("order query --firm 1 --client-order-id S-1").stderr())
        .contains("through 1 are archived");
    assertThat(readLines("statement --firm 7")).contains("CASH,-615.0000,0.0000,-615.0000");
    assertThat(commands.readFills()).isEmpty();
    assertThat(commands.runInProcess("nets --day 1").assertExitCode(1).stderr())
        .contains("--archive");
    assertThat(commands.runInProcess("order query --order-id 1024").assertExitCode(1).stderr())
        .contains("trading_day_archived");
    connectApi().sendGet("/v1/orders?firm=1&order_id=1024").assertError(410);
    commands.runInProcess("audit").assertSuccess();
  }

  private void readArchiveOffline(Path archives) throws IOException {
    commands.runInProcess("day verify", archives).assertSuccess();
    assertThat(readLines("statement --firm 7 --archive", archives)).isEqualTo(FIRST_STATEMENT);
    assertThat(readRows("fills --archive", archives))
        .extracting(row -> row.getText("buy_client_order_id"))
        .containsExactlyInAnyOrder("B-1", "007");

    Path events = archives.resolve("day-00001/shard-0-0000000000000000.blocks");
    byte[] bytes = Files.readAllBytes(events);
    bytes[bytes.length / 2] ^= 1;
    Files.write(events, bytes);
    assertThat(commands.runInProcess("day verify", archives).assertExitCode(1).stderr())
        .contains(events.getFileName().toString());
  }

  private void restoreBackup(Path backup, Path orders) throws IOException {
    commands.runInProcess("restore", backup).assertExitCode(2);
    commands = new Commands(directory.resolve("restored"));
    commands.runInProcess("restore --loopback", backup).assertSuccess();
    assertThat(commands.runInProcess("up").assertSuccess().stderr()).contains("rivanne reopen");
    assertThat(connectApi().sendGet("/v1/fills?firm=7").assertError(503))
        .contains("rivanne reopen");
    assertThat(commands.runInProcess("status").stdout()).contains("closed to clients");
    assertThat(commands.runInProcess("reopen").assertExitCode(1).stdout())
        .contains("leaked")
        .doesNotContain("acme");
    commands.runInProcess("revoke leaked").assertSuccess();
    commands.runInProcess("controls").assertSuccess();
    assertThat(commands.runInProcess("reopen --confirm").assertSuccess().stderr())
        .contains("earlier cursors are refused");

    Path credentials = commands.clusterDirectory().resolve("credentials");
    assertThat(ClientCredential.load(credentials.resolve("acme.properties")).gateways())
        .isEqualTo(ClientCredential.load(credentials.resolve("operator.properties")).gateways());
    assertThat(readLines("credential"))
        .contains("acme,7,false,true", "added,11,false,false", "leaked,7,false,true");

    commands.runInProcess("replay", orders).assertSuccess();
    assertThat(readOrderStatus()).isEqualTo("live");
    assertThat(commands.readFills()).hasSize(2);
    assertThat(readLines("statement --firm 7")).isEqualTo(FIRST_STATEMENT);
    commands.runInProcess("audit").assertSuccess();
    assertThat(commands.runInProcess("backup", backup).assertExitCode(1).stderr())
        .contains("does not continue the backup");
  }

  private void checkCursorsAfterRestore(String oldCursor, String oldHistoryId) throws IOException {
    ApiClient api = connectApi();

    assertThat(api.sendGet("/v1/fills?firm=7&cursor=" + oldCursor).assertError(409))
        .contains("from ID " + oldHistoryId + " to " + readHistoryId());
    String cursor = api.sendGet("/v1/fills?firm=7").assertStatus(200).get("next_cursor").asText();
    api.sendGet("/v1/fills?firm=7&cursor=" + cursor).assertStatus(200);
  }

  private String readHistoryId() throws IOException {
    return connectApi().sendGet("/v1/history").assertStatus(200).get("history_id").asText();
  }

  private ApiClient connectApi() throws IOException {
    URI dashboard = URI.create(commands.runInProcess("dashboard").getLines().getFirst());
    ClientCredential credential =
        ClientCredential.load(
            commands.clusterDirectory().resolve("credentials/operator.properties"));
    return new ApiClient(
        Address.parse(dashboard.getAuthority()), credential.authority(), credential.token());
  }

  private String readOrderStatus() throws IOException {
    return readRows("order query --firm 1 --client-order-id S-1").getFirst().getText("status");
  }

  private List<String> readLines(String command, Object... arguments) {
    return runWithCsvOutput(command, arguments).getLines();
  }

  private List<CsvRow> readRows(String command, Object... arguments) throws IOException {
    return runWithCsvOutput(command, arguments).parseCsv();
  }

  private CommandOutput runWithCsvOutput(String command, Object... arguments) {
    return commands
        .runInProcess(
            command, Stream.concat(Stream.of(arguments), Stream.of("--format=csv")).toArray())
        .assertSuccess();
  }
}
