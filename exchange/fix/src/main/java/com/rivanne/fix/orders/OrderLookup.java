package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.message.RequestKey;
import com.rivanne.fix.reports.FoundOrder;
import com.rivanne.fix.reports.TrackedOrder;
import com.rivanne.fix.session.StreamFence;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks a shard for the order that a request names. Owned by the event loop. */
final class OrderLookup {

  /**
   * The outcome of a lookup.
   *
   * @param reason {@link Reason#NONE} if there is an order; otherwise why the named request was
   *     rejected, {@link Reason#UNKNOWN_ORDER}, or a non-final reason if the shard did not answer
   * @param dayNote see {@link DayNotes}
   */
  record Result(Reason reason, @Nullable FoundOrder found, String dayNote) {
    static final Result NOT_FOUND = new Result(Reason.UNKNOWN_ORDER, null);

    Result(Reason reason, @Nullable FoundOrder found) {
      this(reason, found, "");
    }

    boolean isAnswered() {
      return reason.endsRetries();
    }
  }

  private final ClientSession client;
  private final StreamFence fence;
  private final FailedRequests failedRequests;

  OrderLookup(ClientSession client, StreamFence fence, FailedRequests failedRequests) {
    this.client = client;
    this.fence = fence;
    this.failedRequests = failedRequests;
  }

  /** Finds the order that has had the client order ID of {@code reference}. */
  void findOrder(OrderReference reference, Consumer<Result> callback) {
    submitQuery(
        reference,
        createQuery(reference, reference.key()),
        result -> callback.accept(selectRejectionOrOrder(reference, result)));
  }

  /** As {@link #findOrder}, but a used-up ID yields to the earlier order that the shard adds. */
  void findOrderStatus(OrderReference reference, Consumer<Result> callback) {
    submitQuery(
        reference,
        createQuery(reference, reference.key()),
        result -> callback.accept(selectRejectionOrOrder(reference, removeUsedUpId(result))));
  }

  private static QueryResult removeUsedUpId(QueryResult result) {
    int orderDay =
        result.matches().stream()
            .filter(match -> match.details() != null)
            .mapToInt(QueryResult.Match::tradingDay)
            .min()
            .orElse(Integer.MAX_VALUE);
    List<QueryResult.Match> matches =
        result.matches().stream()
            .filter(
                match ->
                    match.reason() != Reason.CANCELLED_BEFORE_ARRIVAL
                        || match.tradingDay() <= orderDay)
            .toList();
    return new QueryResult(result.queryId(), result.reason(), matches, result.archivedDay());
  }

  private Result selectRejectionOrOrder(OrderReference reference, QueryResult result) {
    return addDayNote(
        result,
        result.matches().stream()
            .filter(
                match -> match.status() == OrderStatus.REJECTED && match.reason() != Reason.TIMEOUT)
            .map(match -> new Result(match.reason(), null))
            .findFirst()
            .orElseGet(() -> selectOrder(reference, result)));
  }

  void findOrderById(OrderReference reference, long orderId, Consumer<Result> callback) {
    client.submitQuery(
        createQuery(reference, orderId),
        result -> callback.accept(addDayNote(result, selectOrder(reference, result))));
  }

  /**
   * Finds the order that a cancel or replace was meant for, also if its OrigClOrdID is the ID of
   * another failed request, or only its OrderID is right.
   *
   * @param reason why the request was rejected
   */
  void findIntendedOrder(OrderReference reference, Reason reason, Consumer<Result> callback) {
    Queue<Query> queries = new ArrayDeque<>();
    if (reason != Reason.UNKNOWN_ORDER) {
      queries.add(createQuery(reference, reference.key()));
    }
    RequestKey original = failedRequests.findOriginal(reference.key());
    if (original != null) {
      queries.add(createQuery(reference, original));
    }
    if (reference.orderId() <= OrderIds.NONE
        || OrderIds.getShard(reference.orderId()) != reference.shard()
        || reason == Reason.ORDER_ID_MISMATCH) {
      queryUntilFound(reference, queries, Result.NOT_FOUND, callback);
      return;
    }
    client.submitQuery(
        createQuery(reference, reference.orderId()),
        queryResult -> {
          Result result = selectOrder(reference, queryResult);
          FoundOrder found = result.found();
          // An order that has both IDs is the intended one, also if a later day has reused one.
          if (found != null && found.order().getKey().equals(reference.key())) {
            callback.accept(result);
          } else {
            queryUntilFound(reference, queries, result, callback);
          }
        });
  }

