package com.rivanne.history;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.wire.OrderDetails;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives an order's terms and filled value from the events of its own requests, reading blocks
 * from the newest. Passive fills are not indexed, but each replace states the quantity filled so
 * far, and whatever the order gained since its previous event traded at its own price. The search
 * ends at a block that the order entered without fills. Used by one thread at a time.
 */
final class OrderDetailsSearch implements CandidateBlocks.BlockSearch {
  private final long orderSequence;
  private final long beforeSequence;
  // What a replace at beforeSequence found filled, which its report cannot tell if it ends the
  // order.
  private long filledBeforeReplace;
  // Only events before this sequence are left to count. An index can list a block more than once.
  private long endSequence;
  // The order's filled quantity at endSequence, once an event has been found.
  private long filledAtEnd;
  private BigInteger filledValue = BigInteger.ZERO;
  private String cancelClientOrderId = "";
  private CancelCause cancelCause = CancelCause.NONE;
  private long lastEventSequence;
  private @Nullable OwnEvent latest;

  /** An event, with the order's filled quantity after it. */
  private record OwnEvent(
      long sequence,
      OrderRequest request,
      long filledQuantity,
      long fillPrice,
      long fillQuantity) {}

  OrderDetailsSearch(long orderId, long beforeSequence) {
    orderSequence = OrderIds.getReportSequence(orderId);
    this.beforeSequence = beforeSequence;
    endSequence = beforeSequence;
  }

  /** Returns null if the order was not accepted before the sequence. */
  @Nullable OrderDetails getResult() {
    if (latest == null) {
      return null;
    }
    OrderRequest terms = latest.request();
    return new OrderDetails(
        terms.getClientOrderId().toString(),
        cancelClientOrderId,
        terms.getSide(),
        terms.getPrice(),
        terms.getQuantity(),
        Math.max(latest.filledQuantity(), filledBeforeReplace),
        filledValue,
        cancelCause,
        lastEventSequence);
  }

  @Override
  public boolean searchBlock(BlockRange block) {
    List<OwnEvent> events = new ArrayList<>();
    block.visitEvents(
        event -> {
          if (event.orderSequence == orderSequence) {
            collectEvent(event, events);
          }
          return true;
        });
    for (OwnEvent event : events.reversed()) {
      if (latest == null) {
        latest = event;
        filledAtEnd = Math.max(event.filledQuantity(), filledBeforeReplace);
      }
      addFill(event.request().getPrice(), filledAtEnd - event.filledQuantity());
      addFill(event.fillPrice(), event.fillQuantity());
      filledAtEnd = event.filledQuantity() - event.fillQuantity();
      endSequence = event.sequence();
    }
    return latest != null && filledAtEnd == 0;
  }

  private void collectEvent(Event event, List<OwnEvent> events) {
    EventType type = event.getType();
    boolean fill = type == EventType.FILL;
    lastEventSequence = Math.max(lastEventSequence, event.sequence);
    if (type == EventType.CANCELLED || type == EventType.EXPIRED) {
      cancelCause = event.getCancelCause();
    }
    if (type == EventType.CANCELLED) {
      cancelClientOrderId = event.request.getClientOrderId().toString();
    } else if (type == EventType.REPLACED && event.sequence == beforeSequence) {
      filledBeforeReplace = event.filledQuantity;
    } else if (event.sequence < endSequence
        && (fill || type == EventType.ACCEPTED || type == EventType.REPLACED)) {
      OrderRequest request = new OrderRequest().copyFrom(event.request);
      events.add(
          new OwnEvent(
              event.sequence,
              request,
              event.filledQuantity,
              event.fillPrice,
              fill ? event.fillQuantity : 0));
    }
  }

  private void addFill(long price, long quantity) {
    filledValue = filledValue.add(BigInteger.valueOf(price).multiply(BigInteger.valueOf(quantity)));
  }
}
