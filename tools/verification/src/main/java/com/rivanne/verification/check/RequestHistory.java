package com.rivanne.verification.check;

import com.rivanne.client.Request;
import com.rivanne.protocol.Reason;
import com.rivanne.verification.event.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** All attempts, by any client, that have the same key and the same content. */
final class RequestHistory {
  private final Request request;
  private final List<Attempt> attempts = new ArrayList<>(1);
  private Event.Answered decision = new Event.Answered(Long.MAX_VALUE, 0, Reason.TIMEOUT, 0);

  RequestHistory(Request request) {
    this.request = request;
  }

  /** Attempts must be added in send order. */
  void addAttempt(Attempt attempt) {
    attempts.add(attempt);
    Event.Answered answer = attempt.answer();
    if (answer != null && attempt.getStatus().isFinal() && answer.timeNs() < decision.timeNs()) {
      decision = answer;
    }
  }

  Request getRequest() {
    return request;
  }

  List<Attempt> getAttempts() {
    return attempts;
  }

  /** Returns the first final result, or else a timeout at the end of time. */
  Event.Answered getDecision() {
    return decision;
  }

  boolean isDecided() {
    return decision.reason().getStatus().isFinal();
  }

  boolean isAccepted() {
    return decision.reason() == Reason.NONE;
  }

  /** Returns whether the final result says that this request was the first to use its key. */
  boolean isKeyOwner() {
    return isDecided()
        && decision.reason() != Reason.DUPLICATE_CLIENT_ORDER_ID
        && decision.reason() != Reason.CANCELLED_BEFORE_ARRIVAL;
  }

  /** Returns the earliest time at which it may have had an effect, or Long.MAX_VALUE for never. */
  long getStartNs() {
    return attempts.stream()
        .filter(attempt -> !attempt.isRefused())
        .mapToLong(attempt -> attempt.sent().timeNs())
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the attempt that the shard decided, if only one can have been. */
  Optional<Attempt> findDecidedAttempt() {
    List<Attempt> candidates =
        attempts.stream()
            .filter(attempt -> !attempt.isRefused() && attempt.sent().timeNs() < decision.timeNs())
            .toList();
    return isKeyOwner() && candidates.size() == 1
        ? Optional.of(candidates.getFirst())
        : Optional.empty();
  }

  @Override
  public String toString() {
    return request + " with " + attempts.stream().map(Attempt::answer).toList();
  }
}
