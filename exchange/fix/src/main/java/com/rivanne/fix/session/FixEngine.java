package com.rivanne.fix.session;

import com.rivanne.fix.message.DateCache;
import com.rivanne.fix.message.EngineInternals;
import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.MessageParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.DefaultSessionFactory;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.FixVersions;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageFactory;
import quickfix.RejectLogon;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SystemTime;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginSeqNo;
import quickfix.field.BeginString;
import quickfix.field.EndSeqNo;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.PossDupFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SenderLocationID;
import quickfix.field.SenderSubID;
import quickfix.field.SendingTime;
import quickfix.field.SessionRejectReason;
import quickfix.field.TargetCompID;
import quickfix.field.TargetLocationID;
import quickfix.field.TargetSubID;
import quickfix.field.TestReqID;
import quickfix.field.Text;

/**
 * The session layer of one connection: a QuickFIX/J {@link Session} that the event loop drives, in
 * place of that library's acceptor and threads.
 */
public final class FixEngine {
  private static final MessageFactory MESSAGE_FACTORY = new DefaultMessageFactory();
  // QuickFIX/J has a global table of sessions, and two credentials may use one SenderCompID.
  private static final AtomicLong QUALIFIERS = new AtomicLong();
  // The rest of a longer interval is a pause of this loop, in which input waits unread.
  private static final long MAX_TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  public interface Listener {
    /** Takes an application message that is valid and next in sequence. */
    void onApplicationMessage(Message message) throws FieldNotFound, UnsupportedMessageType;

    /** Takes a Reject or BusinessMessageReject that QuickFIX/J has created and is about to send. */
    void onReject(Message reject);

    void onOutput(String message);

    void onDisconnect();
  }

  private final Session session;
  private final RecentMessages store;
  private final LongSupplier monotonicClock;
  private boolean sendsCallerMessage;
  private long lastTickNs;
  private long lastSentNs;
  private long lastReceivedNs;

  /** Heartbeats and their timeouts follow {@code monotonicClock}, which counts nanoseconds. */
  public FixEngine(
      Message logon, RecentMessages store, Listener listener, LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
    lastSentNs = monotonicClock.getAsLong();
    lastReceivedNs = lastSentNs;
    lastTickNs = lastSentNs;
    this.store = store;
    var id =
        new SessionID(
            FixVersions.BEGINSTRING_FIX44,
            getCompId(logon, TargetCompID.FIELD),
            Fields.getText(logon.getHeader(), TargetSubID.FIELD, ""),
            Fields.getText(logon.getHeader(), TargetLocationID.FIELD, ""),
            getCompId(logon, SenderCompID.FIELD),
            Fields.getText(logon.getHeader(), SenderSubID.FIELD, ""),
            Fields.getText(logon.getHeader(), SenderLocationID.FIELD, ""),
            Long.toString(QUALIFIERS.incrementAndGet()));
    Callbacks callbacks = new Callbacks(listener);
    try {
      // Without a log, which would hold tokens and orders. The initiator is told of every error.
      session =
          new DefaultSessionFactory(callbacks, _ -> store, null, MESSAGE_FACTORY)
              .create(id, createSettings(logon));
    } catch (ConfigError e) {
      throw new IllegalStateException("invalid QuickFIX/J settings", e);
    }
    session.setResponder(callbacks);
  }

  /** Returns a Logout that answers {@code logon} before any session exists. */
  public static String encodeRefusal(Message logon, String text) {
    Message logout = Fields.createMessage(MsgType.LOGOUT);
    Message.Header header = logout.getHeader();
    header.setString(BeginString.FIELD, FixVersions.BEGINSTRING_FIX44);
    header.setString(SenderCompID.FIELD, getCompId(logon, TargetCompID.FIELD));
    header.setString(TargetCompID.FIELD, getCompId(logon, SenderCompID.FIELD));
    header.setInt(MsgSeqNum.FIELD, 1);
    header.setUtcTimeStamp(SendingTime.FIELD, SystemTime.getLocalDateTime());
    logout.setString(Text.FIELD, text);
    return logout.toString();
  }

  public boolean isLoggedOn() {
    return session.isLoggedOn();
  }

  public void acceptLogon(Message logon, int heartbeatSeconds) {
    session.setHeartBeatInterval(heartbeatSeconds);
    processMessage(logon);
  }

  public void processMessage(Message message) {
    DateCache.clearIfFull();
    restartHeartbeatTimeout();
    updateSessionTimes();
    try {
      session.next(message);
    } catch (FieldNotFound
        | RejectLogon
        | IncorrectDataFormat
        | IncorrectTagValue
        | UnsupportedMessageType
        | InvalidMessage
        | FieldException
        | IOException e) {
      logOut("invalid message: " + e.getMessage());
    }
    // QuickFIX/J would wait for an answer, and reject it for the same cause as this message.
    if (session.isLogoutSent() && session.hasResponder()) {
      runUnchecked(() -> session.disconnect("sent a Logout", false));
    }
  }

  /** As {@link #processMessage}, but ignores its MsgSeqNum, and expects the same one afterwards. */
  void processUncountedMessage(Message message) {
    message.getHeader().setInt(MsgSeqNum.FIELD, store.getNextTargetMsgSeqNum());
    store.setInboundCounted(false);
    try {
      processMessage(message);
    } finally {
      store.setInboundCounted(true);
    }
  }

  /** Returns the MsgSeqNum of {@code message}. */
  public int sendMessage(Message message) {
    int sequence = store.getNextSenderMsgSeqNum();
    sendsCallerMessage = true;
    session.send(message);
    sendsCallerMessage = false;
    return sequence;
  }

