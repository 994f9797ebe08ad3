package com.rivanne.fix.orders;

import com.rivanne.fix.message.RequestKey;
import com.rivanne.fix.orders.DirectAnswers.OpenRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A valid order, cancel or replace whose ExecutionReport has not been sent. Loop-owned. */
final class TrackedRequest {
  enum State {
    /** Its shard's result is not known yet. Queries that concern its ClOrdID wait. */
    PENDING,
    /** It waits for its report, or for the proof that it is a duplicate, which has none. */
    ACCEPTED,
    /** It was rejected or refused, or its result is unknown. No report belongs to it. */
    FAILED
  }

  final RequestKey key;
  final List<Runnable> resultActions = new ArrayList<>(0);
  OpenRequest open;
  // The unfinished request whose ClOrdID this one named when it arrived.
  @Nullable TrackedRequest predecessor;
  // An earlier request under the same ClOrdID that was unreported when this one arrived.
  @Nullable TrackedRequest earlierAttempt;
  State state = State.PENDING;
  // Set in the state ACCEPTED.
  @Nullable Acceptance acceptance;

  TrackedRequest(OpenRequest open) {
    this.open = open;
    key = open.getOwnKey();
  }

  /**
   * Returns the request that a report under this ClOrdID belongs to: the earliest attempt that has
   * not failed, or else this one.
   */
  TrackedRequest findFirstAttempt() {
    TrackedRequest firstAttempt = this;
    for (var attempt = earlierAttempt; attempt != null; attempt = attempt.earlierAttempt) {
      if (attempt.state != State.FAILED) {
        firstAttempt = attempt;
      }
    }
    return firstAttempt;
  }
}
