package com.rivanne.fix;

import com.rivanne.client.ClientSession;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.wire.Query;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gives each request its trading day, for which FIX has no field, and says whether it may repeat a
 * request of an earlier day. Owned by the event loop.
 *
 * <p>A shard reports its expiries before the gateway announces the next day. Requests that follow
 * such a report wait for the announcement, or after a timeout take the day of their own shard.
 */
final class DayStamper {
  private static final long ANNOUNCEMENT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  // TransactTime is rounded down, which must not put an order before the expiry that caused it.
  private static final long TIMESTAMP_RESOLUTION_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final ClientSession client;
  private final Venue venue;
  private final Queue<Runnable> waitingRequests = new ArrayDeque<>();
  private final int[] openDaysByShard;
  private final long[] lastExpiredOrderIds;
  private final String[] lastExpiryTimes;
  private final BitSet queriedShards = new BitSet();
  private int latestOpenDay;
  // When this session first knew latestOpenDay to be open.
  private long dayStartNs;

  private long lastExpiryNs;

  DayStamper(Venue venue, ClientSession client) {
    loop = venue.loop();
    this.client = client;
    this.venue = venue;
    openDaysByShard = new int[client.getLogon().referenceData().getShardCount()];
    lastExpiredOrderIds = new long[openDaysByShard.length];
    lastExpiryTimes = new String[openDaysByShard.length];
    checkDay();
  }

  /**
   * Stamps {@code order} and then passes its possible days to {@code continuation}, in the order of
   * the calls.
   *
   * @param creationTimeUs see {@link InitiatorClock#computeCreationTimeUs}
   */
  void stampRequest(
      FixRequest request,
      long creationTimeUs,
      OrderRequest order,
      Consumer<DayRange> continuation) {
    waitingRequests.add(
        () -> {
          int shard = client.getLogon().referenceData().findShard(order);
          int openDay = Math.max(client.getLogon().tradingDay(), openDaysByShard[shard]);
          boolean precedesOpen = openDay > 1 && creationTimeUs < findOpenTimeUs(shard, openDay);
          // An earlier connection can have received it on an earlier day only if it existed then.
          DayRange range =
              request.resent() && precedesOpen
                  ? findClosedDays(shard, creationTimeUs, request.tradingDay(), openDay)
                  : DayRange.ofDay(Math.max(request.tradingDay(), openDay));
          int day = range.earliestDay();
          boolean undated = (precedesOpen && day == openDay) || request.isUndatedResend();
          order.setTradingDay(day, undated ? DaySource.SESSION : DaySource.CALLER);
          continuation.accept(range);
        });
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
    int announcedDay = client.getLogon().tradingDay();
    recordOpenDay(announcedDay, loop.getTimeNs());
    boolean current = queriedShards.isEmpty() && announcedDay >= latestOpenDay;
    if (current || loop.getTimeNs() - lastExpiryNs >= ANNOUNCEMENT_TIMEOUT_NS) {
      while (!waitingRequests.isEmpty()) {
        waitingRequests.remove().run();
      }
    }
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
    return TimeUnit.NANOSECONDS.toMicros(Math.min(startNs, dayStartNs));
  }

  /**
   * Returns the days from {@code storedDay} on which a request that precedes {@code openDay} can
   * have been created. They are several if this gateway has not seen the open between them.
   */
  private DayRange findClosedDays(int shard, long creationTimeUs, int storedDay, int openDay) {
    int latestDay = Math.max(storedDay, openDay - 1);
    for (int day = latestDay; day > storedDay; day--) {
      OptionalLong startNs = venue.dayStarts().findDayStartNs(shard, day);
      if (startNs.isPresent()) {
        if (creationTimeUs >= TimeUnit.NANOSECONDS.toMicros(startNs.getAsLong())) {
          return new DayRange(day, latestDay);
        }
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
