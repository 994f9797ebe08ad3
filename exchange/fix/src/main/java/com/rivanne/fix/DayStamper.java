package com.rivanne.fix;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.InitiatorClock.RequestTimes;
import com.rivanne.fix.OrderSubmitter.ResultCallback;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Query;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Gives each request its trading day, for which FIX has no field, and says whether it may repeat a
 * request of an earlier day. Owned by the event loop.
 *
 * <p>A shard reports its expiries before the gateway announces the next day. Requests that follow
 * such a report wait for the announcement, or after a timeout take the day of their own shard. A
 * request also waits for a {@link ShardBarriers barrier} after a stall of this process, and before
 * it counts as older than a recent open.
 *
 * <p>The creation time is known only as an interval. If an open lies within it, an earlier day's
 * use of the request's ID makes the result unknown.
 */
final class DayStamper {
  private static final long ANNOUNCEMENT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  // TransactTime is rounded down, which must not put an order before the expiry that caused it.
  private static final long TIMESTAMP_RESOLUTION_NS = TimeUnit.MILLISECONDS.toNanos(1);
  // Below the number of pending requests at which the session pauses its input.
  private static final int MAX_REQUESTS_AWAITING_CLOCK = 1024;
  // Ends before the waiting cancels time out, so that the LogonExchange still dates them.
  private static final long LOOKAHEAD_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(2500);
  // Below the time for which a closed session keeps its connection to the gateway.
  private static final long CLOSE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  // Well above the interval of a session's ticks.
  private static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final EventLoop loop;
  private final ClientSession client;
  private final Venue venue;
  private final InitiatorClock clock;
  private final ShardBarriers barriers;
  private final Queue<WaitingRequest> waitingRequests = new ArrayDeque<>();
  private final int[] openDaysByShard;
  private final long[] lastExpiredOrderIds;
  private final String[] lastExpiryTimes;
  private final BitSet queriedShards = new BitSet();
  private int latestOpenDay;
  // When this session first knew latestOpenDay to be open.
  private long dayStartNs;

  private long lastExpiryNs;
  private long checkedAtNs;
  private long stallEndNs;
  // No Heartbeat can follow.
  private boolean inputEnded;
  private boolean lookaheadEnded;
  private boolean closeTimedOut;

  private record WaitingRequest(
      FixRequest request,
      RequestTimes times,
      OrderRequest order,
      int shard,
      Consumer<UnaryOperator<ResultCallback>> continuation) {}

  DayStamper(Venue venue, ClientSession client, InitiatorClock clock) {
    loop = venue.loop();
    this.clock = clock;
    barriers = new ShardBarriers(venue, client);
    checkedAtNs = loop.getTimeNs();
    stallEndNs = checkedAtNs - ANNOUNCEMENT_TIMEOUT_NS;
    this.client = client;
    this.venue = venue;
    openDaysByShard = new int[client.getLogon().referenceData().getShardCount()];
    lastExpiredOrderIds = new long[openDaysByShard.length];
    lastExpiryTimes = new String[openDaysByShard.length];
    checkDay();
  }

  /**
   * Stamps {@code order} and then runs {@code continuation}, in the order of the calls. That must
   * wrap the callback of each submission with the operator that it gets.
   */
  void stampRequest(
      FixRequest request,
      RequestTimes times,
      OrderRequest order,
      Consumer<UnaryOperator<ResultCallback>> continuation) {
    detectStall();
    int shard = client.getLogon().referenceData().findShard(order);
    var waiting = new WaitingRequest(request, times, order, shard, continuation);
    waitingRequests.add(waiting);
    // Starts the barriers of all shards at once.
    awaitShard(waiting);
    checkDay();
  }

  /**
   * Notes that the initiator was sent the expiry of an order, which may be of any closed day. A
   * shard's expiries of one day have the same {@code transactTime}, and only the first needs a
   * query.
   */
  void onExpiry(long orderId, String transactTime) {
    int shard = OrderIds.getShard(orderId);
    if (orderId > lastExpiredOrderIds[shard] && !transactTime.equals(lastExpiryTimes[shard])) {
      lastExpiryTimes[shard] = transactTime;
      lastExpiredOrderIds[shard] = orderId;
      lastExpiryNs = loop.getTimeNs();
      if (!queriedShards.get(shard)) {
        queryClosedDay(shard);
      }
    }
  }

