package com.rivanne.cli.order;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.LiveOrder;
import com.rivanne.client.OrderList;
import com.rivanne.client.RivanneClient;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Timestamps;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description = "Print a firm's live orders, and to stderr the report cursor that they reflect.")
final class ListOrdersCommand extends ClusterCommand {
  @Option(names = "--firm", paramLabel = "F", required = true, description = "The firm's number.")
  int firm;

  @Option(
      names = "--instrument",
      paramLabel = "S",
      description = "List only this instrument (default: all).")
  @Nullable String instrument;

  @Mixin
  ConnectionOptions connection = new ConnectionOptions(RequestCommand.DEFAULT_TIMEOUT_SECONDS);

  @Mixin FormatOption format = new FormatOption();

  @Override
  public Integer call() throws IOException {

    try (RivanneClient client =
        connection.connectClient(getClusterDirectory(), ClientOptions.DEFAULT)) {
      if (!client.getPermittedFirms().contains(firm)) {
        client.confirmListing().join();
      }
      if (!client.getPermittedFirms().contains(firm)) {
        throw new InputException(
            "--firm "
                + firm
                + " is not among the credential's firms "
                + client.getPermittedFirms());
      }
      ReferenceData referenceData =
          ListingChecks.confirmSymbols(client, Stream.ofNullable(instrument).toList());
      String symbol =
          instrument == null
              ? null
              : referenceData.getSymbol(
                  new SymbolResolver(referenceData).getInstrumentId(instrument));
      OrderList list = client.listOrders(firm, symbol).join();
      printOrders(list.orders());
      getErr().println("report cursor: " + list.cursor());
    }
    return ExitCode.SUCCESS;
  }

  private void printOrders(List<LiveOrder> orders) {
    try (RowWriter rows =
        format
            .getFormat()
            .openRowWriter(
                getOut(),
                "instrument",
                "order_id",
                "client_order_id",
                "side",
                "price",
                "remaining_quantity",
                "quantity",
                "time")) {
      for (LiveOrder order : orders) {
        rows.writeRow(
            order.instrument(),
            ResultRow.toOrderIdCell(order.orderId()),
            order.clientOrderId(),
            order.side().getLabel(),
            order.price().signum() == 0 ? null : order.price(),
            order.remainingQuantity(),
            order.quantity(),
            Timestamps.formatTime(order.time()));
      }
    }
  }
}
