package com.rivanne.configuration.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.schedule.SessionTimes;
import com.rivanne.cluster.schedule.TradingSchedule;
import com.rivanne.console.InputException;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleFileTest {
  private static final String CLEAN =
      """
      time_zone = "America/New_York"
      weekdays = ["mon", "tue", "wed", "thu", "fri"]
      opening_auction = "09:00"
      open = "09:30"
      closing_auction = "15:55"
      close = "16:00"
      day_close = "16:30"
      random_end_seconds = 30
      holidays = [2027-12-24]
      """;

  @Test
  void shouldPrintWhatItReads() {
    assertThat(ScheduleFile.formatSchedule(parseText(CLEAN))).isEqualTo(CLEAN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time_zone = 'america/new york'",
        "weekdays = 'Mon-Fri'",
        "weekdays = ['Monday to Wednesday', 'THURS, fri']",
        "open = 9:30",
        "open = 09:30:00 # local",
        "open = '9.30'",
        "close = '4pm'",
        "close = 4:00 PM",
        "holidays = '24.12.2027'",
        "holidays = ['12/24/2027', '24 Dec 2027', 'December 24, 2027', '2027/12/24']"
      })
  void shouldReadOtherSpellingsAlike(String line) {
    assertThat(parseText(replaceLine(line))).isEqualTo(parseText(CLEAN));
  }

  @Test
  void shouldReadOtherKeysAndAFileFromWindows() {
    String text =
        "\uFEFF"
            + CLEAN
                .replace("time_zone", "TimeZone")
                .replace("opening_auction", "pre-open")
                .replace("\n", "\r\n");

    assertThat(parseText(text)).isEqualTo(parseText(CLEAN));
  }

  @Test
  void shouldNeedOnlyAZoneAndTwoTimes() {
    TradingSchedule schedule = parseText("time_zone = 'utc'\nopen = '9:00'\nclose = '17:00'");

    assertThat(schedule.times())
        .isEqualTo(createTimes("09:00", "09:00", "17:00", "17:00", "17:00"));
    assertThat(schedule.weekdays()).hasSize(5).doesNotContain(DayOfWeek.SATURDAY, DayOfWeek.SUNDAY);
  }

  @Test
  void shouldMoveTheClosingAuctionWithAnEarlyClose() {
    TradingSchedule schedule =
        parseText(CLEAN + "[[special_days]]\ndate = 2027-11-26\nclose = '13:00'\n");

    assertThat(schedule.specialDays())
        .containsEntry(
            LocalDate.of(2027, 11, 26), createTimes("09:00", "09:30", "12:55", "13:00", "13:30"));
    assertThat(parseText(ScheduleFile.formatSchedule(schedule))).isEqualTo(schedule);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      time_zone = 'America/Newyork' | time_zone: 'America/Newyork' is not a time zone
      open = '25:00' | open: '25:00' is not a time
      open = 930 | open must be a quoted string, found 930
      open = '08:00' | open 08:00 is before opening_auction 09:00
      close = '04:00' | close 04:00 is before open 09:30
      closing_auction = '09:30' | open 09:30 leaves no time for continuous trading
      day_close = '15:00' | day_close 15:00 is before close 16:00
      weekdays = [] | weekdays is empty
      weekdays = ['t'] | 't' is not a day
      holidays = ['2027-02-30'] | '2027-02-30' is not a date
      holidays = ['01/02/2027'] | '01/02/2027' can be 2027-02-01 or 2027-01-02
      random_end_seconds = -1 | random_end_seconds must be an integer from 0 to 3600, found -1
      holydays = [] | unknown key 'holydays'
      timezone = 'UTC' | key 'timezone' repeats time_zone
      special_days = [{date = 2027-12-24}] | 2027-12-24 is both a holiday and a special day
      special_days = [{date = 2027-12-23}, {date = '23.12.2027'}] | date 2027-12-23 has another entry
      """)
  void shouldNameTheBadValue(String line, String expectedText) {
    assertThatThrownBy(() -> parseText(replaceLine(line)))
        .isInstanceOf(InputException.class)
        .hasMessageStartingWith("hours.toml")
        .hasMessageContaining(expectedText);
  }

  private static String replaceLine(String line) {
    return CLEAN.replaceFirst("(?m)^" + line.substring(0, line.indexOf('=')) + "=.*\n", "")
        + line
        + "\n";
  }

  private static SessionTimes createTimes(
      String openingAuction, String open, String closingAuction, String close, String dayClose) {
    return new SessionTimes(
        LocalTime.parse(openingAuction),
        LocalTime.parse(open),
        LocalTime.parse(closingAuction),
        LocalTime.parse(close),
        LocalTime.parse(dayClose));
  }

  private static TradingSchedule parseText(String text) {
    return ScheduleFile.parseText(text, Path.of("hours.toml"));
  }
}
