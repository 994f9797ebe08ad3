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
 * far, and whatever the order gained since its previous event traded at its own price, except in
 * auctions, whose fills are indexed. The search ends at a block that the order entered without
 * fills. Used by one thread at a time.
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
  // What auctions filled from endSequence to the order's next event of its own.
  private long auctionQuantity;
  private long resultFilledQuantity;
  private BigInteger filledValue = BigInteger.ZERO;
  private String cancelClientOrderId = "";
  private CancelCause cancelCause = CancelCause.NONE;
  private long lastEventSequence;
  private @Nullable OrderRequest terms;

  /** An event, with the order's filled quantity after it. An auction fill has only its trade. */
  private record OwnEvent(
      long sequence,
      @Nullable OrderRequest request,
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
    if (terms == null) {
      return null;
    }
    return new OrderDetails(
        terms.getClientOrderId().toString(),
        cancelClientOrderId,
        terms.getSide(),
        terms.getPrice(),
        terms.getQuantity(),
        resultFilledQuantity,
        filledValue,
        cancelCause,
        lastEventSequence);
  }

  @Override
  public boolean searchBlock(BlockRange block) {
    List<OwnEvent> events = new ArrayList<>();
    block.visitEvents(
        event -> {
          if (event.getType() == EventType.AUCTION_FILL) {
            collectAuctionFill(event, events);
          } else if (event.orderSequence == orderSequence) {
            collectEvent(event, events);
          }
          return true;
        });
    events.reversed().forEach(this::countEvent);
    return terms != null && filledAtEnd == 0;
  }

  private void countEvent(OwnEvent event) {
    addFill(event.fillPrice(), event.fillQuantity());
    endSequence = event.sequence();
    OrderRequest request = event.request();
    if (request == null) {
      auctionQuantity += event.fillQuantity();
      return;
    }
    if (terms == null) {
      terms = request;
      filledAtEnd = Math.max(event.filledQuantity() + auctionQuantity, filledBeforeReplace);
      resultFilledQuantity = filledAtEnd;
    }
    addFill(request.getPrice(), filledAtEnd - event.filledQuantity() - auctionQuantity);
    filledAtEnd = event.filledQuantity() - event.fillQuantity();
    auctionQuantity = 0;
  }

  private void collectAuctionFill(Event event, List<OwnEvent> events) {
    boolean isBuyer = event.orderSequence == orderSequence;
    if (isBuyer || event.passiveOrderSequence == orderSequence) {
      long sequence = isBuyer ? event.sequence : event.getLastSequence();
      lastEventSequence = Math.max(lastEventSequence, sequence);
      if (sequence < endSequence) {
        events.add(new OwnEvent(sequence, null, 0, event.fillPrice, event.fillQuantity));
      }
    }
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
