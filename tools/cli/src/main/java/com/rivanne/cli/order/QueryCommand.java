package com.rivanne.cli.order;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.OrderMatches;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.OrderState;
import com.rivanne.client.RivanneClient;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Timestamps;
import com.rivanne.protocol.wire.Query;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "query",
    description = "Look up an order. Exits 1 if a shard that could hold it does not answer.")
final class QueryCommand extends ClusterCommand {
  @Option(
      names = "--firm",
      paramLabel = "F",
      description = "The firm's number. Required with --client-order-id.")
  int firm = Query.ANY_FIRM;

  @Option(
      names = "--client-order-id",
      paramLabel = "ID",
      converter = ClientOrderIdConverter.class,
      description = "The ID of any request for the order.")
  @Nullable String clientOrderId;

  @Option(names = "--order-id", paramLabel = "N", description = "The venue's ID of the order.")
  @Nullable Long orderId;

  @Option(
      names = "--instrument",
      paramLabel = "S",
      description = "Search only this instrument (default: all).")
  @Nullable String instrument;

  @Mixin
  ConnectionOptions connection = new ConnectionOptions(RequestCommand.DEFAULT_TIMEOUT_SECONDS);

  @Mixin FormatOption format = new FormatOption();

  @Override
  public Integer call() throws IOException {
    OrderQuery query = createQuery();
    try (RivanneClient client =
        connection.connectClient(getClusterDirectory(), ClientOptions.DEFAULT)) {
      OrderMatches matches = client.searchOrders(addInstrument(query, client)).join();
      printMatches(matches.orders());
      matches.orders().stream()
          .filter(match -> match.tradingDay() < client.getTradingDay())
          .forEach(
              match ->
                  getErr()
                      .printf(
                          "The match for %s is of trading day %d.%n",
                          match.instrument(), match.tradingDay()));
      if (matches.archivedDay() > 0) {
        getErr()
            .printf(
                "The trading days through %d are archived, and were not searched.%n",
                matches.archivedDay());
      }
    }
    return ExitCode.SUCCESS;
  }

  private OrderQuery createQuery() {
    if (clientOrderId != null && orderId == null && firm != Query.ANY_FIRM) {
      return OrderQuery.ofClientOrderId(firm, clientOrderId);
    }
    if (clientOrderId == null && orderId != null) {
      if (orderId < 1) {
        throw new InputException("--order-id must be positive, found " + orderId);
      }
      return OrderQuery.ofOrderId(firm, orderId);
    }
    throw new InputException("pass either --firm and --client-order-id, or --order-id");
  }

  private OrderQuery addInstrument(OrderQuery query, RivanneClient client) {
    if (instrument == null) {
      return query;
    }
    ReferenceData referenceData = ListingChecks.confirmSymbols(client, List.of(instrument));
    int instrumentId = new SymbolResolver(referenceData).getInstrumentId(instrument);
    return query.withInstrument(referenceData.getSymbol(instrumentId));
  }

  private void printMatches(List<OrderState> matches) {
    try (RowWriter writer =
        new DatedRowWriter(
            format.getFormat(),
            getOut(),
            /* csvColumnCount= */ 5,
            "instrument",
            "order_id",
            "status",
            "filled_quantity",
            "reason",
            "side",
            "price",
            "remaining_quantity",
            "cancel_cause",
            "time",
            "trading_day")) {
      for (OrderState match : matches) {
        writer.writeRow(
            match.instrument(),
            ResultRow.toOrderIdCell(match.orderId()),
            match.status().getLabel(),
            match.filledQuantity(),
            match.reason().getLabel(),
            match.side() == null ? null : match.side().getLabel(),
            match.price(),
            match.remainingQuantity(),
            match.cancelCause().getLabel(),
            Timestamps.formatTime(match.time()),
            match.tradingDay());
      }
    }
  }
}
