package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.DepthBook;
import com.rivanne.client.MarketDataListener;
import com.rivanne.client.Report;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.ReportListener;
import com.rivanne.client.Request;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.Trade;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The examples of docs/firms/auctions.md through each kind of client. Each test has its own symbol.
 */
class AuctionTest extends SplitClusterFixture {
  private int symbolCount;

  @ParameterizedTest
  @CsvSource({
    "70@20.06 50@20.03, 40@20.01 90@20.03, 20.00, 20.0300, 40 30 50",
    "60@20.05 25@20.02, 60@20.02 10@20.05, 20.00, 20.0500, 60",
    "90@20.08, 35@20.02, 20.00, 20.0800, 35",
    "35@20.08, 90@20.02, 20.10, 20.0200, 35",
    "45@20.08, 45@20.02, 20.05, 20.0500, 45",
    "45@20.08, 45@20.02, 19.00, 20.0200, 45",
    "40@20.09 15@20.03, 40@20.01 15@20.04, 21.00, 20.0400, 40",
    "75@, 55@, 20.00, 20.0000, 55"
  })
  void shouldUncrossAnOrderFile(
      String buys, String sells, String reference, String price, String quantities)
      throws IOException {
    String symbol = takeSymbol();
    runCommand("auction start --type opening --reference-price", reference, symbol);
    replayOrders(symbol, "buy", "at_open", buys);
    replayOrders(symbol, "sell", "day", sells);
    assertThat(readMarket(symbol).getText("indicative_price")).isEqualTo(price);
    assertThat(runCommand("instrument list --timeout 120 --format csv").getLines())
        .anyMatch(line -> line.matches(symbol + ",0.01\\d*,\\d,auction,.*"));

    runCommand("auction end", symbol);

    List<CsvRow> fills = readFills(symbol);
    assertThat(fills)
        .extracting(fill -> fill.getText("quantity"))
        .containsExactly(quantities.split(" ", -1));
    assertThat(fills)
        .extracting(fill -> fill.getText("price"), fill -> fill.getText("aggressor_side"))
        .containsOnly(tuple(price, ""));
    assertThat(readMarket(symbol).cells()).contains("trading", price);
    assertThat(runCommand("auction end", symbol).stderr()).contains("not in an auction: " + symbol);
  }

  @Test
  void shouldInterruptTradingOutsideTheDynamicRange() throws Exception {
    String symbol = takeSymbol();
    runCommand(
        "instrument volatility --dynamic-percent 2 --reference-price 40 --duration 0.5", symbol);
    replayOrders(symbol, "sell", "day", "30@40.50 30@41.00");
    replayOrders(symbol, "buy", "fok", "60@41.20");
    assertThat(readFills(symbol)).isEmpty();

    replayOrders(symbol, "buy", "day", "80@41.20");

    Polling.waitUntil(
        "the auction ends by itself",
        () ->
            runCommand("auction list --timeout 120 --format csv", symbol)
                .stdout()
                .contains(",trading,"));
    assertThat(readFills(symbol))
        .extracting(
            fill -> fill.getText("price"),
            fill -> fill.getText("quantity"),
            fill -> fill.getText("aggressor_side"))
        .containsExactly(tuple("40.5000", "30", "buy"), tuple("41.2000", "30", ""));
    assertThat(runCommand("controls --format csv").stdout())
        .contains("dynamic_percent," + symbol + ",,2.00");
  }

  @Test
  void shouldGiveAJavaClientIndicationsFillsAndTheClosingPrice() throws Exception {
    String symbol = takeSymbol();
    MarketRecorder market = new MarketRecorder();
    try (RivanneClient client =
        RivanneClient.connect(
                cluster.readCredential("operator"),
                ClientOptions.DEFAULT.withRetryRefusals(true).withRequestTimeout(Polling.TIMEOUT))
            .join()) {
      client.subscribe(FirmSet.of(3), Set.of(ReportTopic.FILLS), ReportCursor.NOW, market).join();
      runCommand("auction start --type closing", symbol);
      client.subscribeMarketData(List.of(symbol), market).join();
      client
          .submitRequest(
              Request.createLimitOrder(3, "b", symbol, Side.BUY, new BigDecimal("20.08"), 90)
                  .withTimeInForce(TimeInForce.AT_CLOSE))
          .join();
      client
          .submitRequest(
              Request.createLimitOrder(4, "s", symbol, Side.SELL, new BigDecimal("20.02"), 35))
          .join();
      Polling.waitUntil(
          "the indication arrives", () -> market.events.contains("35 at 200800, surplus 55 BUY"));
      assertThat(cluster.commands.runInProcess("day close 1").assertExitCode(1).stderr())
          .contains("closing auction of " + symbol);

      runCommand("auction end", symbol);

      Polling.waitForValue(
          "all events arrive",
          () -> market.events,
          events ->
              events.containsAll(
                  List.of(
                      "fill 35 auction=true",
                      "trade 35 aggressor=null",
                      "close 200800 AUCTION",
                      "CLOSED")));
    }
    assertThat(runCommand("instrument open", symbol).stderr()).contains("trading: " + symbol);
  }

