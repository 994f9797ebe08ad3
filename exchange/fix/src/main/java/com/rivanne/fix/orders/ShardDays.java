package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.wire.Query;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Knows the latest trading day that each shard has opened, and stamps requests with it. A shard
 * decides from the stamp and TransactTime whether a request repeats one of a closed day, so no
 * clock is read here. An outdated stamp can make a result unknown, but never wrong. Owned by the
 * event loop.
 */
final class ShardDays {
  private static final long ANNOUNCEMENT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  // Below the time for which a closed session keeps its connection to the gateway.
  private static final long CLOSE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Venue venue;
  private final ClientSession client;
  private final ShardQueues submissions;
  private final int[] openDays;
  private final String[] lastExpiryTimes;
  // One entry for each shard while requests wait for the announcement of a day; otherwise none.
  private List<ShardQueues.Entry> barriers = List.of();
  private long barrierDeadlineNs;
  private int pendingQueryCount;
  private int awaitedDay;

  ShardDays(OrderContext context, ShardQueues submissions) {
    venue = context.venue();
    client = context.client();
    this.submissions = submissions;
    openDays = new int[client.getLogon().referenceData().getShardCount()];
    lastExpiryTimes = new String[openDays.length];
  }

  int getOpenDay(int shard) {
    return Math.max(client.getLogon().tradingDay(), openDays[shard]);
  }

  void recordOpenDay(int shard, int day) {
    openDays[shard] = Math.max(openDays[shard], day);
  }

  /**
   * Sets the day of {@code order}, unless the initiator has named it. Call just before it is sent.
   */
  void stampRequest(FixRequest request, OrderRequest order, int shard) {
    if (order.getDaySource() == DaySource.CALLER) {
      return;
    }
    // An engine's resend keeps TransactTime, which identifies the request but not its OrigClOrdID.
    boolean needsArrivalDay = request.isUndatedResend() || order.getAction() == Action.CANCEL;
    order.setTradingDay(
        request.resent() && needsArrivalDay ? request.tradingDay() : getOpenDay(shard),
        request.isUndatedResend() ? DaySource.SESSION : DaySource.TRANSACT_TIME);
  }

  /**
   * Notes that the initiator was sent the expiry of an order, after which it may reuse its
   * ClOrdIDs. Later requests wait until every shard has opened the day after that order's. A
   * shard's expiries of one day have the same {@code transactTime}, so only the first needs a
   * query.
   */
  void onExpiry(long orderId, String transactTime) {
    int shard = OrderIds.getShard(orderId);
    if (transactTime.equals(lastExpiryTimes[shard])) {
      return;
    }
    lastExpiryTimes[shard] = transactTime;
    if (barriers.isEmpty()) {
      barriers = IntStream.range(0, openDays.length).mapToObj(submissions::addEntry).toList();
      barrierDeadlineNs = venue.loop().getTimeNs() + ANNOUNCEMENT_TIMEOUT_NS;
      venue.scheduleRetry(client, this::pollAnnouncement);
    }
    pendingQueryCount++;
    client.submitQuery(
        Query.forDetails(Query.ANY_FIRM, orderId, Query.NO_DETAILS),
        result -> {
          pendingQueryCount--;
          result.matches().forEach(match -> recordOpenDay(shard, match.tradingDay() + 1));
          awaitedDay = Math.max(awaitedDay, openDays[shard]);
          releaseRequestsIfReady();
        });
  }

  /** Releases the waiting requests in time for them to reach their shards. */
  void close() {
    long remainingNs = barrierDeadlineNs - venue.loop().getTimeNs();
    barrierDeadlineNs -= Math.max(0, remainingNs - CLOSE_TIMEOUT_NS);
  }

  private void pollAnnouncement() {
    releaseRequestsIfReady();
    if (!barriers.isEmpty()) {
      venue.scheduleRetry(client, this::pollAnnouncement);
    }
  }

  private void releaseRequestsIfReady() {
    if ((pendingQueryCount == 0 && client.getLogon().tradingDay() >= awaitedDay)
        || venue.loop().getTimeNs() - barrierDeadlineNs >= 0) {
      List<ShardQueues.Entry> releasedBarriers = barriers;
      barriers = List.of();
      releasedBarriers.forEach(ShardQueues.Entry::removeEntry);
    }
  }
}
