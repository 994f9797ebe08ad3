package com.rivanne.fix.session;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.fix.message.Fields;
import java.util.Arrays;
import java.util.List;
import quickfix.Message;
import quickfix.field.MsgType;

/**
 * A Reject or BusinessMessageReject that the session layer has created.
 *
 * @param values those of {@link #TAGS}, each empty if the field is absent
 */
public record StoredReject(boolean sessionLevel, List<String> values) {
  // RefSeqNum, RefTagID, RefMsgType, SessionRejectReason, BusinessRejectReason and Text.
  private static final int[] TAGS = {45, 371, 372, 373, 380, 58};
  private static final int MAX_VALUE_LENGTH = 80;

  static StoredReject fromMessage(Message reject) {
    return new StoredReject(
        Fields.getMessageType(reject).equals(MsgType.REJECT),
        Arrays.stream(TAGS).mapToObj(tag -> limitValue(Fields.getText(reject, tag, ""))).toList());
  }

  static StoredReject readFrom(ByteReader reader) {
    return new StoredReject(
        reader.readBoolean(),
        Arrays.stream(TAGS).mapToObj(_ -> limitValue(reader.readString())).toList());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(sessionLevel);
    values.forEach(writer::writeString);
  }

  Message toMessage() {
    Message reject =
        Fields.createMessage(sessionLevel ? MsgType.REJECT : MsgType.BUSINESS_MESSAGE_REJECT);
    for (int index = 0; index < TAGS.length; index++) {
      if (!values.get(index).isEmpty()) {
        reject.setString(TAGS[index], values.get(index));
      }
    }
    return reject;
  }

  /** A value can echo the initiator's input, and a credential can write its own stored state. */
  private static String limitValue(String value) {
    return value.substring(0, Math.min(value.length(), MAX_VALUE_LENGTH)).replaceAll("[^ -~]", "?");
  }
}
