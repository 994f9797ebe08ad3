package com.rivanne.client;

import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one session's requests for one shard in order, and decides when each has its result. Owned
 * by the session's event loop. Any call to the listener may submit a request or close the session.
 *
 * <p>A request has at most one attempt in flight. Retries are go-back-N: after a refusal the sender
 * suspends, waits for the attempts in flight, backs off, and starts again at the oldest request. It
 * then sends as many attempts as got a final result while it waited, at least one, and raises that
 * limit with each final result. So wasted attempts stay proportional to progress, and a busy
 * session keeps its share of a shard whose queue is full.
 *
 * <p>A shard answers a duplicate behind a refusal, but does not decide its sequence. Its successor
 * would be refused again, at the cost of a round for each duplicate. So a window with such gaps
 * starts again with new sequences. These follow all earlier ones, and so enable no old attempt.
 *
 * <p>An unanswered attempt can reach the shard at any time, and requires only its direct
 * predecessor. So before strict order continues behind an undecided request, it moves the remaining
 * requests to sequences beyond all such attempts. No later decision can then enable one of them.
 */
final class ShardSender {
  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(50);
  // Multiplies the limit by 8 in each round trip.
  private static final int PROBING_LIMIT_INCREMENT = 7;
  // After an outage all clients log on at once, and their whole backlogs would only be refused.
  private static final int IN_FLIGHT_LIMIT_AFTER_LOGON = 8;

  private final RequestRouter router;
  private final ClientOptions options;
  private final RequestWindow window;
  // Stays empty without strictOrder.
  private final UndecidedInstruments undecided;
  private long lastDecisionNs;
  private long nextSendSequence;
  // From this sequence on, no request was adopted or has had a failed or a last attempt.
  private long steadySequence;
  // Added to a sequence of the window when it is sent.
  private long sequenceOffset;
  // Above every sequence that has had an unanswered attempt with the current offset.
  private long unansweredEndSequence;
  // Strict order has left a request undecided, and no later one has been sent since.
  private boolean skipsSequence;
  private int inFlightCount;
  private int inFlightLimit;
  private int inFlightLimitIncrement;
  private int resultCountWhileSuspended;
  private boolean suspended;
  private boolean resumeScheduled;
  private long backoffNs = MIN_BACKOFF_NS;
  // The result of a request that is abandoned while it waits to be sent.
  private Reason blockingReason = Reason.OUT_OF_ORDER;

  ShardSender(RequestRouter router, int shard, long nextSequence) {
    this.router = router;
    options = router.getOptions();
    window = new RequestWindow(nextSequence);
    undecided = new UndecidedInstruments(shard);
    lastDecisionNs = router.getLoop().getTimeNs() - options.requestTimeout().toNanos();
    nextSendSequence = nextSequence;
    inFlightLimit = router.getMaxInFlightCount();
  }

  /** Takes over the next request, whose first attempt is in flight. */
  void adoptInFlightRequest(PendingRequest pending) {
    pending.inFlight = true;
    inFlightCount++;
    window.addRequest(pending);
    nextSendSequence = window.getEndSequence();
    steadySequence = nextSendSequence;
  }

  /** Returns whether the window has no gap, and holds only first attempts that are in flight. */
  boolean isSteady() {
    return inFlightCount == window.getSpan()
        && window.getFirstSequence() >= steadySequence
        && !resumeScheduled
        && undecided.isEmpty();
  }

  RequestWindow getWindow() {
    return window;
  }

  boolean hasAttemptInFlight() {
    return inFlightCount > 0;
  }

  /** Returns whether the next request would be sent at once, if the session is connected. */
  boolean isWritable() {
    return !suspended
        && nextSendSequence == window.getEndSequence()
        && inFlightCount < inFlightLimit
        && window.getSpan() < options.maxPendingPerShard();
  }

  boolean hasSpaceFor(OrderRequest request) {
    return window.getSpan() < Limits.getQueueCapacity(options.maxPendingPerShard(), request);
  }

  /** Returns the result of a request that strict order forbids, or null if it may be sent. */
  @Nullable Reason refuseIfBlocked(OrderRequest request) {
    long sequence = window.getEndSequence();
    if (!undecided.blocksRequest(request, sequence)) {
      return null;
    }
    Reason reason = undecided.selectReason(request, sequence, blockingReason);
    undecided.addRequest(request, sequence, reason);
    return reason;
  }

  /** Blocks the later requests for the instruments of {@code request}, which was not sent. */
  void blockInstruments(OrderRequest request) {
    undecided.addRequest(request, window.getEndSequence(), Reason.OUT_OF_ORDER);
  }

  void submitRequest(PendingRequest pending) {
    window.addRequest(pending);
    if (suspended && !options.retryRefusals()) {
      // The request that waits for credit gets a last attempt, ahead of its successor.
      restartSending(router.getMaxInFlightCount());
    }
    sendWaitingRequests();
  }

