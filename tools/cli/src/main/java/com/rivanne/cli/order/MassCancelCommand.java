package com.rivanne.cli.order;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.MassCancel;
import com.rivanne.client.MassCancelResult;
import com.rivanne.client.RivanneClient;
import com.rivanne.console.ExitCode;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "mass-cancel",
    description = "Cancel a firm's live orders. Exits 1 unless every shard concerned has done so.")
final class MassCancelCommand extends ClusterCommand {
  @Option(names = "--firm", paramLabel = "F", required = true, description = "The firm's number.")
  int firm;

  @Option(
      names = "--client-order-id",
      paramLabel = "ID",
      required = true,
      converter = ClientOrderIdConverter.class,
      description = "This request's own ID. Repeating the request cancels no later order.")
  String clientOrderId = "";

  @Option(names = "--instrument", paramLabel = "S", description = "Only this instrument.")
  @Nullable String instrument;

  @Option(names = "--side", paramLabel = "SIDE", description = "Only buy or only sell orders.")
  @Nullable Side side;

  @Mixin
  ConnectionOptions connection = new ConnectionOptions(RequestCommand.DEFAULT_TIMEOUT_SECONDS);

  @Mixin TradingDayOption dayOption = new TradingDayOption();
  @Mixin FormatOption format = new FormatOption();

  @Override
  public Integer call() throws IOException {
    try (RivanneClient client =
        connection.connectClient(
            getClusterDirectory(), ClientOptions.DEFAULT.withRetryRefusals(true))) {
      Reason refusal =
          instrument == null ? Reason.NONE : ListingChecks.tryConfirmSymbol(client, instrument);
      String symbol =
          instrument == null
              ? null
              : new SymbolResolver(client.getReferenceData()).resolveSymbol(instrument);
      MassCancel request =
          MassCancel.forFirm(firm, clientOrderId).withInstrument(symbol).withSide(side);
      int tradingDay = dayOption.selectDay(client);
      MassCancelResult result =
          refusal == Reason.NONE
              ? client.cancelOrders(request, tradingDay).join()
              : new MassCancelResult(request, refusal, 0);
      dayOption.addResult(result.reason(), result.tradingDay());
      dayOption.printNotes(getErr());
      printResult(result);
      return result.isAccepted() ? ExitCode.SUCCESS : ExitCode.FAILURE;
    }
  }

  private void printResult(MassCancelResult result) {
    Map<String, @Nullable Object> cells = new LinkedHashMap<>();
    cells.put("firm", firm);
    cells.put("client_order_id", clientOrderId);
    cells.put("instrument", result.request().instrument());
    cells.put("result", result.getStatus().getLabel());
    cells.put("reason", result.reason().getLabel());
    cells.put("cancelled_orders", result.cancelledOrderCount());
    cells.put("trading_day", ResultRow.toDayCell(result.tradingDay()));
    format.getFormat().printRecord(getOut(), cells);
  }
}
