package com.rivanne.fix;

import com.rivanne.client.ClientSession;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.QueryResult;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Submits requests to the venue, and turns an unknown result into a known one. Loop-owned. */
final class OrderSubmitter {

  private final Venue venue;
  private final ClientSession client;
  private final Long2ObjectHashMap<ResultCallback> callbacks = new Long2ObjectHashMap<>();
  private final OrderDays orderDays = new OrderDays();
  // The number of pending requests that only read a first result. The gateway's loops read this.
  private final Map<UsedId, Integer> readCountsById = new ConcurrentHashMap<>();
  private long lastCorrelationId;

  /** The scope in which a shard detects a repeat, whatever the content of the request. */
  private record UsedId(int firm, int instrumentId, String clientOrderId, int dayStamp) {
    UsedId(OrderRequest request) {
      this(
          request.getFirm(),
          request.getInstrumentId(),
          request.getClientOrderId().toString(),
          request.getDayStamp());
    }
  }

  /** Receives the arguments of {@code SessionListener.onResult}. */
  @FunctionalInterface
  interface ResultCallback {
    void onResult(Reason reason, long orderId, int tradingDay);
  }

  OrderSubmitter(Venue venue, ClientSession client) {
    this.venue = venue;
    this.client = client;
  }

  /** Returns the days that results have shown. */
  OrderDays getOrderDays() {
    return orderDays;
  }

  boolean hasPendingAttempts() {
    return !callbacks.isEmpty();
  }

  /**
   * Returns whether the ID of {@code request} is known to be used, and its first result is being
   * read. Later reports wait for that result, so the order rate must not delay it. Thread-safe.
   */
  boolean isReadingFirstResult(OrderRequest request) {
    return !readCountsById.isEmpty() && readCountsById.containsKey(new UsedId(request));
  }

  /** Makes one attempt. */
  void attemptRequest(OrderRequest request, ResultCallback callback) {
    Reason refusal = client.submitRequest(request, ++lastCorrelationId);
    if (refusal == null) {
      callbacks.put(lastCorrelationId, callback);
    } else {
      callback.onResult(refusal, OrderIds.NONE, 0);
    }
  }

  /** As {@link #attemptRequest}, but resolves a timeout. */
  void executeRequest(OrderRequest request, ResultCallback callback) {
    attemptRequest(
        request,
        (reason, orderId, tradingDay) -> {
          if (reason == Reason.NONE) {
            orderDays.addOrder(orderId, tradingDay);
          }
          if (reason == Reason.TIMEOUT) {
            venue.scheduleRetry(client, () -> resolveRequest(request, callback));
          } else {
            callback.onResult(reason, orderId, tradingDay);
          }
        });
  }

  /**
   * Finds the final result of a request that may have been applied. If it was not, a cancel is
   * applied now, but a new order or a replace is rejected: its price is stale, and the initiator
   * may already have been told that it was refused.
   */
  void resolveRequest(OrderRequest request, ResultCallback callback) {
    if (request.getAction() == Action.CANCEL) {
      repeatUntilFinal(request, callback);
      return;
    }
    client.queryOrder(
        request.getFirm(),
        request.getInstrumentId(),
        OrderIds.NONE,
        request.getClientOrderId(),
        result -> {
          if (!result.reason().endsRetries()) {
            venue.scheduleRetry(client, () -> resolveRequest(request, callback));
          } else if (result.matches().isEmpty()) {
            invalidateId(request, callback);
          } else {
            resolveUsedId(request, result.matches().getFirst(), callback);
          }
        });
  }

  /**
   * Sends a cancel that names its own ID, that of {@code request}, so that no copy of that can
   * apply. The result is {@link Reason#CANCELLED_BEFORE_ARRIVAL} if none has.
   */
  void useUpId(OrderRequest request, ResultCallback callback) {
    OrderRequest cancel =
        new OrderRequest()
            .setAction(Action.CANCEL)
            .setFirm(request.getFirm())
            .setInstrumentId(request.getInstrumentId())
            .setDayStamp(request.getDayStamp());
    cancel.getClientOrderId().copyFrom(request.getClientOrderId());
    cancel.getOriginalClientOrderId().copyFrom(request.getClientOrderId());
    repeatUntilFinal(cancel, callback);
  }

  void onResult(long correlationId, Reason reason, long orderId, int tradingDay) {
    Objects.requireNonNull(callbacks.remove(correlationId)).onResult(reason, orderId, tradingDay);
  }

  private void resolveUsedId(OrderRequest request, QueryResult.Match use, ResultCallback callback) {
    int useDay = use.tradingDay();
    if (use.reason() == Reason.CANCELLED_BEFORE_ARRIVAL
        || (useDay < request.getTradingDay() && request.getDaySource() == DaySource.CALLER)) {
      invalidateId(request, callback);
      return;
    }
    // This changes nothing and returns the first result, even if useDay is archived meanwhile.
    request.setTradingDay(Math.min(useDay, request.getTradingDay()), request.getDaySource());
    readFirstResult(request, callback);
  }

  /** Submits {@code request} only to read a first result, because that counts against its rate. */
  private void invalidateId(OrderRequest request, ResultCallback callback) {
    useUpId(
        request,
        (reason, _, tradingDay) -> {
          switch (reason) {
            case CANCELLED_BEFORE_ARRIVAL,
                NOT_AUTHORIZED,
                UNKNOWN_INSTRUMENT,
                UNKNOWN_FIRM,
                TRADING_DAY_REQUIRED ->
                callback.onResult(reason, OrderIds.NONE, tradingDay);
            case TRADING_DAY_ARCHIVED ->
                readFirstResult(
                    request.setTradingDay(request.getTradingDay(), DaySource.CALLER), callback);
            // The ID is in use, so the request can no longer execute.
            default -> readFirstResult(request, callback);
          }
        });
  }

  /** Call only if {@code request} cannot execute, because it is exempt from the order rate. */
  private void readFirstResult(OrderRequest request, ResultCallback callback) {
    UsedId id = new UsedId(request);
    readCountsById.merge(id, 1, Integer::sum);
    repeatUntilFinal(
        request,
        (reason, orderId, tradingDay) -> {
          readCountsById.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1);
          callback.onResult(reason, orderId, tradingDay);
        });
  }

  private void repeatUntilFinal(OrderRequest request, ResultCallback callback) {
    attemptRequest(
        request,
        (reason, orderId, tradingDay) -> {
          if (reason.endsRetries()) {
            callback.onResult(reason, orderId, tradingDay);
          } else {
            venue.scheduleRetry(client, () -> repeatUntilFinal(request, callback));
          }
        });
  }
}
