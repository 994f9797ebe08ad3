package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Timestamps;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tracks each firm's transact times in a shard's log. A repeat has the value of its original, so a
 * value outside the ranges of a day's close was not logged on or before that day, whatever any
 * clock says. Owned by the shard's event loop; changed only by log entries.
 *
 * <p>A request belongs to the first day whose bound reaches its transact time, or to the earliest
 * day on which its gateway knows it to have been sent, if that is earlier.
 *
 * <table>
 *   <caption>The result of a request</caption>
 *   <tr><th>Uses of its ID from that day on<th>Result
 *   <tr><td>One has the same transact time<td>That use's
 *   <tr><td>Otherwise, the first one rejects it, and that day's bound reaches its transact
 *       time<td>That rejection
 *   <tr><td>Otherwise, a closed day has one, or an archived day
 *       may<td>{@code trading_day_required}
 *   <tr><td>Otherwise, the open day has one<td>That use's
 *   <tr><td>None, but on an earlier day another session or interface used the ID up, or used it
 *       with the same terms<td>{@code trading_day_required}
 *   <tr><td>None<td>The request executes, unless the matching module's {@code RetryGuard} has a
 *       doubt
 * </table>
 *
 * <ul>
 *   <li>A cancel or replace without an expected order ID also gets {@code trading_day_required} if
 *       its original ID is live and a closed day from that day on had it too, or if an archived one
 *       may have.
 *   <li>A request with the session's day also prefers the use with its transact time.
 *   <li>Values over a day ahead of the shard's time do not raise the bound. Each close stores the
 *       lowest and highest of them, and covers that range too. So one wrong year or unit blocks
 *       nothing.
 *   <li>A bound never falls. While a firm's clock is below it or within that range, as after the
 *       shard's clocks were ahead together with the firm's, the firm must name the day to reuse an
 *       ID.
 *   <li>Releases before 0.4.0 logged no values. Their closed days are bounded by the shard's time
 *       at the last close, and their open day by its time at the upgrade, plus 240 s.
 * </ul>
 *
 * <p>A close also covers the transact times of logged requests that have no event.
 */
public final class TransactTimes {
  // Twice what a FIX gateway allows between its clock and SendingTime.
  private static final long MAX_CLOCK_LEAD_US = TimeUnit.SECONDS.toMicros(240);

  private final Consumer<TransactTimeBounds> boundsListener;
  private final LongSupplier shardTimeUs;
  private final FirmTimeRanges loggedTimes = new FirmTimeRanges();
  private TransactTimeBounds bounds = TransactTimeBounds.NONE;
  private long boundsHeapBytes;

  TransactTimes(LongSupplier shardTimeUs, Consumer<TransactTimeBounds> boundsListener) {
    this.shardTimeUs = shardTimeUs;
    this.boundsListener = boundsListener;
  }

  /** Call for each logged request of an existing firm, also one that gets no event. */
  public void addRequest(OrderRequest request) {
    if (request.hasExtension()) {
      loggedTimes.addTime(request.getFirm(), request.getTransactTimeUs(), shardTimeUs.getAsLong());
    }
  }

  /** Returns whether a close would not cover the transact time of {@code request}. */
  public boolean isUncovered(OrderRequest request) {
    return request.hasExtension()
        && !loggedTimes.containsTime(request.getFirm(), request.getTransactTimeUs());
  }

  /** Returns whether the firm of {@code request} may have logged a later transact time. */
  public boolean mightHaveLaterTime(OrderRequest request) {
    return loggedTimes.containsTime(request.getFirm(), request.getTransactTimeUs() + 1);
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

  /** Returns the day that was open when cluster version 5 started, or 0 if no event precedes it. */
  public int getUpgradeDay() {
    return bounds.upgradeDay();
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
    FirmTimeRanges capturedTimes = loggedTimes.copyRanges();
    TransactTimeBounds capturedBounds = bounds;
    return writer -> {
      capturedTimes.writeChanges(writer, new FirmTimeRanges());
      capturedBounds.writeTo(writer);
    };
  }

  public void restoreState(ByteReader reader) {
    // The logged values are applied after the closes, so that they share pages with the last.
    var logged = new ByteReader(reader.getArray(), reader.getPosition(), reader.getRemaining());
    new FirmTimeRanges().readChanges(reader);
    setBounds(TransactTimeBounds.readFrom(reader, loggedTimes));
    loggedTimes.readChanges(logged);
  }

  long estimateHeapBytes() {
    return loggedTimes.estimateHeapBytes() + boundsHeapBytes;
  }

  void endDay(int day) {
    if (!loggedTimes.isEmpty()) {
      var close = new TransactTimeBounds.Close(day, loggedTimes.copyRanges());
      setBounds(bounds.withClose(close));
    }
  }

  void archiveThrough(int day) {
    setBounds(bounds.withArchivedDay(day));
  }

  private void setBounds(TransactTimeBounds value) {
    bounds = value;
    boundsHeapBytes = value.estimateHeapBytes();
    boundsListener.accept(value);
  }

  /** Returns the highest transact time that a firm's clock can have had at {@code timeUs}. */
  public static long computeBoundUs(long timeUs) {
    return timeUs == Timestamps.NONE ? Long.MAX_VALUE : timeUs + MAX_CLOCK_LEAD_US;
  }
}
