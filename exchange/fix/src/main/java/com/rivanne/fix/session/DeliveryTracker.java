package com.rivanne.fix.session;

import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.reports.SentReport;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.PossResend;
import quickfix.field.TestReqID;

/**
 * Sends application messages, and finds out which ones the initiator has processed. FIX has no
 * acknowledgement, so the Heartbeat that answers a TestRequest confirms every earlier message. Some
 * engines answer across a gap, so a ResendRequest withdraws the confirmation of what it asks for.
 * Owned by the event loop.
 */
public final class DeliveryTracker {
  private static final long PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long PROBE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final int REPORTS_PER_PROBE = 256;
  private static final int MAX_LISTED_REPORTS = 1024;
  private static final int NO_REQUEST = Integer.MAX_VALUE;

  private static final int NO_REPORT = -1;

  /** How a ResendRequest is answered. */
  public enum ResendAction {
    /** At once. The gap fill hides no report, or only those that follow as new messages anyway. */
    RESEND,
    /** After the rewound position is saved. Its reports then follow as new messages. */
    SAVE_AND_RESEND,
    /** Not at all, because a gap fill would hide unconfirmed answers of this connection. */
    LOG_OUT
  }

  /** A TestRequest, and what its answer confirms. */
  private record Probe(
      int messageSequence,
      int reportsEndSequence,
      long[] reportSequences,
      int oldestRequestSequence) {}

  private final EventLoop loop;
  private final FixEngine engine;
  private final RecentMessages messages;
  private final ReportRelay relay;
  private final UnansweredRequests unanswered;
  private final Runnable probeListener;
  private final Deque<SentReport> unconfirmedReports = new ArrayDeque<>();
  private ResumePoints confirmedPoints;
  // What the previous connection sent after the confirmed position, or null if that is not known.
  private @Nullable List<SentReport> previousReports;
  // The relay started at the resume point with this MsgSeqNum, and sends every later report.
  private int relayStartSequence;
  // The relay's reports have MsgSeqNums from the first of these up to, and excluding, the second.
  private int reportsStartSequence;
  private int reportsEndSequence;
  private int confirmedMessageSequence;
  // The MsgSeqNum of the last report that is missing from unconfirmedReports.
  private int unlistedMessageSequence = NO_REPORT;
  // The oldest request that was answered directly since the last probe.
  private int oldestRequestSequence = NO_REQUEST;
  private int firstMissedSequence = Integer.MAX_VALUE;
  private @Nullable Probe probe;
  private long probedAtNs;

  public DeliveryTracker(
      EventLoop loop,
      FixEngine engine,
      RecentMessages messages,
      ReportRelay relay,
      SessionState state,
      UnansweredRequests unanswered,
      Runnable probeListener) {
    this.probeListener = probeListener;
    this.loop = loop;
    this.engine = engine;
    this.messages = messages;
    this.relay = relay;
    this.unanswered = unanswered;
    confirmedPoints = state.resumePoints();
    previousReports = state.unconfirmedReports();
    probedAtNs = loop.getTimeNs();
    markRelayStart();
  }

  /** Makes {@link #skipReceivedReports} skip nothing, and flag what may be a repeat. */
  public void discardPreviousReports() {
    if (previousReports != null && !previousReports.isEmpty()) {
      previousReports = null;
    }
  }

  /**
   * Confirms those reports of the previous connection for which no resend was requested.
   *
   * @param unreadCount how many session messages of the initiator may be lost. One can be a Logon
   *     whose counted refusal took the last report's number. Two can be the Reject of any report's
   *     SendingTime, and the Logout that must follow it.
   */
  public void skipReceivedReports(int unreadCount) {
    if (unreadCount > 1) {
      discardPreviousReports();
    }
    if (previousReports == null) {
      relay.skipReports(null);
      return;
    }
    List<SentReport> received =
        selectReportsBefore(previousReports, firstMissedSequence - unreadCount);
    relay.skipReports(received);
    // An engine that has failed while it processed a report asks for that one too.
    if (received.size() < previousReports.size()) {
      relay.skipReports(null);
    }
    if (!received.isEmpty()) {
      confirmedPoints =
          confirmedPoints.withPoint(
              received.getLast().messageSequence() + 1, relay.getRelayedSequences());
      markRelayStart();
    }
  }

