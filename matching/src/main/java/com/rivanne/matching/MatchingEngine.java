package com.rivanne.matching;

import com.rivanne.history.Lookup;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.FillListener;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.settlement.ShardEpochs;
import java.util.Objects;

/**
 * The matching rules: decides an admitted request, changes the book, and records the outcome in the
 * history and the open epoch. Owned by the shard's event loop.
 */
final class MatchingEngine implements FillListener {
  private final Markets markets;
  private final OrderStore orders;
  private final ShardHistory history;
  private final ShardEpochs epochs;
  private final OrderQueries queries;
  private final RiskChecker riskChecker;
  private final OrderCanceller canceller;
  private final BulkCanceller bulkCanceller;
  private final SelfTradeGuard selfTradeGuard;
  private final ClientOrderId restingClientOrderId = new ClientOrderId();
  // A copy of the request that is being decided. Under G1, storing a reference costs a fence.
  private final OrderRequest request = new OrderRequest();
  private long sessionId;
  // The worst price at which that request may trade, and whether a price band applies to it.
  private long limitPrice;
  private boolean banded;

  MatchingEngine(Markets markets, ShardHistory history, ShardEpochs epochs, OrderQueries queries) {
    this.markets = markets;
    this.orders = markets.getOrders();
    this.history = history;
    this.epochs = epochs;
    this.queries = queries;
    riskChecker = new RiskChecker();
    canceller = new OrderCanceller(markets, history, queries);
    bulkCanceller = new BulkCanceller(markets, history, canceller);
    selfTradeGuard = new SelfTradeGuard(orders, canceller);
  }

  RiskChecker getRiskChecker() {
    return riskChecker;
  }

  BulkCanceller getBulkCanceller() {
    return bulkCanceller;
  }

  /**
   * Gives {@code admitted} its final result. Its firm and instrument must exist, and its client
   * order ID must be unused.
   *
   * @param senderSessionId the session that will own a resting order, or {@link
   *     OrderStore#NO_SESSION}
   * @return false if the call must be repeated, because the result depends on a pending read of the
   *     history or a mass cancel is unfinished
   */
  boolean decideRequest(OrderRequest admitted, long senderSessionId, ResultListener results) {
    request.copyFrom(admitted);
    sessionId = senderSessionId;
    Action action = request.getAction();
    if (action == Action.MASS_CANCEL) {
      return cancelFirmOrders(results);
    }
    Market market = markets.getMarket(request.getInstrumentId());
    if (action != Action.CANCEL) {
      Reason reason = OrderValidator.validateTerms(request, market.getTickSize());
      if (reason == Reason.NONE) {
        reason = checkControls(market);
      }
      if (reason != Reason.NONE) {
        rejectRequest(reason, results);
        return true;
      }
    }
    if (action == Action.NEW) {
      enterOrder(market.getBook(), results);
      return true;
    }
    int order = markets.findOriginalOrder(request);
    if (order == OrderStore.NONE) {
      return rejectMissingOrder(results);
    }
    Lookup closedOriginal = history.findClosedOriginal(request);
    if (closedOriginal == Lookup.PENDING) {
      return false;
    }
    if (closedOriginal == Lookup.FOUND) {
      rejectRequest(Reason.ORDER_NOT_LIVE, results);
    } else if (action == Action.CANCEL) {
      cancelOrder(order, results);
    } else {
      replaceOrder(market.getBook(), order, results);
    }
    return true;
  }

  @Override
  public void onFill(int restingOrder, long price, long quantity) {
    int instrumentId = request.getInstrumentId();
    int restingFirm = orders.getFirm(restingOrder);
    history.appendFill(
        markets.getMarket(instrumentId).recordFill(request.getSide(), price, quantity),
        price,
        quantity,
        orders.getOrderId(restingOrder),
        restingFirm,
        orders.loadClientOrderId(restingOrder, restingClientOrderId),
        orders.getRemainingQuantity(restingOrder));
    boolean buying = request.getSide() == Side.BUY;
    int buyFirm = buying ? request.getFirm() : restingFirm;
    int sellFirm = buying ? restingFirm : request.getFirm();
    epochs.addFill(instrumentId, buyFirm, sellFirm, price, quantity);
  }

  private Reason checkControls(Market market) {
    BandGuard band = market.getBand();
    banded = band != null;
    limitPrice = band == null ? OrderBook.getLimitPrice(request) : band.getLimitPrice(request);
    Reason reason = riskChecker.checkOrder(request, limitPrice, market.getBook());
    return band != null && reason == Reason.NONE && band.rejectsOrder(request)
        ? Reason.PRICE_BAND
        : reason;
  }

  private void enterOrder(OrderBook book, ResultListener results) {
    if (violatesPostOnly(book)) {
      rejectRequest(Reason.POST_ONLY_WOULD_TRADE, results);
      return;
    }
    if (OrderValidator.canRest(request)
        && !markets.hasCapacity(request.getFirm())
        && !canFill(book)) {
      rejectRequest(Reason.BOOK_FULL, results);
      return;
    }
    long orderId;
    if (request.getTimeInForce() == TimeInForce.FOK && !canFill(book)) {
      orderId = history.beginOrder(request);
      finishOrder(false, false, false);
    } else {
      long preventedQuantity =
          selfTradeGuard.preventSelfTrades(book, request, limitPrice, request.getQuantity());
      orderId = history.beginOrder(request);
      executeOrder(book, orderId, request.getQuantity(), preventedQuantity);
    }
    sendResult(results, Reason.NONE, orderId);
  }

