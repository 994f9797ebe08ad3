package com.rivanne.history;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Finds the one event that used a client order ID: the request that carried it, or a cancel that
 * used it up. Used by one thread at a time.
 */
final class RequestSearch implements CandidateBlocks.BlockSearch {
  private final int shard;
  private final int firm;
  private final int instrumentId;
  private final ClientOrderId id;
  private @Nullable DecidedRequest result;
  // Null if the ID is unused or was used up by a cancel.
  private @Nullable OrderRequest firstRequest;

  RequestSearch(int shard, int firm, int instrumentId, ClientOrderId id) {
    this.shard = shard;
    this.firm = firm;
    this.instrumentId = instrumentId;
    this.id = new ClientOrderId().copyFrom(id);
  }

  /** Returns whether this is the search for {@code requestId}, an ID in {@code request}. */
  boolean matchesKey(OrderRequest request, ClientOrderId requestId) {
    return request.getFirm() == firm
        && request.getInstrumentId() == instrumentId
        && requestId.equals(id);
  }

  /** Returns null if no block used the ID. */
  @Nullable DecidedRequest getResult() {
    return result;
  }

  /** Returns whether a request with other content than {@code retry} carried the ID. */
  boolean conflictsWith(OrderRequest retry) {
    if (firstRequest == null) {
      return false;
    }
    if (retry.getAction() != firstRequest.getAction()) {
      return true;
    }
    boolean namesSameOrder =
        retry.getAction() == Action.NEW
            || retry.getOriginalClientOrderId().equals(firstRequest.getOriginalClientOrderId());
    boolean hasSameTerms =
        retry.getAction() == Action.CANCEL
            || (retry.getAttributes() == firstRequest.getAttributes()
                && retry.getPrice() == firstRequest.getPrice()
                && retry.getQuantity() == firstRequest.getQuantity());
    return !namesSameOrder || !hasSameTerms;
  }

  @Override
  public boolean searchBlock(BlockRange block) {
    block.visitEvents(this::visitEvent);
    return result != null;
  }

  private boolean visitEvent(Event event) {
    OrderRequest request = event.request;
    if (matchesKey(request, request.getClientOrderId())) {
      firstRequest = new OrderRequest().copyFrom(request);
      long orderId =
          event.type == EventType.REJECTED
              ? OrderIds.NONE
              : OrderIds.createOrderId(shard, event.orderSequence);
      result = new DecidedRequest(event.reason, orderId);
    } else if (event.usesUpOriginalId()
        && matchesKey(request, request.getOriginalClientOrderId())) {
      result = new DecidedRequest(Reason.CANCELLED_BEFORE_ARRIVAL, OrderIds.NONE);
    }
    return result == null;
  }
}
