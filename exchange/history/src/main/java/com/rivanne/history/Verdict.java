package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;

/**
 * A reusable holder of what a shard's history says about the IDs of one request. Its encoding is
 * part of the log format.
 *
 * <pre>
 * verdict = ownUse:u8 (originalUse:u8 | reason:u8 resultValue day sendDay, for a repeat)
 * </pre>
 */
final class Verdict {
  private static final OwnUse[] OWN_USES = OwnUse.values();
  private static final OriginalUse[] ORIGINAL_USES = OriginalUse.values();

  /** The use of the request's own ID. The log holds the ordinal. */
  enum OwnUse {
    NEW,
    REPEAT,
    /** An earlier request may use the ID, so each replica looks it up when it applies this one. */
    UNRESOLVED
  }

  /** The use of the ID that a cancel or a replace names. The log holds the ordinal. */
  enum OriginalUse {
    USED,
    /** The request was sent on a closed day, and means an order of a closed day. */
    CLOSED_DAY,
    /** Only days before the one that the caller named have used the ID. */
    EARLIER_DAY,
    UNUSED,
    UNRESOLVED
  }

  OwnUse ownUse = OwnUse.UNRESOLVED;
  OriginalUse originalUse = OriginalUse.UNRESOLVED;
  // The answer to a repeat. FirstUse describes the days.
  Reason reason = Reason.NONE;
  long resultValue;
  int day;
  int sendDay;

  /** Returns whether this is what nearly all requests get, and the log therefore omits. */
  boolean isDefault() {
    return ownUse == OwnUse.NEW && originalUse == OriginalUse.USED;
  }

  void setDefault() {
    ownUse = OwnUse.NEW;
    originalUse = OriginalUse.USED;
  }

  void setUnresolved() {
    ownUse = OwnUse.UNRESOLVED;
    originalUse = OriginalUse.UNRESOLVED;
  }

  void setRepeat(OrderRequest request, FirstUse use, int shard) {
    boolean conflicts = use.conflictsWith(request);
    ownUse = OwnUse.REPEAT;
    reason = conflicts ? Reason.DUPLICATE_CLIENT_ORDER_ID : use.getReason();
    resultValue = conflicts ? OrderIds.NONE : use.getResultValue(shard);
    day = use.getDay();
    sendDay = use.getSendDay();
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte(ownUse.ordinal());
    if (ownUse != OwnUse.REPEAT) {
      writer.writeByte(originalUse.ordinal());
      return;
    }
    writer.writeByte(reason.getCode());
    writer.writeVarLong(resultValue);
    writer.writeVarInt(day);
    writer.writeVarInt(sendDay);
  }

  void readFrom(ByteReader reader) {
    ownUse = reader.readEnum(OWN_USES);
    if (ownUse != OwnUse.REPEAT) {
      originalUse = reader.readEnum(ORIGINAL_USES);
      return;
    }
    reason = Reason.fromCode(reader.readByte());
    resultValue = reader.readVarLong();
    day = reader.readVarInt();
    sendDay = reader.readVarInt();
  }
}
