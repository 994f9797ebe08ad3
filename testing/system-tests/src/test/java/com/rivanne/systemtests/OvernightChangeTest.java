package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.RivanneClient;
import com.rivanne.configuration.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tick changes, delistings and splits, as an operator and firms see them. */
class OvernightChangeTest extends UpFixture {
  private static final String SPLIT =
      "instrument split AAA --id s1 --day 2 --ratio 3:2 --venue-account 9 --format csv";
  private static final List<String> SPLIT_STATEMENT =
      List.of("1,AAA,5,2,7", "2,AAA,5,2,7", "3,AAA,-10,-5,-15", "9,AAA,0,1,1");

  @Test
  void shouldApplyChangesAtTheCloseAndKeepThemThroughFaults() throws Exception {
    startAndTrade();
    String firstDay = readOutput("nets --format csv");
    readOutput("instrument band AAA --reference-price 30 --percent 10");
    assertThat(readOutput(SPLIT)).contains("AAA,s1,2,split,,3,2,9,scheduled,");
    readOutput("instrument tick BBB NEW --id t1 --day 2 --tick-size 0.05");
    readOutput("instrument delist CCC --id d1 --day 2");
    readOutput("instrument delist BBB --id d2 --day 2");
    readOutput("instrument withdraw BBB --id d2");
    checkRefusals();
    readOutput("backup " + directory.resolve("backup"));

    try (RivanneClient client = connectClient()) {
      killLeader("/shards/0/leader");
      killLeader("/ledger/leader");
      readOutput("day close 1 --timeout 120");
      assertThat(readOutput(SPLIT + " --timeout 120")).contains("AAA,s1,2,split,,3,2,9,applied,");
      Polling.waitUntil(
          "a connected client has the tick size",
          () -> client.getReferenceData().findInstrument("NEW").tickSize() == 500);
    }
    readOutput("down");
    readOutput("up");

    checkSecondDay();
    checkHttpApi();
    assertThat(readOutput("nets --day 1 --format csv")).isEqualTo(firstDay);
    readOutput("instrument add LATER --tick-size 0.01");
    checkArchives();
    checkRestoredBackup();
  }

  @Test
  void shouldApplyAChangeAtOnceWhileAScheduleKeepsTheVenueClosed() throws Exception {
    startAndTrade();
    readOutput("day close 1");
    assertThat(submitOrder("AAA", "30.00")).contains("accepted");
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    Path schedule =
        Files.writeString(
            directory.resolve("hours.toml"),
            "time_zone = \"UTC\"\nopen = \"09:00\"\nclose = \"16:00\"\nholidays = [%s, %s]\n"
                .formatted(today, today.plusDays(1)));
    readOutput("schedule set " + schedule);

    assertThat(readOutput(SPLIT)).contains(",applied,");
    assertThat(readOutput(SPLIT)).contains(",applied,");
    readOutput("instrument delist CCC --id d1 --day 2");

    assertThat(readPositions("--day 2")).isEqualTo(SPLIT_STATEMENT);
    assertThat(readOutput("order query --firm 4 --client-order-id AAA30.00 --format json"))
        .contains("instrument_changed");
    assertThat(submitOrder("AAA", "20.00")).contains("market_closed");
    readOutput("schedule clear");
    assertThat(submitOrder("AAA", "20.01")).contains("accepted");
    assertThat(submitOrder("CCC", "20.01")).contains("instrument_delisted");
    for (String command : List.of("halt AAA CCC", "resume CCC")) {
      assertThat(commands.runInProcess("instrument " + command).assertExitCode(1).stderr())
          .contains("no effect on a delisted instrument: CCC");
    }
    assertThat(submitOrder("AAA", "20.02")).contains("instrument_halted");
    readOutput("instrument resume --all");
    assertThat(readOutput("instrument tick --all --id t --day 3 --tick-size 1"))
        .contains("AAA", "BBB", "NEW")
        .doesNotContain("CCC");
    assertThat(readOutput("instrument withdraw --all --id t"))
        .hasLineCount(4)
        .doesNotContain("scheduled");
    commands.assertAuditPasses();
  }

  private void startAndTrade() throws IOException {
    Path instruments =
        Files.writeString(
            directory.resolve("instruments.csv"),
            "symbol,tick_size\nAAA,0.01\nBBB,0.01\nCCC,0.01\n");
    readOutput("up --shards 2 --gateways 1 --firms 10 --instruments " + instruments);
    readOutput("instrument add NEW --tick-size 0.01");
    Path orders =
        writeOrderFile(
            """
            3,1,new,AAA,sell,limit,day,30.00,10,
            1,1,new,AAA,buy,limit,day,30.00,5,
            2,1,new,AAA,buy,limit,day,30.00,5,
            1,2,new,BBB,sell,limit,day,10.03,1,
            2,2,new,BBB,buy,limit,day,10.03,1,
            1,3,new,CCC,sell,limit,day,5.00,4,
            2,3,new,CCC,buy,limit,day,5.00,4,
            """);
    readOutput("replay " + orders);
    long lastEpoch = commands.readFills().getLast().getLong("epoch");
    readOutput("nets --to-epoch " + lastEpoch);
  }

