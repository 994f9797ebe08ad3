package com.rivanne.fix.reports;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.wire.Query;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Holds the expiries of a day until every shard has opened the next one. An initiator may reuse its
 * ClOrdIDs once it has an expiry, so the TestRequest for the new day must precede that. Owned by
 * the event loop.
 */
final class ExpiryGate {
  // A shard's later reports must not wait for another shard that is down.
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final Venue venue;
  private final ClientSession client;
  private final IntConsumer releaseListener;
  private final Hold[] holdsByShard;

  /** {@code releaseListener} gets the shard whose expiries may now be sent. */
  ExpiryGate(Venue venue, ClientSession client, IntConsumer releaseListener) {
    this.venue = venue;
    this.client = client;
    this.releaseListener = releaseListener;
    holdsByShard = new Hold[client.getLogon().referenceData().getShardCount()];
  }

  boolean mayReport(ExecutionReport report) {
    if (report.getCancelCause() != CancelCause.DAY_CLOSED) {
      return true;
    }
    int shard = OrderIds.getShard(report.getOrderId());
    Hold hold = holdsByShard[shard];
    // A shard's expiries of one day have the same time, so only the first needs a query.
    if (hold != null && hold.expiryTimeUs == report.getTimeUs()) {
      return hold.released;
    }
    holdsByShard[shard] = new Hold(shard, report.getTimeUs());
    holdsByShard[shard].queryDay(report.getOrderId());
    return false;
  }

  private final class Hold {
    private final int shard;
    private final long expiryTimeUs;
    private final long startTimeNs = venue.loop().getTimeNs();
    private int closedDay = Integer.MAX_VALUE;
    private boolean released;

    Hold(int shard, long expiryTimeUs) {
      this.shard = shard;
      this.expiryTimeUs = expiryTimeUs;
    }

    void queryDay(long orderId) {
      venue.scheduleRetry(client, this::pollDay);
      client.submitQuery(
          Query.forDetails(Query.ANY_FIRM, orderId, Query.NO_DETAILS),
          result -> result.matches().forEach(match -> closedDay = match.tradingDay()));
    }

    private void pollDay() {
      released =
          client.getLogon().tradingDay() > closedDay
              || venue.loop().getTimeNs() - startTimeNs >= TIMEOUT_NS;
      if (released) {
        releaseListener.accept(shard);
      } else {
        venue.scheduleRetry(client, this::pollDay);
      }
    }
  }
}
