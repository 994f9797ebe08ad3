package com.rivanne.cluster.schedule;

import com.rivanne.cluster.control.ScheduleAction;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When the venue trades. Outside its sessions, every instrument is closed.
 *
 * @param timeZone the ID of a {@link ZoneId}. Applying a log entry never resolves it, because the
 *     zone rules of replicas can differ.
 * @param specialDays sessions with their own times, on any day of the week
 * @param randomEndSeconds the longest delay of the end of an opening or closing auction
 */
public record TradingSchedule(
    String timeZone,
    SessionTimes times,
    SortedSet<DayOfWeek> weekdays,
    SortedSet<LocalDate> holidays,
    SortedMap<LocalDate, SessionTimes> specialDays,
    int randomEndSeconds) {
  public static final int MAX_DATE_COUNT = 10_000;
  public static final int MAX_RANDOM_END_SECONDS = 3_600;

  /** A change of phase. */
  public record Transition(Instant time, ScheduleAction action) {}

  public TradingSchedule {
    weekdays = Collections.unmodifiableSortedSet(new TreeSet<>(weekdays));
    holidays = Collections.unmodifiableSortedSet(new TreeSet<>(holidays));
    specialDays = Collections.unmodifiableSortedMap(new TreeMap<>(specialDays));
    if (weekdays.isEmpty()) {
      throw new IllegalArgumentException("weekdays is empty");
    }
    if (holidays.size() + specialDays.size() > MAX_DATE_COUNT) {
      throw new IllegalArgumentException(
          "holidays and special_days have %d dates, above %d"
              .formatted(holidays.size() + specialDays.size(), MAX_DATE_COUNT));
    }
    if (randomEndSeconds < 0 || randomEndSeconds > MAX_RANDOM_END_SECONDS) {
      throw new IllegalArgumentException(
          "random_end_seconds " + randomEndSeconds + " is outside 0.." + MAX_RANDOM_END_SECONDS);
    }
    for (LocalDate date : specialDays.keySet()) {
      if (holidays.contains(date)) {
        throw new IllegalArgumentException(date + " is both a holiday and a special day");
      }
    }
  }

  /** Throws {@link DateTimeException} if this JDK does not know the time zone. */
  public ZoneId resolveZone() {
    return ZoneId.of(timeZone);
  }

  public LocalDate getDate(Instant time) {
    return LocalDate.ofInstant(time, resolveZone());
  }

  /** Returns the action that leads to the phase at {@code time}. */
  public ScheduleAction findAction(Instant time) {
    return streamTransitions(getDate(time))
        .filter(transition -> !transition.time().isAfter(time))
        .map(Transition::action)
        .reduce(ScheduleAction.CLOSE, (_, later) -> later);
  }

  /** Returns the endless stream of the transitions after {@code time}. */
  public Stream<Transition> streamTransitionsAfter(Instant time) {
    return Stream.iterate(getDate(time), date -> date.plusDays(1))
        .flatMap(this::streamTransitions)
        .filter(transition -> transition.time().isAfter(time));
  }

  Instant getTradingEndTime(LocalDate date) {
    return toInstant(date, specialDays.getOrDefault(date, times).closingAuction());
  }

  /** Returns whether {@code date} has a session, whose close is not after {@code time}. */
  boolean hasSessionClosed(LocalDate date, Instant time) {
    return streamTransitions(date)
        .anyMatch(next -> next.action() == ScheduleAction.CLOSE && !next.time().isAfter(time));
  }

  /**
   * Returns when the trading day of a session on {@code date} closes, even if that is a holiday.
   */
  public Instant getDayCloseTime(LocalDate date) {
    return toInstant(date, specialDays.getOrDefault(date, times).dayClose());
  }

  public static @Nullable TradingSchedule readNullable(ByteReader reader) {
    if (!reader.readBoolean()) {
      return null;
    }
    try {
      String timeZone = reader.readString();
      SessionTimes times = SessionTimes.readFrom(reader);
      List<DayOfWeek> weekdays =
          ListCodec.readList(reader, source -> source.readEnum(DayOfWeek.values()));
      List<LocalDate> holidays = ListCodec.readList(reader, TradingSchedule::readDate);
      SortedMap<LocalDate, SessionTimes> specialDays = new TreeMap<>();
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        specialDays.put(readDate(reader), SessionTimes.readFrom(reader));
      }
      return new TradingSchedule(
          timeZone,
          times,
          new TreeSet<>(weekdays),
          new TreeSet<>(holidays),
          specialDays,
          reader.readVarInt());
    } catch (IllegalArgumentException | DateTimeException exception) {
      throw new MalformedDataException("invalid trading schedule: " + exception.getMessage());
    }
  }

  public static void writeNullable(ByteWriter writer, @Nullable TradingSchedule schedule) {
    writer.writeBoolean(schedule != null);
    if (schedule != null) {
      schedule.writeTo(writer);
    }
  }

  static LocalDate readDate(ByteReader reader) {
    return LocalDate.ofEpochDay(reader.readSignedVarLong());
  }

  static void writeDate(LocalDate date, ByteWriter writer) {
    writer.writeSignedVarLong(date.toEpochDay());
  }

  private void writeTo(ByteWriter writer) {
    writer.writeString(timeZone);
    times.writeTo(writer);
    ListCodec.writeList(
        writer, List.copyOf(weekdays), (day, target) -> target.writeByte(day.getValue() - 1));
    ListCodec.writeList(writer, List.copyOf(holidays), TradingSchedule::writeDate);
    writer.writeVarInt(specialDays.size());
    specialDays.forEach(
        (date, session) -> {
          writeDate(date, writer);
          session.writeTo(writer);
        });
    writer.writeVarInt(randomEndSeconds);
  }

  private Stream<Transition> streamTransitions(LocalDate date) {
    boolean isRegular = weekdays.contains(date.getDayOfWeek()) && !holidays.contains(date);
    if (!isRegular && !specialDays.containsKey(date)) {
      return Stream.empty();
    }
    return specialDays.getOrDefault(date, times).listActions().stream()
        .map(action -> new Transition(toInstant(date, action.getKey()), action.getValue()));
  }

  /**
   * A time that daylight saving skips becomes the end of the gap, and one that it repeats is the
   * first of the two. So later times never get earlier instants.
   */
  private Instant toInstant(LocalDate date, LocalTime time) {
    ZoneOffsetTransition change = resolveZone().getRules().getTransition(date.atTime(time));
    return change != null && change.isGap()
        ? change.getInstant()
        : date.atTime(time).atZone(resolveZone()).toInstant();
  }
}
