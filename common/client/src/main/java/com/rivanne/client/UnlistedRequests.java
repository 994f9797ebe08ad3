package com.rivanne.client;

import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.Query;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds requests whose instrument the session does not know, because another gateway may have
 * accepted them, until a {@link Query#forListingBarrier} ends. Owned by the session's event loop.
 */
final class UnlistedRequests {

  private final ClientSession session;
  private final DeferredTask queryTask;
  private final int maxRequestCount;
  private final Set<WaitingRequest> requests = new LinkedHashSet<>();
  private @Nullable LogonAccepted processedLogon;
  private long lastRequestNumber;
  private boolean queryPending;

  private record WaitingRequest(
      long number, Predicate<LogonAccepted> isListed, Consumer<Reason> callback) {}

  UnlistedRequests(EventLoop loop, ClientSession session, int maxRequestCount) {
    // Deferred, because a refused query would give a result before addRequest returns.
    queryTask = new DeferredTask(loop, this::startQuery);
    this.session = session;
    this.maxRequestCount = maxRequestCount;
  }

  /**
   * Returns null if {@code callback} runs once later: with {@link Reason#NONE} when the listing
   * satisfies {@code isListed}, or else with the request's result. Otherwise returns that result.
   */
  @Nullable Reason addRequest(Predicate<LogonAccepted> isListed, Consumer<Reason> callback) {
    if (session.isClosed()) {
      return Reason.NO_GATEWAY;
    }
    if (requests.size() >= maxRequestCount) {
      return Reason.CLIENT_QUEUE_FULL;
    }
    requests.add(new WaitingRequest(++lastRequestNumber, isListed, callback));
    queryTask.requestRun();
    return null;
  }

  void abandonRequests() {
    completeRequests(request -> true, Reason.NO_GATEWAY);
  }

  /**
   * Releases the requests whose instruments are now listed, before a later one can overtake them.
   */
  void onListingChange() {
    LogonAccepted logon = session.getLogon();
    completeRequests(request -> request.isListed().test(logon), Reason.NONE);
    processedLogon = logon;
  }

  /** Returns whether {@link #onListingChange} has yet to complete for the session's listing. */
  @SuppressWarnings("ReferenceEquality")
  boolean isListingChangePending() {
    return processedLogon != session.getLogon();
  }

  private void startQuery() {
    if (queryPending || requests.isEmpty()) {
      return;
    }
    queryPending = true;
    // A query proves nothing about the requests that follow it.
    long coveredNumber = lastRequestNumber;
    session.submitQuery(
        Query.forListingBarrier(0), result -> onQueryResult(coveredNumber, result.reason()));
  }

  private void onQueryResult(long coveredNumber, Reason reason) {
    queryPending = false;
    Reason result =
        reason == Reason.NONE ? Reason.UNKNOWN_INSTRUMENT : Query.getBarrierReason(reason);
    completeRequests(request -> request.number() <= coveredNumber, result);
    startQuery();
  }

  private void completeRequests(Predicate<WaitingRequest> filter, Reason reason) {
    for (WaitingRequest request : requests.stream().filter(filter).toList()) {
      // A callback may have closed the session, which completes the others.
      if (requests.remove(request)) {
        session.recordEvent();
        request.callback().accept(reason);
      }
    }
  }
}
