package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Timestamps;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * Tracks each firm's highest transact time in a shard's log. A repeat has the value of its
 * original, so a value above that of a day's close was not logged on or before that day, whatever
 * any clock says. Owned by the shard's event loop; changed only by log entries.
 */
public final class TransactTimes {
  // A FIX gateway allows 120 s between its clock and SendingTime, and again to TransactTime.
  private static final long MAX_CLOCK_LEAD_US = TimeUnit.SECONDS.toMicros(240);

  private final Consumer<TransactTimeBounds> boundsListener;
  private Long2LongHashMap highestByFirm = new Long2LongHashMap(Timestamps.NONE);
  private TransactTimeBounds bounds = TransactTimeBounds.NONE;

  TransactTimes(Consumer<TransactTimeBounds> boundsListener) {
    this.boundsListener = boundsListener;
  }

  /** Call for each logged request of an existing firm, also one that gets no event. */
  public void addRequest(OrderRequest request) {
    if (isAboveHighest(request)) {
      highestByFirm.put(request.getFirm(), request.getTransactTimeUs());
    }
  }

  public boolean isAboveHighest(OrderRequest request) {
    return request.hasExtension()
        && request.getTransactTimeUs() > highestByFirm.get(request.getFirm());
  }

  /**
   * Notes that the log so far has requests without their transact times, so that only the shard's
   * time can bound those.
   */
  public void startAfterUpgrade(int openDay, long timeUs) {
    long boundUs = computeBoundUs(timeUs);
    setBounds(
        new TransactTimeBounds(bounds.closes(), openDay, openDay == 1 ? 0 : boundUs, boundUs));
  }

  /** Bounds the values of the days before that of the upgrade, if that is {@code day}. */
  public void limitBoundBefore(int day, long openTimeUs) {
    if (day == bounds.upgradeDay()) {
      setBounds(bounds.withUpgradeLimits(computeBoundUs(openTimeUs), Long.MAX_VALUE));
    }
  }

  /** Lowers the upgrade's bounds if the shard had no time then, or one that has been set back. */
  public void limitUpgradeBounds(long timeUs) {
    long limitUs = computeBoundUs(timeUs);
    if (limitUs < Math.max(bounds.beforeUpgradeDayUs(), bounds.upgradeDayUs())) {
      setBounds(bounds.withUpgradeLimits(limitUs, limitUs));
    }
  }

  /** Returns an encoder of the current state that any thread may run. */
  public Consumer<ByteWriter> captureState() {
    Long2LongHashMap capturedHighest = new Long2LongHashMap(highestByFirm);
    TransactTimeBounds capturedBounds = bounds;
    return writer -> {
      TransactTimeBounds.writeTimes(writer, capturedHighest);
      capturedBounds.writeTo(writer);
    };
  }

  public void restoreState(ByteReader reader) {
    highestByFirm = TransactTimeBounds.readTimes(reader);
    setBounds(TransactTimeBounds.readFrom(reader));
  }

  void endDay(int day) {
    if (!highestByFirm.isEmpty()) {
      var close = new TransactTimeBounds.Close(day, new Long2LongHashMap(highestByFirm));
      setBounds(bounds.withClose(close));
    }
  }

  void archiveThrough(int day) {
    setBounds(bounds.withArchivedDay(day));
  }

  private void setBounds(TransactTimeBounds value) {
    bounds = value;
    boundsListener.accept(value);
  }

  private static long computeBoundUs(long timeUs) {
    return timeUs == Timestamps.NONE ? Long.MAX_VALUE : timeUs + MAX_CLOCK_LEAD_US;
  }
}
