package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.client.BustReport;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.DepthBook;
import com.rivanne.client.MarketDataListener;
import com.rivanne.client.Net;
import com.rivanne.client.Report;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.ReportListener;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.Trade;
import com.rivanne.client.TradeBust;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Busts through each kind of client, on real processes. Each test has its own firms and symbol. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BustTest extends SplitClusterFixture {
  private static final String REASON = "=1+1, \"fat finger\" <b>\u20ac</b>";

  @Test
  void shouldSettleTheReversalOnceInALaterEpoch() throws IOException {
    addTrade("RV0001", 3, 4, "15", 200);
    List<CsvRow> fills = readRows("fills --instrument RV0001");
    long fillEpoch = fills.getFirst().getLong("epoch");
    List<Net> settledNets = cluster.commands.readNets(fillEpoch, fillEpoch);
    runCommand("firm block 3");
    runCommand("instrument halt RV0001");

    CommandOutput first = bustFill("RV0001", 1).assertSuccess();
    List<CsvRow> statement = readRows("statement --firm 3 --fills");
    CommandOutput repeat =
        runCommand("trade bust --format csv --instrument RV0001 --sequence 1 --reason other");

    long bustEpoch = first.parseCsv().getFirst().getLong("bust_epoch");
    assertThat(bustEpoch).isGreaterThan(fillEpoch);
    assertThat(cluster.commands.readNets(fillEpoch, fillEpoch)).isEqualTo(settledNets);
    assertThat(cluster.commands.readNets(bustEpoch, bustEpoch))
        .map(net -> net.firm() + " " + net.asset() + " " + net.change().toPlainString())
        .containsExactly("3 CASH 3000", "3 RV0001 -200", "4 CASH -3000", "4 RV0001 200");
    assertThat(statement)
        .map(
            row ->
                row.getText("side")
                    + " "
                    + row.getText("quantity")
                    + " "
                    + row.getText("cash_change"))
        .containsExactly("buy 200 -3000.0000", "buy -200 3000.0000");
    assertThat(repeat.stdout()).isEqualTo(first.stdout());
    assertThat(repeat.stderr()).contains("already busted");
    assertThat(readRows("statement --firm 3")).isEmpty();
    assertThat(readRows("fills --instrument RV0001")).isEqualTo(fills);
    assertThat(runCommand("fills --instrument RV0001").stderr())
        .contains("Fill 1 of RV0001 was busted");
    assertThat(readRows("trade list --firm 4"))
        .map(row -> row.getText("reason"))
        .containsExactly("'" + REASON);
    assertThat(runCommand("trade list --firm 3 --format json").parseJson().at("/0/reason").asText())
        .isEqualTo(REASON);
    assertThat(
            runCommand("order query --firm 3 --client-order-id 15 --format json")
                .parseJson()
                .at("/0/filled_quantity")
                .asInt())
        .isEqualTo(200);
  }

  @Test
  void shouldTellAJavaClientLiveAndFromACursor() throws Exception {
    var live = new EventRecorder();
    var resumed = new EventRecorder();
    try (RivanneClient liveClient = connectClient();
        RivanneClient resumingClient = connectClient()) {
      ReportCursor cursor =
          liveClient
              .subscribe(FirmSet.of(5), Set.of(ReportTopic.FILLS), ReportCursor.NOW, live)
              .join();
      liveClient.subscribeMarketData(List.of("RV0002"), live).join();
      Polling.waitUntil("the book arrives", () -> live.events.remove("snapshot"));
      addTrade("RV0002", 5, 5, "7", 10);
      bustFill("RV0002", 1).assertSuccess();
      resumingClient.subscribe(FirmSet.of(5), Set.of(ReportTopic.FILLS), cursor, resumed).join();

      List<String> reports =
          List.of("fill 1 BUY", "fill 1 SELL", "bust 1 BUY 10", "bust 1 SELL 10");
      Polling.waitForValue(
          "the live client has all events", () -> live.events, events -> events.size() == 6);
      Polling.waitForValue(
          "the resumed client has all reports", () -> resumed.events, reports::equals);
      assertThat(live.events)
          .containsSubsequence(reports)
          .containsSubsequence("trade 1", "trade bust 1 10");
    }
  }

  @Test
  void shouldTellAnHttpClientApartFromItsFills() throws Exception {
    ApiClient api = cluster.connectFirm(6);
    runCommand("auction start --type opening RV0003");
    addTrade("RV0003", 6, 7, "2.5", 4);
    runCommand("auction end RV0003");
    JsonNode before = api.sendGet("/v1/fills").assertStatus(200);

    bustFill("RV0003", 1).assertSuccess();

    JsonNode after =
        api.sendGet("/v1/fills?cursor=" + before.get("next_cursor").asText()).assertStatus(200);
    assertThat(before.get("busts")).isEmpty();
    assertThat(after.get("fills")).isEmpty();
    assertThat(after.get("busts")).hasSize(1);
    for (String field :
        List.of("instrument", "sequence", "client_order_id", "side", "price", "quantity")) {
      assertThat(after.at("/busts/0/" + field)).isEqualTo(before.at("/fills/0/" + field));
    }
  }

  @Test
  void shouldSendAFixClientATradeCancel() throws Exception {
    var credential = cluster.issueCredential("fix", "--firms 8");
    var address =
        PhiladelphiaClient.readFixAddresses(
                cluster.commands.clusterDirectory().resolve("credentials/fix.properties"))
            .getFirst();
    List<String> messages = new ArrayList<>();
    try (var client =
        new PhiladelphiaClient(
            address, credential, "FIX", "RIVANNE", message -> messages.add(message.toString()))) {
      addTrade("RV0004", 8, 9, "3", 5);
      long epoch =
          bustFill("RV0004", 1).assertSuccess().parseCsv().getFirst().getLong("bust_epoch");
      while (messages.size() < 3) {
        client.receiveMessages();
      }

      String execId = messages.get(1).replaceFirst(".*\\|17=(\\d+)\\|.*", "$1");
      assertThat(messages.get(2).split("\\|", -1))
          .contains("150=H", "19=" + execId, "625=" + epoch, "39=2", "14=5")
          .doesNotContain("17=" + execId);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "RV0005, 1, test, the instrument has no fill",
    "RV0005, 0, test, --sequence must be at least 1",
    "RV0005, 1.5, test, 1.5",
    "NOPE, 1, test, NOPE",
    "RV0005, 1, ' ', --reason is empty",
    "RV0005, 1, 'a\tb', U+0009"
  })
  void shouldNameABadValue(String symbol, String sequence, String reason, String expectedText) {
    CommandOutput output =
        cluster.commands.runInProcess(
            "trade bust --instrument", symbol, "--sequence", sequence, "--reason", reason);

    assertThat(output.assertExitCode(2).stderr()).contains(expectedText);
  }

  /** Two operators bust the same fills of a load, while each group loses its leader. */
  @Test
  @Order(Order.DEFAULT + 1)
  void shouldBustEachFillOnceWhileLeadersAreKilled() throws Exception {
    runCommand("firm unblock 3");
    runCommand("instrument resume RV0001");
    long earlierCount = readRows("trade list").size();
    var load = new BackgroundLoad(cluster.readCredential("operator"));
    try (ExecutorService operators = Executors.newFixedThreadPool(2)) {
      load.waitUntilSending();
      List<CsvRow> fills =
          Polling.waitForValue(
                  "the load trades", this::readUnbustedFills, rows -> rows.size() >= 24)
              .subList(0, 24);
      List<String> leaderPaths = List.of("/shards/0/leader", "/ledger/leader", "/shards/1/leader");
      for (int round = 0; round < leaderPaths.size(); round++) {
        List<CsvRow> part = fills.subList(8 * round, 8 * round + 8);
        Callable<Long> operator =
            () ->
                part.stream()
                    .map(
                        fill ->
                            bustFill(fill.getText("instrument"), fill.getLong("sequence"))
                                .assertSuccess())
                    .filter(output -> output.stderr().startsWith("Busted"))
                    .count();
        List<Future<Long>> counts = List.of(operators.submit(operator), operators.submit(operator));
        String nodeName = killLeader(leaderPaths.get(round));

        assertThat(counts.get(0).get() + counts.get(1).get()).isEqualTo(part.size());
        runCommand("up", nodeName);
        cluster.waitUntilHealthy();
      }
      load.stopAndVerify();
    } finally {
      load.requestStop();
    }

    assertThat(readRows("trade list")).hasSize((int) earlierCount + 24);
    assertThat(runCommand("audit --format json").parseJson().get("settled_busts").asLong())
        .isEqualTo(earlierCount + 24);
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void shouldCloseAndArchiveADayWithItsBusts() throws IOException {
    runCommand("instrument add LAST --tick-size 1");
    addTrade("LAST", 10, 11, "20", 1);
    addTrade("LAST", 10, 11, "2000", 1);
    bustFill("LAST", 2).assertSuccess();
    List<CsvRow> busts = readRows("trade list");
    Path archives = directory.resolve("archives");

    runCommand("day close 1");

    assertThat(bustFill("LAST", 1).assertExitCode(2).stderr()).contains("closed trading day");
    assertThat(bustFill("LAST", 2).assertSuccess().stderr()).contains("already busted");
    assertThat(bustFill("LAST", 3).assertExitCode(2).stderr()).contains("the last sequence is 2");
    assertThat(runCommand("day prices 1 --format csv").getLines())
        .contains("LAST,20.0000,last_trade");
    runCommand("day archive 1", archives);
    runCommand("day verify", archives);
    runCommand(
        "statement --day 1 --archive",
        archives,
        "--output-directory",
        directory.resolve("statements"));
    assertThat(runCommand("trade list --format csv --day 1 --archive", archives).parseCsv())
        .isEqualTo(busts);
  }

  private String killLeader(String jsonPath) {
    JsonNode status = runCommand("status --format json").parseJson();
    String nodeName = status.at(jsonPath).asText();
    JsonNode node =
        status
            .get("nodes")
            .valueStream()
            .filter(candidate -> candidate.get("name").asText().equals(nodeName))
            .findAny()
            .orElseThrow();
    ProcessHandle process = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
    return nodeName;
  }

  private List<CsvRow> readUnbustedFills() {
    return readRows("fills").stream().filter(fill -> fill.getLong("sequence") > 1).toList();
  }

  private RivanneClient connectClient() throws IOException {
    return RivanneClient.connect(cluster.readCredential("operator"), ClientOptions.DEFAULT).join();
  }

  /** The buy order has its price as its ID. */
  private void addTrade(String symbol, int buyFirm, int sellFirm, String price, int quantity)
      throws IOException {
    String row = "%d,%s,new," + symbol + ",%s,limit,day," + price + "," + quantity + ",\n";
    String rows =
        row.formatted(sellFirm, "s" + price, "sell") + row.formatted(buyFirm, price, "buy");
    runCommand("replay --timeout 120", UpFixture.writeOrderFile(directory, rows));
  }

  private CommandOutput bustFill(String symbol, long sequence) {
    return cluster.commands.runInProcess(
        "trade bust --timeout 120 --format csv --instrument",
        symbol,
        "--sequence",
        sequence,
        "--reason",
        REASON);
  }

  private List<CsvRow> readRows(String command) {
    return Uncheck.get(() -> runCommand(command + " --format csv").parseCsv());
  }

  private static final class EventRecorder implements MarketDataListener, ReportListener {
    final List<String> events = new CopyOnWriteArrayList<>();

    @Override
    public void onSnapshot(DepthBook book) {
      events.add("snapshot");
    }

    @Override
    public void onTrade(Trade trade) {
      events.add("trade " + trade.sequence());
    }

    @Override
    public void onTradeBust(TradeBust bust) {
      events.add("trade bust " + bust.sequence() + " " + bust.quantity());
    }

    @Override
    public void onReport(Report report, ReportCursor cursor) {
      events.add("fill " + report.fillSequence() + " " + report.side());
    }

    @Override
    public void onBust(BustReport bust, ReportCursor cursor) {
      events.add("bust " + bust.fillSequence() + " " + bust.side() + " " + bust.quantity());
    }
  }
}
