package com.rivanne.cli.order;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.client.ClientException;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.console.ExitCode;
import com.rivanne.console.output.JsonOutput;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends one request, prints its result, and succeeds only if it was accepted. */
abstract class RequestCommand extends ClusterCommand {
  static final int DEFAULT_TIMEOUT_SECONDS = 5;

  @Option(names = "--firm", paramLabel = "F", required = true, description = "The firm's number.")
  int firm;

  @Option(
      names = "--client-order-id",
      paramLabel = "ID",
      required = true,
      converter = ClientOrderIdConverter.class,
      description = "This request's own ID. Repeating a request returns its first result.")
  String clientOrderId = "";

  @Option(
      names = "--instrument",
      paramLabel = "S",
      required = true,
      description = "The instrument's symbol.")
  String instrument = "";

  @Mixin ConnectionOptions connection = new ConnectionOptions(DEFAULT_TIMEOUT_SECONDS);
  @Mixin TradingDayOption dayOption = new TradingDayOption();
  @Mixin FormatOption format = new FormatOption();

  abstract Request createRequest();

  @Override
  public final Integer call() throws IOException {
    Request request = createRequest();
    try (RivanneClient client =
        connection.connectClient(getClusterDirectory(), ClientOptions.DEFAULT)) {
      Reason refusal = ListingChecks.tryConfirmSymbol(client, instrument);
      String symbol = new SymbolResolver(client.getReferenceData()).resolveSymbol(instrument);
      int tradingDay = dayOption.selectDay(client);
      Result result =
          refusal == Reason.NONE
              ? client.submitRequest(request.withInstrument(symbol), tradingDay).join()
              : new Result(request, refusal, OrderIds.NONE);
      dayOption.addResult(result.reason(), result.tradingDay());
      dayOption.printNotes(getErr());
      printResult(result);
      return result.isAccepted() ? ExitCode.SUCCESS : ExitCode.FAILURE;
    } catch (ClientException exception) {
      printResult(new Result(request, Reason.NO_GATEWAY, OrderIds.NONE));
      throw exception;
    }
  }

  private void printResult(Result result) {
    if (format.getFormat() == OutputFormat.JSON) {
      JsonOutput.printDocument(getOut(), ResultRow.of(result));
      return;
    }
    try (RowWriter writer = ResultRow.openWriter(format.getFormat(), getOut())) {
      ResultRow.of(result).writeTo(writer);
    }
  }
}
