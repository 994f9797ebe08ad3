package com.rivanne.fix.orders;

import com.rivanne.fix.orders.DirectAnswers.OpenRequest;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.protocol.OrderIds;
import java.util.concurrent.TimeUnit;

/**
 * The acceptance of a request whose report has not been sent. The result of a duplicate equals that
 * of its original, but no report follows it. Owned by the event loop.
 */
final class Acceptance {
  private static final long REPORT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long UNKNOWN_SEQUENCE = -1;

  private final ReportRelay relay;
  private final OrderLookup lookup;
  private final OpenRequest open;
  private final long orderId;
  private final long acceptedAtNs;
  // The request's report, if it has one, is not after this one.
  private long maxReportSequence;
  private boolean queryPending;

  Acceptance(ReportRelay relay, OrderLookup lookup, OpenRequest open, long orderId, long nowNs) {
    this.relay = relay;
    this.lookup = lookup;
    this.open = open;
    this.orderId = orderId;
    acceptedAtNs = nowNs;
    maxReportSequence = open.isNewOrder() ? OrderIds.getReportSequence(orderId) : UNKNOWN_SEQUENCE;
  }

  long getOrderId() {
    return orderId;
  }

  /** Returns whether no report can follow any more. May start a query, so call it repeatedly. */
  boolean isDuplicate(long nowNs) {
    if (nowNs - acceptedAtNs < REPORT_TIMEOUT_NS || !relay.hasCaughtUpWith(orderId)) {
      return false;
    }
    if (maxReportSequence == UNKNOWN_SEQUENCE) {
      queryReportSequence();
      return false;
    }
    return relay.hasRelayedThrough(open.order().shard(), maxReportSequence);
  }

  private void queryReportSequence() {
    if (queryPending) {
      return;
    }
    queryPending = true;
    lookup.findOrderById(
        open.order(),
        orderId,
        result -> {
          queryPending = false;
          if (result.isAnswered()) {
            maxReportSequence = result.found() == null ? 0 : result.found().reportSequence();
          }
        });
  }
}