  /** Handles the gateway's answer to an attempt. */
  void onAnswer(long sentSequence, Reason reason, long orderId, int recordedDay) {
    long sequence = sentSequence - sequenceOffset;
    PendingRequest pending = window.findRequest(sequence);
    if (pending == null || !pending.inFlight) {
      return;
    }
    endAttempt(pending, reason);
    if (reason.endsRetries()) {
      if (options.strictOrder()) {
        lastDecisionNs = router.getLoop().getTimeNs();
        router.setLastDecisionNs(lastDecisionNs);
      }
      backoffNs = MIN_BACKOFF_NS;
      inFlightLimit =
          Math.min(inFlightLimit + inFlightLimitIncrement, router.getMaxInFlightCount());
      if (suspended) {
        resultCountWhileSuspended++;
      }
      completeRequest(sequence, reason, orderId, recordedDay);
    } else if (isRetryable(pending, reason) || waitsForCredit(pending, sequence, reason)) {
      suspended = true;
      if (reason != Reason.OUT_OF_ORDER && reason.getStatus() != ResultStatus.UNKNOWN) {
        blockingReason = reason;
      }
      router.reportRetry(pending, reason);
    } else {
      completeRequest(sequence, reason, OrderIds.NONE, 0);
    }
    sendWaitingRequests();
  }

  /** Ends the attempts in flight, whose answers are lost. */
  void onDisconnect() {
    for (long sequence = window.getFirstSequence(); inFlightCount > 0; sequence++) {
      PendingRequest pending = window.findRequest(sequence);
      if (pending != null && pending.inFlight) {
        endAttempt(pending, Reason.TIMEOUT);
        router.reportRetry(pending, Reason.TIMEOUT);
      }
    }
  }

  /** Starts to send the pending requests on the new connection. */
  void onLogon() {
    restartSending(IN_FLIGHT_LIMIT_AFTER_LOGON);
  }

  /**
   * Gives expired requests their last attempt, and abandons those that cannot get an answer in
   * time. Deadlines rise with the sequence, so the expired requests are a prefix of the window.
   */
  void checkTimeouts(long nowNs) {
    boolean predecessorMayRetry = false;
    for (long sequence = window.getFirstSequence();
        sequence < window.getEndSequence();
        sequence++) {
      PendingRequest pending = window.findRequest(sequence);
      if (pending == null) {
        continue;
      }
      long overdueNs = nowNs - getDeadlineNs(pending);
      if (overdueNs < 0) {
        break;
      }
      boolean isExpired = overdueNs >= options.lastAttemptTimeout().toNanos();
      if (!router.canSendRequests()) {
        if (!isExpired && router.isSwitching()) {
          break;
        }
        abandonRequest(sequence, Reason.NO_GATEWAY);
      } else if (isExpired) {
        abandonRequest(sequence, blockingReason);
      } else if (pending.inFlight) {
        predecessorMayRetry |= !pending.lastAttempt || options.strictOrder();
      } else if (undecided.blocksRequest(pending.request, sequence)) {
        abandonRequest(sequence, undecided.selectReason(pending.request, sequence, blockingReason));
      } else if (!predecessorMayRetry && !mustAwaitAnswers()) {
        // No predecessor will be retried, so this request need not depend on their success.
        pending.lastAttempt = true;
        predecessorMayRetry = options.strictOrder();
        steadySequence = window.getEndSequence();
        sendAttempt(pending, sequence);
      }
    }
    sendWaitingRequests();
  }

  /** Gives every pending request its non-final result. */
  void abandonRequests() {
    while (window.getSpan() > 0) {
      abandonRequest(window.getFirstSequence(), Reason.NO_GATEWAY);
    }
  }

  /** Gives the pending requests for {@code instrumentIds} their non-final results. */
  void abandonInstruments(BitSet instrumentIds) {
    long endSequence = window.getEndSequence();
    for (long sequence = window.getFirstSequence(); sequence < endSequence; sequence++) {
      PendingRequest pending = window.findRequest(sequence);
      if (pending != null && instrumentIds.get(pending.request.getInstrumentId())) {
        abandonRequest(sequence, Reason.NO_GATEWAY);
      }
    }
  }

  /** In strict order, the timeout starts again with each decision that the request waits for. */
  private long getDeadlineNs(PendingRequest pending) {
    if (!options.strictOrder()) {
      return pending.deadlineNs;
    }
    // All shards share a firm's rate limit.
    long startNs =
        blockingReason == Reason.RATE_LIMITED ? router.getLastDecisionNs() : lastDecisionNs;
    return pending.deadlineNs
        + Math.max(0, startNs + options.requestTimeout().toNanos() - pending.deadlineNs);
  }

