package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test trades its own firms and instruments. */
abstract class HttpApiCases {
  private final SplitCluster cluster;

  HttpApiCases(SplitCluster cluster) {
    this.cluster = cluster;
  }

  static String formatOrder(
      String id, String instrument, String side, String price, long quantity) {
    return "{'client_order_id':'%s','instrument':'%s','side':'%s','price':'%s','quantity':%d}"
        .formatted(id, instrument, side, price, quantity);
  }

  @Test
  void shouldShowEachFirmOnlyItsSideOfTrade() throws Exception {
    ApiClient seller = cluster.connectFirm(1);
    ApiClient buyer = cluster.connectFirm(2);
    String sellOrder = formatOrder("secret id", "RV0001", "sell", "10.25", 100);
    Instant start = Instant.now().truncatedTo(ChronoUnit.MICROS);
    JsonNode result = seller.sendPost("/v1/orders", sellOrder).assertStatus(200);
    Instant afterSell = Instant.now().truncatedTo(ChronoUnit.MICROS);
    buyer.sendPost("/v1/orders", formatOrder("b", "RV0001", "buy", "10.30", 60)).assertStatus(200);
    Instant afterBuy = Instant.now();

    JsonNode day = seller.sendGet("/v1/trading-day").assertStatus(200).get("trading_day");
    String retry = sellOrder.replace("}", ",'trading_day':" + day + "}");
    assertThat(seller.sendPost("/v1/orders", retry).body()).isEqualTo(result);
    JsonNode order = seller.sendGet("/v1/orders?client_order_id=secret+id").body().at("/orders/0");
    assertThat(order.get("order_id")).isEqualTo(result.get("order_id"));
    assertThat(order.get("filled_quantity").asLong()).isEqualTo(60);
    assertThat(order.get("remaining_quantity").asLong()).isEqualTo(40);
    JsonNode live =
        seller.sendGet("/v1/orders/live?instrument=RV0001").assertStatus(200).get("orders");
    assertThat(listRows(live, "client_order_id", "side", "price", "remaining_quantity"))
        .containsExactly("secret id sell 10.2500 40");
    assertThat(parseTime(live.get(0))).isBetween(start, afterSell).isEqualTo(parseTime(order));
    assertThat(seller.sendGet("/v1/instruments").body().at("/instruments/0/state").textValue())
        .isEqualTo("trading");
    JsonNode fills = buyer.sendGet("/v1/fills").assertStatus(200).get("fills");
    assertThat(listRows(fills, "instrument", "client_order_id", "side", "price", "quantity"))
        .containsExactly("RV0001 b buy 10.2500 60");
    assertThat(parseTime(fills.get(0))).isBetween(afterSell, afterBuy);
    JsonNode statement =
        Polling.waitForValue(
                "the fill settles",
                () -> buyer.sendGet("/v1/statement?to_epoch=" + fills.at("/0/epoch")),
                reply -> reply.statusCode() != 409)
            .assertStatus(200);
    assertThat(listRows(statement.get("lines"), "asset", "opening", "change", "closing"))
        .containsExactly("CASH 0.0000 -615.0000 -615.0000", "RV0001 0 60 60");

    assertThat(
            buyer
                .sendGet("/v1/orders?order_id=" + result.get("order_id").asText())
                .body()
                .get("orders"))
        .isEmpty();
    for (String path :
        List.of(
            "/v1/fills?firm=1",
            "/v1/statement?firm=1",
            "/v1/orders?firm=1&client_order_id=x",
            "/v1/status")) {
      assertThat(buyer.sendGet(path).assertError(403)).contains("firm-2");
    }
    String foreignCancel = "{'firm':1,'client_order_id':'c'}";
    assertThat(
            buyer
                .sendPost("/v1/orders/mass-cancel", foreignCancel)
                .assertStatus(422)
                .get("reason")
                .asText())
        .isEqualTo("not_authorized");
  }

  @Test
  void shouldReplaceCancelAndMassCancel() throws Exception {
    ApiClient api = cluster.connectFirm(3);
    String batch =
        """
        {'requests': [%s, %s, %s,
          {'action':'replace','client_order_id':'a2','original_client_order_id':'a','instrument':'RV0002',
           'side':'buy','price':'2','quantity':5},
          {'action':'cancel','client_order_id':'a3','original_client_order_id':'a2','instrument':'RV0002'},
          {'client_order_id':'s','instrument':'RV0003','side':'sell','type':'market','quantity':1,
           'self_trade_prevention':'cancel_incoming'}]}
        """
            .formatted(
                formatOrder("a", "RV0002", "buy", "1", 9),
                formatOrder("b", "RV0003", "buy", "1", 9),
                formatOrder("c", "RV0003", "buy", "1.005", 9));

    assertThat(
            listRows(
                api.sendPost("/v1/orders/batch", batch).assertStatus(200).get("results"),
                "client_order_id",
                "reason"))
        .containsExactly("a null", "b null", "c price_off_tick", "a2 null", "a3 null", "s null");
    assertThat(
            api.sendPost("/v1/orders/mass-cancel", "{'client_order_id':'m'}")
                .assertStatus(200)
                .get("cancelled_count")
                .asLong())
        .isEqualTo(1);
    assertThat(
            listRows(
                api.sendGet("/v1/orders?client_order_id=b").body().get("orders"),
                "status",
                "filled_quantity"))
        .containsExactly("cancelled 0");
  }