  public void sendReport(Message message, int shard, long reportSequence) {
    int sequence = messages.getNextSenderMsgSeqNum();
    reportsEndSequence = sequence + 1;
    boolean repeated = Fields.getFlag(message.getHeader(), PossResend.FIELD);
    unconfirmedReports.add(new SentReport(sequence, shard, reportSequence, repeated));
    if (unconfirmedReports.size() > MAX_LISTED_REPORTS) {
      unlistedMessageSequence = unconfirmedReports.removeFirst().messageSequence();
    }
    engine.sendMessage(message);
    if (probe == null && unconfirmedReports.size() >= REPORTS_PER_PROBE) {
      sendProbe();
    }
  }

  /** Sends an answer that the report stream cannot repeat, but a resend of its request can. */
  public void sendAnswer(Message message, FixRequest request) {
    addUnconfirmedAnswer(Math.max(1, request.sequence()));
    unanswered.recordAnswer(request, messages.getNextSenderMsgSeqNum());
    if (request.resent()) {
      message.getHeader().setBoolean(PossResend.FIELD, true);
    }
    engine.sendMessage(message);
  }

  /** Makes the next connection ask for the request again, unless its answer is confirmed first. */
  void addUnconfirmedAnswer(int requestSequence) {
    oldestRequestSequence = Math.min(oldestRequestSequence, requestSequence);
  }

  /** Returns the outbound MsgSeqNum before which the initiator has confirmed every message. */
  int getConfirmedMessageSequence() {
    return confirmedMessageSequence;
  }

  public void sendProbe() {
    int sequence = messages.getNextSenderMsgSeqNum();
    probe =
        new Probe(
            sequence,
            reportsEndSequence,
            relay.getRelayedSequences(),
            getOldestUnconfirmedRequest());
    oldestRequestSequence = NO_REQUEST;
    probeListener.run();
    probedAtNs = loop.getTimeNs();
    engine.sendTestRequest(Integer.toString(sequence));
  }

  public void onTick(boolean needsProbe) {
    boolean unconfirmed =
        needsProbe || hasUnconfirmedReports() || oldestRequestSequence != NO_REQUEST;
    if (unconfirmed && probe == null && loop.getTimeNs() - probedAtNs >= PROBE_INTERVAL_NS) {
      sendProbe();
    } else if (probe != null && loop.getTimeNs() - probedAtNs >= PROBE_TIMEOUT_NS) {
      // A lost Heartbeat is never resent. The ID stays the same, so that a late one still counts.
      probedAtNs = loop.getTimeNs();
      engine.sendTestRequest(Integer.toString(probe.messageSequence()));
    }
  }

  private boolean isProbeAnswer(Message heartbeat) {
    String id = Fields.getText(heartbeat, TestReqID.FIELD, "");
    return probe != null && id.equals(Integer.toString(probe.messageSequence()));
  }

  /** Returns whether {@code heartbeat} answers the latest probe. */
  public boolean applyHeartbeat(Message heartbeat) {
    Probe answered = probe;
    if (answered == null || !isProbeAnswer(heartbeat)) {
      return false;
    }
    probe = null;
    confirmedMessageSequence = answered.messageSequence();
    unanswered.confirmAnswers(confirmedMessageSequence);
    confirmedPoints =
        confirmedPoints.withPoint(answered.reportsEndSequence(), answered.reportSequences());
    unconfirmedReports.removeIf(report -> report.messageSequence() < answered.messageSequence());
    return true;
  }

  /** Notes the first MsgSeqNum that the initiator lacks according to its Logon. */
  public void applyNextExpectedSequence(int sequence) {
    firstMissedSequence = sequence;
  }

