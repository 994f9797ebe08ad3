package com.rivanne.cli.history;

import com.rivanne.cli.ClusterCommand;
import com.rivanne.cli.ExitCode;
import com.rivanne.cli.InputException;
import com.rivanne.cli.OperatorConnection;
import com.rivanne.cli.order.SymbolResolver;
import com.rivanne.cli.output.FormatOption;
import com.rivanne.cli.output.RowWriter;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.FillStream;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rivanne fills}. */
@Command(name = "fills", description = "List every fill acknowledged before the call.")
public final class FillsCommand extends ClusterCommand {
  @Option(names = "--instrument", paramLabel = "SYMBOL", description = "Only this instrument.")
  @Nullable String symbol;

  @Option(names = "--follow", description = "Keep printing new fills until interrupted.")
  boolean follows;

  @Mixin FirmOption firmOption = new FirmOption();
  @Mixin FormatOption format = new FormatOption();
  @Mixin ReadTimeoutOption timeoutOption = new ReadTimeoutOption();

  @Override
  public Integer call() throws IOException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      printFills(connection.getSession());
    }
    return ExitCode.SUCCESS;
  }

  private void printFills(OperatorSession session) {
    ClusterConfig config = session.getConfig();
    FillSelection selection =
        new FillSelection(
            getInstrumentId(config), firmOption.getFirm(config).orElse(FillSelection.ANY), true);
    // Output has its own thread, so that a slow pipe cannot cause timeouts on the event loop.
    try (ExecutorService outputThread = Executors.newSingleThreadExecutor()) {
      RowWriter rows =
          format
              .getFormat()
              .openRowWriter(
                  getOut(),
                  "instrument",
                  "sequence",
                  "epoch",
                  "price",
                  "quantity",
                  "aggressor_side",
                  "buy_firm",
                  "buy_client_order_id",
                  "sell_firm",
                  "sell_client_order_id");
      FillStream stream =
          new FillStream(
              session,
              selection,
              timeoutOption.timeout,
              outputThread,
              new FillPrinter(config.instruments(), rows, getErr()));
      (follows ? stream.followFills() : stream.readAcknowledgedFills()).join();
      // Not closed after a failure, so that partial JSON does not parse as a complete list.
      rows.close();
    }
  }

  private int getInstrumentId(ClusterConfig config) {
    if (symbol == null) {
      return FillSelection.ANY;
    }
    String listedSymbol =
        new SymbolResolver(config.instruments().stream().map(InstrumentConfig::symbol).toList())
            .resolveSymbol(symbol);
    return config.instruments().stream()
        .filter(instrument -> instrument.symbol().equals(listedSymbol))
        .findFirst()
        .orElseThrow(
            () -> new InputException("--instrument '" + symbol + "' is not a listed symbol"))
        .id();
  }

  private record FillPrinter(List<InstrumentConfig> instruments, RowWriter rows, PrintWriter err)
      implements FillStream.Listener {
    @Override
    public void onFill(Fill fill) {
      rows.writeRow(
          instruments.get(fill.getInstrumentId()).symbol(),
          fill.getFillSequence(),
          fill.getEpoch(),
          Prices.toDecimal(fill.getPrice()),
          fill.getQuantity(),
          fill.getAggressorSide().getLabel(),
          fill.getFirm(Side.BUY),
          fill.getClientOrderId(Side.BUY).toString(),
          fill.getFirm(Side.SELL),
          fill.getClientOrderId(Side.SELL).toString());
    }

    @Override
    public void onCaughtUp() {
      rows.flush();
    }

    @Override
    public void onShardUnreadable(String description) {
      err.println("Retrying: " + description);
    }
  }
}
