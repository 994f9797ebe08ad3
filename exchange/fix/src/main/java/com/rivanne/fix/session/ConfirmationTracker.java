package com.rivanne.fix.session;

import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.transport.EventLoop;

/**
 * Advances a connection's {@link ConfirmedRequests} with the probes of the {@link DeliveryTracker}.
 * A shard takes a request with a new TransactTime for the retry of a closed day's request until
 * that one is confirmed. Owned by the event loop.
 */
public final class ConfirmationTracker {
  private static final int NO_PROBE = -1;

  private final EventLoop loop;
  private final ReportRelay relay;
  private final DeliveryTracker delivery;
  // What the initiator had confirmed when it sent its latest request.
  private ConfirmedRequests confirmed;
  // What it had confirmed when it sent the Heartbeat with heartbeatSequence.
  private ConfirmedRequests latest;
  private int heartbeatSequence;
  private int latestSequence;
  // Above the MsgSeqNum of the latest request for a shard's log, or 0 without one.
  private int requestEndSequence;
  // The requests before this MsgSeqNum were answered before the pending probe.
  private int probedEndSequence = NO_PROBE;
  private int confirmedEndSequence;

  public ConfirmationTracker(
      EventLoop loop, ReportRelay relay, DeliveryTracker delivery, ConfirmedRequests initial) {
    this.delivery = delivery;
    this.loop = loop;
    this.relay = relay;
    confirmed = initial;
    latest = initial;
  }

  /** Call for each application message, in the order of {@code sequence}. */
  public void addRequest(int sequence) {
    latestSequence = sequence;
    // A Heartbeat can overtake the requests in a gap.
    if (sequence > heartbeatSequence) {
      confirmed = latest;
    }
  }

  /** Gives {@code request}, which is of the latest message, its number and the confirmations. */
  public void stampRequest(OrderRequest request, int shard) {
    requestEndSequence = latestSequence + 1;
    confirmed.stampRequest(request, shard, latestSequence);
    long confirmedSequence = delivery.getConfirmedPoints().getReportSequences()[shard];
    confirmed.reportRanges().stampRequest(request, shard, confirmedSequence);
  }

  /**
   * Call for the last result of each stamped request. A shard records its refusal of a possible
   * retry. If it has not seen the retry, the original must stay unconfirmed for the next one.
   *
   * @param mayCrossClose whether the request may have been sent before the latest close
   */
  public void onResult(int shard, Reason reason, boolean mayCrossClose) {
    if (reason.endsRetries()) {
      confirmed = confirmed.withShard(shard);
      latest = latest.withShard(shard);
    } else if (confirmed.awaitsEarlierReports() || mayCrossClose) {
      onUnknownResult();
    }
  }

  /** {@code oldestUnansweredSequence} is Integer.MAX_VALUE if every request has been answered. */
  public void onProbe(int oldestUnansweredSequence) {
    probedEndSequence =
        latest.awaitsEarlierReports() && !relay.hasRecovered()
            ? NO_PROBE
            : Math.min(requestEndSequence, oldestUnansweredSequence);
  }

  /** Call for the Heartbeat that answers the latest probe. */
  public void onProbeAnswer(int sequence) {
    if (probedEndSequence != NO_PROBE) {
      latest = latest.confirmBefore(probedEndSequence);
      confirmedEndSequence = probedEndSequence;
      heartbeatSequence = sequence;
    }
  }

  /** Withdraws what no request has carried yet, because some engines answer across a gap. */
  public void onResendRequest() {
    if (!latest.equals(confirmed)) {
      latest = confirmed;
      confirmedEndSequence = 0;
    }
  }

  /** Call before an answer that leaves it open whether its request has executed. */
  public void onUnknownResult() {
    confirmed = confirmed.startRange(loop.getRandom());
    latest = confirmed;
    probedEndSequence = NO_PROBE;
  }

  /** Returns whether a probe would confirm more, although no further answer may cause one. */
  public boolean needsProbe(boolean hasUnansweredRequests) {
    return latest.awaitsEarlierReports()
        ? relay.hasRecovered()
        : !hasUnansweredRequests && confirmedEndSequence < requestEndSequence;
  }

  /** Returns the state to save while the connection can still send requests. */
  public ConfirmedRequests captureProgress() {
    return latest;
  }

  /**
   * Returns the state to save at the end of the connection.
   *
   * @param lacksDirectAnswers whether a request has no result, or an unconfirmed one that is no
   *     report
   */
  public ConfirmedRequests captureFinalState(boolean lacksDirectAnswers) {
    if (confirmedEndSequence >= requestEndSequence && !latest.awaitsEarlierReports()) {
      return latest.confirmConnection();
    }
    return lacksDirectAnswers ? latest : latest.awaitReports();
  }
}
