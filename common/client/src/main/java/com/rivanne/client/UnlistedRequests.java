package com.rivanne.client;

import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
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
 * accepted them, until shard 0 has confirmed the listing or stored their rejections. It asks for
 * one at a time, so that a flood of wrong symbols leaves room for other queries. Owned by the
 * session's event loop.
 */
final class UnlistedRequests {

  private final ClientSession session;
  private final DeferredTask queryTask;
  private final int maxRequestCount;
  private final Set<WaitingRequest> requests = new LinkedHashSet<>();
  private @Nullable LogonAccepted processedLogon;
  private long lastRequestNumber;
  // The request whose query is pending.
  private @Nullable WaitingRequest queriedRequest;

  private record WaitingRequest(
      long number,
      Predicate<LogonAccepted> isListed,
      @Nullable ReferenceRejection rejection,
      Consumer<Reason> callback) {}

  UnlistedRequests(EventLoop loop, ClientSession session, int maxRequestCount) {
    // Deferred, because a refused query would give a result before addRequest returns.
    queryTask = new DeferredTask(loop, this::startQuery);
    this.session = session;
    this.maxRequestCount = maxRequestCount;
  }

  /**
   * Returns null if {@code callback} runs once later: with {@link Reason#NONE} when the listing
   * satisfies {@code isListed}, or else with the request's result. Otherwise returns that result.
   *
   * @param rejection what must be stored before the result is {@link Reason#UNKNOWN_INSTRUMENT}
   */
  @Nullable Reason addRequest(
      Predicate<LogonAccepted> isListed,
      @Nullable ReferenceRejection rejection,
      Consumer<Reason> callback) {
    if (session.isClosed()) {
      return Reason.NO_GATEWAY;
    }
    if (requests.size() >= maxRequestCount) {
      return Reason.CLIENT_QUEUE_FULL;
    }
    requests.add(new WaitingRequest(++lastRequestNumber, isListed, rejection, callback));
    queryTask.requestRun();
    return null;
  }

  void abandonRequests() {
    if (queriedRequest != null && queriedRequest.rejection() != null) {
      completeRequest(queriedRequest, Reason.TIMEOUT);
    }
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
    if (queriedRequest != null || requests.isEmpty()) {
      return;
    }
    WaitingRequest first = requests.iterator().next();
    queriedRequest = first;
    // A query proves nothing about the requests that follow it.
    long coveredNumber = lastRequestNumber;
    session.submitQuery(
        first.rejection() == null
            ? Query.forListingBarrier(0)
            : Query.forRejection(first.rejection()),
        result -> onQueryResult(first, coveredNumber, result.reason()));
  }

  private void onQueryResult(WaitingRequest first, long coveredNumber, Reason reason) {
    queriedRequest = null;
    if (first.rejection() == null && reason == Reason.NONE) {
      completeRequests(
          request -> request.number() <= coveredNumber && request.rejection() == null,
          Reason.UNKNOWN_INSTRUMENT);
    } else if (first.rejection() != null
        && Query.forRejection(first.rejection()).isFinishedBy(reason)) {
      // With NONE, the listing that preceded the answer has released the request.
      completeRequest(first, reason == Reason.NONE ? Reason.NO_LEADER : reason);
    } else {
      completeRequest(first, first.rejection() == null ? Query.getBarrierReason(reason) : reason);
      completeRequests(
          request -> request.number() <= coveredNumber, Query.getBarrierReason(reason));
    }
    queryTask.requestRun();
  }

  private void completeRequests(Predicate<WaitingRequest> filter, Reason reason) {
    for (WaitingRequest request : requests.stream().filter(filter).toList()) {
      completeRequest(request, reason);
    }
  }

  private void completeRequest(WaitingRequest request, Reason reason) {
    // A callback may have closed the session, which completes the others.
    if (requests.remove(request)) {
      session.recordEvent();
      request.callback().accept(reason);
    }
  }
}
