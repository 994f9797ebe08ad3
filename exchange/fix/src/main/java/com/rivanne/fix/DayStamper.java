package com.rivanne.fix;

import com.rivanne.client.ClientSession;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.wire.Query;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.SendingTime;
import quickfix.field.TransactTime;

/**
 * Gives each request its trading day, for which FIX has no field, and says whether it may repeat a
 * request of an earlier day. Owned by the event loop.
 *
 * <p>A shard reports its expiries before the gateway announces the next day. Requests that follow
 * such a report wait for the announcement, or after a timeout take the day of their own shard.
 */
final class DayStamper {
  private static final long ANNOUNCEMENT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final int TIMESTAMP_LENGTH_WITHOUT_FRACTION = "YYYYMMDD-HH:MM:SS".length();

  private final EventLoop loop;
  private final ClientSession client;
  private final SharedLimits limits;
  private final Queue<Runnable> waitingRequests = new ArrayDeque<>();
  private final int[] openDaysByShard;
  private final long[] lastExpiredOrderIds;
  private final BitSet queriedShards = new BitSet();
  private int latestOpenDay;
  // When this gateway first knew latestOpenDay to be open.
  private long dayStartNs;
  private long checkedAtNs;
  private long lastExpiryNs;

  DayStamper(EventLoop loop, ClientSession client, SharedLimits limits) {
    this.loop = loop;
    this.client = client;
    this.limits = limits;
    openDaysByShard = new int[client.getLogon().referenceData().getShardCount()];
    lastExpiredOrderIds = new long[openDaysByShard.length];
    checkedAtNs = loop.getTimeNs();
    checkDay();
  }

  /** Returns the least time from TransactTime to SendingTime, both of the initiator's clock. */
  static Duration computeAge(Message message) throws FieldNotFound {
    boolean hasFraction =
        message.getString(TransactTime.FIELD).length() > TIMESTAMP_LENGTH_WITHOUT_FRACTION;
    return Duration.between(
            message.getUtcTimeStamp(TransactTime.FIELD),
            message.getHeader().getUtcTimeStamp(SendingTime.FIELD))
        .minusMillis(hasFraction ? 1 : 1000);
  }

  /** Stamps {@code order} and then runs {@code continuation}, in the order of the calls. */
  void stampRequest(FixRequest request, Duration age, OrderRequest order, Runnable continuation) {
    long receivedAtNs = loop.getTimeNs();
    waitingRequests.add(
        () -> {
          int shard = client.getLogon().referenceData().findShard(order);
          int day =
              request.resent()
                  ? request.tradingDay()
                  : Math.max(client.getLogon().tradingDay(), openDaysByShard[shard]);
          boolean precedesDay =
              !request.resent()
                  && day > 1
                  && age.compareTo(Duration.ofNanos(Math.max(0, receivedAtNs - dayStartNs))) > 0;
          order.setTradingDay(
              day, precedesDay || request.isUndatedResend() ? DaySource.SESSION : DaySource.CALLER);
          continuation.run();
        });
    checkDay();
  }

  /** Notes that the initiator was sent the expiry of an order, which may be of any closed day. */
  void onExpiry(long orderId) {
    int shard = OrderIds.getShard(orderId);
    if (orderId > lastExpiredOrderIds[shard]) {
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
    recordOpenDay(announcedDay, checkedAtNs);
    checkedAtNs = loop.getTimeNs();
    boolean current = queriedShards.isEmpty() && announcedDay >= latestOpenDay;
    if (current || checkedAtNs - lastExpiryNs >= ANNOUNCEMENT_TIMEOUT_NS) {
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
          queriedShards.clear(shard);
          if (!result.matches().isEmpty()) {
            openDaysByShard[shard] = result.matches().getFirst().tradingDay() + 1;
            recordOpenDay(openDaysByShard[shard], expiryNs);
          }
          if (lastExpiredOrderIds[shard] > orderId) {
            queryClosedDay(shard);
          }
          checkDay();
        });
  }

  private void recordOpenDay(int day, long timeNs) {
    if (day > latestOpenDay) {
      latestOpenDay = day;
      dayStartNs = limits.recordOpenDay(day, timeNs);
    }
  }
}
