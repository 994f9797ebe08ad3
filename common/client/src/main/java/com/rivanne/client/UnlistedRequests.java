package com.rivanne.client;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.Query;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds requests whose symbol the session does not know, because another gateway may have accepted
 * them. Owned by the session's event loop.
 *
 * <p>Shard 0 records each addition before any shard trades it, and its leader and the gateway
 * announce it ahead of later answers. So the listing is current after any linearizable query there.
 */
final class UnlistedRequests {
  private static final Query BARRIER_QUERY =
      new Query(
          0,
          Query.ANY_FIRM,
          Query.ANY_INSTRUMENT,
          OrderIds.createOrderId(0, OrderIds.getReportSequence(Long.MAX_VALUE)),
          new ClientOrderId());

  private final ClientSession session;
  private final int maxRequestCount;
  private final Set<WaitingRequest> requests = new LinkedHashSet<>();
  private long lastRequestNumber;
  private boolean queryPending;

  private record WaitingRequest(long number, String symbol, Consumer<Reason> callback) {}

  UnlistedRequests(ClientSession session, int maxRequestCount) {
    this.session = session;
    this.maxRequestCount = maxRequestCount;
  }

  /**
   * Calls {@code callback} once: with {@link Reason#NONE} when {@code symbol} gets listed, or else
   * with the request's result.
   */
  void addRequest(String symbol, Consumer<Reason> callback) {
    if (requests.size() >= maxRequestCount) {
      callback.accept(Reason.CLIENT_QUEUE_FULL);
      return;
    }
    requests.add(new WaitingRequest(++lastRequestNumber, symbol, callback));
    startQuery();
  }

  /** Releases the requests whose symbols are now listed, before a later one can overtake them. */
  void onListingChange() {
    ReferenceData listing = session.getLogon().referenceData();
    completeRequests(request -> listing.findInstrument(request.symbol()) != null, Reason.NONE);
  }

  private void startQuery() {
    if (queryPending || requests.isEmpty()) {
      return;
    }
    queryPending = true;
    // A query proves nothing about the requests that follow it.
    long coveredNumber = lastRequestNumber;
    session.submitQuery(BARRIER_QUERY, result -> onQueryResult(coveredNumber, result.reason()));
  }

  private void onQueryResult(long coveredNumber, Reason reason) {
    queryPending = false;
    Reason result =
        switch (reason.getStatus()) {
          case ACCEPTED -> Reason.UNKNOWN_INSTRUMENT;
          case BUSY, UNAVAILABLE -> reason;
          case REJECTED, UNKNOWN -> Reason.NO_LEADER;
        };
    completeRequests(request -> request.number() <= coveredNumber, result);
    startQuery();
  }

  private void completeRequests(Predicate<WaitingRequest> filter, Reason reason) {
    for (WaitingRequest request : requests.stream().filter(filter).toList()) {
      requests.remove(request);
      request.callback().accept(reason);
    }
  }
}
