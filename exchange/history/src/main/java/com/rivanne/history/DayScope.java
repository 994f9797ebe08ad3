package com.rivanne.history;

import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.RequestTerms;
import com.rivanne.protocol.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Selects the use of a client order ID that concerns a request. That is the latest one with the
 * request's transact time, or else the earliest one from the request's day on. Unless the day is
 * named, the latest earlier use follows, and a cancel that used the ID up yields to it.
 *
 * @param named whether the days before {@code requestDay} are left out
 * @param transactTimeUs {@link Timestamps#NONE} if it cannot change the selection
 * @param retry if not null, the uses that it may repeat are not left out, and the latest follows
 */
record DayScope(int requestDay, boolean named, long transactTimeUs, @Nullable RebuiltRetry retry) {
  /** A request that may be a retry with a new transact time. */
  record RebuiltRetry(long termsHash, long sessionKey) {
    RebuiltRetry(OrderRequest request) {
      this(
          RequestTerms.hashRebuiltTerms(request),
          request.getExtensionValue(ExtensionField.SESSION_KEY));
    }

    /** The confirmations of a session decide about its own requests, and about no others. */
    boolean mayRepeat(FirstUse use) {
      OrderRequest original = use.getRequest();
      return (sessionKey == 0
              || sessionKey != original.getExtensionValue(ExtensionField.SESSION_KEY))
          && (use.isUsedUp() || RequestTerms.hashRebuiltTerms(original) == termsHash);
    }
  }

  DayScope(int requestDay, boolean named) {
    this(requestDay, named, Timestamps.NONE, null);
  }

  /** Returns whether {@code use}, which is in a block of this scope, can be selected. */
  boolean includesUse(FirstUse use) {
    return retry == null || use.getDay() >= requestDay || retry.mayRepeat(use);
  }

  /** Returns whether no use before {@code use} can be selected. */
  boolean endsSearch(FirstUse use) {
    return hasSameTime(use)
        || (use.getSendDay() <= requestDay && (named || (!hasTime() && !use.isUsedUp())));
  }

  /** Returns whether {@code use} is selected, whatever other uses there are. */
  boolean isDecidedBy(FirstUse use) {
    return !hasTime() && endsSearch(use) && requestDay <= use.getDay();
  }

  /** Returns whether {@code earlier} is selected rather than {@code later}. */
  boolean prefersUse(FirstUse earlier, FirstUse later) {
    return hasSameTime(earlier)
        || earlier.getDay() >= requestDay
        || (!named && later.isUsedUp() && !earlier.isUsedUp());
  }

  private boolean hasTime() {
    return transactTimeUs != Timestamps.NONE;
  }

  private boolean hasSameTime(FirstUse use) {
    return hasTime() && use.getRequest().getTransactTimeUs() == transactTimeUs;
  }
}