  private boolean isRetryable(PendingRequest pending, Reason reason) {
    // OUT_OF_ORDER says nothing about the request itself, which is still due a last attempt.
    return options.retryRefusals()
        && !pending.lastAttempt
        && (reason == Reason.OUT_OF_ORDER
            || router.getLoop().getTimeNs() - getDeadlineNs(pending) < 0);
  }

  /**
   * Even without {@code retryRefusals}, the shard's latest request is repeated until the next count
   * has reserved its credit or denied it. That delays and reorders no other request.
   */
  private boolean waitsForCredit(PendingRequest pending, long sequence, Reason reason) {
    return reason == Reason.CREDIT_PENDING
        && sequence == window.getEndSequence() - 1
        && !pending.lastAttempt
        && router.getLoop().getTimeNs() - pending.deadlineNs < 0;
  }

  private void sendWaitingRequests() {
    if (suspended) {
      scheduleResume();
      return;
    }
    while (nextSendSequence < window.getEndSequence()
        && inFlightCount < inFlightLimit
        && !mustAwaitAnswers()
        && router.canSendRequests()) {
      long sequence = nextSendSequence++;
      PendingRequest pending = window.findRequest(sequence);
      if (pending == null || pending.inFlight) {
        continue;
      }
      if (undecided.blocksRequest(pending.request, sequence)) {
        abandonRequest(sequence, undecided.selectReason(pending.request, sequence, blockingReason));
      } else {
        sendAttempt(pending, sequence);
      }
    }
  }

  private void scheduleResume() {
    if (inFlightCount == 0 && !resumeScheduled) {
      resumeScheduled = true;
      router.getLoop().schedule(backoffNs, this::resumeSending);
      backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
    }
  }

  private void resumeSending() {
    resumeScheduled = false;
    if (suspended && inFlightCount == 0) {
      restartSending(Math.max(1, resultCountWhileSuspended));
    }
  }

  private void restartSending(int newInFlightLimit) {
    suspended = false;
    resultCountWhileSuspended = 0;
    inFlightLimit = Math.min(newInFlightLimit, router.getMaxInFlightCount());
    // A higher limit is near the one at which the shard refused, so it only doubles.
    inFlightLimitIncrement =
        inFlightLimit <= IN_FLIGHT_LIMIT_AFTER_LOGON ? PROBING_LIMIT_INCREMENT : 1;
    if (options.retryRefusals() && inFlightCount == 0 && window.hasGap() && undecided.isEmpty()) {
      window.renumberRequests();
      steadySequence = window.getEndSequence();
    }
    nextSendSequence = window.getFirstSequence();
    sendWaitingRequests();
  }

  /** Returns whether an attempt in flight may still stay unanswered behind a skipped sequence. */
  private boolean mustAwaitAnswers() {
    return skipsSequence && inFlightCount > 0;
  }

  private void sendAttempt(PendingRequest pending, long sequence) {
    if (skipsSequence && unansweredEndSequence > window.getFirstSequence()) {
      sequenceOffset += window.getSpan();
      unansweredEndSequence = 0;
    }
    skipsSequence = false;
    pending.inFlight = true;
    inFlightCount++;
    boolean requiresPredecessor =
        options.retryRefusals() && !pending.lastAttempt && sequence > window.getFirstSequence();
    router.writeRequest(
        pending.request,
        pending.request.getTradingDay(),
        sequence + sequenceOffset,
        requiresPredecessor);
  }

  private void endAttempt(PendingRequest pending, Reason reason) {
    pending.inFlight = false;
    pending.possiblyApplied |= reason.getStatus() == ResultStatus.UNKNOWN;
    inFlightCount--;
    if (!reason.endsRetries()) {
      if (pending.possiblyApplied) {
        unansweredEndSequence = window.getEndSequence();
      }
      steadySequence = window.getEndSequence();
    }
  }

  private void abandonRequest(long sequence, Reason reason) {
    PendingRequest pending = window.findRequest(sequence);
    if (pending != null && pending.inFlight) {
      endAttempt(pending, Reason.TIMEOUT);
    }
    // The reason may be that of a predecessor, which says nothing about an unanswered attempt.
    boolean unknown = pending != null && pending.possiblyApplied;
    completeRequest(sequence, unknown ? Reason.TIMEOUT : reason, OrderIds.NONE, 0);
  }

  private void completeRequest(long sequence, Reason reason, long orderId, int recordedDay) {
    PendingRequest pending = window.removeRequest(sequence);
    boolean unknown = pending.possiblyApplied && !reason.endsRetries();
    if (options.strictOrder() && (unknown || !reason.getStatus().isFinal())) {
      undecided.addRequest(pending.request, sequence, reason);
      skipsSequence = true;
    }
    router.deliverResult(pending, unknown ? Reason.TIMEOUT : reason, orderId, recordedDay);
  }
}