  private void queryUntilFound(
      OrderReference reference, Queue<Query> queries, Result fallback, Consumer<Result> callback) {
    if (queries.isEmpty()) {
      callback.accept(fallback);
      return;
    }
    submitQuery(
        reference,
        queries.remove(),
        queryResult -> {
          Result result = selectOrder(reference, queryResult);
          if (result.found() == null && result.isAnswered()) {
            // The shard has not reached the start of the chain, so there may be an order.
            boolean incomplete =
                queryResult.matches().stream().anyMatch(match -> match.reason() == Reason.TIMEOUT);
            queryUntilFound(
                reference,
                queries,
                incomplete ? new Result(Reason.TIMEOUT, null) : fallback,
                callback);
          } else {
            callback.accept(result);
          }
        });
  }

  /**
   * Replaces an order that is later than the day of {@code reference} with its namesake of then.
   */
  private void submitQuery(OrderReference reference, Query query, Consumer<QueryResult> callback) {
    fence.runAfterFence(
        reference.shard(),
        reason -> {
          if (reason == Reason.NONE) {
            submitFencedQuery(reference, query, callback);
          } else {
            callback.accept(new QueryResult(0, reason, List.of()));
          }
        });
  }

  private void submitFencedQuery(
      OrderReference reference, Query query, Consumer<QueryResult> callback) {
    client.submitQuery(
        query,
        result -> {
          QueryResult.Match match = result.matches().isEmpty() ? null : result.matches().getFirst();
          if (match == null
              || match.orderId() == OrderIds.NONE
              || match.orderId() == reference.orderId()
              || match.tradingDay() <= reference.tradingDay()) {
            callback.accept(result);
          } else {
            findEarlierNamesake(reference, query.clientOrderId(), match.orderId(), callback);
          }
        });
  }

  /** Finds the last order that had {@code id} through the day of {@code reference}. */
  private void findEarlierNamesake(
      OrderReference reference,
      ClientOrderId id,
      long laterOrderId,
      Consumer<QueryResult> callback) {
    long sequence = OrderIds.getReportSequence(laterOrderId);
    client.submitQuery(
        new Query(
            0, reference.key().firm(), reference.instrumentId(), OrderIds.NONE, id, sequence, null),
        result -> {
          QueryResult.Match match = result.matches().isEmpty() ? null : result.matches().getFirst();
          if (result.reason() != Reason.NONE) {
            callback.accept(result);
          } else if (match == null
              || match.orderId() == OrderIds.NONE
              || match.orderId() >= laterOrderId) {
            callback.accept(
                new QueryResult(result.queryId(), Reason.NONE, List.of(), result.archivedDay()));
          } else if (match.tradingDay() > reference.tradingDay()) {
            findEarlierNamesake(reference, id, match.orderId(), callback);
          } else {
            client.submitQuery(createQuery(reference, match.orderId()), callback);
          }
        });
  }

  private Result addDayNote(QueryResult queryResult, Result result) {
    return new Result(
        result.reason(),
        result.found(),
        DayNotes.describeQueryDays(queryResult, client.getLogon().tradingDay()));
  }

  private static Result selectOrder(OrderReference reference, QueryResult result) {
    if (result.reason() != Reason.NONE) {
      // A query changes nothing, so its timeout leaves no result unknown.
      boolean timedOut = result.reason() == Reason.TIMEOUT;
      return new Result(timedOut ? Reason.NO_LEADER : result.reason(), null);
    }
    for (QueryResult.Match match : result.matches()) {
      if (match.details() != null && match.instrumentId() == reference.instrumentId()) {
        RequestKey key = reference.key();
        TrackedOrder order = TrackedOrder.fromMatch(match, key.firm(), key.symbol());
        return new Result(
            Reason.NONE,
            new FoundOrder(order, match.details().reportSequence(), match.tradingDay()));
      }
    }
    return Result.NOT_FOUND;
  }

  private static Query createQuery(OrderReference reference, RequestKey key) {
    return Query.forDetails(
        key.firm(), reference.instrumentId(), ClientOrderId.of(key.clientOrderId()));
  }

  private static Query createQuery(OrderReference reference, long orderId) {
    return Query.forDetails(reference.key().firm(), orderId, Query.LATEST);
  }
}
