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
 * verdict = ownUse:u8 (reason:u8 resultValue day sendDay, for a repeat
 *                      | distance, for a reference
 *                      | originalUse:u8 [distance, for a reference])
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
    UNRESOLVED,
    /** Unresolved, but equal to the request {@link #distance} before it. Cluster version 3. */
    REFERENCE
  }

  /** The use of the ID that a cancel or a replace names. The log holds the ordinal. */
  enum OriginalUse {
    USED,
    /** The request was sent on a closed day, and means an order of a closed day. */
    CLOSED_DAY,
    /** Only days before the one that the caller named have used the ID. */
    EARLIER_DAY,
    UNUSED,
    UNRESOLVED,
    /** Unresolved, but the key of the request {@link #distance} before it. Cluster version 3. */
    REFERENCE
  }

  // Ordinals, because storing a reference costs a fence under G1.
  private int ownUse = OwnUse.UNRESOLVED.ordinal();
  private int originalUse = OriginalUse.UNRESOLVED.ordinal();
  // Counts the requests of the log, whatever their results.
  int distance;
  // The answer to a repeat. FirstUse describes the days.
  Reason reason = Reason.NONE;
  long resultValue;
  int day;
  int sendDay;

  boolean hasOwnUse(OwnUse use) {
    return ownUse == use.ordinal();
  }

  void setOwnUse(OwnUse use) {
    ownUse = use.ordinal();
  }

  OriginalUse getOriginalUse() {
    return ORIGINAL_USES[originalUse];
  }

  boolean hasOriginalUse(OriginalUse use) {
    return originalUse == use.ordinal();
  }

  void setOriginalUse(OriginalUse use) {
    originalUse = use.ordinal();
  }

  /** Returns whether this is what nearly all requests get, and the log therefore omits. */
  boolean isDefault() {
    return hasOwnUse(OwnUse.NEW) && hasOriginalUse(OriginalUse.USED);
  }

  /** Returns whether a replica may have to look an ID up. */
  boolean needsLookup() {
    return hasOwnUse(OwnUse.UNRESOLVED)
        || (hasOwnUse(OwnUse.NEW) && hasOriginalUse(OriginalUse.UNRESOLVED));
  }

  Lookup getOwnLookup() {
    return hasOwnUse(OwnUse.REPEAT) ? Lookup.FOUND : Lookup.ABSENT;
  }

  void setDefault() {
    setOwnUse(OwnUse.NEW);
    setOriginalUse(OriginalUse.USED);
  }

  void setUnresolved() {
    setOwnUse(OwnUse.UNRESOLVED);
    setOriginalUse(OriginalUse.UNRESOLVED);
  }

  void setRepeat(OrderRequest request, FirstUse use, int shard) {
    boolean conflicts = use.conflictsWith(request);
    setOwnUse(OwnUse.REPEAT);
    reason = conflicts ? Reason.DUPLICATE_CLIENT_ORDER_ID : use.getReason();
    resultValue = conflicts ? OrderIds.NONE : use.getResultValue(shard);
    day = use.getDay();
    sendDay = use.getSendDay();
  }

  /** Repeats the {@link RecentResults} word that an equal request got on the open day. */
  void setEqualRepeat(OrderRequest request, long result, DayEnds dayEnds) {
    setOwnUse(OwnUse.REPEAT);
    reason = RecentResults.getReason(result);
    resultValue = RecentResults.getValue(result);
    day = dayEnds.getOpenDay();
    sendDay = dayEnds.getRequestDay(request);
  }

  /** Replaces the own reference by what {@code results}, which are all of the open day, say. */
  void resolveOwnReference(OrderRequest request, RecentResults results, DayEnds dayEnds) {
    long result = results.getResult(distance);
    if (result != RecentResults.NO_RESULT) {
      setEqualRepeat(request, result, dayEnds);
    } else {
      setOwnUse(OwnUse.UNRESOLVED);
    }
  }

  /** As {@link #resolveOwnReference}. A request that finds its order live needs no call. */
  void resolveOriginalReference(OrderRequest request, RecentResults results, DayEnds dayEnds) {
    boolean used =
        results.getResult(distance) != RecentResults.NO_RESULT && dayEnds.isOfOpenDay(request);
    setOriginalUse(used ? OriginalUse.USED : OriginalUse.UNRESOLVED);
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte(ownUse);
    if (hasOwnUse(OwnUse.REFERENCE)) {
      writer.writeVarInt(distance);
      return;
    }
    if (!hasOwnUse(OwnUse.REPEAT)) {
      writer.writeByte(originalUse);
      if (hasOriginalUse(OriginalUse.REFERENCE)) {
        writer.writeVarInt(distance);
      }
      return;
    }
    writer.writeByte(reason.getCode());
    writer.writeVarLong(resultValue);
    writer.writeVarInt(day);
    writer.writeVarInt(sendDay);
  }

  void readFrom(ByteReader reader) {
    setOwnUse(reader.readEnum(OWN_USES));
    if (hasOwnUse(OwnUse.REFERENCE)) {
      setOriginalUse(OriginalUse.UNRESOLVED);
      distance = reader.readVarInt();
      return;
    }
    if (!hasOwnUse(OwnUse.REPEAT)) {
      setOriginalUse(reader.readEnum(ORIGINAL_USES));
      distance = hasOriginalUse(OriginalUse.REFERENCE) ? reader.readVarInt() : 0;
      return;
    }
    reason = Reason.fromCode(reader.readByte());
    resultValue = reader.readVarLong();
    day = reader.readVarInt();
    sendDay = reader.readVarInt();
  }
}
