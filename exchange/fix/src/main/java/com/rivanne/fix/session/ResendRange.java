package com.rivanne.fix.session;

import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.BeginSeqNo;
import quickfix.field.EndSeqNo;
import quickfix.field.SessionRejectReason;

/** The MsgSeqNums that a ResendRequest asks for, inclusive and limited to those that were sent. */
public record ResendRange(int firstSequence, int lastSequence) {
  /** Throws a {@link FieldException}, which is the Reject of a range without a sent message. */
  public static ResendRange parseRequest(Message request, int lastSentSequence)
      throws FieldNotFound {
    int begin = request.getInt(BeginSeqNo.FIELD);
    int end = request.getInt(EndSeqNo.FIELD);
    if (begin < 1 || begin > lastSentSequence) {
      throw new FieldException(
          SessionRejectReason.VALUE_IS_INCORRECT,
          "BeginSeqNo must be from 1 to " + lastSentSequence + ", found " + begin,
          BeginSeqNo.FIELD);
    }
    if (end != 0 && end < begin) {
      throw new FieldException(
          SessionRejectReason.VALUE_IS_INCORRECT,
          "EndSeqNo must be 0 or at least BeginSeqNo " + begin + ", found " + end,
          EndSeqNo.FIELD);
    }
    return new ResendRange(begin, end == 0 ? lastSentSequence : Math.min(end, lastSentSequence));
  }
}
