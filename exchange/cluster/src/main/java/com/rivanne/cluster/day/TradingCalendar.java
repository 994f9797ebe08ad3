package com.rivanne.cluster.day;

import com.rivanne.cluster.EpochHash;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * The trading days that the ledger has closed, and the schedule that it announces to shards.
 *
 * <p>The ledger's log fixes the day's last epoch at 101 epochs after the last settled one. No shard
 * can have sealed that epoch yet, because a shard seals at most 100 epochs beyond the settled epoch
 * that it knows. To seal it, a shard must hear of a later settled epoch, and that message also
 * carries the close. To shorten the wait, each cut advances by five epochs until the close, as long
 * as settlement keeps up.
 */
public record TradingCalendar(List<ClosedDay> closedDays, DaySchedule schedule) {
  public static final TradingCalendar INITIAL = new TradingCalendar(List.of(), DaySchedule.NONE);

  public TradingCalendar {
    closedDays = List.copyOf(closedDays);
  }

  public int getOpenDay() {
    return closedDays.size() + 1;
  }

  /** Returns whether the open day's last epoch is fixed. */
  public boolean isClosing() {
    return schedule.closingDay() == getOpenDay();
  }

  /** Returns the calendar that a close of the open day would leave, for a forecast. */
  public TradingCalendar assumeDayClose() {
    List<ClosedDay> days = new ArrayList<>(closedDays);
    days.add(
        new ClosedDay(
            getOpenDay(), schedule.closeEpoch(), EpochHash.INITIAL, ClosedDay.UNKNOWN_TIME_MS));
    return new TradingCalendar(
        days, new DaySchedule(getOpenDay(), schedule.closeEpoch(), schedule.archivedDay()));
  }

  /** Returns a day before the open one, or {@link ClosedDay#NONE} for day 0. */
  public ClosedDay getClosedDay(int day) {
    return day == 0 ? ClosedDay.NONE : closedDays.get(day - 1);
  }

  public ClosedDay getLastClosedDay() {
    return getClosedDay(closedDays.size());
  }

  public ClosedDay getLastArchivedDay() {
    return getClosedDay(schedule.archivedDay());
  }

  public void writeTo(ByteWriter writer) {
    ListCodec.writeList(writer, closedDays, ClosedDay::writeTo);
    schedule.writeTo(writer);
  }

  public static TradingCalendar readFrom(ByteReader reader) {
    return new TradingCalendar(
        ListCodec.readList(reader, ClosedDay::readFrom), DaySchedule.readFrom(reader));
  }
}
