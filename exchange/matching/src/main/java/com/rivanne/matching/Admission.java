package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;

/** Decides whether a logged request is a repeat, is refused, or reaches the matching engine. */
sealed interface Admission permits RequestAdmission, LegacyRequestAdmission {
  /** Call before the first request of a batch, and again whenever that batch is resumed. */
  void startBatch(int flags);

  /** Call after {@link #startBatch} and the seal that the batch requires. */
  default void startRequests() {}

  /** Gives {@code record} one result, or returns false if the call must be repeated. */
  boolean applyRequest(RequestRecord record, ResultListener results);
}
