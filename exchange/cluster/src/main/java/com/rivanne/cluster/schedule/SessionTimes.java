package com.rivanne.cluster.schedule;

import com.rivanne.cluster.control.ScheduleAction;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The local times of one trading session, in whole seconds. An auction that starts when it would
 * end does not take place.
 *
 * @param dayClose the earliest time at which the trading day closes and its orders expire
 */
public record SessionTimes(
    LocalTime openingAuction,
    LocalTime open,
    LocalTime closingAuction,
    LocalTime close,
    LocalTime dayClose) {
  public SessionTimes {
    checkOrder("opening_auction", openingAuction, "open", open);
    checkOrder("open", open, "close", close);
    checkOrder("open", open, "closing_auction", closingAuction);
    checkOrder("closing_auction", closingAuction, "close", close);
    checkOrder("close", close, "day_close", dayClose);
    if (open.equals(closingAuction)) {
      throw new IllegalArgumentException("open " + open + " leaves no time for continuous trading");
    }
  }

  /** Returns the changes of phase, in order. */
  List<Map.Entry<LocalTime, ScheduleAction>> listActions() {
    List<Map.Entry<LocalTime, ScheduleAction>> actions = new ArrayList<>();
    if (openingAuction.isBefore(open)) {
      actions.add(Map.entry(openingAuction, ScheduleAction.START_OPENING_AUCTION));
    }
    actions.add(Map.entry(open, ScheduleAction.START_TRADING));
    if (closingAuction.isBefore(close)) {
      actions.add(Map.entry(closingAuction, ScheduleAction.START_CLOSING_AUCTION));
    }
    actions.add(Map.entry(close, ScheduleAction.CLOSE));
    return actions;
  }

  static SessionTimes readFrom(ByteReader reader) {
    return new SessionTimes(
        readTime(reader), readTime(reader), readTime(reader), readTime(reader), readTime(reader));
  }

  void writeTo(ByteWriter writer) {
    for (LocalTime time : List.of(openingAuction, open, closingAuction, close, dayClose)) {
      writer.writeVarInt(time.toSecondOfDay());
    }
  }

  private static LocalTime readTime(ByteReader reader) {
    return LocalTime.ofSecondOfDay(reader.readVarInt());
  }

  private static void checkOrder(
      String firstName, LocalTime first, String secondName, LocalTime second) {
    if (second.isBefore(first)) {
      throw new IllegalArgumentException(
          "%s %s is before %s %s; a session lies within one day of its time zone"
              .formatted(secondName, second, firstName, first));
    }
  }
}