  @Test
  void shouldShowAnAuctionOverHttp() throws Exception {
    String symbol = takeSymbol();
    ApiClient api = cluster.connectFirm(5);
    String order =
        "{'instrument':'"
            + symbol
            + "','client_order_id':'%s','side':'%s','price':'%s','quantity':45,'time_in_force':'%s'}";
    runCommand("auction start --type opening --reference-price 20.05", symbol);
    api.sendPost("/v1/orders", order.formatted("b", "buy", "20.08", "at_open")).assertStatus(200);
    api.sendPost("/v1/orders", order.formatted("s", "sell", "20.02", "at_open")).assertStatus(200);
    assertThat(
            api.sendPost("/v1/orders", order.formatted("c", "sell", "20.02", "at_close"))
                .body()
                .get("reason")
                .asText())
        .isEqualTo("not_allowed_in_phase");

    JsonNode listed =
        Polling.waitForValue(
            "the shared read is current",
            () -> api.sendGet("/v1/instruments?state=auction&search=" + symbol).assertStatus(200),
            body -> body.at("/instruments/0/auction/indicative_volume").asText().equals("45"));
    assertThat(listed.get("instruments")).hasSize(1);
    assertThat(listed.at("/instruments/0/auction/indicative_price").asText()).isEqualTo("20.0500");
    assertThat(api.sendGet("/v1/schedule").assertStatus(200).get("upcoming")).isEmpty();
    runCommand("auction end", symbol);
    assertThat(
            api.sendGet("/v1/fills?instrument=" + symbol)
                .assertStatus(200)
                .get("fills")
                .findValuesAsText("price"))
        .containsExactly("20.0500", "20.0500");
  }

  @Test
  void shouldListARestingMarketOrderWithoutAPrice() throws Exception {
    String symbol = takeSymbol();
    ApiClient api = cluster.connectFirm(7);
    runCommand("auction start --type reopening", symbol);
    api.sendPost(
            "/v1/orders",
            "{'instrument':'%s','client_order_id':'m','side':'buy','type':'market','time_in_force':'day','quantity':7}"
                .formatted(symbol))
        .assertStatus(200);

    JsonNode overHttp =
        api.sendGet("/v1/orders/live?instrument=" + symbol).assertStatus(200).at("/orders/0");
    JsonNode printed =
        runCommand("order list --firm 7 --format json --instrument", symbol).parseJson().get(0);

    assertThat(List.of(overHttp, printed))
        .allMatch(
            order -> order.get("remaining_quantity").asInt() == 7 && order.get("price").isNull());
  }

  @Test
  void shouldFillAFixOrderAtTheOpening() throws Exception {
    String symbol = takeSymbol();
    var credential = cluster.issueCredential("fix", "--firms 6");
    var address =
        PhiladelphiaClient.readFixAddresses(
                cluster.commands.clusterDirectory().resolve("credentials/fix.properties"))
            .getFirst();
    List<String> messages = new ArrayList<>();
    runCommand("auction start --type opening", symbol);
    replayOrders(symbol, "sell", "day", "90@20.02");
    try (var client =
        new PhiladelphiaClient(
            address, credential, "FIX", "RIVANNE", message -> messages.add(message.toString()))) {
      client.sendMessage('e', 324, "s", 55, symbol, 263, 1);
      client.sendMessage('D', 11, "b", 55, symbol, 54, 1, 40, 2, 44, "20.08", 38, 35, 59, 2);
      receiveMessage(client, messages, "326=5", "31=20.02", "330=35", "331=90");

      runCommand("auction end", symbol);

      receiveMessage(client, messages, "150=F", "31=20.02", "32=35");
      receiveMessage(client, messages, "326=17", "31=20.02");
    }
  }

