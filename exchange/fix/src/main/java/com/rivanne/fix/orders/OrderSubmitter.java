package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.session.StreamFence;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/** Submits requests to the venue, and turns an unknown result into a known one. Loop-owned. */
public final class OrderSubmitter {
  // A shard whose table of rejections is full stays so for the day, and reports wait for answers.
  private static final long RATE_LIMIT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final Venue venue;
  private final ClientSession client;
  private final StreamFence fence;
  private final Long2ObjectHashMap<ResultCallback> callbacks = new Long2ObjectHashMap<>();
  private long lastCorrelationId;
  private long lastResolutionNs;

  /** Receives the arguments of {@code SessionListener.onResult}. */
  @FunctionalInterface
  interface ResultCallback {
    void onResult(Reason reason, long orderId, int tradingDay);
  }

  public OrderSubmitter(Venue venue, ClientSession client, StreamFence fence) {
    this.venue = venue;
    this.client = client;
    this.fence = fence;
    lastResolutionNs = venue.loop().getTimeNs();
  }

  StreamFence getFence() {
    return fence;
  }

  public boolean hasPendingAttempts() {
    return !callbacks.isEmpty();
  }

  /** Makes one attempt. */
  void attemptRequest(OrderRequest request, ResultCallback callback) {
    long correlationId = ++lastCorrelationId;
    callbacks.put(correlationId, callback);
    fence.runAfterFence(
        client.getLogon().referenceData().findShard(request),
        reason -> {
          Reason refusal =
              reason == Reason.NONE ? client.submitRequest(request, correlationId) : reason;
          if (refusal != null) {
            onResult(correlationId, refusal, OrderIds.NONE, 0);
          }
        });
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
   * may already have been told that it was refused. The result is {@link Reason#TIMEOUT} if a rate
   * limit lets no such request of the session pass.
   */
  void resolveRequest(OrderRequest request, ResultCallback callback) {
    repeatUntilFinal(
        request.setResolveOnly(request.hasTerms()), venue.loop().getTimeNs(), callback);
  }

  public void onResult(long correlationId, Reason reason, long orderId, int tradingDay) {
    if (reason == Reason.TIMEOUT) {
      fence.recordUnansweredAttempt();
    }
    Objects.requireNonNull(callbacks.remove(correlationId)).onResult(reason, orderId, tradingDay);
  }

  /** Every attempt since {@code limitedSinceNs} has been rate limited. */
  private void repeatUntilFinal(
      OrderRequest request, long limitedSinceNs, ResultCallback callback) {
    attemptRequest(
        request,
        (reason, orderId, tradingDay) -> {
          long nowNs = venue.loop().getTimeNs();
          long sinceNs = reason == Reason.RATE_LIMITED ? limitedSinceNs : nowNs;
          if (reason.endsRetries()) {
            lastResolutionNs = nowNs;
            callback.onResult(reason, orderId, tradingDay);
          } else if (Math.min(nowNs - sinceNs, nowNs - lastResolutionNs) >= RATE_LIMIT_TIMEOUT_NS) {
            callback.onResult(Reason.TIMEOUT, OrderIds.NONE, 0);
          } else {
            venue.scheduleRetry(client, () -> repeatUntilFinal(request, sinceNs, callback));
          }
        });
  }
}
