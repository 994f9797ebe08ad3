package com.rivanne.fix.session;

import com.rivanne.fix.message.Fields;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.MsgType;
import quickfix.field.TestReqID;

/**
 * Discards the input that follows garbled bytes, because it may be text within a field of the
 * garbled message. The answer to a TestRequest with a random ID cannot be, and ends that. Its
 * MsgSeqNum shows the gap, so that the discarded messages are resent. Owned by the event loop.
 */
public final class InputQuarantine {
  private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final FixEngine engine;
  private @Nullable String testRequestId;
  private long sentAtNs;

  public InputQuarantine(EventLoop loop, FixEngine engine) {
    this.loop = loop;
    this.engine = engine;
  }

  public void startQuarantine() {
    if (testRequestId == null) {
      testRequestId = Long.toHexString(loop.getRandom().nextLong());
      sendTestRequest(testRequestId);
    }
  }

  /** Returns whether {@code message} may be processed. */
  public boolean admitMessage(Message message) {
    if (testRequestId == null) {
      return true;
    }
    if (Fields.getText(message, TestReqID.FIELD, "").equals(testRequestId)) {
      testRequestId = null;
      return true;
    }
    // An initiator that has a gap of its own answers only after the resend.
    return Fields.getMessageType(message).equals(MsgType.RESEND_REQUEST);
  }

  /**
   * Has the engine answer an admitted ResendRequest, whose MsgSeqNum may be that of another
   * message.
   */
  public void processResendRequest(Message request) {
    if (testRequestId == null) {
      engine.processMessage(request);
    } else {
      engine.processUncountedMessage(request);
    }
  }

  /** Repeats the TestRequest, whose answer may be garbled too, or which a gap fill may replace. */
  public void onTick() {
    if (testRequestId != null && loop.getTimeNs() - sentAtNs >= RETRY_INTERVAL_NS) {
      sendTestRequest(testRequestId);
    }
  }

  private void sendTestRequest(String id) {
    sentAtNs = loop.getTimeNs();
    engine.sendTestRequest(id);
  }
}
