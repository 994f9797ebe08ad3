package com.rivanne.fix.orders;

import com.rivanne.fix.message.RequestKey;
import com.rivanne.fix.orders.DirectAnswers.OpenRequest;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.reports.TrackedOrder;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import com.rivanne.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/**
 * Tracks a session's orders, cancels and replaces until they are answered, by a report from the
 * {@link ReportRelay} or by {@link DirectAnswers}. Owned by the event loop.
 */
final class RequestTracker implements ReportRelay.Gate {
  private final EventLoop loop;
  private final ReportRelay relay;
  private final OrderLookup lookup;
  private final AnswerSequencer sequencer;
  private final DirectAnswers answers;
  private final Map<RequestKey, TrackedRequest> unreportedRequests = new LinkedHashMap<>();
  // The latest request under each ClOrdID that has no result yet, resent ones included.
  private final Map<RequestKey, TrackedRequest> unfinishedRequests = new HashMap<>();
  private int unreportedWeight;

  RequestTracker(
      OrderContext context, OrderLookup lookup, AnswerSequencer sequencer, DirectAnswers answers) {
    loop = context.loop();
    relay = context.relay();
    this.lookup = lookup;
    this.sequencer = sequencer;
    this.answers = answers;
  }

  int getUnreportedWeight() {
    return unreportedWeight;
  }

  /** Returns Integer.MAX_VALUE if no request waits for its report. */
  int getOldestUnreportedSequence() {
    return unreportedRequests.values().stream()
        .mapToInt(tracked -> tracked.findFirstAttempt().open.request().sequence())
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  TrackedRequest addRequest(OpenRequest open) {
    TrackedRequest tracked = new TrackedRequest(open);
    tracked.predecessor = unfinishedRequests.get(open.order().key());
    unfinishedRequests.put(tracked.key, tracked);
    if (!open.request().resent() || open.request().isCancel()) {
      tracked.earlierAttempt = unreportedRequests.get(tracked.key);
      putUnreported(tracked);
    }
    return tracked;
  }

  @Override
  public boolean mayReport(RequestKey key) {
    TrackedRequest unreported = unreportedRequests.get(key);
    return unreported == null
        || sequencer.flushAnswersBefore(unreported.findFirstAttempt().open.position());
  }

  @Override
  public void onOrderChange(TrackedOrder order) {
    sequencer.getWatchedOrders().onOrderChange(order);
  }

  @Override
  public void onRelayProgress(int shard) {
    sequencer.onRelayProgress(shard);
  }

  void onReportSent(Message report) {
    if (!unreportedRequests.isEmpty()) {
      removeUnreported(RequestKey.ofReport(report));
    }
  }

  /**
   * Answers accepted duplicates with the status of their orders. Call while reports are flowing.
   */
  void answerDuplicates() {
    long nowNs = loop.getTimeNs();
    List<TrackedRequest> duplicates =
        unreportedRequests.values().stream()
            .filter(request -> request.acceptance != null && request.acceptance.isDuplicate(nowNs))
            .toList();
    for (TrackedRequest duplicate : duplicates) {
      removeUnreported(duplicate.key);
      OpenRequest open = answers.openRequest(duplicate.open.request(), duplicate.open.order());
      long orderId = Objects.requireNonNull(duplicate.acceptance).getOrderId();
      lookup.findOrderById(
          open.order(), orderId, result -> answers.sendAcceptedStatus(open, result));
    }
  }

  /** A query can overtake a request, so it must wait for the result of the one that it concerns. */
  void runAfterNamedRequest(OpenRequest open, Runnable action) {
    runAfterResult(unfinishedRequests.get(open.order().key()), action);
  }

  /** Answers {@code tracked} with the result of its shard, unless a report will. */
  void finishRequest(TrackedRequest tracked, Reason reason, long orderId) {
    // The lookup of the order behind a failed request needs the result of that request.
    boolean needsPredecessor = reason.getStatus() == ResultStatus.REJECTED;
    runAfterResult(
        needsPredecessor ? tracked.predecessor : null,
        () -> {
          answers.finishRequest(tracked.open, reason);
          recordResult(tracked, reason == Reason.NONE ? orderId : OrderIds.NONE);
        });
  }

  private static void runAfterResult(@Nullable TrackedRequest named, Runnable action) {
    if (named == null || named.state != TrackedRequest.State.PENDING) {
      action.run();
    } else {
      named.resultActions.add(action);
    }
  }

  private void recordResult(TrackedRequest tracked, long orderId) {
    if (orderId == OrderIds.NONE) {
      tracked.state = TrackedRequest.State.FAILED;
    } else {
      tracked.state = TrackedRequest.State.ACCEPTED;
      tracked.acceptance = new Acceptance(relay, lookup, tracked.open, orderId, loop.getTimeNs());
    }
    tracked.predecessor = null;
    unfinishedRequests.remove(tracked.key, tracked);
    TrackedRequest firstAttempt = tracked.findFirstAttempt();
    // Bounds the length of the chain.
    tracked.earlierAttempt = firstAttempt == tracked ? null : firstAttempt;
    if (tracked.state == TrackedRequest.State.FAILED
        && unreportedRequests.get(tracked.key) == tracked) {
      removeUnreported(tracked.key);
      if (firstAttempt != tracked) {
        putUnreported(firstAttempt);
      }
    }
    // Deferred, because a chain of requests that name each other could overflow the stack.
    tracked.resultActions.forEach(loop::defer);
    tracked.resultActions.clear();
  }

  private void putUnreported(TrackedRequest tracked) {
    removeUnreported(tracked.key);
    unreportedRequests.put(tracked.key, tracked);
    unreportedWeight += tracked.open.request().getWeight();
  }

  private void removeUnreported(RequestKey key) {
    TrackedRequest removed = unreportedRequests.remove(key);
    unreportedWeight -= removed == null ? 0 : removed.open.request().getWeight();
  }
}