  private void cancelOrder(int order, ResultListener results) {
    Side side = request.getCancelSide();
    if (side != null && side != orders.getSide(order)) {
      rejectRequest(Reason.SIDE_MISMATCH, results);
      return;
    }
    long orderId = orders.getOrderId(order);
    canceller.cancelOrder(order, request, CancelCause.REQUESTED);
    sendResult(results, Reason.NONE, orderId);
  }

  /** Uses the request's ID last, so that an unfinished mass cancel is not its own duplicate. */
  private boolean cancelFirmOrders(ResultListener results) {
    int cancelledCount = bulkCanceller.executeMassCancel(request);
    if (cancelledCount == BulkCanceller.SUSPENDED) {
      return false;
    }
    history.appendMassCancelled(request, cancelledCount);
    sendResult(results, Reason.NONE, cancelledCount);
    return true;
  }

  private void replaceOrder(OrderBook book, int order, ResultListener results) {
    long filledQuantity = orders.getFilledQuantity(order);
    long remainingQuantity = Math.max(0, request.getQuantity() - filledQuantity);
    if (request.getSide() != orders.getSide(order)) {
      rejectRequest(Reason.SIDE_MISMATCH, results);
      return;
    }
    if (remainingQuantity > 0 && violatesPostOnly(book)) {
      rejectRequest(Reason.POST_ONLY_WOULD_TRADE, results);
      return;
    }
    long orderId = orders.getOrderId(order);
    long reduction = orders.getQuantity(order) - request.getQuantity();
    queries.onOrderChange(orderId, request.getClientOrderId());
    long preventedQuantity =
        selfTradeGuard.preventSelfTrades(book, request, limitPrice, remainingQuantity);
    history.beginReplace(request, orderId, request.getSide(), filledQuantity);
    if (remainingQuantity > 0 && reduction >= 0 && request.getPrice() == orders.getPrice(order)) {
      book.reduceOrder(order, reduction);
      orders.setClientOrderId(order, request.getClientOrderId());
      orders.setSessionId(order, sessionId);
      history.finishOrder(true);
    } else {
      book.cancelOrder(order);
      executeOrder(book, orderId, remainingQuantity, preventedQuantity);
    }
    sendResult(results, Reason.NONE, orderId);
  }

  /** Trades up to {@code quantity}, and rests the remainder if the request's terms allow it. */
  private void executeOrder(OrderBook book, long orderId, long quantity, long preventedQuantity) {
    long remainingQuantity =
        book.matchOrder(request.getSide(), limitPrice, quantity - preventedQuantity, this);
    boolean resting =
        preventedQuantity == 0 && remainingQuantity > 0 && OrderValidator.canRest(request);
    if (resting) {
      orders.setSessionId(book.addOrder(orderId, request, remainingQuantity), sessionId);
    }
    finishOrder(resting, preventedQuantity > 0, remainingQuantity < quantity - preventedQuantity);
  }

  private void finishOrder(boolean resting, boolean selfTrading, boolean traded) {
    CancelCause cause = resting ? CancelCause.NONE : CancelCause.UNFILLED;
    if (banded) {
      Market market = markets.getMarket(request.getInstrumentId());
      BandGuard band = Objects.requireNonNull(market.getBand());
      cause = resting ? cause : band.findCancelCause(request);
      if (traded) {
        band.followTrade(market.getLastPrice());
      }
    }
    history.finishOrder(selfTrading ? CancelCause.SELF_TRADE : cause);
  }

  private boolean rejectMissingOrder(ResultListener results) {
    Lookup lookup = history.findOriginal(request);
    if (lookup == Lookup.FOUND) {
      rejectRequest(Reason.ORDER_NOT_LIVE, results);
      return true;
    }
    return lookup == Lookup.ABSENT && rejectUnusedOriginal(results);
  }

  private boolean rejectUnusedOriginal(ResultListener results) {
    switch (history.findEarlierOriginal(request)) {
      case FOUND -> {
        history.appendEarlierOriginal(request);
        sendResult(results, Reason.ORDER_NOT_LIVE, OrderIds.NONE);
      }
      case ABSENT -> rejectRequest(Reason.UNKNOWN_ORDER, results);
      case PENDING -> {
        return false;
      }
    }
    return true;
  }

  private void rejectRequest(Reason reason, ResultListener results) {
    history.appendRejected(request, reason);
    sendResult(results, reason, OrderIds.NONE);
  }

  private void sendResult(ResultListener results, Reason reason, long orderId) {
    results.onResult(reason, orderId, history.getDays().getOpenDay());
  }

  private boolean violatesPostOnly(OrderBook book) {
    return request.isPostOnly()
        && book.canTrade(request.getSide(), OrderBook.getLimitPrice(request));
  }

  private boolean canFill(OrderBook book) {
    return book.canFill(request.getSide(), limitPrice, request.getQuantity());
  }
}
