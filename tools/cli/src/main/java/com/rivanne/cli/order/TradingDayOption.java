package com.rivanne.cli.order;

import com.rivanne.client.RivanneClient;
import com.rivanne.console.InputException;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.io.PrintWriter;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --trading-day} mixin of commands that send requests. */
final class TradingDayOption {
  @Option(
      names = "--trading-day",
      paramLabel = "DAY",
      description =
          "The trading day of the first attempt. Name the open day to use an earlier day's IDs"
              + " again (default: a used ID of any day is a repeat).")
  @Nullable Integer day;

  private final Set<String> notes = new LinkedHashSet<>();
  private int openDay;

  /** Returns the {@code tradingDay} argument for the calls of {@code client}. */
  int selectDay(RivanneClient client) {
    openDay = client.getTradingDay();
    if (day == null) {
      return RivanneClient.UNKNOWN_DAY;
    }
    InputException.checkRange("--trading-day", day, 1, openDay);
    return day;
  }

  /** Collects what {@link #printNotes} must explain about a result. */
  void addResult(Reason reason, int resultDay) {
    if (reason == Reason.TRADING_DAY_REQUIRED) {
      notes.add(
          "An archived day may have used an ID (trading_day_required). For a new request, pass"
              + " --trading-day "
              + openDay
              + "; for a repeat, the day of its first attempt.");
    } else if (reason == Reason.TRADING_DAY_ARCHIVED) {
      notes.add(
          "The day of a request is archived (trading_day_archived). It was not executed now, and"
              + " only the archive shows whether an earlier attempt was.");
    } else if (reason.getStatus() == ResultStatus.UNKNOWN) {
      notes.add("A result is unknown. Repeating the command unchanged executes nothing twice.");
    } else if (day == null && resultDay > 0 && resultDay < openDay) {
      notes.add(
          "An ID was used on trading day "
              + resultDay
              + ", so its request was not executed again."
              + " For a new request, pass --trading-day "
              + openDay
              + ".");
    }
  }

  void printNotes(PrintWriter err) {
    notes.forEach(err::println);
  }
}
