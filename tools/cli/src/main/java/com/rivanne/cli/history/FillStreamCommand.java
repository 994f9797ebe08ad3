package com.rivanne.cli.history;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.FillStream;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.recovery.AccessClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The base of the commands that list fills or their busts. */
abstract class FillStreamCommand extends ClusterCommand {
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(5);

  @Option(names = "--instrument", paramLabel = "SYMBOL", description = "Only this instrument.")
  @Nullable String symbol;

  @Option(names = "--follow", description = "Keep printing new rows until interrupted.")
  boolean follows;

  @Mixin FirmOption firmOption = new FirmOption();
  @Mixin EpochRangeOptions rangeOptions = new EpochRangeOptions();
  @Mixin FormatOption format = new FormatOption();
  @Mixin SourceOptions sourceOptions = new SourceOptions();

  abstract FillSelection createSelection(int instrumentId, int firm);

  abstract RowWriter openRows();

  abstract void printFill(Fill fill, String fillSymbol, RowWriter rows);

  @Override
  public final Integer call() throws IOException {
    rangeOptions.validateOptions();
    if (follows && (rangeOptions.hasLastEpoch() || sourceOptions.archivePath != null)) {
      throw new InputException("--follow cannot be combined with --to-epoch, --day or --archive");
    }
    if (follows) {
      sourceOptions.enableListingRetries(description -> reportRetry(getErr(), description));
    }
    sourceOptions.runTask(getClusterDirectory(), rangeOptions, this::printFills);
    return ExitCode.SUCCESS;
  }

  private void printFills(HistorySource source, Executor outputThread) {
    FillSelection selection =
        createSelection(
            getInstrumentId(source.getInstruments()),
            firmOption.getFirm(source).orElse(FillSelection.ANY));
    // Without a last epoch the ledger is not asked, so fills can be read while it is down.
    EpochRange range =
        rangeOptions.hasLastEpoch()
            ? rangeOptions.awaitRange(source, outputThread, getErr())
            : null;
    RowWriter rows = openRows();
    FillStream stream =
        new FillStream(source, selection, outputThread, new FillPrinter(source, rows, getErr()));
    if (range == null && rangeOptions.fromEpoch != null) {
      range = new EpochRange(Math.max(1, rangeOptions.fromEpoch), EpochRange.UNBOUNDED);
    }
    CompletableFuture<Void> read =
        range == null ? stream.readAcknowledgedFills() : stream.readFills(range);
    if (follows && source instanceof ClusterHistory cluster) {
      CompletableFuture.anyOf(
              stream.followRead(read, cluster.getSession().getEventLoop()),
              new AccessClient(cluster.getSession(), LEDGER_TIMEOUT).watchForClosure())
          .join();
    } else {
      read.join();
    }
    // Not closed after a failure, so that partial JSON does not parse as a complete list.
    rows.close();
  }

  private static void reportRetry(PrintWriter err, String description) {
    err.println("Retrying: " + description);
  }

  private int getInstrumentId(List<InstrumentConfig> instruments) {
    return symbol == null
        ? FillSelection.ANY
        : new SymbolResolver(instruments).getInstrumentId(symbol);
  }

  private final class FillPrinter implements FillStream.Listener {
    private final HistorySource source;
    private final RowWriter rows;
    private final PrintWriter err;
    private final Map<Integer, String> symbols = new HashMap<>();

    FillPrinter(HistorySource source, RowWriter rows, PrintWriter err) {
      this.source = source;
      this.rows = rows;
      this.err = err;
    }

    @Override
    public void onFill(Fill fill) {
      printFill(fill, symbols.computeIfAbsent(fill.getInstrumentId(), this::readSymbol), rows);
    }

    @Override
    public void onCaughtUp() {
      rows.flush();
    }

    @Override
    public void onShardUnreadable(String description) {
      reportRetry(err, description);
    }

    private String readSymbol(int instrumentId) {
      if (source instanceof ClusterHistory cluster
          && instrumentId >= cluster.getInstruments().size()) {
        cluster.refreshListing().join();
      }
      return source.getAssetName(instrumentId);
    }
  }
}