  /** Reads the announced day, and releases the waiting requests if that is current. */
  void checkDay() {
    detectStall();
    if (needsLookahead()) {
      long waitNs = loop.getTimeNs() - waitingRequests.element().times().arrivalTimeNs();
      lookaheadEnded = waitNs >= LOOKAHEAD_TIMEOUT_NS;
    }
    int announcedDay = client.getLogon().tradingDay();
    recordOpenDay(announcedDay, loop.getTimeNs());
    boolean current = queriedShards.isEmpty() && announcedDay >= latestOpenDay;
    if (current || loop.getTimeNs() - lastExpiryNs >= ANNOUNCEMENT_TIMEOUT_NS) {
      while (!waitingRequests.isEmpty() && isReady(waitingRequests.element())) {
        TimeInterval creationTime = computeCreationTime(waitingRequests.element());
        releaseRequest(waitingRequests.remove(), creationTime);
      }
    }
  }

  /**
   * Returns whether no further request can wait for the clock's first round trip. The session must
   * then pause its input, and search that for the Heartbeat.
   */
  boolean needsLookahead() {
    return waitingRequests.size() > MAX_REQUESTS_AWAITING_CLOCK
        && !clock.hasRoundTrip()
        && !inputEnded
        && !lookaheadEnded;
  }

  /** Makes {@link #needsLookahead} false from now on. */
  void endLookahead() {
    lookaheadEnded = true;
    checkDay();
  }

  /** Stops waiting for the initiator's Heartbeat. */
  void endInput() {
    inputEnded = true;
    checkDay();
  }

  /** Releases every waiting request within {@link #CLOSE_TIMEOUT_NS}, without further calls. */
  void close() {
    inputEnded = true;
    drainRequests(loop.getTimeNs());
  }

  private void drainRequests(long closeTimeNs) {
    closeTimedOut = loop.getTimeNs() - closeTimeNs >= CLOSE_TIMEOUT_NS;
    checkDay();
    if (!waitingRequests.isEmpty()) {
      venue.scheduleRetry(client, () -> drainRequests(closeTimeNs));
    }
  }

  private void detectStall() {
    long nowNs = loop.getTimeNs();
    if (nowNs - checkedAtNs >= MIN_STALL_NS) {
      stallEndNs = nowNs;
    }
    checkedAtNs = nowNs;
  }

  private boolean isReady(WaitingRequest waiting) {
    return closeTimedOut
        || loop.getTimeNs() - waiting.times().arrivalTimeNs() >= ANNOUNCEMENT_TIMEOUT_NS
        || (awaitShard(waiting) && awaitClock(waiting));
  }

  /** Returns false while the gateway may have missed an open, or put it too late. */
  private boolean awaitShard(WaitingRequest waiting) {
    long arrivalTimeNs = waiting.times().arrivalTimeNs();
    return (arrivalTimeNs - stallEndNs >= ANNOUNCEMENT_TIMEOUT_NS
            || awaitBarrier(waiting.shard(), stallEndNs))
        && (arrivalTimeNs - dayStartNs >= ANNOUNCEMENT_TIMEOUT_NS
            || !precedesOpen(waiting.shard(), computeCreationTime(waiting).minUs())
            || awaitBarrier(waiting.shard(), dayStartNs));
  }

  /** Returns false while a round trip may still tell on which day a request was created. */
  private boolean awaitClock(WaitingRequest waiting) {
    TimeInterval creationTime = computeCreationTime(waiting);
    DayRange range = findDays(waiting, creationTime);
    boolean canWait = canAwaitHeartbeat() || (needsLookahead() && !waiting.request().isCancel());
    return !canWait
        || (!containsOpen(waiting.shard(), creationTime)
            && range.earliestDay() == range.latestDay())
        || clock.verifyOffset(waiting.times().arrivalTimeNs(), loop.getTimeNs());
  }

  private boolean canAwaitHeartbeat() {
    return !inputEnded && waitingRequests.size() <= MAX_REQUESTS_AWAITING_CLOCK;
  }

  private boolean awaitBarrier(int shard, long sinceNs) {
    if (!barriers.hasFinishedSince(shard, sinceNs)) {
      if (!barriers.isRunning(shard)) {
        barriers.runAfterBarrier(shard, sinceNs, () -> loop.defer(this::checkDay));
      }
      return false;
    }
    // The gateway may know the shard's day before it announces the venue's.
    while (venue.dayStarts().findDayStartNs(shard, getOpenDay(shard) + 1).isPresent()) {
      openDaysByShard[shard] = getOpenDay(shard) + 1;
    }
    return true;
  }

