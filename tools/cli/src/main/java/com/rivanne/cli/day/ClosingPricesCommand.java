package com.rivanne.cli.day;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.protocol.Prices;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rivanne day prices}. */
@Command(name = "prices", description = "Print the closing prices of a closed day.")
final class ClosingPricesCommand extends ClusterCommand {
  @Parameters(paramLabel = "DAY", description = "The day, as 'rivanne day' shows it.")
  int day;

  @Mixin FormatOption format = new FormatOption();
  @Mixin ReadTimeoutOption timeoutOption = new ReadTimeoutOption();

  @Override
  public Integer call() throws IOException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      LedgerClient ledger = new LedgerClient(connection.getSession(), timeoutOption.getTimeout());
      int openDay = ledger.readCalendar().join().calendar().getOpenDay();
      if (day < 1 || day >= openDay) {
        throw new InputException(
            "day "
                + day
                + " is not closed; the open day is "
                + openDay
                + ", whose prices 'rivanne auction list' shows");
      }
      VenueControls venue = new VenueControls(connection.getSession(), timeoutOption.getTimeout());
      venue.refreshListing(Duration.ZERO).join();
      List<InstrumentClose> closes =
          venue.readClosingPrices(day).join().requireAll("try again").stream()
              .flatMap(prices -> prices.closes().stream())
              .sorted(Comparator.comparingInt(InstrumentClose::instrumentId))
              .toList();
      // Checked last, because shards forget the prices only after the ledger shows the archiving.
      if (day <= ledger.readCalendar().join().calendar().schedule().archivedDay()) {
        throw new CommandException(
            "day " + day + " is archived, and its archive has the closing prices");
      }
      try (RowWriter rows =
          format.getFormat().openRowWriter(getOut(), "instrument", "closing_price", "source")) {
        for (InstrumentClose close : closes) {
          rows.writeRow(
              venue.getConfig().instruments().get(close.instrumentId()).symbol(),
              Prices.toDecimal(close.close().price()),
              close.close().source().getLabel());
        }
      }
    }
    return ExitCode.SUCCESS;
  }
}
