package com.rivanne.cli.history;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.operator.statement.Statement;
import com.rivanne.operator.statement.StatementReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rivanne statement}. */
@Command(
    name = "statement",
    description = "Show opening balances, changes and closing balances for a range of epochs.")
public final class StatementCommand extends ClusterCommand {
  @Option(
      names = "--fills",
      description = "List the firm's fills instead, and check that they add up to the changes.")
  boolean listsFills;

  @Option(
      names = "--output-directory",
      paramLabel = "DIRECTORY",
      description =
          "Write statement.csv, fills.csv and control.csv here instead. Without --firm,"
              + " each firm gets a subdirectory.")
  @Nullable Path outputDirectory;

  @Mixin FirmOption firmOption = new FirmOption();
  @Mixin EpochRangeOptions rangeOptions = new EpochRangeOptions();
  @Mixin FormatOption format = new FormatOption();
  @Mixin SourceOptions sourceOptions = new SourceOptions();

  @Override
  public Integer call() throws IOException {
    rangeOptions.validateOptions();
    if (firmOption.firm == null && listsFills && outputDirectory == null) {
      throw new InputException("--fills needs --firm or --output-directory");
    }
    sourceOptions.runTask(getClusterDirectory(), rangeOptions, this::printStatement);
    return ExitCode.SUCCESS;
  }

  private void printStatement(HistorySource source, Executor outputThread) throws IOException {
    Optional<Integer> firm = firmOption.getFirm(source);
    EpochRange range = rangeOptions.awaitRange(source, outputThread, getErr());
    if (range.lastEpoch() < range.firstEpoch()) {
      long settledEpoch = source.readSettledRange().join().lastEpoch();
      if (range.lastEpoch() > settledEpoch) {
        throw new InputException(
            "--from-epoch "
                + range.firstEpoch()
                + " follows the last settled epoch, "
                + settledEpoch
                + "; add --to-epoch to wait");
      }
    }
    getErr().println("Epochs " + range.firstEpoch() + " to " + range.lastEpoch() + ".");
    var printer = new StatementPrinter(source, outputThread, null);
    if (firm.isEmpty() && outputDirectory != null) {
      int firmCount =
          new VenueExport(source, outputThread, outputDirectory, format.getFormat())
              .writeFiles(range);
      getErr()
          .println("Wrote the statements of " + firmCount + " firms to " + outputDirectory + ".");
      return;
    }
    if (firm.isEmpty()) {
      printer.printAllStatements(range, format.getFormat(), getOut());
      return;
    }
    Statement statement = new StatementReader(source).readStatement(firm.get(), range).join();
    if (outputDirectory != null) {
      new StatementExport(
              printer, outputDirectory, StatementExport.selectFormat(format.getFormat()))
          .writeFiles(statement);
      getErr()
          .println("Wrote statement.csv, fills.csv and control.csv to " + outputDirectory + ".");
    } else if (listsFills) {
      printer.printFills(statement, format.getFormat(), getOut());
    } else {
      printer.printLines(statement, format.getFormat(), getOut());
    }
  }
}
