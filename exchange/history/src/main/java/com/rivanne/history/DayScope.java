package com.rivanne.history;

import com.rivanne.protocol.Action;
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
 * @param termsHash unless {@link #ANY_TERMS}, a use with other terms yields to an earlier one with
 *     these
 * @param retry if not null, the uses that it may repeat are not left out, and the latest follows
 */
record DayScope(
    int requestDay,
    boolean named,
    long transactTimeUs,
    long termsHash,
    @Nullable RebuiltRetry retry) {
  static final long ANY_TERMS = 0;

  /** A request that may be a retry with a new transact time. */
  record RebuiltRetry(
      long termsHash, long sessionKey, long skippedSequence, long confirmedSequence) {
    RebuiltRetry(OrderRequest request) {
      this(
          RequestTerms.hashRebuiltTerms(request),
          request.getExtensionValue(ExtensionField.SESSION_KEY),
          request.getExtensionValue(ExtensionField.SKIPPED_SEQUENCE),
          request.getExtensionValue(ExtensionField.CONFIRMED_SEQUENCE));
    }

    boolean mayRepeat(FirstUse use) {
      return !isDecidedByConfirmations(use)
          && (use.isUsedUp() || RequestTerms.hashRebuiltTerms(use.getRequest()) == termsHash);
    }

    /**
     * A session's request numbers confirm its own requests. Cluster version 5 logged no session, so
     * the reports confirm its timed requests. A mass cancel and the cancel of an unknown ID have no
     * report. They count as confirmed, or they would block their IDs until the archiving.
     */
    private boolean isDecidedByConfirmations(FirstUse use) {
      long useKey = use.getRequest().getExtensionValue(ExtensionField.SESSION_KEY);
      return useKey == 0
          ? use.getRequest().getTransactTimeUs() != Timestamps.NONE
              && (use.getRequest().getAction() == Action.MASS_CANCEL
                  || use.isUsedUpByCancel()
                  || use.hasReportBetween(skippedSequence, confirmedSequence))
          : useKey == sessionKey;
    }
  }

  DayScope(int requestDay, boolean named) {
    this(requestDay, named, Timestamps.NONE, ANY_TERMS, null);
  }

  /** Returns whether {@code use}, which is in a block of this scope, can be selected. */
  boolean includesUse(FirstUse use) {
    return retry == null || use.getDay() >= requestDay || retry.mayRepeat(use);
  }

  /** Returns whether no use before {@code use} can be selected. */
  boolean endsSearch(FirstUse use) {
    return hasSameTime(use)
        || (use.getSendDay() <= requestDay && (named || (!hasTime() && hasTerms(use))));
  }

  /** Returns whether {@code use} is selected, whatever other uses there are. */
  boolean isDecidedBy(FirstUse use) {
    return !hasTime() && endsSearch(use) && requestDay <= use.getDay();
  }

  /** Returns whether {@code earlier} is selected rather than {@code later}. */
  boolean prefersUse(FirstUse earlier, FirstUse later) {
    return hasSameTime(earlier)
        || earlier.getDay() >= requestDay
        || (!named && later.isUsedUp() && !earlier.isUsedUp())
        || (hasTerms(earlier) && !hasTerms(later) && termsHash != ANY_TERMS);
  }

  private boolean hasTerms(FirstUse use) {
    return !use.isUsedUp()
        && (termsHash == ANY_TERMS || RequestTerms.hashTerms(use.getRequest()) == termsHash);
  }

  private boolean hasTime() {
    return transactTimeUs != Timestamps.NONE;
  }

  private boolean hasSameTime(FirstUse use) {
    return hasTime() && use.getRequest().getTransactTimeUs() == transactTimeUs;
  }
}
