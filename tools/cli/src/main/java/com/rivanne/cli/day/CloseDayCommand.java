package com.rivanne.cli.day;

import com.rivanne.archive.DayCommands;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne day close}. */
@Command(
    name = "close",
    description = {
      "Close a trading day at one epoch on all shards. Its resting orders expire, and the next day opens.",
      "Returns once that epoch is settled, which makes the day's statements final."
    })
final class CloseDayCommand extends ClusterCommand {
  private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(2);

  @Parameters(
      paramLabel = "DAY",
      description =
          "The open day, as 'rivanne day' shows it. Naming it makes the command safe to repeat.")
  int day;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "How long to wait (default: 60).")
  Duration timeout = Duration.ofMinutes(1);

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      ClusterHistory cluster =
          new ClusterHistory(connection.getSession(), ReadTimeoutOption.DEFAULT);
      TradingCalendar calendar = cluster.getLedger().readCalendar().join().calendar();
      int openDay = calendar.getOpenDay();
      if (day < 1 || day > openDay || day == Limits.MAX_TRADING_DAY) {
        throw new InputException("day " + day + " cannot be closed; the open day is " + openDay);
      }
      if (day == openDay && !calendar.isClosing()) {
        checkClosingAuctions(connection);
      }
      DayCommands commands = new DayCommands(cluster);
      EpochRange range =
          commands
              .closeDay(day, System.currentTimeMillis())
              .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      getErr()
          .printf(
              "Day %d %s closed, with epochs %d to %d.%n",
              day, day == openDay ? "is" : "was already", range.firstEpoch(), range.lastEpoch());
      for (String gateway : commands.awaitGateways(day).join()) {
        getErr()
            .printf(
                "warning: %s has not confirmed the close, and may still give requests day %d%n",
                gateway, day);
      }
      return ExitCode.SUCCESS;
    } catch (TimeoutException e) {
      throw new CommandException(
          "day "
              + day
              + " is not closed yet; if 'rivanne day' shows it as closing, it closes once settlement resumes",
          e);
    }
  }

  private static boolean hasUnfinishedClose(InstrumentStatus status) {
    return status.auction() != null && status.auction().blocksDayClose();
  }

  /** A shard that does not answer is no obstacle, because the close completes without it. */
  private static void checkClosingAuctions(OperatorConnection connection) {
    VenueControls venue = new VenueControls(connection.getSession(), SHARD_TIMEOUT);
    List<InstrumentStatus> running =
        venue.readStates().join().values().values().stream()
            .flatMap(outcome -> outcome.auctions().instruments().stream())
            .filter(CloseDayCommand::hasUnfinishedClose)
            .toList();
    if (!running.isEmpty()) {
      throw new CommandException(
          "the closing auction of %s is running, with %d in all, and its orders would expire without trading; wait for its end, or run 'rivanne auction end'"
              .formatted(
                  venue.getConfig().instruments().get(running.getFirst().instrumentId()).symbol(),
                  running.size()));
    }
  }
}
