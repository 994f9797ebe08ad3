package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.RequestTerms;
import com.rivanne.protocol.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * A reusable holder of one trading day's use of a client order ID: the request that carried it, or
 * a cancel that used it up. Not thread-safe.
 */
final class FirstUse {
  // Always has the used ID as its own. For an ID that was used up, only the key is meaningful.
  private final OrderRequest request = new OrderRequest();
  private Reason reason = Reason.NONE;
  // For a mass cancel, the number of cancelled orders, which its result has in place of an order
  // ID.
  private long orderSequence;
  // Of the event, or 0 after readFrom.
  private long reportSequence;
  private int sendDay;
  private int day;
  // Whether the request had the ID as its own, and not only as its original ID.
  private boolean ownId;

  /** Returns the use of the ID {@code id} of {@code firm} by {@code event}, or null. */
  static @Nullable FirstUse findInEvent(Event event, int eventDay, int firm, ClientOrderId id) {
    if (event.request.getFirm() != firm) {
      return null;
    }
    if (id.equals(event.request.getClientOrderId())) {
      return new FirstUse().setToOwnId(event, eventDay);
    }
    return event.consumesOriginalId() && id.equals(event.request.getOriginalClientOrderId())
        ? new FirstUse().setToUsedUpId(event, eventDay)
        : null;
  }

  OrderRequest getRequest() {
    return request;
  }

  Reason getReason() {
    return reason;
  }

  /** Returns the day that recorded the use. */
  int getDay() {
    return day;
  }

  /** Returns the day on which the request was first sent, which is at most {@link #getDay}. */
  int getSendDay() {
    return sendDay;
  }

  boolean isUsedUp() {
    return reason == Reason.CANCELLED_BEFORE_ARRIVAL;
  }

  /** Returns whether a cancel that names itself used the ID up. False after {@link #readFrom}. */
  boolean isUsedUpByOwnCancel() {
    return ownId && isUsedUp();
  }

  /** Returns whether a cancel used the ID up, and not the request that carried it. */
  boolean isUsedUpByCancel() {
    return isUsedUp()
        && request.getAction() == Action.CANCEL
        && request.getOriginalClientOrderId().equals(request.getClientOrderId());
  }

  /** Returns whether this use, which is no mass cancel, has a report in the given range. */
  boolean hasReportBetween(long skippedSequence, long lastSequence) {
    return reason == Reason.NONE
        && reportSequence > skippedSequence
        && reportSequence <= lastSequence;
  }

  long getOrderId(int shard) {
    boolean hasOrder = reason == Reason.NONE && request.getAction() != Action.MASS_CANCEL;
    return hasOrder ? OrderIds.createOrderId(shard, orderSequence) : OrderIds.NONE;
  }

  /** Returns whether this is a rejected cancel or replace whose original ID may name an order. */
  boolean isRejectedChange() {
    return request.hasOriginalId()
        && reason != Reason.NONE
        && reason != Reason.UNKNOWN_ORDER
        && reason != Reason.CANCELLED_BEFORE_ARRIVAL;
  }

  /** Returns what the result holds beside its reason: an order ID, or a mass cancel's count. */
  long getResultValue(int shard) {
    return request.getAction() == Action.MASS_CANCEL ? orderSequence : getOrderId(shard);
  }

  /** Takes the use of the ID that the request of {@code event} carried. */
  FirstUse setToOwnId(Event event, int eventDay) {
    day = eventDay;
    ownId = true;
    reportSequence = event.sequence;
    sendDay = event.lateRequestDay == 0 ? eventDay : event.lateRequestDay;
    request.copyFrom(event.request);
    reason = event.getReason();
    orderSequence =
        event.getType() == EventType.MASS_CANCELLED
            ? event.cancelledOrderCount
            : event.orderSequence;
    return this;
  }

  /** Takes the use of the ID that {@code event} used up. */
  FirstUse setToUsedUpId(Event event, int eventDay) {
    setToOwnId(event, eventDay);
    request.getClientOrderId().copyFrom(request.getOriginalClientOrderId());
    reason = Reason.CANCELLED_BEFORE_ARRIVAL;
    ownId = false;
    return this;
  }

  /** Returns whether this is the use of {@code id}, an ID in {@code other}. */
  boolean matchesKey(OrderRequest other, ClientOrderId id) {
    return other.getFirm() == request.getFirm()
        && other.getInstrumentId() == request.getInstrumentId()
        && id.equals(request.getClientOrderId());
  }

  /** Returns whether a request with other content than {@code retry} carried the ID. */
  boolean conflictsWith(OrderRequest retry) {
    return !isUsedUp() && !RequestTerms.hasSameTerms(request, retry);
  }

  /**
   * Returns whether this use's request may have been created after {@code other}.
   *
   * @param otherTimeUs the latest creation time of {@code other}, or {@link Timestamps#NONE}
   * @param defaultTimeUs stands in for its transact time if it has none
   */
  boolean mayFollow(OrderRequest other, long otherTimeUs, long defaultTimeUs) {
    long creationTimeUs =
        request.getTransactTimeUs() == Timestamps.NONE
            ? defaultTimeUs
            : request.getTransactTimeUs();
    return sendDay > Math.max(1, other.getTradingDay())
        || (otherTimeUs != Timestamps.NONE && otherTimeUs < creationTimeUs);
  }

  /** Writes a self-contained record, which is only ever kept in memory. */
  void writeTo(ByteWriter writer) {
    request.writeAttributes(writer, 0);
    writer.writeVarInt(request.getFirm());
    writer.writeVarInt(request.getInstrumentId());
    EventFormat.writeAmount(writer, request.getPrice());
    EventFormat.writeAmount(writer, request.getQuantity());
    request.getClientOrderId().writeTo(writer);
    request.getOriginalClientOrderId().writeTo(writer);
    writer.writeByte(reason.getCode());
    writer.writeVarLong(orderSequence);
    writer.writeVarInt(sendDay);
    writer.writeVarInt(day);
  }

  void readFrom(ByteReader reader) {
    request
        .readAttributes(reader.readByte(), reader)
        .setFirm(reader.readVarInt())
        .setInstrumentId(reader.readVarInt());
    request.setPrice(EventFormat.readAmount(reader)).setQuantity(EventFormat.readAmount(reader));
    request.getClientOrderId().readFrom(reader);
    request.getOriginalClientOrderId().readFrom(reader);
    reason = Reason.fromCode(reader.readByte());
    orderSequence = reader.readVarLong();
    sendDay = reader.readVarInt();
    day = reader.readVarInt();
    reportSequence = 0;
    ownId = false;
  }
}
