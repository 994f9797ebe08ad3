package com.rivanne.history;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;

/**
 * A reusable holder of one event. A fill or an expiry keeps the request and the order of the event
 * before it, so recording and decoding yield the same values.
 */
final class Event {
  EventType type = EventType.REJECTED;
  long sequence;
  long epoch;

  final OrderRequest request = new OrderRequest();
  Reason reason = Reason.NONE;

  // The order that the request created or named; its sequence is 0 for a rejection.
  long orderSequence;
  Side side = Side.BUY;
  long orderPrice;
  long filledQuantity;
  // For CANCELLED and EXPIRED, the quantity that was removed.
  long remainingQuantity;

  // The number of the shard's fills up to and including this event.
  long fillCount;

  // Valid for FILL only.
  long fillSequence;
  long fillPrice;
  long fillQuantity;
  long passiveOrderSequence;
  int passiveFirm;
  final ClientOrderId passiveClientOrderId = new ClientOrderId();
  long passiveRemainingQuantity;

  long getLastSequence() {
    return sequence + type.getSequenceCount() - 1;
  }

  /** Returns the ID of the request that created or last replaced the order. */
  ClientOrderId getOrderClientOrderId() {
    return type == EventType.CANCELLED
        ? request.getOriginalClientOrderId()
        : request.getClientOrderId();
  }

  /** Returns whether this is a cancel that arrived before the order that it names. */
  boolean usesUpOriginalId() {
    return reason == Reason.UNKNOWN_ORDER
        && request.getAction() == Action.CANCEL
        && !request.getOriginalClientOrderId().equals(request.getClientOrderId());
  }

  void clearResult() {
    reason = Reason.NONE;
    orderSequence = 0;
  }

  void setRejection(Reason rejectionReason) {
    reason = rejectionReason;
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
    reason = Reason.NONE;
    orderSequence = acceptanceSequence;
    side = orderSide;
    orderPrice = price;
    filledQuantity = filled;
    remainingQuantity = remaining;
  }

  void addFill(long quantity) {
    fillQuantity = quantity;
    filledQuantity += quantity;
    remainingQuantity -= quantity;
    fillCount++;
  }
}
