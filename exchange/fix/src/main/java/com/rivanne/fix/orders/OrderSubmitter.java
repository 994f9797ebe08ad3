package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;

/** Submits requests to the venue, and turns an unknown result into a known one. Loop-owned. */
public final class OrderSubmitter {

  private final Venue venue;
  private final ClientSession client;
  private final Long2ObjectHashMap<ResultCallback> callbacks = new Long2ObjectHashMap<>();
  private long lastCorrelationId;

  /** Receives the arguments of {@code SessionListener.onResult}. */
  @FunctionalInterface
  interface ResultCallback {
    void onResult(Reason reason, long orderId, int tradingDay);
  }

  public OrderSubmitter(Venue venue, ClientSession client) {
    this.venue = venue;
    this.client = client;
  }

  public boolean hasPendingAttempts() {
    return !callbacks.isEmpty();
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
    repeatUntilFinal(request.setResolveOnly(request.hasTerms()), callback);
  }

  public void onResult(long correlationId, Reason reason, long orderId, int tradingDay) {
    Objects.requireNonNull(callbacks.remove(correlationId)).onResult(reason, orderId, tradingDay);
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
