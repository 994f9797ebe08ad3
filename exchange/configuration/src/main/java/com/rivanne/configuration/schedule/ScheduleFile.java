package com.rivanne.configuration.schedule;

import com.rivanne.cluster.schedule.SessionTimes;
import com.rivanne.cluster.schedule.TradingSchedule;
import com.rivanne.console.input.TextFiles;
import com.rivanne.console.input.TomlTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and writes a {@link TradingSchedule} as TOML. An error is an {@code InputException}. */
public final class ScheduleFile {
  private static final int DEFAULT_RANDOM_END_SECONDS = 30;
  private static final List<String> TIME_KEYS =
      List.of("opening_auction", "open", "closing_auction", "close", "day_close");
  // TOML 1.1 allows a time without seconds, but the parser has TOML 1.0.
  private static final Pattern UNQUOTED_TIME =
      Pattern.compile("(=[ \\t]*)(\\d{1,2}:\\d\\d(?::\\d\\d)?(?: ?[AaPp][Mm])?)(?=[\\s,}#]|$)");

  private ScheduleFile() {}

  public static TradingSchedule readFile(Path file) throws IOException {
    return parseText(TextFiles.readText(file), file);
  }

  /** Returns the text that {@link #parseText} reads as {@code schedule}, with every default. */
  public static String formatSchedule(TradingSchedule schedule) {
    StringBuilder text = new StringBuilder("time_zone = \"" + schedule.timeZone() + "\"\n");
    text.append(
        schedule.weekdays().stream()
            .map(day -> '"' + day.name().substring(0, 3).toLowerCase(Locale.ROOT) + '"')
            .collect(Collectors.joining(", ", "weekdays = [", "]\n")));
    appendTimes(text, schedule.times());
    text.append("random_end_seconds = ").append(schedule.randomEndSeconds()).append('\n');
    text.append("holidays = ").append(schedule.holidays()).append('\n');
    schedule
        .specialDays()
        .forEach(
            (date, times) ->
                appendTimes(
                    text.append("\n[[special_days]]\ndate = ").append(date).append('\n'), times));
    return text.toString();
  }

  static TradingSchedule parseText(String text, Path file) {
    TomlTable root =
        allowKeys(
            TomlTable.parseText(UNQUOTED_TIME.matcher(text).replaceAll("$1\"$2\""), file),
            "time_zone",
            "weekdays",
            "random_end_seconds",
            "holidays",
            "special_days");
    String timeZone = root.parseString("time_zone", CalendarText::parseTimeZone);
    LocalTime open = root.parseString("open", CalendarText::parseTime);
    LocalTime close = root.parseString("close", CalendarText::parseTime);
    try {
      SessionTimes times =
          new SessionTimes(
              parseTime(root, "opening_auction", open),
              open,
              parseTime(root, "closing_auction", close),
              close,
              parseTime(root, "day_close", close));
      return new TradingSchedule(
          timeZone,
          times,
          parseWeekdays(root),
          new TreeSet<>(
              root.hasKey("holidays")
                  ? root.parseStrings("holidays", CalendarText::parseDate)
                  : List.<LocalDate>of()),
          parseSpecialDays(root, times),
          root.hasKey("random_end_seconds")
              ? root.getInt("random_end_seconds", 0, TradingSchedule.MAX_RANDOM_END_SECONDS)
              : DEFAULT_RANDOM_END_SECONDS);
    } catch (IllegalArgumentException exception) {
      throw root.createError(String.valueOf(exception.getMessage()));
    }
  }

  private static NavigableSet<DayOfWeek> parseWeekdays(TomlTable root) {
    if (!root.hasKey("weekdays")) {
      return new TreeSet<>(EnumSet.range(DayOfWeek.MONDAY, DayOfWeek.FRIDAY));
    }
    NavigableSet<DayOfWeek> weekdays = new TreeSet<>();
    root.parseStrings("weekdays", CalendarText::parseWeekdays).forEach(weekdays::addAll);
    return weekdays;
  }

  private static SortedMap<LocalDate, SessionTimes> parseSpecialDays(
      TomlTable root, SessionTimes regular) {
    SortedMap<LocalDate, SessionTimes> specialDays = new TreeMap<>();
    for (TomlTable entry :
        root.hasKey("special_days") ? root.getTables("special_days") : List.<TomlTable>of()) {
      TomlTable table = allowKeys(entry, "date");
      LocalDate date = table.parseString("date", CalendarText::parseDate);
      try {
        if (specialDays.put(date, parseSpecialTimes(table, regular)) != null) {
          throw table.createError("date " + date + " has another entry");
        }
      } catch (IllegalArgumentException exception) {
        throw table.createError(String.valueOf(exception.getMessage()));
      }
    }
    return specialDays;
  }

  /** An omitted time of an auction or the day close keeps its distance from the open or close. */
  private static SessionTimes parseSpecialTimes(TomlTable table, SessionTimes regular) {
    LocalTime open = parseTime(table, "open", regular.open());
    LocalTime close = parseTime(table, "close", regular.close());
    Duration closeShift = Duration.between(regular.close(), close);
    return new SessionTimes(
        parseTime(
            table,
            "opening_auction",
            regular.openingAuction().plus(Duration.between(regular.open(), open))),
        open,
        parseTime(table, "closing_auction", regular.closingAuction().plus(closeShift)),
        close,
        parseTime(table, "day_close", regular.dayClose().plus(closeShift)));
  }

  private static LocalTime parseTime(TomlTable table, String key, LocalTime defaultTime) {
    return table.hasKey(key) ? table.parseString(key, CalendarText::parseTime) : defaultTime;
  }

  /** Returns the table with normalized keys, which must be times or {@code otherKeys}. */
  private static TomlTable allowKeys(TomlTable table, String... otherKeys) {
    TomlTable normalized = table.normalizeKeys(ScheduleFile::normalizeKey);
    normalized.allowKeys(
        Stream.concat(Stream.of(otherKeys), TIME_KEYS.stream()).toArray(String[]::new));
    return normalized;
  }

  private static String normalizeKey(String key) {
    String name = key.toLowerCase(Locale.ROOT).replace('-', '_');
    return switch (name) {
      case "timezone" -> "time_zone";
      case "pre_open" -> "opening_auction";
      default -> name;
    };
  }

  private static void appendTimes(StringBuilder text, SessionTimes times) {
    List<LocalTime> values =
        List.of(
            times.openingAuction(),
            times.open(),
            times.closingAuction(),
            times.close(),
            times.dayClose());
    for (int index = 0; index < values.size(); index++) {
      text.append(TIME_KEYS.get(index)).append(" = \"").append(values.get(index)).append("\"\n");
    }
  }
}
