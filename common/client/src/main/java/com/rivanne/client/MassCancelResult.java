package com.rivanne.client;

import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;

/**
 * The outcome of a {@link MassCancel}. It is accepted once every shard has executed it, and unknown
 * if only some may have.
 *
 * @param cancelledOrderCount the total of the shards that accepted it, now or in an earlier attempt
 * @param tradingDay the earliest of the shards' days, each as in {@link Result#tradingDay}
 */
public record MassCancelResult(
    MassCancel request, Reason reason, long cancelledOrderCount, int tradingDay) {
  /** Creates a result without a day. */
  public MassCancelResult(MassCancel request, Reason reason, long cancelledOrderCount) {
    this(request, reason, cancelledOrderCount, 0);
  }

  public ResultStatus getStatus() {
    return reason.getStatus();
  }

  public boolean isAccepted() {
    return getStatus() == ResultStatus.ACCEPTED;
  }

  /** Returns whether a retry would get the same result. */
  public boolean isFinal() {
    return getStatus().isFinal();
  }

  /** Combines the results of different shards. */
  public MassCancelResult mergeWith(MassCancelResult other) {
    // Codes rise from accepted through rejected and refused to unknown.
    Reason worst = reason.getCode() >= other.reason.getCode() ? reason : other.reason;
    // A refusal would claim that the request did nothing.
    boolean partial =
        !worst.getStatus().isFinal()
            && (isAccepted() || other.isAccepted() || cancelledOrderCount > 0);
    return new MassCancelResult(
        request,
        partial ? Reason.TIMEOUT : worst,
        cancelledOrderCount + other.cancelledOrderCount,
        Math.min(tradingDay, other.tradingDay));
  }
}
