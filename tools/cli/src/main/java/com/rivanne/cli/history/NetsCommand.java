package com.rivanne.cli.history;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.console.ExitCode;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.operator.read.NetsPager;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Prices;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rivanne nets}. */
@Command(name = "nets", description = "List the settled cash and position changes.")
public final class NetsCommand extends ClusterCommand {
  @Mixin FirmOption firmOption = new FirmOption();
  @Mixin EpochRangeOptions rangeOptions = new EpochRangeOptions();
  @Mixin FormatOption format = new FormatOption();
  @Mixin SourceOptions sourceOptions = new SourceOptions();

  @Override
  public Integer call() throws IOException {
    rangeOptions.validateOptions();
    sourceOptions.runTask(getClusterDirectory(), rangeOptions, this::printNets);
    return ExitCode.SUCCESS;
  }

  private void printNets(HistorySource source, Executor outputThread) {
    FirmSet firms = firmOption.getFirm(source).map(FirmSet::of).orElse(ClusterConfig.ALL_FIRMS);
    EpochRange range = rangeOptions.awaitRange(source, outputThread, getErr());
    RowWriter rows = format.getFormat().openRowWriter(getOut(), "epoch", "firm", "asset", "change");
    new NetsPager(source.getLedger(), range.firstEpoch(), range.lastEpoch(), firms, false)
        .readPages(
            outputThread,
            slices -> {
              slices.forEach(slice -> printSlice(slice, source, rows));
              return CompletableFuture.completedFuture(null);
            })
        .join();
    // Not closed after a failure, so that partial JSON does not parse as a complete list.
    rows.close();
  }

  private static void printSlice(EpochSlice slice, HistorySource source, RowWriter rows) {
    NetsReader reader = new NetsReader().wrap(slice.rows());
    while (reader.nextFirm()) {
      while (reader.nextRow()) {
        int asset = reader.getAsset();
        Number change =
            asset == NetsReader.CASH ? Prices.toDecimal(reader.getChange()) : reader.getChange();
        rows.writeRow(slice.epoch(), reader.getFirm(), source.getAssetName(asset), change);
      }
    }
  }
}
