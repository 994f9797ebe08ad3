package com.rivanne.configuration.schedule;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Parses times, dates, weekdays and time zones as people type them. Every failure is an {@link
 * IllegalArgumentException} that quotes the text.
 */
final class CalendarText {
  private static final List<DateTimeFormatter> TIME_FORMATS =
      createFormats("H:mm[:ss]", "H.mm", "h[:mm[:ss]][ ]a");
  private static final List<DateTimeFormatter> DATE_FORMATS =
      createFormats(
          "uuuu-M-d",
          "uuuu/M/d",
          "uuuu.M.d",
          "d.M.uuuu",
          "d/M/uuuu",
          "M/d/uuuu",
          "d-M-uuuu",
          "M-d-uuuu",
          "d-MMM-uuuu",
          "d MMM uuuu",
          "d MMMM uuuu",
          "MMM d[,] uuuu",
          "MMMM d[,] uuuu");

  private CalendarText() {}

  static LocalTime parseTime(String text) {
    return parseText(
        text, TIME_FORMATS, LocalTime::from, "a time from 00:00 to 23:59:59, such as 09:30");
  }

  static LocalDate parseDate(String text) {
    return parseText(text, DATE_FORMATS, LocalDate::from, "a date such as 2027-12-24");
  }

  /** Parses names and ranges, such as {@code Mon-Thu, saturday}. */
  static List<DayOfWeek> parseWeekdays(String text) {
    List<DayOfWeek> days = new ArrayList<>();
    for (String range : text.split("[,;]", -1)) {
      String[] ends = range.split("(?i)[-–]| to ", 2);
      DayOfWeek last = parseWeekday(ends[ends.length - 1]);
      Stream.iterate(parseWeekday(ends[0]), day -> day != last, day -> day.plus(1))
          .forEach(days::add);
      days.add(last);
    }
    return days;
  }

  /** Returns the ID of a region or of a fixed offset. */
  static String parseTimeZone(String text) {
    String name = text.strip().replace(' ', '_');
    try {
      return ZoneId.getAvailableZoneIds().stream()
          .filter(name::equalsIgnoreCase)
          .findFirst()
          .orElseGet(() -> ZoneId.of(name.toUpperCase(Locale.ROOT)).getId());
    } catch (DateTimeException exception) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a time zone such as America/New_York, Europe/Berlin or UTC",
          exception);
    }
  }

  private static DayOfWeek parseWeekday(String text) {
    String prefix = text.strip().toUpperCase(Locale.ROOT);
    return Arrays.stream(DayOfWeek.values())
        .filter(day -> prefix.length() >= 2 && day.name().startsWith(prefix))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "'" + text + "' is not a day such as mon, or a range such as mon-fri"));
  }

  private static <T> T parseText(
      String text, List<DateTimeFormatter> formats, TemporalQuery<T> query, String expectedForm) {
    List<T> values =
        formats.stream()
            .flatMap(format -> tryParse(text.strip(), format, query))
            .distinct()
            .toList();
    if (values.size() == 1) {
      return values.getFirst();
    }
    throw new IllegalArgumentException(
        values.isEmpty()
            ? "'" + text + "' is not " + expectedForm
            : "'"
                + text
                + "' can be "
                + values.getFirst()
                + " or "
                + values.getLast()
                + "; write one of those");
  }

  private static <T> Stream<T> tryParse(
      String text, DateTimeFormatter format, TemporalQuery<T> query) {
    try {
      return Stream.of(format.parse(text, query));
    } catch (DateTimeParseException _) {
      return Stream.empty();
    }
  }

  private static List<DateTimeFormatter> createFormats(String... patterns) {
    return Arrays.stream(patterns)
        .map(
            pattern ->
                new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .toFormatter(Locale.ENGLISH)
                    .withResolverStyle(ResolverStyle.STRICT))
        .toList();
  }
}