  @Test
  void shouldReportAnAuctionThatAHaltSuspends() {
    String symbol = takeSymbol();
    runCommand("auction start --type reopening", symbol);
    runCommand("instrument halt", symbol);

    assertThat(cluster.commands.runInProcess("auction end", symbol).assertExitCode(1).stderr())
        .contains("not uncrossed yet: " + symbol);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      auction start --type volatility | --type 'volatility'
      auction start --type opening --reference-price 1,5 | --reference-price '1,5'
      auction start --type opening NOPE | NOPE
      instrument volatility --dynamic-percent 0 | --dynamic-percent '0'
      instrument volatility --dynamic-percent 2 --static-percent 0.001 | --static-percent '0.001'
      instrument volatility --dynamic-percent 2 --duration 2m | --duration '2m'
      """)
  void shouldNameABadValueAndChangeNothing(String command, String expectedText) throws IOException {
    String symbol = takeSymbol();
    CsvRow before = readMarket(symbol);

    assertThat(cluster.commands.runInProcess(command, symbol).assertExitCode(2).stderr())
        .contains(expectedText);
    assertThat(readMarket(symbol)).isEqualTo(before);
  }

  private static void receiveMessage(
      PhiladelphiaClient client, List<String> messages, String... fields) throws IOException {
    while (messages.stream()
        .noneMatch(message -> List.of(message.split("\\|", -1)).containsAll(List.of(fields)))) {
      client.flushOutput();
      client.receiveMessages();
    }
  }

  private String takeSymbol() {
    return "RV%04d".formatted(++symbolCount);
  }

  /** {@code orders} are such as {@code 70@20.06}, or {@code 70@} for a market order. */
  private void replayOrders(String symbol, String side, String timeInForce, String orders)
      throws IOException {
    StringBuilder rows = new StringBuilder();
    for (String order : orders.split(" ", -1)) {
      String[] terms = order.split("@", -1);
      rows.append(
          "%d,%s,new,%s,%s,%s,%s,%s,%s,\n"
              .formatted(
                  side.equals("buy") ? 1 : 2,
                  order,
                  symbol,
                  side,
                  terms[1].isEmpty() ? "market" : "limit",
                  timeInForce,
                  terms[1],
                  terms[0]));
    }
    assertThat(
            runCommand("replay --timeout 120", UpFixture.writeOrderFile(directory, rows.toString()))
                .parseCsv())
        .extracting(row -> row.getText("result"))
        .containsOnly("accepted");
  }

  private CsvRow readMarket(String symbol) throws IOException {
    return runCommand("auction list --timeout 120 --format csv", symbol).parseCsv().getFirst();
  }

  private List<CsvRow> readFills(String symbol) throws IOException {
    return runCommand("fills --format csv --instrument", symbol).parseCsv();
  }

  private static final class MarketRecorder implements MarketDataListener, ReportListener {
    final List<String> events = new CopyOnWriteArrayList<>();

    @Override
    public void onSnapshot(DepthBook book) {
      if (book.getIndication() != null) {
        onIndication(book);
      }
    }

    @Override
    public void onIndication(DepthBook book) {
      AuctionIndication indication = book.getIndication();
      events.add(
          "%d at %d, surplus %d %s"
              .formatted(
                  indication.getVolume(),
                  indication.getPrice(),
                  indication.getSurplus(),
                  indication.getSurplusSide()));
    }

    @Override
    public void onStateChange(DepthBook book) {
      events.add(book.getState().phase().name());
    }

    @Override
    public void onClosingPrice(DepthBook book) {
      events.add("close " + book.getClosingPrice().price() + " " + book.getClosingPrice().source());
    }

    @Override
    public void onTrade(Trade trade) {
      events.add("trade " + trade.quantity() + " aggressor=" + trade.aggressorSide());
    }

    @Override
    public void onReport(Report report, ReportCursor cursor) {
      events.add("fill " + report.quantity() + " auction=" + report.auctionFill());
    }
  }
}
