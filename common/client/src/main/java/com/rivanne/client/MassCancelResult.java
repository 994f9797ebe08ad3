package com.rivanne.client;

import com.rivanne.protocol.Reason;

/**
 * The outcome of a {@link MassCancel}. It is accepted once every shard has executed it, and unknown
 * if only some may have.
 *
 * @param cancelledOrderCount the total of the shards that accepted it, now or in an earlier attempt
 * @param tradingDay the earliest of the shards' days, each as in {@link Result#tradingDay}
 */
public record MassCancelResult(
    MassCancel request, Reason reason, long cancelledOrderCount, int tradingDay)
    implements RequestOutcome {
  /** Creates a result without a day. */
  public MassCancelResult(MassCancel request, Reason reason, long cancelledOrderCount) {
    this(request, reason, cancelledOrderCount, 0);
  }

  /** Combines the results of different shards. */
  public MassCancelResult mergeWith(MassCancelResult other) {
    Reason worst = getSeverity(reason) >= getSeverity(other.reason) ? reason : other.reason;
    boolean mayHaveExecuted = mayHaveExecuted() || other.mayHaveExecuted();
    return new MassCancelResult(
        request,
        mayHaveExecuted ? toPartialReason(worst) : worst,
        cancelledOrderCount + other.cancelledOrderCount,
        Math.min(tradingDay, other.tradingDay));
  }

  /** Replaces a rejection or refusal, which would claim that the request did nothing. */
  private static Reason toPartialReason(Reason reason) {
    return switch (reason.getStatus()) {
      case REJECTED -> Reason.PARTIALLY_EXECUTED;
      case BUSY, UNAVAILABLE -> Reason.TIMEOUT;
      case ACCEPTED, UNKNOWN -> reason;
    };
  }

  private boolean mayHaveExecuted() {
    return isAccepted() || cancelledOrderCount > 0 || reason.isUndecidable();
  }

  /** Rises from accepted through rejected, undecidable and refused to timed out. */
  private static int getSeverity(Reason reason) {
    int group = reason.getStatus().isFinal() ? 0 : reason.isUndecidable() ? 1 : 2;
    return (group << Byte.SIZE) + reason.getCode();
  }
}
