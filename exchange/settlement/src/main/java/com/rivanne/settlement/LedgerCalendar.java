package com.rivanne.settlement;

import com.rivanne.cluster.EpochHash;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * The ledger's replicated record of trading days. Owned by the ledger's event loop.
 *
 * <p>A day closes at the first epoch that no shard can have sealed when the command is applied. To
 * seal it, a shard needs a later settled epoch, and the cut that brings one also brings the
 * schedule. So one commit closes the day at the same epoch on every shard.
 */
final class LedgerCalendar {
  private TradingCalendar calendar = TradingCalendar.INITIAL;
  // Published with the next settled epoch. A forced recovery of the ledger must keep every epoch
  // that a shard saw settle, so it cannot lose a command that a shard has acted on.
  private DaySchedule nextSchedule = DaySchedule.NONE;
  private long closeRequestTimeMs;

  TradingCalendar getCalendar() {
    return calendar;
  }

  DaySchedule getNextSchedule() {
    return nextSchedule;
  }

  TradingCalendar getCalendarWithPendingClose() {
    return new TradingCalendar(
        calendar.closedDays(),
        new DaySchedule(
            nextSchedule.closingDay(),
            nextSchedule.closeEpoch(),
            calendar.schedule().archivedDay()));
  }

  boolean isApplicable(DayCommand command) {
    int day = command.day();
    return switch (command.type()) {
      case CLOSE ->
          day == calendar.getOpenDay()
              && day > nextSchedule.closingDay()
              && day < Limits.MAX_TRADING_DAY;
      case ARCHIVE -> day == nextSchedule.archivedDay() + 1 && day < calendar.getOpenDay();
    };
  }

  void applyCommand(DayCommand command, long settledEpoch) {
    if (!isApplicable(command)) {
      return;
    }
    switch (command.type()) {
      case CLOSE -> {
        long closeEpoch = settledEpoch + ShardEpochs.MAX_LAG_EPOCHS + 1;
        nextSchedule = new DaySchedule(command.day(), closeEpoch, nextSchedule.archivedDay());
        closeRequestTimeMs = command.requestTimeMs();
      }
      case ARCHIVE ->
          nextSchedule =
              new DaySchedule(nextSchedule.closingDay(), nextSchedule.closeEpoch(), command.day());
    }
  }

  /** Notes that the epochs through {@code epoch}, whose hash is {@code hash}, are settling. */
  void settleThrough(long epoch, EpochHash hash) {
    if (!calendar.schedule().equals(nextSchedule)) {
      calendar = new TradingCalendar(calendar.closedDays(), nextSchedule);
    }
    if (calendar.isClosing() && nextSchedule.closeEpoch() <= epoch) {
      List<ClosedDay> closedDays = new ArrayList<>(calendar.closedDays());
      closedDays.add(
          new ClosedDay(
              calendar.getOpenDay(), nextSchedule.closeEpoch(), hash, closeRequestTimeMs));
      calendar = new TradingCalendar(closedDays, nextSchedule);
    }
  }

  void writeTo(ByteWriter writer) {
    calendar.writeTo(writer);
    nextSchedule.writeTo(writer);
    writer.writeVarLong(closeRequestTimeMs);
  }

  void restoreState(ByteReader reader) {
    calendar = TradingCalendar.readFrom(reader);
    nextSchedule = DaySchedule.readFrom(reader);
    closeRequestTimeMs = reader.readVarLong();
  }
}
