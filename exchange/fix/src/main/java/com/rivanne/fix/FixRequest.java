package com.rivanne.fix;

import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import quickfix.Message;
import quickfix.field.MsgType;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;

/**
 * An application message from the initiator.
 *
 * @param sequence its MsgSeqNum
 * @param resent whether it precedes this connection's Logon, so that another may have received it
 * @param tradingDay the earliest day on which that can have happened, or 0 unless {@code resent}
 */
record FixRequest(Message message, int sequence, boolean resent, int tradingDay) {
  String getType() {
    return Fields.getMessageType(message);
  }

  boolean isStatusRequest() {
    return getType().equals(MsgType.ORDER_STATUS_REQUEST)
        || getType().equals(MsgType.ORDER_MASS_STATUS_REQUEST);
  }

  /** Returns whether the engine or the application says that it may have sent this before. */
  boolean isPossibleDuplicate() {
    return resent || Fields.getFlag(message.getHeader(), PossResend.FIELD);
  }

  /**
   * Gives {@code order} this message's day. Only a resend flag makes it a repeat of an earlier
   * day's request, and PossDupFlag does not if the MsgSeqNum tells the day.
   */
  OrderRequest stampDay(OrderRequest order, int currentDay) {
    boolean dayKnown =
        !Fields.getFlag(message.getHeader(), PossResend.FIELD)
            && (resent || !Fields.getFlag(message.getHeader(), PossDupFlag.FIELD));
    return order.setTradingDay(
        resent ? tradingDay : currentDay, dayKnown ? DaySource.CALLER : DaySource.SESSION);
  }
}
