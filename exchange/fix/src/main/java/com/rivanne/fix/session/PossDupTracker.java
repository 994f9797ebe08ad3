package com.rivanne.fix.session;

import com.rivanne.fix.message.Fields;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.MsgType;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.SendingTime;
import quickfix.field.TransactTime;

/**
 * Finds the messages with PossDupFlag that are not part of a resend that the gateway has asked for.
 * A message is part of one if a higher MsgSeqNum has arrived before it. The resend for a gap before
 * the Logon also includes what the engine stored after its Logon, so it lasts until the first
 * message without the flag, or the first request that the engine cannot have had in its store.
 * Owned by the event loop.
 */
public final class PossDupTracker {
  // The GapBudget bounds these, because only those beyond a gap remain.
  private final NavigableSet<Integer> unsolicitedSequences = new TreeSet<>();
  private int highestSequence;
  private boolean logonResendPending;
  // The latest SendingTime while logonResendPending, by the initiator's clock.
  private long maxSendTimeUs = Long.MIN_VALUE;

  public PossDupTracker(int logonSequence, boolean logonFollowsGap) {
    highestSequence = logonSequence;
    logonResendPending = logonFollowsGap;
  }

  /** Call when a message arrives, and before the engine processes or queues it. */
  public void addMessage(Message message, int sequence, int expectedSequence) {
    boolean possDup = Fields.getFlag(message.getHeader(), PossDupFlag.FIELD);
    while (!unsolicitedSequences.isEmpty() && unsolicitedSequences.first() < expectedSequence) {
      unsolicitedSequences.removeFirst();
    }
    if (sequence > highestSequence) {
      highestSequence = sequence;
      // Some engines send a gap fill without the flag.
      boolean resent = possDup || Fields.getMessageType(message).equals(MsgType.SEQUENCE_RESET);
      logonResendPending = logonResendPending && resent && !isCreatedAfterResend(message);
      if (possDup && !(logonResendPending && sequence == expectedSequence)) {
        unsolicitedSequences.add(sequence);
      }
    }
    if (logonResendPending) {
      recordSendTime(message);
    }
  }

  public boolean isUnsolicited(int sequence) {
    return unsolicitedSequences.contains(sequence);
  }

  /** Returns whether {@code message} is a request that is newer than each earlier SendingTime. */
  private boolean isCreatedAfterResend(Message message) {
    try {
      return maxSendTimeUs != Long.MIN_VALUE
          && message.isSetField(TransactTime.FIELD)
          && readCreationTimeUs(message) > maxSendTimeUs;
    } catch (FieldNotFound | FieldException _) {
      // The engine rejects the message.
      return false;
    }
  }

  private static long readCreationTimeUs(Message request) throws FieldNotFound {
    long timeUs = Fields.getTimeUs(request, TransactTime.FIELD);
    return request.getHeader().isSetField(OrigSendingTime.FIELD)
        ? Math.min(timeUs, Fields.getTimeUs(request.getHeader(), OrigSendingTime.FIELD))
        : timeUs;
  }

  private void recordSendTime(Message message) {
    try {
      // A timestamp is rounded down to milliseconds, or to seconds.
      boolean hasFraction = message.getHeader().getString(SendingTime.FIELD).contains(".");
      long resolutionUs = (hasFraction ? TimeUnit.MILLISECONDS : TimeUnit.SECONDS).toMicros(1);
      long sendTimeUs = Fields.getTimeUs(message.getHeader(), SendingTime.FIELD) + resolutionUs;
      maxSendTimeUs = Math.max(maxSendTimeUs, sendTimeUs);
    } catch (FieldNotFound | FieldException _) {
      // The engine rejects the message.
    }
  }
}
