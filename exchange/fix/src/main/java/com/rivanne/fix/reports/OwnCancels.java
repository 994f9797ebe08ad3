package com.rivanne.fix.reports;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Pairs a connection's cancel requests with the reports of their orders, which name only the order.
 * The result and the report can arrive in either order. Owned by the event loop.
 */
final class OwnCancels {
  // Above the limit on pending requests. Only duplicates, which no report claims, are ever evicted.
  private static final int MAX_ORDERS = 4096;

  private final SequencedMap<OrderKey, Attempts> attemptsByOrder = new LinkedHashMap<>();

  private record OrderKey(int firm, int instrumentId, ClientOrderId clientOrderId) {}

  Attempts beginCancel(OrderRequest cancel) {
    var key =
        new OrderKey(cancel.getFirm(), cancel.getInstrumentId(), cancel.getOriginalClientOrderId());
    Attempts attempts = attemptsByOrder.computeIfAbsent(key, Attempts::new);
    attempts.pendingCount++;
    if (attemptsByOrder.size() > MAX_ORDERS) {
      attemptsByOrder.pollFirstEntry();
    }
    return attempts;
  }

  /** Returns the cancels of the order of {@code cancellation}, or null if there were none. */
  @Nullable Attempts claimAttempts(ExecutionReport cancellation) {
    return attemptsByOrder.remove(
        new OrderKey(
            cancellation.getFirm(),
            cancellation.getInstrumentId(),
            cancellation.getClientOrderId()));
  }

  /** The cancels of one order, of which at most one is accepted. */
  final class Attempts {
    private final OrderKey key;
    private int pendingCount;
    private String acceptedId = "";
    // A repeated cancel of an earlier day was accepted for another order with the same key.
    private long acceptedOrderId;

    private Attempts(OrderKey key) {
      this.key = key;
    }

    void finishCancel(OrderRequest cancel, Reason reason, long orderId) {
      pendingCount--;
      if (reason == Reason.NONE) {
        acceptedOrderId = orderId;
        acceptedId = cancel.getClientOrderId().toString();
      } else if (pendingCount == 0 && acceptedId.isEmpty()) {
        attemptsByOrder.remove(key, this);
      }
    }

    boolean isDecided(long orderId) {
      return pendingCount == 0 || acceptedOrderId == orderId;
    }

    /** Returns the ID of the accepted cancel, or an empty string. */
    String getAcceptedId(long orderId) {
      return acceptedOrderId == orderId ? acceptedId : "";
    }
  }
}
