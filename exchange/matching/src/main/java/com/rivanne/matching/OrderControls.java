package com.rivanne.matching;

import com.rivanne.matching.book.DetachedLevels;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks a new order or a replace against its instrument's phase and band, and its firm's controls.
 * Owned by the shard's event loop.
 */
final class OrderControls {
  private final Markets markets;
  private final OrderStore orders;
  private final MatchPreview preview;
  private final RiskChecker riskChecker;
  private final OrderCanceller canceller;
  private final DetachedLevels staleLevels = new DetachedLevels();
  private boolean cancellingStaleOrders;
  private boolean hasAuctionRules;
  private boolean defersCancellations;

  OrderControls(
      Markets markets, MatchPreview preview, RiskChecker riskChecker, OrderCanceller canceller) {
    this.markets = markets;
    orders = markets.getOrders();
    this.preview = preview;
    this.riskChecker = riskChecker;
    this.canceller = canceller;
  }

  void setRules(ShardRules rules) {
    hasAuctionRules = rules.hasAuctions();
    defersCancellations = rules.hasVersion6Rules();
  }

  /**
   * Starts the preview of {@code request}, whose terms are valid, and returns the reason to reject
   * it or {@link Reason#NONE}. The orders outside the band that it reaches leave {@code book} until
   * {@link #acceptOrder} or {@link #restoreStaleOrders}. Before cluster version 6 they are
   * cancelled.
   *
   * @param band null if the instrument has none, or is in an auction
   */
  Reason checkOrder(OrderRequest request, OrderBook book, @Nullable BandGuard band) {
    if (riskChecker.isBlocked(request.getFirm())) {
      return Reason.FIRM_BLOCKED;
    }
    if (book.isRestricted() || request.isAuctionOnly()) {
      Reason reason = checkPhase(request);
      if (reason != Reason.NONE) {
        return reason;
      }
    }
    if (band != null && defersCancellations) {
      while (band.reachesStaleOrder(request)) {
        staleLevels.detachBestLevel(book, request.getSide().getOpposite());
      }
    } else if (band != null && hasAuctionRules) {
      while (band.reachesStaleOrder(request)) {
        cancelStaleOrder(request, book);
      }
    }
    preview.startRequest(request, book, band);
    Reason reason = riskChecker.checkOrder(request, book);
    return band != null
            && reason == Reason.NONE
            && band.rejectsOrder(request)
            && !isReduction(request)
        ? Reason.PRICE_BAND
        : reason;
  }

  /**
   * Call once {@code request} has passed every check, and before it changes {@code book}. Returns
   * false if orders outside the band remain to be cancelled by the next call.
   */
  boolean acceptOrder(OrderRequest request, OrderBook book, OrderWorkBudget budget) {
    if (staleLevels.isEmpty() && !cancellingStaleOrders) {
      return true;
    }
    staleLevels.restoreLevels(book);
    BandGuard band = Objects.requireNonNull(markets.findBand(request.getInstrumentId()));
    for (; !budget.isExhausted() && band.reachesStaleOrder(request); budget.spendWork(1)) {
      cancelStaleOrder(request, book);
    }
    cancellingStaleOrders = band.reachesStaleOrder(request);
    return !cancellingStaleOrders;
  }

  /** Call after each request, so that one which was not accepted leaves {@code book} as it was. */
  void restoreStaleOrders(OrderBook book) {
    staleLevels.restoreLevels(book);
  }

  private Reason checkPhase(OrderRequest request) {
    if (isReduction(request)) {
      return Reason.NONE;
    }
    Reason reason = markets.getMarket(request.getInstrumentId()).checkOrder(request);
    int order = findReplacedOrder(request);
    return reason == Reason.NONE && order != OrderStore.NONE && orders.isAuctionOnly(order)
        ? Reason.NOT_ALLOWED_IN_PHASE
        : reason;
  }

  /** Returns whether {@code request} keeps a day order's price, and does not raise its quantity. */
  private boolean isReduction(OrderRequest request) {
    int order = findReplacedOrder(request);
    return hasAuctionRules
        && order != OrderStore.NONE
        && !orders.isAuctionOnly(order)
        && request.getSide() == orders.getSide(order)
        && request.getPrice() == orders.getPrice(order)
        && request.getQuantity() <= orders.getQuantity(order);
  }

  private int findReplacedOrder(OrderRequest request) {
    return request.hasOriginalId() ? markets.findOriginalOrder(request) : OrderStore.NONE;
  }

  /** Cancels the first order that {@code request} reaches, which a moved band has left outside. */
  private void cancelStaleOrder(OrderRequest request, OrderBook book) {
    canceller.cancelUnsolicited(
        book.findBestOrder(request.getSide().getOpposite()), CancelCause.PRICE_BAND);
  }
}
