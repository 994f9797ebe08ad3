package com.rivanne.fix.session;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.fix.message.CustomTags;
import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.InvalidFieldException;
import com.rivanne.fix.message.MessageParser;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.wire.Logon;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.Password;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SenderCompID;
import quickfix.field.TargetCompID;

/**
 * What a Logon asks for.
 *
 * @param name identifies the session among those of its credential
 * @param firm the only firm of the session, or {@link #ALL_FIRMS}
 * @param nextExpectedSequence the initiator's NextExpectedMsgSeqNum, or 0 if it sent none
 */
public record SessionOptions(
    String name,
    boolean dropCopy,
    int firm,
    int logonSequence,
    int nextExpectedSequence,
    int heartbeatSeconds,
    ReportStart reportStart,
    SelfTradePrevention selfTradePrevention,
    @Nullable CancelOnDisconnect cancelOnDisconnect,
    long sendingTimeMs) {
  public static final int ALL_FIRMS = 0;

  private static final String ORDER_ENTRY_COMP_ID = "RIVANNE";
  private static final String DROP_COPY_COMP_ID = "RIVANNE-DROPCOPY";
  private static final int MAX_COMP_ID_LENGTH = 64;

  /** Where the execution reports of a connection start. */
  public enum ReportStart {
    /** After the last one that the session received; for a new session, now. */
    RESUME,
    OLDEST,
    NOW
  }

  public static SessionOptions parseLogon(Message logon) throws InvalidFieldException {
    if (logon.getException() != null) {
      throw new InvalidFieldException("invalid Logon: " + logon.getException().getMessage());
    }
    String name = parseName(logon);
    int sequence = parseSequence(logon);
    if (Fields.getFlag(logon, ResetSeqNumFlag.FIELD) && sequence != 1) {
      throw new InvalidFieldException(
          "a Logon with ResetSeqNumFlag must have MsgSeqNum 1, found " + sequence);
    }
    int graceMs =
        Fields.getPositiveInt(logon, CustomTags.CANCEL_ON_DISCONNECT_MS, Logon.MAX_GRACE_PERIOD_MS);
    int heartbeatSeconds = parseHeartbeatSeconds(logon);
    checkHeartbeatSeconds(heartbeatSeconds, graceMs > 0);
    long sendingTimeMs = MessageParser.validateLogon(logon);
    return new SessionOptions(
        name,
        name.startsWith(DROP_COPY_COMP_ID),
        Fields.getPositiveInt(logon, CustomTags.FIRM, Integer.MAX_VALUE),
        sequence,
        Fields.getPositiveInt(logon, NextExpectedMsgSeqNum.FIELD, Integer.MAX_VALUE),
        heartbeatSeconds,
        Fields.getConstant(logon, CustomTags.REPORT_START, ReportStart.RESUME),
        Fields.getConstant(logon, CustomTags.SELF_TRADE_PREVENTION, SelfTradePrevention.NONE),
        graceMs == 0 ? null : new CancelOnDisconnect(Duration.ofMillis(graceMs), name),
        sendingTimeMs);
  }

  /** Returns the name of the session that {@code logon} resets, even if it is invalid, or null. */
  public static @Nullable String findResetSession(Message logon) {
    try {
      return parseSequence(logon) == 1 ? parseName(logon) : null;
    } catch (InvalidFieldException _) {
      return null;
    }
  }

  /**
   * Returns these options after {@code logon}, a Logon within the session. It can only reset the
   * sequence numbers and change the heartbeat interval.
   */
  public SessionOptions parseReset(Message logon, Message firstLogon) throws InvalidFieldException {
    if (!Fields.getFlag(logon, ResetSeqNumFlag.FIELD)) {
      throw new InvalidFieldException("a Logon within a session must have ResetSeqNumFlag");
    }
    Fields.copyFields(firstLogon, logon, Password.FIELD);
    SessionOptions requested = parseLogon(logon);
    if (!requested.name.equals(name)) {
      throw new InvalidFieldException("a Logon within a session must keep the CompIDs " + name);
    }
    checkHeartbeatSeconds(requested.heartbeatSeconds, cancelOnDisconnect != null);
    return new SessionOptions(
        name,
        dropCopy,
        firm,
        1,
        0,
        requested.heartbeatSeconds,
        ReportStart.RESUME,
        selfTradePrevention,
        cancelOnDisconnect,
        sendingTimeMs);
  }

  /** There is no session schedule, so an initiator may reset both sequences at any Logon. */
  public boolean resetsSequences() {
    return logonSequence == 1;
  }

  /**
   * Returns whether the initiator may have received messages although nothing is stored, as after
   * it has changed its credential.
   */
  public boolean continuesUnknownSession(SessionState state) {
    return state.resumePoints().getReportSequences().length == 0
        && !resetsSequences()
        && nextExpectedSequence != 1;
  }

  public SessionOptions withReportStart(ReportStart value) {
    return new SessionOptions(
        name,
        dropCopy,
        firm,
        logonSequence,
        nextExpectedSequence,
        heartbeatSeconds,
        value,
        selfTradePrevention,
        cancelOnDisconnect,
        sendingTimeMs);
  }

  /**
   * Returns why this Logon cannot choose its firms, or null if it can. The report positions and the
   * unconfirmed requests of {@code state} are those of the last Logon's firms.
   */
  @Nullable
  public String findFirmProblem(SessionState state, FirmSet permittedFirms) {
    if (state.firm() == firm
        || state.firm() == SessionState.UNKNOWN_FIRM
        || permittedFirms.getFirmCount() == 1
        || (resetsSequences() && reportStart != ReportStart.RESUME)) {
      return null;
    }
    return "the session's last Logon had "
        + (state.firm() == ALL_FIRMS
            ? "no " + CustomTags.FIRM
            : CustomTags.FIRM + "=" + state.firm())
        + "; to change that, log on with ResetSeqNumFlag and "
        + CustomTags.REPORT_START
        + "=OLDEST or NOW";
  }

  /** Returns why this Logon cannot continue {@code state}, or null if it can. */
  @Nullable
  public String findSequenceProblem(SessionState state) {
    if (state.nextOutboundSequence() > SessionState.MAX_SEQUENCE) {
      return "the session's sequence numbers are used up; log on with ResetSeqNumFlag";
    }
    if (logonSequence < state.nextInboundSequence()) {
      return "MsgSeqNum too low, expecting "
          + state.nextInboundSequence()
          + " but received "
          + logonSequence;
    }
    int maxSequence = computeMaxExpectedSequence(state);
    return nextExpectedSequence > maxSequence
        ? "NextExpectedMsgSeqNum (789) must not exceed " + maxSequence
        : null;
  }

  /** Returns the MsgSeqNum of the answer to this Logon, which no initiator finds too low. */
  public int chooseOutboundSequence(SessionState state) {
    return nextExpectedSequence > 0
        ? Math.max(nextExpectedSequence, state.nextOutboundSequence())
        : computeMaxExpectedSequence(state);
  }

  /**
   * A refused Logon is not stored, but its initiator may count the Logout. Each number that the
   * initiator has used since the stored one may have been such a Logon.
   */
  private int computeMaxExpectedSequence(SessionState state) {
    return state.nextOutboundSequence()
        + Math.min(logonSequence - state.nextInboundSequence(), SessionState.RESERVED_SEQUENCES);
  }

  /** Checks only the fields that identify the session. */
  private static String parseName(Message logon) throws InvalidFieldException {
    String sender = Fields.getText(logon.getHeader(), SenderCompID.FIELD, "");
    String target = Fields.getText(logon.getHeader(), TargetCompID.FIELD, "");
    if (!Fields.getMessageType(logon).equals(MsgType.LOGON) || parseSequence(logon) == 0) {
      throw new InvalidFieldException(
          "the first message must be a Logon with a MsgSeqNum, found MsgType '"
              + Fields.getMessageType(logon)
              + "' and MsgSeqNum '"
              + Fields.getText(logon.getHeader(), MsgSeqNum.FIELD, "")
              + "'");
    }
    if (!target.equals(ORDER_ENTRY_COMP_ID) && !target.equals(DROP_COPY_COMP_ID)) {
      throw new InvalidFieldException(
          "TargetCompID must be " + ORDER_ENTRY_COMP_ID + " or " + DROP_COPY_COMP_ID);
    }
    if (sender.isEmpty() || sender.length() > MAX_COMP_ID_LENGTH) {
      throw new InvalidFieldException(
          "SenderCompID must have 1 to "
              + MAX_COMP_ID_LENGTH
              + " characters, found "
              + sender.length());
    }
    int tokenLength = Fields.getText(logon, Password.FIELD, "").length();
    if (tokenLength == 0 || tokenLength > Byte.MAX_VALUE) {
      throw new InvalidFieldException(
          "Password (554) must be the token of a credential, found " + tokenLength + " characters");
    }
    return target + "/" + sender;
  }

  private static int parseSequence(Message logon) throws InvalidFieldException {
    return Fields.getPositiveInt(logon.getHeader(), MsgSeqNum.FIELD, SessionState.MAX_SEQUENCE);
  }

  private static void checkHeartbeatSeconds(int seconds, boolean cancelsOnDisconnect)
      throws InvalidFieldException {
    if (cancelsOnDisconnect && seconds == 0) {
      throw new InvalidFieldException("cancel-on-disconnect needs a HeartBtInt (108) above 0");
    }
    if (seconds < 0) {
      throw new InvalidFieldException("HeartBtInt (108) must not be negative, found " + seconds);
    }
  }

  private static int parseHeartbeatSeconds(Message logon) throws InvalidFieldException {
    try {
      return logon.getInt(HeartBtInt.FIELD);
    } catch (FieldNotFound | FieldException _) {
      throw new InvalidFieldException("the Logon needs a numeric HeartBtInt (108)");
    }
  }
}