  private void releaseRequest(WaitingRequest waiting, TimeInterval creationTime) {
    FixRequest request = waiting.request();
    int shard = waiting.shard();
    int openDay = getOpenDay(shard);
    boolean mayPrecedeOpen = precedesOpen(shard, creationTime.minUs());
    DayRange range = findDays(waiting, creationTime);
    int day = range.earliestDay();
    // A resend carries no day before its stored one, also if it repeats an earlier day's request.
    boolean mayPrecedeClosedDay =
        day > 1 && day < openDay && !hasOpenedBy(shard, day, creationTime.minUs());
    boolean undated =
        (mayPrecedeOpen && day == openDay) || mayPrecedeClosedDay || request.isUndatedResend();
    waiting.order().setTradingDay(day, undated ? DaySource.SESSION : DaySource.CALLER);
    RequestTimes times = waiting.times();
    UnaryOperator<ResultCallback> resultMask;
    if (containsOpen(shard, creationTime) && !request.isUndatedResend()) {
      // The shard does not execute it if an earlier day has used its ID.
      resultMask = new DayRange(1, openDay - 1)::maskResult;
    } else if (mayPrecedeClosedDay
        && !request.isUndatedResend()
        && mayHaveOpenedBy(shard, day, creationTime.maxUs())) {
      resultMask =
          callback -> new DayRange(1, day - 1).maskResult(range.maskAmbiguousResult(callback));
    } else if (undated || mayPrecedeOpen) {
      resultMask = range::maskAmbiguousResult;
    } else {
      resultMask = callback -> maskClosedDaysResult(shard, day, times, callback);
    }
    // An earlier connection can have executed it on a closed day, whose use the open day's hides.
    boolean mayHaveHiddenUse =
        request.resent() && request.tradingDay() < day && mayPrecedeOpen && day == openDay;
    waiting
        .continuation()
        .accept(
            mayHaveHiddenUse ? callback -> resultMask.apply(maskDuplicate(callback)) : resultMask);
  }

  private static ResultCallback maskDuplicate(ResultCallback callback) {
    return (reason, orderId, resultDay) -> {
      if (reason == Reason.DUPLICATE_CLIENT_ORDER_ID) {
        callback.onResult(Reason.TRADING_DAY_REQUIRED, OrderIds.NONE, 0);
      } else {
        callback.onResult(reason, orderId, resultDay);
      }
    };
  }

  /** Returns the days that a request can carry. */
  private DayRange findDays(WaitingRequest waiting, TimeInterval creationTime) {
    FixRequest request = waiting.request();
    int shard = waiting.shard();
    int openDay = getOpenDay(shard);
    // An earlier connection can have received it on an earlier day only if it existed then.
    if (!request.resent()
        || mayFollowOpen(shard, Math.max(creationTime.minUs(), creationTime.maxUs()))) {
      return DayRange.ofDay(Math.max(request.tradingDay(), openDay));
    }
    return new DayRange(
        findClosedDays(shard, creationTime.minUs(), request.tradingDay(), openDay).earliestDay(),
        findClosedDays(shard, creationTime.maxUs(), request.tradingDay(), openDay).latestDay());
  }

  /**
   * Wraps the callback of a request that carries {@code day}. If that may have closed before the
   * request was created, without the gateway's knowledge, a result of it may be that of another
   * request, and the shard did not let the request change an order of a later day.
   */
  private ResultCallback maskClosedDaysResult(
      int shard, int day, RequestTimes times, ResultCallback callback) {
    return (reason, orderId, resultDay) -> {
      boolean dependsOnDay =
          resultDay == day
              ? venue.dayStarts().findDayStartNs(shard, day + 1).isPresent()
              : resultDay > day && reason == Reason.ORDER_NOT_LIVE;
      if (!dependsOnDay) {
        callback.onResult(reason, orderId, resultDay);
        return;
      }
      long nowNs = loop.getTimeNs();
      long maxCreationTimeUs = clock.computeCreationTime(times, nowNs).maxUs();
      barriers.runAfterBarrier(
          shard,
          nowNs,
          () -> {
            if (venue.dayStarts().findDayStartNs(shard, day + 1).isEmpty()
                || followsEarliestOpen(shard, day + 1, maxCreationTimeUs)) {
              callback.onResult(Reason.TRADING_DAY_REQUIRED, OrderIds.NONE, 0);
            } else {
              callback.onResult(reason, orderId, resultDay);
            }
          });
    };
  }

