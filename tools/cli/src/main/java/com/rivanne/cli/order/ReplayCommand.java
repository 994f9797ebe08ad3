package com.rivanne.cli.order;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.IgnoreColumnOption;
import com.rivanne.client.ClientException;
import com.rivanne.client.MassCancelResult;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Validates an order file, sends it, and prints one result for each row. */
@Command(name = "replay", description = "Send an order file. Exits 1 if any result is not final.")
public final class ReplayCommand extends ClusterCommand {
  private static final int DEFAULT_TIMEOUT_SECONDS = 30;
  private static final double MIN_RATE = 0.001;

  @Parameters(
      paramLabel = "FILE",
      description = "A CSV file, optionally .gz, or - for standard input.")
  Path file = Path.of("-");

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Send at most N rows a second (default: no limit).")
  double rowsPerSecond = Double.POSITIVE_INFINITY;

  @Mixin ConnectionOptions connection = new ConnectionOptions(DEFAULT_TIMEOUT_SECONDS);
  @Mixin TradingDayOption dayOption = new TradingDayOption();
  @Mixin IgnoreColumnOption ignoreOption = new IgnoreColumnOption();
  @Mixin FormatOption format = new FormatOption(OutputFormat.CSV);

  @Override
  public Integer call() throws IOException {
    if (!(rowsPerSecond >= MIN_RATE)) {
      throw new InputException("--rate " + rowsPerSecond + " is below " + MIN_RATE);
    }
    OrderFile orders = OrderFile.open(file, ignoreOption.getColumns());
    // The first pass sends nothing, so a malformed file has no effect.
    FileReferences references = new FileReferences(orders);
    Map<ResultStatus, Long> counts;
    try (RowWriter writer = ResultRow.openWriter(format.getFormat(), getOut())) {
      counts = sendRequests(orders, references, writer);
    }
    StringJoiner summary = new StringJoiner(", ").setEmptyValue("the file has no rows");
    counts.forEach((status, count) -> summary.add(count + " " + status.getLabel()));
    getErr().println(summary);
    return counts.keySet().stream().allMatch(ResultStatus::isFinal)
        ? ExitCode.SUCCESS
        : ExitCode.FAILURE;
  }

  private Map<ResultStatus, Long> sendRequests(
      OrderFile orders, FileReferences references, RowWriter writer) throws IOException {
    try (RivanneClient client =
        connection.connectClient(getClusterDirectory(), ReplayPipeline.CLIENT_OPTIONS)) {
      references.checkListing(client);
      ReplayPipeline pipeline = new ReplayPipeline(client, dayOption, rowsPerSecond, writer);
      orders.readRequests(pipeline::sendRequest, pipeline::sendMassCancel);
      Map<ResultStatus, Long> counts = pipeline.awaitResults();
      dayOption.printNotes(getErr());
      if (client.getTermination().isCompletedExceptionally()
          && !counts.keySet().stream().allMatch(ResultStatus::isFinal)) {
        // Throws the cause, such as a revocation.
        client.getTermination().join();
      }
      return counts;
    } catch (ClientException exception) {
      // Only connecting throws this unwrapped, so nothing was sent.
      orders.readRequests(
          request ->
              ResultRow.of(new Result(request, Reason.NO_GATEWAY, OrderIds.NONE)).writeTo(writer),
          request ->
              ResultRow.of(new MassCancelResult(request, Reason.NO_GATEWAY, 0)).writeTo(writer));
      throw exception;
    }
  }
}