  private void checkRefusals() {
    String before = readOutput("instrument changes");
    List<List<String>> cases =
        List.of(
            List.of("tick NEW AAA --id x --day 1 --tick-size 0.1", "AAA has traded on day 1"),
            List.of("tick AAA --id s1 --day 2 --tick-size 0.1", "used the ID 's1'"),
            List.of("tick AAA --id x --day 2 --tick-size 0.00001", "0.00001"),
            List.of("delist AAA --id x --day 0", "found 0"),
            List.of("delist ZZZ --id x --day 2", "ZZZ"),
            List.of("delist BBB --id d2 --day 2", "withdrawn"),
            List.of("split AAA --id x --day 2 --ratio 1.5 --venue-account 9", "'1.5'"),
            List.of("split AAA --id x --day 2 --ratio 2:2 --venue-account 9", "changes nothing"),
            List.of("split AAA --id x --day 2 --ratio 2:0 --venue-account 9", "found 0"),
            List.of("split AAA --id x --day 2 --ratio 2:1 --venue-account 11", "account 11"),
            List.of("withdraw AAA --id x", "no change with the ID 'x'"));
    for (List<String> refusal : cases) {
      assertThat(
              commands.runInProcess("instrument " + refusal.getFirst()).assertExitCode(2).stderr())
          .contains(refusal.getLast());
    }
    assertThat(readOutput("instrument changes")).isEqualTo(before);
  }

  private void checkSecondDay() throws IOException {
    assertThat(readPositions("--day 2")).isEqualTo(SPLIT_STATEMENT);
    assertThat(readOutput("statement --firm 2 --format csv")).contains("CCC,0,4,4");
    assertThat(readOutput("statement --firm 3 --day 2 --fills --format csv"))
        .contains(",AAA,0,,sell,0.0000,5,0.0000,");
    assertThat(commands.readFills()).hasSize(4);
    assertThat(readOutput("instrument list --timeout 120 --format csv"))
        .contains("AAA,0.01,0,trading,18", "BBB,0.05,1,trading", "CCC,0.01,0,delisted", "NEW,0.05");
    assertThat(readOutput("day prices 1 --format csv")).contains("AAA,30.0000");
    assertThat(submitOrder("AAA", "30.00")).contains("price_band");
    assertThat(submitOrder("AAA", "20.00")).contains("accepted");
    assertThat(submitOrder("BBB", "10.03")).contains("price_off_tick");
    assertThat(submitOrder("CCC", "5.00")).contains("instrument_delisted");
    commands.assertAuditPasses();
  }

  private void checkHttpApi() throws IOException {
    ApiClient api = connectApi("9");
    JsonNode instruments = api.sendGet("/v1/instruments").assertStatus(200).get("instruments");
    assertThat(instruments.findValuesAsText("tick_size"))
        .containsExactly("0.01", "0.05", "0.01", "0.05");
    assertThat(instruments.findValuesAsText("reference_price"))
        .containsExactly("20.0000", "10.0500", "5.0000", "null");
    assertThat(instruments.at("/2/state").asText()).isEqualTo("delisted");
    assertThat(api.sendGet("/v1/instruments/changes").assertStatus(200).findValuesAsText("state"))
        .containsExactly("applied", "applied", "withdrawn", "applied", "applied");
    JsonNode fills = api.sendGet("/v1/fills").assertStatus(200);
    assertThat(fills.get("fills")).isEmpty();
    assertThat(fills.get("splits").findValuesAsText("change")).containsExactly("-2", "-2", "5");
    long epoch = fills.at("/splits/0/epoch").asLong();
    assertThat(api.sendGet("/v1/nets?from_epoch=" + epoch).assertStatus(200).at("/epochs/0/rows"))
        .hasToString("[{\"firm\":9,\"asset\":\"AAA\",\"change\":\"1\"}]");
  }

  private void checkArchives() {
    Path archives = directory.resolve("archives");
    readOutput("day close 2");
    readOutput("day archive 2 " + archives);
    readOutput("day verify " + archives);
    assertThat(readPositions("--day 2 --archive " + archives)).isEqualTo(SPLIT_STATEMENT);
    readOutput(
        "statement --day 2 --archive "
            + archives
            + " --output-directory "
            + directory.resolve("all"));
    assertThat(readOutput(SPLIT)).contains(",applied,");
  }

  /** The backup has the changes as scheduled. */
  private void checkRestoredBackup() throws IOException {
    readOutput("down");
    commands = new Commands(directory.resolve("restored"));
    readOutput("restore " + directory.resolve("backup"));
    readOutput("up");
    readOutput("reopen --confirm");
    readOutput("day close 1");
    readOutput(SPLIT);
    checkSecondDay();
  }

  private List<String> readPositions(String options) {
    return readOutput("statement --format csv " + options)
        .lines()
        .filter(line -> line.contains(",AAA,"))
        .toList();
  }

  private String submitOrder(String symbol, String price) {
    return commands
        .runInProcess(
            "order submit --firm 4 --side buy --quantity 1 --timeout 120 --instrument %s --price %s --client-order-id %s"
                .formatted(symbol, price, symbol + price))
        .stdout();
  }

  private RivanneClient connectClient() throws IOException {
    Path file = new ClusterDirectory(commands.clusterDirectory()).getOperatorCredentialFile();
    return RivanneClient.connect(ClientCredential.load(file), ClientOptions.DEFAULT).join();
  }
}