  @Test
  void shouldListEveryFillOnceAcrossPagesAndGateways() throws Exception {
    List<ApiClient> gateways =
        List.of(
            cluster.connectFirm(4),
            cluster.connectApi(SplitCluster.LOCAL_GATEWAY, cluster.readCredential("firm-4")));
    ApiClient seller = cluster.connectFirm(5);
    seller
        .sendPost("/v1/orders", formatOrder("s", "RV0004", "sell", "1", 1_000_000))
        .assertStatus(200);
    // Exceeds the largest page: just under 5,000 fills, and then one round of 256 KiB of these IDs.
    List<String> ids =
        IntStream.range(0, 12_000).mapToObj("long-order-id-%026d"::formatted).toList();
    for (List<String> batch : ids.stream().gather(Gatherers.windowFixed(1_000)).toList()) {
      List<String> orders =
          batch.stream().map(id -> formatOrder(id, "RV0004", "buy", "1", 1)).toList();
      JsonNode results =
          gateways
              .getFirst()
              .sendPost("/v1/orders/batch", "{'requests':" + orders + "}")
              .assertStatus(200);
      assertThat(results.findValuesAsText("result")).containsOnly("accepted");
    }

    List<JsonNode> pages =
        new ArrayList<>(List.of(gateways.getFirst().sendGet("/v1/fills").body()));
    while (pages.getLast().get("has_more").asBoolean()) {
      pages.add(readNextPage(gateways.get(pages.size() % 2), pages.getLast()).assertStatus(200));
    }

    assertThat(pages).hasSizeGreaterThan(1);
    assertThat(pages).flatMap(page -> page.findValuesAsText("client_order_id")).isEqualTo(ids);
    gateways.getFirst().sendPost("/v1/orders", formatOrder("later", "RV0004", "buy", "1", 1));
    assertThat(
            readNextPage(gateways.getLast(), pages.getLast())
                .body()
                .findValuesAsText("client_order_id"))
        .containsExactly("later");
    assertThat(readNextPage(seller, pages.getFirst()).assertError(400))
        .contains("not a next_cursor of firm 5");
  }

  @Test
  void shouldSendNothingOfMalformedBatch() throws Exception {
    ApiClient api = cluster.connectFirm(6);
    String batch =
        "{'requests':[%s,%s]}"
            .formatted(
                formatOrder("a", "RV0006", "buy", "1", 1),
                formatOrder("b", "RV0006", "hold", "1", 1));

    assertThat(api.sendPost("/v1/orders/batch", batch).assertError(400))
        .isEqualTo("requests[1].side must be one of [buy, sell], found 'hold'");
    assertThat(api.sendGet("/v1/orders?client_order_id=a").body().get("orders")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          /v1/fills,                                  400, firm is missing
          /v1/fills?firm=41,                          400, firm 41 does not exist
          /v1/fills?firm=1&firm=2,                    400, firm appears more than once
          /v1/fills?firm=1&symbol=RV0001,             400, symbol is unknown
          /v1/fills?firm=1&instrument=X,              400, does not exist
          /v1/fills?firm=1&cursor=AQ,                 400, not a next_cursor
          /v1/fills?firm=1&from_epoch=5&to_epoch=4,   400, below the first epoch
          /v1/orders?firm=1,                          400, either client_order_id or order_id
          /v1/statement?firm=1&day=2,                 400, day 2 has not begun
          /v1/statement?firm=1&to_epoch=999999999,    409, exceeds the last settled epoch
          """)
  void shouldNameCauseOfRefusedRead(String path, int statusCode, String cause) throws IOException {
    ApiClient api =
        cluster.connectApi(SplitCluster.LOCAL_GATEWAY, cluster.readCredential("dashboard"));

    assertThat(api.sendGet(path).assertError(statusCode)).contains(cause);
  }

  @Test
  void shouldDescribeCredentialAndInstruments() throws IOException {
    ApiClient api =
        cluster.connectApi(SplitCluster.LOCAL_GATEWAY, cluster.readCredential("dashboard"));

    assertThat(api.sendGet("/v1/credential").body())
        .map(JsonNode::asText)
        .containsExactly("dashboard", "1-40", "true");
    assertThat(
            listRows(
                api.sendGet("/v1/instruments").body().get("instruments"), "symbol", "tick_size"))
        .hasSize(2_400)
        .startsWith("RV0001 0.01");
  }

  private static ApiClient.Reply readNextPage(ApiClient api, JsonNode page) {
    return api.sendGet("/v1/fills?cursor=" + page.get("next_cursor").asText());
  }

  private static Instant parseTime(JsonNode row) {
    String time = row.get("time").textValue();
    assertThat(time).matches(".*T[\\d:]{8}\\.\\d{6}Z");
    return Instant.parse(time);
  }

  private static List<String> listRows(JsonNode array, String... keys) {
    return array
        .valueStream()
        .map(
            row ->
                Stream.of(keys).map(key -> row.get(key).asText()).collect(Collectors.joining(" ")))
        .toList();
  }
}