  public void requestResend(int firstSequence) {
    Message request = Fields.createMessage(MsgType.RESEND_REQUEST);
    request.setInt(BeginSeqNo.FIELD, firstSequence);
    request.setInt(EndSeqNo.FIELD, 0);
    session.send(request);
  }

  /** Sends a gap fill, after which the next message has {@code sequence}. */
  void skipToSequence(int sequence) {
    Message gapFill = Fields.createMessage(MsgType.SEQUENCE_RESET);
    gapFill.setBoolean(GapFillFlag.FIELD, true);
    gapFill.setInt(NewSeqNo.FIELD, sequence);
    session.send(gapFill);
    store.setNextSenderMsgSeqNum(sequence);
  }

  public void sendTestRequest(String id) {
    Message request = Fields.createMessage(MsgType.TEST_REQUEST);
    request.setString(TestReqID.FIELD, id);
    session.send(request);
  }

  public void logOut(String text) {
    Message logout = Fields.createMessage(MsgType.LOGOUT);
    logout.setString(Text.FIELD, text);
    session.send(logout);
    runUnchecked(() -> session.disconnect(text, false));
  }

  /** Sends a heartbeat or a test request, or disconnects, if one is due. */
  public void onTick() {
    long nowNs = monotonicClock.getAsLong();
    long pauseNs = Math.max(0, nowNs - lastTickNs - MAX_TICK_INTERVAL_NS);
    lastTickNs = nowNs;
    lastReceivedNs += Math.min(pauseNs, nowNs - lastReceivedNs);
    updateSessionTimes();
    runUnchecked(session::next);
  }

  public void restartHeartbeatTimeout() {
    lastReceivedNs = monotonicClock.getAsLong();
  }

  public void close() {
    runUnchecked(session::close);
  }

  /** QuickFIX/J subtracts these times from the wall clock, which can step. */
  private void updateSessionTimes() {
    long nowNs = monotonicClock.getAsLong();
    long wallTimeMs = SystemTime.currentTimeMillis();
    quickfix.SessionState state = EngineInternals.getState(session);
    state.setLastSentTime(wallTimeMs - TimeUnit.NANOSECONDS.toMillis(nowNs - lastSentNs));
    state.setLastReceivedTime(wallTimeMs - TimeUnit.NANOSECONDS.toMillis(nowNs - lastReceivedNs));
  }

  private static String getCompId(Message message, int tag) {
    return message.getHeader().getOptionalString(tag).filter(id -> !id.isEmpty()).orElse("UNKNOWN");
  }

  private static SessionSettings createSettings(Message logon) {
    SessionSettings settings = new SessionSettings();
    settings.setString(
        SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
    settings.setString(Session.SETTING_DATA_DICTIONARY, MessageParser.DICTIONARY_RESOURCE);
    settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
    settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
    // An initiator that sends this field sends no ResendRequest for the gap before the Logon.
    settings.setBool(
        Session.SETTING_ENABLE_NEXT_EXPECTED_MSG_SEQ_NUM,
        logon.isSetField(NextExpectedMsgSeqNum.FIELD));
    return settings;
  }

  /** The store is in memory, so {@code call} does no I/O. */
  private static void runUnchecked(SessionCall call) {
    try {
      call.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private interface SessionCall {
    void run() throws IOException;
  }

  private final class Callbacks extends ApplicationAdapter implements Responder {
    private final Listener listener;

    Callbacks(Listener listener) {
      this.listener = listener;
    }

    /** QuickFIX/J answers an exception of this method with a Reject. */
    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound {
      switch (Fields.getMessageType(message)) {
        case MsgType.SEQUENCE_RESET -> applySequenceReset(message);
        case MsgType.RESEND_REQUEST ->
            ResendRange.parseRequest(message, store.getNextSenderMsgSeqNum() - 1);
        default -> {}
      }
    }

    /** Runs ahead of QuickFIX/J, which would count from 1 to NewSeqNo. */
    private void applySequenceReset(Message message) throws FieldNotFound {
      int newSequence = message.getInt(NewSeqNo.FIELD);
      int minSequence =
          store.getNextTargetMsgSeqNum() + (Fields.getFlag(message, GapFillFlag.FIELD) ? 1 : 0);
      if (newSequence < minSequence) {
        throw new FieldException(
            SessionRejectReason.VALUE_IS_INCORRECT,
            "NewSeqNo must be at least " + minSequence + ", found " + newSequence,
            NewSeqNo.FIELD);
      }
      store.setNextTargetMsgSeqNum(newSequence);
    }

    @Override
    public void fromApp(Message message, SessionID id)
        throws FieldNotFound, UnsupportedMessageType {
      listener.onApplicationMessage(message);
    }

    @Override
    public void toAdmin(Message message, SessionID id) {
      forwardIfReject(message, MsgType.REJECT);
    }

    @Override
    public void toApp(Message message, SessionID id) {
      forwardIfReject(message, MsgType.BUSINESS_MESSAGE_REJECT);
    }

    private void forwardIfReject(Message message, String rejectType) {
      if (!sendsCallerMessage
          && Fields.getMessageType(message).equals(rejectType)
          && !Fields.getFlag(message.getHeader(), PossDupFlag.FIELD)) {
        listener.onReject(message);
      }
    }

    @Override
    public boolean send(String message) {
      lastSentNs = monotonicClock.getAsLong();
      listener.onOutput(message);
      return true;
    }

    @Override
    public void disconnect() {
      listener.onDisconnect();
    }

    @Override
    public String getRemoteAddress() {
      return "";
    }
  }
}
