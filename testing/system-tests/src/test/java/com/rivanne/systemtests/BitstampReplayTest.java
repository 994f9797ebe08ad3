package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Replays a real venue's order flow, which the project may not redistribute. */
@EnabledIfEnvironmentVariable(named = BitstampReplayTest.DIRECTORY_VARIABLE, matches = ".+")
class BitstampReplayTest extends UpFixture {
  static final String DIRECTORY_VARIABLE = "RIVANNE_BITSTAMP_DIRECTORY";

  @Test
  void shouldProduceExactlyTheVenuesTrades() throws IOException {
    Path dataDirectory = Path.of(System.getenv(DIRECTORY_VARIABLE));
    List<CsvRow> expectedTrades =
        CsvRow.parseRows(Files.readString(dataDirectory.resolve("bitstamp-trades.csv")));
    commands
        .runInProcess("up --instruments", dataDirectory.resolve("bitstamp-instruments.csv"))
        .assertSuccess();

    List<CsvRow> results =
        commands
            .runInProcess("replay --timeout 300", dataDirectory.resolve("bitstamp-orders.csv.gz"))
            .assertSuccess()
            .parseCsv();

    assertThat(
            results.stream()
                .collect(
                    Collectors.groupingBy(row -> row.getText("result"), Collectors.counting())))
        .isEqualTo(Map.of("accepted", 112_388L, "rejected", 201_340L));
    List<CsvRow> fills = commands.readFills();
    assertThat(describeTrades(fills)).hasSize(284).isEqualTo(describeTrades(expectedTrades));
    NetsModel.assertNetsMatchFills(
        commands.readNets(1, fills.getLast().getLong("epoch") + 1), fills);
    commands.assertAuditPasses();
  }

  private static List<String> describeTrades(List<CsvRow> trades) {
    return trades.stream()
        .map(
            trade ->
                "%s buys %s at %s from %s"
                    .formatted(
                        trade.getText("buy_client_order_id"),
                        trade.getLong("quantity"),
                        trade.getDecimal("price"),
                        trade.getText("sell_client_order_id")))
        .toList();
  }
}
