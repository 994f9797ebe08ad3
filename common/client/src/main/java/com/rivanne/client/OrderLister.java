package com.rivanne.client;

import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Timestamps;
import com.rivanne.protocol.wire.ListPosition;
import com.rivanne.protocol.wire.OrderDetails;
import com.rivanne.protocol.wire.OrderTerms;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.Subscribe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Collects a firm's live orders from the pages of each shard. Owned by the session's event loop.
 */
public final class OrderLister {
  /** The reason of a listing that has found more orders than its caller allows. */
  public static final Reason TOO_MANY_ORDERS = Reason.CLIENT_QUEUE_FULL;

  private final ClientSession session;
  private final int firm;
  private final int instrumentId;
  private final int maxOrderCount;
  private final Consumer<Outcome> callback;
  private final List<LiveOrder> orders = new ArrayList<>();
  private final long[] reportSequences;
  private int orderCount;
  private int pendingShardCount;

  /**
   * The end of a listing.
   *
   * @param reason {@link Reason#NONE} if it is complete
   * @param reportSequences for each shard, the last report that {@code orders} reflect
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Outcome(Reason reason, List<LiveOrder> orders, long[] reportSequences) {}

  private OrderLister(
      ClientSession session,
      int firm,
      int instrumentId,
      int maxOrderCount,
      Consumer<Outcome> callback) {
    this.session = session;
    this.firm = firm;
    this.instrumentId = instrumentId;
    this.maxOrderCount = maxOrderCount;
    this.callback = callback;
    reportSequences = new long[getReferenceData().getShardCount()];
    Arrays.fill(reportSequences, Subscribe.FROM_NOW);
  }

  /**
   * Lists one instrument or {@link Query#ANY_INSTRUMENT}, and runs {@code callback} exactly once.
   */
  public static void listOrders(
      ClientSession session,
      int firm,
      int instrumentId,
      int maxOrderCount,
      Consumer<Outcome> callback) {
    new OrderLister(session, firm, instrumentId, maxOrderCount, callback).startShards();
  }

  private void startShards() {
    int[] shards =
        instrumentId == Query.ANY_INSTRUMENT
            ? IntStream.range(0, reportSequences.length).toArray()
            : new int[] {getReferenceData().getShard(instrumentId)};
    pendingShardCount = shards.length;
    for (int shard : shards) {
      requestPage(ListPosition.startOf(shard), new HashMap<>());
    }
  }

  private void requestPage(ListPosition position, Map<Long, LiveOrder> shardOrders) {
    session.submitQuery(
        Query.forList(firm, instrumentId, position), page -> onPage(position, page, shardOrders));
  }

  private void onPage(ListPosition requested, QueryResult page, Map<Long, LiveOrder> shardOrders) {
    ListPosition next = page.listPosition();
    if (pendingShardCount == 0) {
      return;
    }
    if (page.reason() != Reason.NONE || next == null) {
      failListing(page.reason() == Reason.NONE ? Reason.NO_LEADER : page.reason());
      return;
    }
    orderCount -= shardOrders.size();
    if (next.term() != requested.term()) {
      shardOrders.clear();
    }
    page.matches().forEach(match -> applyMatch(match, shardOrders));
    orderCount += shardOrders.size();
    if (orderCount > maxOrderCount) {
      failListing(TOO_MANY_ORDERS);
    } else if (next.isComplete()) {
      orders.addAll(shardOrders.values());
      reportSequences[requested.shard()] = next.throughSequence();
      finishShard();
    } else {
      requestPage(next, shardOrders);
    }
  }

  private void applyMatch(QueryResult.Match match, Map<Long, LiveOrder> shardOrders) {
    OrderTerms terms = Objects.requireNonNull(match.terms());
    long remainingQuantity = terms.remainingQuantity();
    OrderDetails details = match.details();
    if (remainingQuantity == 0) {
      shardOrders.remove(match.orderId());
    } else if (details == null) {
      shardOrders.computeIfPresent(
          match.orderId(), (id, order) -> order.withRemainingQuantity(remainingQuantity));
    } else {
      shardOrders.put(
          match.orderId(),
          new LiveOrder(
              getReferenceData().getSymbol(match.instrumentId()),
              match.orderId(),
              details.clientOrderId(),
              details.side(),
              Prices.toDecimal(details.price()),
              details.quantity(),
              remainingQuantity,
              Timestamps.toInstant(terms.timeUs())));
    }
  }

  private void finishShard() {
    pendingShardCount--;
    if (pendingShardCount == 0) {
      orders.sort(
          Comparator.comparing(LiveOrder::instrument).thenComparingLong(LiveOrder::orderId));
      callback.accept(new Outcome(Reason.NONE, orders, reportSequences));
    }
  }

  private void failListing(Reason reason) {
    pendingShardCount = 0;
    callback.accept(new Outcome(reason, List.of(), reportSequences));
  }

  private ReferenceData getReferenceData() {
    return session.getLogon().referenceData();
  }
}
