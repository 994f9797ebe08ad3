package com.rivanne.fix;

import com.rivanne.fix.DirectAnswers.OpenRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A valid order, cancel or replace whose ExecutionReport has not been sent. Loop-owned. */
final class UnreportedRequest {
  final RequestKey key;
  final List<Runnable> resultActions = new ArrayList<>(0);
  OpenRequest open;
  // The unfinished request whose ClOrdID this one named when it arrived.
  @Nullable UnreportedRequest predecessor;
  // An earlier request under the same ClOrdID that was unreported when this one arrived.
  @Nullable UnreportedRequest earlierAttempt;
  UnaryOperator<OrderSubmitter.ResultCallback> resultMask = UnaryOperator.identity();
  boolean finished;
  @Nullable Acceptance acceptance;

  UnreportedRequest(OpenRequest open) {
    this.open = open;
    key = open.getOwnKey();
  }

  boolean hasFailed() {
    return finished && acceptance == null;
  }

  /**
   * Returns the request that a report under this ClOrdID belongs to: the earliest attempt that has
   * not failed, or else this one.
   */
  UnreportedRequest findFirstAttempt() {
    UnreportedRequest firstAttempt = this;
    for (var attempt = earlierAttempt; attempt != null; attempt = attempt.earlierAttempt) {
      if (!attempt.hasFailed()) {
        firstAttempt = attempt;
      }
    }
    return firstAttempt;
  }
}