  private boolean hasOpenedBy(int shard, int day, long timeUs) {
    return isAtOrAfter(timeUs, venue.dayStarts().findDayStartNs(shard, day));
  }

  private boolean followsEarliestOpen(int shard, int day, long timeUs) {
    return isAtOrAfter(timeUs, venue.dayStarts().findDayStartNs(shard, day, /* earliest= */ true));
  }

  private static boolean isAtOrAfter(long timeUs, OptionalLong startNs) {
    return startNs.isPresent() && timeUs >= TimeUnit.NANOSECONDS.toMicros(startNs.getAsLong());
  }

  private boolean mayHaveOpenedBy(int shard, int day, long timeUs) {
    return venue.dayStarts().findDayStartNs(shard, day).isEmpty()
        || followsEarliestOpen(shard, day, timeUs);
  }

  private TimeInterval computeCreationTime(WaitingRequest waiting) {
    FixRequest request = waiting.request();
    if (request.isCancel() && !canAwaitHeartbeat()) {
      return clock.estimateCancelCreationTime(waiting.times(), loop.getTimeNs());
    }
    return request.isCancel() || request.isPossibleDuplicate()
        ? clock.computeCreationTime(waiting.times(), loop.getTimeNs())
        : clock.computeOrderCreationTime(waiting.times(), loop.getTimeNs());
  }

  private boolean containsOpen(int shard, TimeInterval time) {
    return precedesOpen(shard, time.minUs()) && mayFollowOpen(shard, time.maxUs());
  }

  private boolean mayFollowOpen(int shard, long timeUs) {
    return !precedesOpen(shard, timeUs) || followsEarliestOpen(shard, getOpenDay(shard), timeUs);
  }

  private int getOpenDay(int shard) {
    return Math.max(client.getLogon().tradingDay(), openDaysByShard[shard]);
  }

  private boolean precedesOpen(int shard, long timeUs) {
    int openDay = getOpenDay(shard);
    return openDay > 1 && timeUs < findOpenTimeUs(shard, openDay);
  }

  private void queryClosedDay(int shard) {
    long orderId = lastExpiredOrderIds[shard];
    long expiryNs = lastExpiryNs;
    queriedShards.set(shard);
    client.submitQuery(
        Query.forDetails(Query.ANY_FIRM, orderId, Query.NO_DETAILS),
        result -> {
          if (!result.reason().endsRetries()) {
            venue.scheduleRetry(client, () -> queryClosedDay(shard));
            return;
          }
          queriedShards.clear(shard);
          if (!result.matches().isEmpty()) {
            openDaysByShard[shard] = result.matches().getFirst().tradingDay() + 1;
            recordOpenDay(openDaysByShard[shard], expiryNs - TIMESTAMP_RESOLUTION_NS);
          }
          if (lastExpiredOrderIds[shard] > orderId) {
            queryClosedDay(shard);
          }
          checkDay();
        });
  }

  /**
   * Returns the shard's own open, or the time at which this session learned of the day if earlier.
   */
  private long findOpenTimeUs(int shard, int day) {
    long startNs = venue.dayStarts().findDayStartNs(shard, day).orElse(dayStartNs);
    return TimeUnit.NANOSECONDS.toMicros(
        day > latestOpenDay ? startNs : Math.min(startNs, dayStartNs));
  }

  /**
   * Returns the days from {@code storedDay} on which a request that precedes {@code openDay} can
   * have been created. They are several if this gateway has not seen the open between them.
   */
  private DayRange findClosedDays(int shard, long creationTimeUs, int storedDay, int openDay) {
    int latestDay = Math.max(storedDay, openDay - 1);
    for (int day = latestDay; day > storedDay; day--) {
      if (hasOpenedBy(shard, day, creationTimeUs)) {
        return new DayRange(day, latestDay);
      }
      if (venue.dayStarts().findDayStartNs(shard, day).isPresent()
          && !followsEarliestOpen(shard, day, creationTimeUs)) {
        latestDay = day - 1;
      }
    }
    return new DayRange(storedDay, latestDay);
  }

  private void recordOpenDay(int day, long timeNs) {
    if (day > latestOpenDay || (day == latestOpenDay && timeNs < dayStartNs)) {
      latestOpenDay = day;
      dayStartNs = timeNs;
    }
  }
}
