package com.rivanne.cli.history;

import com.rivanne.cli.ClusterCommand;
import com.rivanne.cli.ExitCode;
import com.rivanne.cli.InputException;
import com.rivanne.cli.OperatorConnection;
import com.rivanne.cli.output.FormatOption;
import com.rivanne.cli.output.RowWriter;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.operator.read.NetsCursor;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Prices;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rivanne nets}. */
@Command(name = "nets", description = "List the settled cash and position changes.")
public final class NetsCommand extends ClusterCommand {
  @Option(
      names = "--from-epoch",
      paramLabel = "EPOCH",
      description = "The first epoch (default: 1).")
  long fromEpoch = 1;

  @Option(
      names = "--to-epoch",
      paramLabel = "EPOCH",
      description = "The last epoch, which is waited for (default: the last settled epoch).")
  @Nullable Long toEpoch;

  @Mixin FirmOption firmOption = new FirmOption();
  @Mixin FormatOption format = new FormatOption();
  @Mixin ReadTimeoutOption timeoutOption = new ReadTimeoutOption();

  @Override
  public Integer call() throws IOException {
    if (fromEpoch < 0) {
      throw new InputException("--from-epoch " + fromEpoch + " is negative");
    }
    if (toEpoch != null && toEpoch < fromEpoch) {
      throw new InputException("--to-epoch " + toEpoch + " is below --from-epoch " + fromEpoch);
    }
    // Output has its own thread, so that a slow pipe cannot cause timeouts on the event loop.
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory());
        ExecutorService outputThread = Executors.newSingleThreadExecutor()) {
      printNets(connection.getSession(), outputThread);
    }
    return ExitCode.SUCCESS;
  }

  private void printNets(OperatorSession session, Executor outputThread) {
    ClusterConfig config = session.getConfig();
    FirmSet firms =
        firmOption.getFirm(config).map(FirmSet::of).orElse(FirmSet.ofRange(1, config.firmCount()));
    LedgerClient ledger = new LedgerClient(session, timeoutOption.timeout);
    long lastEpoch = awaitLastEpoch(ledger, outputThread);
    RowWriter rows = format.getFormat().openRowWriter(getOut(), "epoch", "firm", "asset", "change");
    new NetsCursor(ledger, Math.max(1, fromEpoch), lastEpoch, firms, false)
        .readPages(
            outputThread,
            slices -> {
              slices.forEach(slice -> printSlice(slice, config.instruments(), rows));
              return CompletableFuture.completedFuture(null);
            })
        .join();
    // Not closed after a failure, so that partial JSON does not parse as a complete list.
    rows.close();
  }

  private long awaitLastEpoch(LedgerClient ledger, Executor outputThread) {
    if (toEpoch == null) {
      return ledger.readSettledEpoch().join().settledEpoch();
    }
    LongConsumer onWait =
        settledEpoch ->
            getErr()
                .println(
                    "Waiting for epoch "
                        + toEpoch
                        + "; the last settled epoch is "
                        + settledEpoch
                        + ".");
    ledger.waitUntilSettled(toEpoch, outputThread, onWait).join();
    return toEpoch;
  }

  private static void printSlice(
      EpochSlice slice, List<InstrumentConfig> instruments, RowWriter rows) {
    NetsReader reader = new NetsReader().wrap(slice.rows());
    while (reader.nextFirm()) {
      while (reader.nextRow()) {
        if (reader.getAsset() == NetsReader.CASH) {
          rows.writeRow(
              slice.epoch(), reader.getFirm(), "CASH", Prices.toDecimal(reader.getChange()));
        } else {
          rows.writeRow(
              slice.epoch(),
              reader.getFirm(),
              instruments.get(reader.getAsset()).symbol(),
              reader.getChange());
        }
      }
    }
  }
}
