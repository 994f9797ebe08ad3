package com.rivanne.fix.session;

import com.rivanne.fix.message.Fields;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.Text;

/**
 * Answers an initiator's Logout. The answer waits for the results of earlier requests, which a
 * reset would keep from being resent. It also waits for the confirmation of the last reports and
 * results, without which the session could neither continue once their day is archived, nor send
 * the same requests on a later day. Owned by the event loop.
 */
public final class LogoutHandler {
  // Below the 2 s for which QuickFIX engines wait for the answer to a Logout.
  private static final long RESULT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long CONFIRMATION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  // The Text of the Logout with which QuickFIX engines answer a MsgSeqNum that they have passed.
  private static final Pattern LOW_SEQUENCE_TEXT =
      Pattern.compile("MsgSeqNum too low, expecting (\\d{1,10})\\b");

  private final EventLoop loop;
  private final FixEngine engine;
  private final RecentMessages messages;
  private final DeliveryTracker delivery;
  private final ConfirmationTracker confirmations;
  private final IntSupplier oldestPendingSequence;
  private @Nullable Message logout;
  private long arrivalTimeNs;
  private int expectedSequence;
  private boolean readsHeartbeats;

  /** {@code oldestPendingSequence} returns Integer.MAX_VALUE if every request has its result. */
  public LogoutHandler(
      EventLoop loop,
      FixEngine engine,
      RecentMessages messages,
      DeliveryTracker delivery,
      ConfirmationTracker confirmations,
      IntSupplier oldestPendingSequence) {
    this.loop = loop;
    this.engine = engine;
    this.messages = messages;
    this.delivery = delivery;
    this.confirmations = confirmations;
    this.oldestPendingSequence = oldestPendingSequence;
  }

  public boolean hasPendingLogout() {
    return logout != null;
  }

  /** Returns what the Logout expects, as after a second restore of one backup, or else 0. */
  public int getExpectedSequence() {
    return expectedSequence;
  }

  public void startLogout(Message message) {
    logout = message;
    arrivalTimeNs = loop.getTimeNs();
    expectedSequence = parseExpectedSequence(message);
    readsHeartbeats = getSequence(message) == messages.getNextTargetMsgSeqNum();
    continueLogout();
  }

  /**
   * Counts {@code message}, which follows the Logout, if it is the next Heartbeat. Otherwise, it
   * and all later input stay unread.
   */
  public boolean tryCountHeartbeat(Message message) {
    int sequence = getSequence(message);
    readsHeartbeats &=
        Fields.getMessageType(message).equals(MsgType.HEARTBEAT)
            && sequence == messages.getNextTargetMsgSeqNum() + 1;
    if (readsHeartbeats && logout != null) {
      // The engine processes the Logout last, so the two exchange their numbers.
      messages.incrNextTargetMsgSeqNum();
      logout.getHeader().setInt(MsgSeqNum.FIELD, sequence);
    }
    return readsHeartbeats;
  }

  /** Sends the answer if it is due. */
  public void continueLogout() {
    Message pending = logout;
    if (pending == null) {
      return;
    }
    long elapsedNs = loop.getTimeNs() - arrivalTimeNs;
    int pendingSequence = oldestPendingSequence.getAsInt();
    if (pendingSequence != Integer.MAX_VALUE) {
      if (elapsedNs >= RESULT_TIMEOUT_NS) {
        engine.logOut(
            "unknown: requests from MsgSeqNum "
                + pendingSequence
                + " on may lack an answer; log on without a reset to receive it");
      }
    } else if (readsHeartbeats
        && (delivery.hasUnconfirmedReports()
            || confirmations.needsProbe(/* hasUnansweredRequests= */ false))
        && elapsedNs < CONFIRMATION_TIMEOUT_NS) {
      delivery.requestConfirmation();
    } else {
      logout = null;
      engine.processMessage(pending);
    }
  }

  private static int getSequence(Message message) {
    return Fields.findPositiveInt(message.getHeader(), MsgSeqNum.FIELD);
  }

  /** Returns the valid MsgSeqNum that the Text of {@code message} asks for, or 0. */
  private static int parseExpectedSequence(Message message) {
    Matcher matcher = LOW_SEQUENCE_TEXT.matcher(Fields.getText(message, Text.FIELD, ""));
    long sequence = matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    return sequence <= SessionState.MAX_SEQUENCE ? (int) sequence : 0;
  }
}