  /** Returns whether the initiator has shown which earlier messages it lacks, if any. */
  boolean knowsMissedMessages() {
    return firstMissedSequence != Integer.MAX_VALUE || confirmedMessageSequence > 0;
  }

  public int getFirstMissedSequence() {
    return firstMissedSequence;
  }

  /** Withdraws the confirmation of {@code range}. Send a new probe before any further input. */
  public ResendAction applyResendRequest(ResendRange range) {
    int firstSequence = range.firstSequence();
    firstMissedSequence = Math.min(firstMissedSequence, firstSequence);
    if (firstSequence < confirmedPoints.getMessageSequence()) {
      withdrawDelivery(firstSequence);
    }
    if (messages.hasEvictedFrom(Math.max(firstSequence, confirmedMessageSequence))) {
      return ResendAction.LOG_OUT;
    }
    if (!wouldHideReports(range)) {
      return ResendAction.RESEND;
    }
    rewindReports();
    return ResendAction.SAVE_AND_RESEND;
  }

  /** Makes the next connection repeat the reports from {@code sequence} on, if this one ends. */
  public void withdrawDelivery(int sequence) {
    confirmedPoints = confirmedPoints.rewindTo(sequence);
    unlistedMessageSequence = reportsEndSequence - 1;
  }

  /**
   * Sends the unconfirmed reports again if {@code sequence} is one. An initiator that rejects a
   * flagged report has received it, and would reject every further copy.
   */
  public void repeatRejectedReport(int sequence) {
    if (unconfirmedReports.stream()
        .anyMatch(report -> report.messageSequence() == sequence && !report.repeated())) {
      rewindReports();
      sendProbe();
    }
  }

  private void rewindReports() {
    relay.rewindStream(confirmedPoints.getReportSequences());
    previousReports = null;
    unconfirmedReports.clear();
    unlistedMessageSequence = NO_REPORT;
    markRelayStart();
  }

  /** Returns the MsgSeqNum of the oldest request whose direct answer may not have arrived. */
  public int getOldestUnconfirmedRequest() {
    return Math.min(
        oldestRequestSequence, probe == null ? NO_REQUEST : probe.oldestRequestSequence());
  }

  public ResumePoints getConfirmedPoints() {
    if (!hasUnconfirmedReports()) {
      confirmedPoints = confirmedPoints.withPoint(reportsEndSequence, relay.getRelayedSequences());
    }
    return confirmedPoints;
  }

  /** Returns every report sent after the confirmed sequences, or null if they are not all known. */
  @Nullable
  public List<SentReport> listUnconfirmedReports() {
    boolean complete =
        unlistedMessageSequence < confirmedPoints.getMessageSequence() && !relay.mayRepeatReports();
    return complete ? List.copyOf(unconfirmedReports) : null;
  }

  private static List<SentReport> selectReportsBefore(List<SentReport> reports, int sequence) {
    return reports.stream().filter(report -> report.messageSequence() < sequence).toList();
  }

  /** Sends a probe unless one is unanswered. */
  void requestConfirmation() {
    if (probe == null) {
      sendProbe();
    }
  }

  boolean hasUnconfirmedReports() {
    return reportsEndSequence > confirmedPoints.getMessageSequence();
  }

  private void markRelayStart() {
    relayStartSequence = confirmedPoints.getMessageSequence();
    reportsStartSequence = messages.getNextSenderMsgSeqNum();
    reportsEndSequence = relayStartSequence;
  }

  /** Returns whether {@code range} may hold a report that is neither buffered nor relayed later. */
  private boolean wouldHideReports(ResendRange range) {
    int firstRelayed = Math.max(range.firstSequence(), reportsStartSequence);
    return range.firstSequence() < relayStartSequence
        || (firstRelayed <= range.lastSequence()
            && firstRelayed < reportsEndSequence
            && messages.hasEvictedFrom(firstRelayed));
  }
}
