package com.rivanne.operator.schedule;

import com.rivanne.cluster.schedule.TradingSchedule;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A future change of phase, as commands and the HTTP API show it.
 *
 * @param time ISO 8601 in UTC
 */
public record ScheduledPhase(String phase, String time, String localTime) {
  private static final int UPCOMING_COUNT = 8;
  private static final DateTimeFormatter LOCAL_FORMAT =
      DateTimeFormatter.ofPattern("EEE uuuu-MM-dd HH:mm:ss VV", Locale.ENGLISH);

  /** Returns the next few changes after {@code time}, or none without a schedule. */
  public static List<ScheduledPhase> listUpcoming(
      @Nullable TradingSchedule schedule, Instant time) {
    if (schedule == null) {
      return List.of();
    }
    return schedule
        .streamTransitionsAfter(time)
        .limit(UPCOMING_COUNT)
        .map(
            next ->
                new ScheduledPhase(
                    next.action().getPhaseLabel(),
                    next.time().toString(),
                    LOCAL_FORMAT.format(next.time().atZone(schedule.resolveZone()))))
        .toList();
  }
}
