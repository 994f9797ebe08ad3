package com.rivanne.operator.schedule;

import com.rivanne.cluster.ledger.ScheduleResponse;
import com.rivanne.cluster.schedule.TradingSchedule;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;

/**
 * A future change of phase, as commands and the HTTP API show it.
 *
 * @param time ISO 8601 in UTC
 */
public record ScheduledPhase(String phase, String time, String localTime) {
  private static final DateTimeFormatter LOCAL_FORMAT =
      DateTimeFormatter.ofPattern("EEE uuuu-MM-dd HH:mm:ss", Locale.ENGLISH);

  /** Returns the next few changes by the ledger's time zone rules, or none without a schedule. */
  public static List<ScheduledPhase> listUpcoming(ScheduleResponse response) {
    TradingSchedule schedule = response.state().choice().schedule();
    if (schedule == null) {
      return List.of();
    }
    return response.upcoming().steps().stream()
        .map(
            next ->
                new ScheduledPhase(
                    next.action().getPhaseLabel(),
                    next.time().toInstant().toString(),
                    LOCAL_FORMAT.format(next.time()) + " " + schedule.timeZone()))
        .toList();
  }
}
