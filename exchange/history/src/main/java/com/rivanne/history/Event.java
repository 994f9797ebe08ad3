package com.rivanne.history;

import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.SplitTransfer;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reusable holder of one event. A fill or an expiry keeps the request and the order of the event
 * before it, so recording and decoding yield the same values.
 */
final class Event {
  private static final EventType[] TYPES = EventType.values();
  private static final Reason[] REASONS = Reason.values();
  private static final Side[] SIDES = Side.values();

  // Enums are held as ordinals, because G1 follows a reference store with a memory fence.
  private int typeOrdinal = EventType.REJECTED.ordinal();
  long sequence;
  long epoch;
  // Of the log entry, since 1970 UTC; 0 before cluster version 2.
  long timeUs;

  final OrderRequest request = new OrderRequest();
  // The earlier day on which the event's own request was first sent, or 0 if it was not late.
  int lateRequestDay;
  // Whether the rejected request names an ID that its day, at least, has not used.
  private boolean originalUnused;
  private int reasonOrdinal = Reason.NONE.ordinal();

  // The order that the request created or named; its sequence is 0 for a rejection.
  long orderSequence;
  private int sideOrdinal = Side.BUY.ordinal();
  long orderPrice;
  long filledQuantity;
  // For CANCELLED and EXPIRED, the quantity that was removed.
  long remainingQuantity;

  // Valid for CANCELLED and EXPIRED only.
  private int cancelCauseCode;
  // Valid for MASS_CANCELLED only.
  int cancelledOrderCount;

  // The number of the shard's fills up to and including this event.
  long fillCount;

  // Valid for FILL and AUCTION_FILL only.
  long fillSequence;
  long fillPrice;
  long fillQuantity;
  long passiveOrderSequence;
  int passiveFirm;
  final ClientOrderId passiveClientOrderId = new ClientOrderId();
  long passiveRemainingQuantity;
  // Valid for TRANSFER only.
  private @Nullable SplitTransfer transfer;
  // Valid for BUST only.
  private @Nullable Bust bust;

  EventType getType() {
    return TYPES[typeOrdinal];
  }

  void setType(EventType type) {
    typeOrdinal = type.ordinal();
  }

  Reason getReason() {
    return REASONS[reasonOrdinal];
  }

  void setReason(Reason reason) {
    reasonOrdinal = reason.ordinal();
  }

  Side getSide() {
    return SIDES[sideOrdinal];
  }

  int getSideCode() {
    return sideOrdinal;
  }

  void setSide(Side side) {
    sideOrdinal = side.ordinal();
  }

  CancelCause getCancelCause() {
    return CancelCause.fromCode(cancelCauseCode);
  }

  void setCancelCause(CancelCause cause) {
    cancelCauseCode = cause.getCode();
  }

  long getLastSequence() {
    return sequence + getType().getSequenceCount() - 1;
  }

  /** Returns the ID of the request that created or last replaced the order. */
  ClientOrderId getOrderClientOrderId() {
    return getType() == EventType.CANCELLED
        ? request.getOriginalClientOrderId()
        : request.getClientOrderId();
  }

  /** Returns whether this is a cancel that arrived before the order that it names. */
  boolean consumesOriginalId() {
    return getReason() != Reason.NONE
        && originalUnused
        && request.getAction() == Action.CANCEL
        // The order with that ID exists already, so it cannot be in transit.
        && request.getExpectedOrderId() == OrderIds.NONE
        && !request.getOriginalClientOrderId().equals(request.getClientOrderId());
  }

  void clearResult() {
    setReason(Reason.NONE);
    orderSequence = 0;
  }

  /** Returns whether the rejected request names an ID that only earlier days have used. */
  boolean namesEarlierDay() {
    return originalUnused && getReason() == Reason.ORDER_NOT_LIVE;
  }

  void setRejection(Reason rejectionReason, boolean namesEarlierDay) {
    setReason(rejectionReason);
    originalUnused = namesEarlierDay || rejectionReason == Reason.UNKNOWN_ORDER;
    orderSequence = 0;
  }

  /** Sets the order that the request, a new order or a replace, enters into the book. */
  void setEnteringOrder(long acceptanceSequence, Side orderSide, long filled) {
    setOrder(
        acceptanceSequence,
        orderSide,
        request.getPrice(),
        filled,
        Math.max(0, request.getQuantity() - filled));
  }

  void setOrder(long acceptanceSequence, Side orderSide, long price, long filled, long remaining) {
    setReason(Reason.NONE);
    orderSequence = acceptanceSequence;
    setSide(orderSide);
    orderPrice = price;
    filledQuantity = filled;
    remainingQuantity = remaining;
  }

  /** Sets the buyer of an auction fill, before the fill's quantity is added. */
  void setAuctionBuyer(int instrumentId, int firm, long acceptanceSequence, long remaining) {
    request.setInstrumentId(instrumentId).setFirm(firm);
    setOrder(acceptanceSequence, Side.BUY, 0, 0, remaining);
  }

  Bust getBust() {
    return Objects.requireNonNull(bust);
  }

  void addBust(Bust value) {
    clearResult();
    bust = value;
    fillCount++;
  }

  SplitTransfer getTransfer() {
    return Objects.requireNonNull(transfer);
  }

  void addTransfer(SplitTransfer value) {
    clearResult();
    transfer = value;
    fillCount++;
  }

  void addFill(long quantity) {
    fillQuantity = quantity;
    filledQuantity += quantity;
    remainingQuantity -= quantity;
    fillCount++;
  }
}
