package com.rivanne.fix.message;

import java.util.Arrays;
import quickfix.Message;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.PossResend;

/**
 * What the answer to an application message needs. A parsed message can take 100 KiB, so a pending
 * request retains only the fields that answers echo. Immutable.
 */
public final class FixRequest {
  // Account, ClOrdID, OrderQty, OrigClOrdID, Price, Side, Symbol, MassCancelRequestType,
  // MassStatusReqID and OrdStatusReqID.
  private static final int[] ECHOED_TAGS = {1, 11, 38, 41, 44, 54, 55, 530, 584, 790};
  private static final String DELIMITER = "\u0001";
  private static final int BYTES_PER_WEIGHT = 256;

  private final String type;
  private final String echoedValues;
  private final int sequence;
  private final int headerSequence;
  private final boolean resent;
  private final int tradingDay;
  private final boolean possResend;
  private final boolean unsolicitedPossDup;

  /**
   * Copies what it needs from {@code message}.
   *
   * @param sequence its MsgSeqNum, or a negative number in their order if a reset has followed it
   * @param resent whether it precedes this connection's Logon, so that another may have received it
   * @param tradingDay the earliest day on which the initiator can have sent it
   * @param unsolicitedPossDup whether it has PossDupFlag outside a resend that the gateway asked
   *     for
   */
  public FixRequest(
      Message message, int sequence, boolean resent, int tradingDay, boolean unsolicitedPossDup) {
    this.sequence = sequence;
    headerSequence =
        sequence < 0 ? Fields.findPositiveInt(message.getHeader(), MsgSeqNum.FIELD) : sequence;
    this.resent = resent;
    this.tradingDay = tradingDay;
    type = Fields.getMessageType(message);
    possResend = Fields.getFlag(message.getHeader(), PossResend.FIELD);
    this.unsolicitedPossDup = unsolicitedPossDup;
    String[] values = new String[ECHOED_TAGS.length];
    Arrays.setAll(values, index -> Fields.getText(message, ECHOED_TAGS[index], ""));
    echoedValues = String.join(DELIMITER, values);
  }

  /** Returns a new message with the echoed fields. */
  public Message message() {
    Message message = Fields.createMessage(type);
    String[] values = echoedValues.split(DELIMITER, -1);
    for (int index = 0; index < ECHOED_TAGS.length; index++) {
      if (!values[index].isEmpty()) {
        message.setString(ECHOED_TAGS[index], values[index]);
      }
    }
    return message;
  }

  public int sequence() {
    return sequence;
  }

  /** Returns the MsgSeqNum with which the initiator sent it. */
  public int getHeaderSequence() {
    return headerSequence;
  }

  public boolean precedesReset() {
    return sequence < 0;
  }

  public boolean resent() {
    return resent;
  }

  public int tradingDay() {
    return tradingDay;
  }

  public String getType() {
    return type;
  }

  /** Returns for how many requests of the usual size this one counts while it is pending. */
  public int getWeight() {
    return 1 + echoedValues.length() / BYTES_PER_WEIGHT;
  }

  /** Returns whether this is a cancel or a mass cancel, which a resend can execute. */
  public boolean isCancel() {
    return isCancelType(type);
  }

  public static boolean isCancelType(String type) {
    return type.equals(MsgType.ORDER_CANCEL_REQUEST)
        || type.equals(MsgType.ORDER_MASS_CANCEL_REQUEST);
  }

  public boolean changesOrders() {
    return isCancel() || (namesOrder() && !isStatusRequest());
  }

  public boolean namesOrder() {
    return switch (type) {
      case MsgType.ORDER_SINGLE,
          MsgType.ORDER_CANCEL_REQUEST,
          MsgType.ORDER_CANCEL_REPLACE_REQUEST,
          MsgType.ORDER_STATUS_REQUEST ->
          true;
      default -> false;
    };
  }

  public boolean isStatusRequest() {
    return type.equals(MsgType.ORDER_STATUS_REQUEST)
        || type.equals(MsgType.ORDER_MASS_STATUS_REQUEST)
        || isMarketRequest();
  }

  /** Returns whether it asks for the phases or prices of instruments. */
  public boolean isMarketRequest() {
    return type.equals(MsgType.SECURITY_STATUS_REQUEST) || type.equals(MsgType.MARKET_DATA_REQUEST);
  }

  /** Returns whether the engine or the application says that it may have sent this before. */
  public boolean isPossibleDuplicate() {
    return resent || possResend;
  }

  /**
   * Returns whether a resend flag leaves its day open. PossDupFlag does not in a resend that the
   * gateway has asked for, which keeps the request's MsgSeqNum and OrigSendingTime.
   */
  public boolean isUndatedResend() {
    return possResend || unsolicitedPossDup;
  }
}
