package com.rivanne.systemtests;

import static com.rivanne.systemtests.HttpApiCases.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Has its own cluster, because archiving a day deletes the orders and fills of every firm. */
class HttpArchiveTest {
  @Test
  void shouldRefuseRetryAndReadsOfArchivedDay(@TempDir Path directory, @TempDir Path archives)
      throws Exception {
    try (var cluster = new SplitCluster(directory)) {
      cluster.startNodes();
      cluster.waitUntilHealthy();
      checkArchivedDay(cluster, archives);
    }
  }

  private static void checkArchivedDay(SplitCluster cluster, Path archives) throws Exception {
    ApiClient api = cluster.connectFirm(7);
    String order = formatOrder("a", "RV0007", "buy", "1", 1).replace("}", ",'trading_day':1}");
    String undatedOrder = formatOrder("a", "RV0007", "buy", "1", 1);
    String lateOrder = order.replace("'a'", "'late'");
    api.sendPost("/v1/orders", order).assertStatus(200);
    api.sendPost("/v1/orders/mass-cancel", "{'client_order_id':'m'}").assertStatus(200);

    cluster.commands.runInProcess("day close 1").assertSuccess();
    assertThat(api.sendGet("/v1/trading-day").assertStatus(200).get("trading_day").asInt())
        .isEqualTo(2);
    assertThat(
            api.sendPost("/v1/orders", undatedOrder).assertStatus(200).get("trading_day").asInt())
        .isEqualTo(1);
    api.sendPost("/v1/orders", formatOrder("today", "RV0007", "buy", "1", 1)).assertStatus(200);
    JsonNode massCancel =
        api.sendPost("/v1/orders/mass-cancel", "{'client_order_id':'m','trading_day':2}")
            .assertStatus(200);
    assertThat(massCancel.get("trading_day").asInt()).isEqualTo(2);
    assertThat(
            api.sendGet("/v1/orders?client_order_id=today")
                .assertStatus(200)
                .at("/orders/0/status")
                .asText())
        .isEqualTo("cancelled");
    JsonNode lateResult = api.sendPost("/v1/orders", lateOrder).assertStatus(200);
    cluster.commands.runInProcess("day archive 1", archives).assertSuccess();

    for (String path : List.of("/v1/statement?day=1", "/v1/fills?from_epoch=1")) {
      Polling.waitUntil(path + " is gone", () -> api.sendGet(path).statusCode() == 410);
    }
    Polling.waitUntil(
        "the order is forgotten",
        () ->
            api.sendGet("/v1/orders?client_order_id=a").assertStatus(200).get("orders").isEmpty());
    assertThat(api.sendPost("/v1/orders", order).assertStatus(409).get("reason").asText())
        .isEqualTo("trading_day_archived");
    JsonNode undatedResult = api.sendPost("/v1/orders", undatedOrder).assertStatus(409);
    assertThat(undatedResult.get("reason").asText()).isEqualTo("trading_day_required");
    assertThat(undatedResult.get("trading_day").isNull()).isTrue();
    assertThat(api.sendPost("/v1/orders", lateOrder).assertStatus(200)).isEqualTo(lateResult);
    assertThat(
            api.sendGet("/v1/orders?client_order_id=a")
                .assertStatus(200)
                .get("archived_through_day")
                .asInt())
        .isEqualTo(1);
    assertThat(api.sendGet("/v1/fills").assertStatus(200).get("fills")).isEmpty();
  }
}
