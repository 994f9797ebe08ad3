package com.rivanne.matching;

import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderRequest;

/** Removes a resting order from its book and records why. Owned by the shard's event loop. */
final class OrderCanceller {
  private final Markets markets;
  private final OrderStore orders;
  private final ShardHistory history;
  private final OrderQueries queries;
  private final ExposureTracker exposures;
  private final OrderRequest unsolicitedCancel = new OrderRequest().setAction(Action.CANCEL);

  OrderCanceller(
      Markets markets, ShardHistory history, OrderQueries queries, ExposureTracker exposures) {
    this.exposures = exposures;
    this.markets = markets;
    this.orders = markets.getOrders();
    this.history = history;
    this.queries = queries;
  }

  /** Cancels the order that {@code cancel} names. */
  void cancelOrder(int order, OrderRequest cancel, CancelCause cause) {
    long orderId = orders.getOrderId(order);
    queries.onOrderChange(orderId, cancel.getOriginalClientOrderId());
    history
        .getRecorder()
        .appendCancelled(
            cancel,
            cause,
            orderId,
            orders.getSide(order),
            orders.getPrice(order),
            orders.getFilledQuantity(order),
            orders.getRemainingQuantity(order));
    exposures.removeOrder(order);
    markets.getBook(cancel.getInstrumentId()).cancelOrder(order);
  }

  /** Cancels an order that no cancel names. */
  void cancelUnsolicited(int order, CancelCause cause) {
    unsolicitedCancel.setFirm(orders.getFirm(order)).setInstrumentId(orders.getInstrumentId(order));
    orders.loadClientOrderId(order, unsolicitedCancel.getOriginalClientOrderId());
    cancelOrder(order, unsolicitedCancel, cause);
  }
}
