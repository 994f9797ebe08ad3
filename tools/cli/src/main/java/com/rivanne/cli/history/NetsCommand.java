package com.rivanne.cli.history;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.operator.read.NetsPager;
import com.rivanne.protocol.FirmSet;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rivanne nets}. */
@Command(name = "nets", description = "List the settled cash and position changes.")
public final class NetsCommand extends ClusterCommand {
  @Option(
      names = "--follow",
      description =
          "Print complete epochs as they settle, until interrupted, --to-epoch or the close of --day.")
  boolean follows;

  @Option(
      names = "--history-id",
      paramLabel = "ID",
      description = "With --follow, fail unless the cluster has this history ID.")
  @Nullable Long historyId;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}). With --follow, json and tsv"
              + " also have each epoch's history ID, day, row count and hash. tsv needs --follow.")
  NetsFormat format = NetsFormat.TABLE;

  @Mixin FirmOption firmOption = new FirmOption();
  @Mixin EpochRangeOptions rangeOptions = new EpochRangeOptions();
  @Mixin SourceOptions sourceOptions = new SourceOptions();

  @Override
  public Integer call() throws IOException {
    validateOptions();
    if (follows) {
      sourceOptions.enableListingRetries(problem -> getErr().println("Retrying: " + problem));
    }
    sourceOptions.runTask(
        getClusterDirectory(), rangeOptions, follows ? this::followNets : this::printNets);
    return ExitCode.SUCCESS;
  }

  private void validateOptions() {
    rangeOptions.validateOptions();
    if (follows && sourceOptions.archivePath != null) {
      throw new InputException("--follow cannot be combined with --archive");
    }
    if (!follows && (historyId != null || format == NetsFormat.TSV)) {
      throw new InputException(
          (historyId != null ? "--history-id" : "--format tsv") + " needs --follow");
    }
    if (historyId != null && historyId < 0) {
      throw new InputException("--history-id " + historyId + " is negative");
    }
  }

  private void followNets(HistorySource source, Executor readThread) {
    var follower = new NetsFollower((ClusterHistory) source, readThread, getOut(), getErr());
    follower.printEpochs(
        follower.createQuery(historyId, rangeOptions, getFirms(source)),
        rangeOptions.day != null,
        format);
  }

  private void printNets(HistorySource source, Executor outputThread) {
    FirmSet firms = getFirms(source);
    EpochRange range = rangeOptions.awaitRange(source, outputThread, getErr());
    var printer = new NetsPrinter(OutputFormat.valueOf(format.name()), getOut(), source);
    new NetsPager(source.getLedger(), range.firstEpoch(), range.lastEpoch(), firms, false)
        .readPages(
            outputThread,
            slices -> {
              slices.forEach(slice -> printer.printRows(slice.epoch(), slice.rows()));
              return CompletableFuture.completedFuture(null);
            })
        .join();
    printer.finishRows();
  }

  private FirmSet getFirms(HistorySource source) {
    return firmOption.getFirm(source).map(FirmSet::of).orElse(ClusterConfig.ALL_FIRMS);
  }
}
