package com.rivanne.cli.history;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.protocol.Prices;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rivanne day prices}. */
@Command(
    name = "prices",
    description = "Print the closing prices of a closed day, or with --archive of an archived one.")
public final class ClosingPricesCommand extends ClusterCommand {
  @Parameters(paramLabel = "DAY", description = "The day, as 'rivanne day' shows it.")
  int day;

  @Mixin FormatOption format = new FormatOption();
  @Mixin SourceOptions sourceOptions = new SourceOptions();

  @Override
  public Integer call() throws IOException {
    EpochRangeOptions range = new EpochRangeOptions();
    range.day = day;
    sourceOptions.runTask(
        getClusterDirectory(),
        range,
        (source, _) -> {
          if (source instanceof ClusterHistory cluster) {
            requireClosedDay(cluster.getLedger().readCalendar().join().calendar().getOpenDay());
          }
          List<InstrumentClose> closes = source.readClosingPrices(day).join();
          try (RowWriter rows =
              format.getFormat().openRowWriter(getOut(), "instrument", "closing_price", "source")) {
            for (InstrumentClose row : closes) {
              rows.writeRow(
                  source.getAssetName(row.instrumentId()),
                  Prices.toDecimal(row.close().price()),
                  row.close().source().getLabel());
            }
          }
        });
    return ExitCode.SUCCESS;
  }

  private void requireClosedDay(int openDay) {
    if (day < 1 || day >= openDay) {
      throw new InputException(
          "day %d is not closed; the open day is %d, whose prices 'rivanne auction list' shows"
              .formatted(day, openDay));
    }
  }
}
