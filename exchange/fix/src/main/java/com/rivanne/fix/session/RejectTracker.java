package com.rivanne.fix.session;

import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.FixRequest;
import java.util.ArrayList;
import java.util.List;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.field.MsgSeqNum;
import quickfix.field.PossResend;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;

/**
 * Repeats the session layer's rejections of application messages until the initiator confirms them.
 * They are stored with the inbound MsgSeqNum that they use up. Asking for the message again instead
 * would never end if it also causes a Logout. Owned by the event loop.
 */
public final class RejectTracker {
  private static final int MAX_STORED_REJECTS = 16;

  private record SentReject(StoredReject reject, int messageSequence) {}

  private final FixEngine engine;
  private final DeliveryTracker delivery;
  private final RefusalTracker refusals;
  // Those of earlier connections, and those that a gap fill has covered.
  private final List<StoredReject> lostRejects;
  private final List<SentReject> sentRejects = new ArrayList<>();

  public RejectTracker(
      FixEngine engine,
      DeliveryTracker delivery,
      RefusalTracker refusals,
      List<StoredReject> storedRejects) {
    this.engine = engine;
    this.delivery = delivery;
    this.refusals = refusals;
    lostRejects = new ArrayList<>(storedRejects);
  }

  public void addReject(Message reject) {
    String requestType = Fields.getText(reject, RefMsgType.FIELD, "");
    int requestSequence = Integer.parseInt(Fields.getText(reject, RefSeqNum.FIELD, "0"));
    if (requestSequence < 1 || MessageUtils.isAdminMessage(requestType)) {
      return;
    }
    if (FixRequest.isCancelType(requestType)) {
      refusals.recordSessionReject(requestSequence);
    }
    if (lostRejects.size() + sentRejects.size() < MAX_STORED_REJECTS) {
      int sequence = Integer.parseInt(Fields.getText(reject.getHeader(), MsgSeqNum.FIELD, ""));
      sentRejects.add(new SentReject(StoredReject.fromMessage(reject), sequence));
    } else {
      delivery.addUnconfirmedAnswer(requestSequence);
    }
  }

  public boolean hasSentRejects() {
    return !sentRejects.isEmpty();
  }

  public List<StoredReject> listUnconfirmedRejects() {
    List<StoredReject> rejects = new ArrayList<>(lostRejects);
    sentRejects.forEach(sent -> rejects.add(sent.reject()));
    return rejects;
  }

  public void removeConfirmedRejects() {
    sentRejects.removeIf(sent -> sent.messageSequence() < delivery.getConfirmedMessageSequence());
  }

  /** QuickFIX/J answers a ResendRequest for a session-level message with a gap fill. */
  public void applyResendRequest(ResendRange range) {
    List<SentReject> coveredRejects =
        sentRejects.stream()
            .filter(sent -> sent.reject().sessionLevel())
            .filter(sent -> sent.messageSequence() >= range.firstSequence())
            .toList();
    sentRejects.removeAll(coveredRejects);
    coveredRejects.forEach(sent -> lostRejects.add(sent.reject()));
  }

  /** Call once the initiator has no gap. */
  public void sendLostRejects() {
    while (!lostRejects.isEmpty()) {
      StoredReject reject = lostRejects.getFirst();
      Message message = reject.toMessage();
      message.getHeader().setBoolean(PossResend.FIELD, true);
      sentRejects.add(new SentReject(reject, engine.sendMessage(message)));
      lostRejects.removeFirst();
    }
  }
}
