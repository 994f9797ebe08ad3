package com.rivanne.cli.day;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.cli.history.ClosingPricesCommand;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.console.ExitCode;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rivanne day}, which lists the days and is the parent of the commands that change them. */
@Command(
    name = "day",
    description = "List, close, archive and verify trading days.",
    synopsisSubcommandLabel = "[COMMAND]",
    subcommands = {
      CloseDayCommand.class,
      ArchiveDaysCommand.class,
      ClosingPricesCommand.class,
      VerifyArchiveCommand.class,
      RepairArchiveCommand.class
    })
public final class DayListCommand extends ClusterCommand {
  @Mixin FormatOption format = new FormatOption();
  @Mixin ReadTimeoutOption timeoutOption = new ReadTimeoutOption();

  @Override
  public Integer call() throws IOException {
    TradingCalendar calendar;
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      calendar =
          new LedgerClient(connection.getSession(), timeoutOption.getTimeout())
              .readCalendar()
              .join()
              .calendar();
    }
    try (RowWriter rows =
        format
            .getFormat()
            .openRowWriter(getOut(), "day", "state", "first_epoch", "last_epoch", "closed_at")) {
      for (ClosedDay day : calendar.closedDays()) {
        rows.writeRow(
            day.day(),
            day.day() <= calendar.schedule().archivedDay() ? "archived" : "closed",
            EpochRange.ofDay(calendar, day.day()).firstEpoch(),
            day.closeEpoch(),
            formatCloseTime(day));
      }
      boolean closing = calendar.isClosing();
      rows.writeRow(
          calendar.getOpenDay(),
          closing ? "closing" : "open",
          calendar.getLastClosedDay().closeEpoch() + 1,
          closing ? calendar.schedule().closeEpoch() : null,
          null);
    }
    return ExitCode.SUCCESS;
  }

  static @Nullable String formatCloseTime(ClosedDay day) {
    if (day.requestTimeMs() == ClosedDay.UNKNOWN_TIME_MS) {
      return null;
    }
    return Instant.ofEpochSecond(TimeUnit.MILLISECONDS.toSeconds(day.requestTimeMs())).toString();
  }
}
