package com.rivanne.history;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderStatus;
import org.jspecify.annotations.Nullable;

/**
 * Derives how an order that is not live ended, from the last event of its own requests. If that
 * event left the order resting, passive or auction fills must have taken all of it. Used by one
 * thread at a time.
 */
final class OrderSearch implements CandidateBlocks.BlockSearch {
  private final long orderId;
  private @Nullable EndedOrder result;

  OrderSearch(long orderId) {
    this.orderId = orderId;
  }

  /** Returns null if no block had an event of the order. */
  @Nullable EndedOrder getResult() {
    return result;
  }

  @Override
  public boolean searchBlock(BlockRange block) {
    long orderSequence = OrderIds.getReportSequence(orderId);
    block.visitEvents(
        event -> {
          if (event.orderSequence == orderSequence && event.getType() != EventType.AUCTION_FILL) {
            result = deriveEndedOrder(event);
          }
          return true;
        });
    return result != null;
  }

  private EndedOrder deriveEndedOrder(Event event) {
    boolean hasCause =
        event.getType() == EventType.CANCELLED || event.getType() == EventType.EXPIRED;
    boolean cancelled =
        hasCause || (event.getType() == EventType.REPLACED && event.remainingQuantity == 0);
    long quantity =
        event.getType() == EventType.CANCELLED
            ? event.filledQuantity + event.remainingQuantity
            : event.request.getQuantity();
    return new EndedOrder(
        orderId,
        event.request.getFirm(),
        event.request.getInstrumentId(),
        new ClientOrderId().copyFrom(event.getOrderClientOrderId()),
        event.getSide(),
        event.orderPrice,
        quantity,
        cancelled ? OrderStatus.CANCELLED : OrderStatus.FILLED,
        cancelled ? event.filledQuantity : quantity,
        hasCause ? event.getCancelCause() : CancelCause.NONE);
  }
}
