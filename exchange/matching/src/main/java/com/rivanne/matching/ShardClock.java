package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.ShardHistory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sets a shard's time back after a clock fault, and tracks the times that limit this. Owned by the
 * shard's event loop; changed only by log entries.
 */
final class ShardClock {
  // More than one wrong clock can add to the time.
  private static final long MAX_TIME_LEAD_US = TimeUnit.SECONDS.toMicros(10);

  private final ShardHistory history;
  private final TradingDays days;
  // As of the last complete entry. After a snapshot below version 7, the time is an upper bound
  // that differs between replicas, so no entry's effect may depend on it.
  private long lastEventTimeUs;
  private long lastEventSequence;

  ShardClock(ShardHistory history, TradingDays days) {
    this.history = history;
    this.days = days;
    lastEventSequence = history.getLastSequence();
  }

  boolean isFarAheadOf(long timeUs) {
    return timeUs > 0 && history.getTimeUs() - timeUs > MAX_TIME_LEAD_US;
  }

  long getLastUsedTimeUs() {
    return Math.max(lastEventTimeUs, days.getOpenTimeUs());
  }

  long getLastEventSequence() {
    return lastEventSequence;
  }

  void setLastEventTimeUs(long timeUs) {
    lastEventTimeUs = timeUs;
  }

  void finishEntry() {
    if (history.getLastSequence() != lastEventSequence) {
      lastEventSequence = history.getLastSequence();
      lastEventTimeUs = history.getTimeUs();
    }
  }

  void resetUnusedTime(long timeUs, long expectedSequence, int expectedDay) {
    if (history.getLastSequence() == expectedSequence
        && days.getOpenDay() == expectedDay
        && isFarAheadOf(timeUs)) {
      history.resetTime(timeUs);
    }
  }

  void resetTime(long timeUs) {
    if (isFarAheadOf(timeUs)) {
      lastEventTimeUs = Math.min(lastEventTimeUs, timeUs);
      history.resetTime(timeUs);
      days.limitOpenTime(timeUs);
    }
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    ByteWriter state = new ByteWriter();
    state.writeVarLong(lastEventTimeUs);
    return writer -> writer.writeBytes(state);
  }

  void restoreState(ByteReader reader) {
    lastEventTimeUs = reader.readVarLong();
  }
}
