package com.rivanne.matching;

import com.rivanne.history.EventRecorder;
import com.rivanne.history.Lookup;
import com.rivanne.history.RequestIndex;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.auction.Auctions;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.settlement.ShardEpochs;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The matching rules: decides an admitted request, changes the book, and records the outcome in the
 * history and the open epoch. Owned by the shard's event loop.
 *
 * <p>An accepted order passes through steps, of which each calls the next. One that exhausts the
 * {@link OrderWorkBudget} suspends the entry, and {@link #resumeOrder} continues it.
 */
final class MatchingEngine {
  private final Markets markets;
  private final OrderStore orders;
  private final ShardHistory history;
  private final EventRecorder recorder;
  private final RequestIndex requests;
  private final ShardEpochs epochs;
  private final OrderQueries queries;
  private final RiskChecker riskChecker;
  private final OrderCanceller canceller;
  private final BulkCanceller bulkCanceller;
  private final SelfTradeGuard selfTradeGuard;
  private final MatchPreview preview;
  private final TradeRecorder trades;
  private final OrderControls controls;
  private final Auctions auctions;
  private final ExposureTracker exposures;
  private final OrderValuer valuer;
  private final CreditChecker creditChecker;
  private final ScanLimiter scanLimiter = new ScanLimiter();
  private final OrderWorkBudget budget = new OrderWorkBudget();
  private boolean scanLimitEnabled;
  private boolean followsInterruptedTrades;

  private int openDay;
  private long sessionId;
  // Whether a price band applies to the current request.
  private boolean banded;
  private boolean refused;
  private @Nullable OrderStep suspendedStep;

  /**
   * The rest of a suspended order. It must not keep the request, whose object the loop's other
   * shards overwrite.
   */
  private interface OrderStep {
    boolean runStep(OrderRequest request, ResultListener results);
  }

  MatchingEngine(Markets markets, ShardHistory history, ShardEpochs epochs, OrderQueries queries) {
    this.markets = markets;
    this.orders = markets.getOrders();
    this.history = history;
    recorder = history.getRecorder();
    requests = history.getRequests();
    this.epochs = epochs;
    this.queries = queries;

    exposures = new ExposureTracker(markets, epochs, history::getTimeUs);
    canceller = new OrderCanceller(markets, history, queries, exposures);
    bulkCanceller = new BulkCanceller(markets, history, canceller);
    preview = new MatchPreview(markets);
    trades = new TradeRecorder(orders, history, epochs, exposures);
    valuer = new OrderValuer(markets, preview, exposures);
    creditChecker = new CreditChecker(markets, valuer, exposures);
    selfTradeGuard = new SelfTradeGuard(preview, canceller);
    riskChecker = new RiskChecker(valuer);
    controls = new OrderControls(markets, preview, riskChecker, canceller);
    var effects = new ShardAuctionEffects(markets, trades, canceller, exposures);
    auctions =
        new Auctions(markets.getMarkets(), markets::findMarket, orders, history, epochs, effects);
  }

  void setRules(ShardRules rules) {
    preview.setRules(rules);
    valuer.setRules(rules);
    exposures.setRules(rules);
    controls.setRules(rules);
    scanLimitEnabled = rules.hasVersion4Rules();
    followsInterruptedTrades = rules.hasVersion6Rules();
  }

  /** Call before the requests of an entry, during which the open day cannot change. */
  void startRequests() {
    openDay = history.getDays().getOpenDay();
  }

  OrderWorkBudget getBudget() {
    return budget;
  }

  ScanLimiter getScanLimiter() {
    return scanLimiter;
  }

  /** Returns whether a new order or replace may need a scan that its firm must wait for. */
  boolean exceedsScanLimit(OrderRequest request) {
    if (request.getSelfTradePrevention() == SelfTradePrevention.NONE
        || !scanLimiter.isLimited(request.getFirm(), epochs.getOpenEpoch())) {
      return false;
    }
    OrderBook book = markets.findBook(request.getInstrumentId());
    return book != null && MatchPreview.canTradeWithoutBand(request, book);
  }

  RiskChecker getRiskChecker() {
    return riskChecker;
  }

  ExposureTracker getExposures() {
    return exposures;
  }

  /** Returns whether the latest request has got no final result, and so has not used its ID. */
  boolean hasRefusedRequest() {
    return refused;
  }

  Auctions getAuctions() {
    return auctions;
  }

  BulkCanceller getBulkCanceller() {
    return bulkCanceller;
  }

  /**
   * Gives {@code request} its result. Its firm and instrument must exist, and its client order ID
   * must be unused.
   *
   * @param senderSessionId the session that will own a resting order, or {@link
   *     OrderStore#NO_SESSION}
   * @return false if the call must be repeated, because the result depends on a pending read of the
   *     history or a mass cancel is unfinished, or if {@link #hasSuspendedOrder}
   */
  boolean decideRequest(OrderRequest request, long senderSessionId, ResultListener results) {
    sessionId = senderSessionId;
    refused = false;
    if (request.getAction() == Action.MASS_CANCEL) {
      return cancelFirmOrders(request, results);
    }
    OrderBook book = markets.getBook(request.getInstrumentId());
    // Only self-trade prevention scans a book.
    boolean mayScan = request.getSelfTradePrevention() != SelfTradePrevention.NONE;
    long levelChangeCount = mayScan ? book.getLevelChangeCount() : 0;
    boolean decided = decideOrderRequest(request, book, results);
    controls.restoreStaleOrders(book);
    if (mayScan
        && preview.takeScanDepth() > ScanLimiter.MAX_SHORT_SCAN_DEPTH
        && decided
        && scanLimitEnabled
        && book.getLevelChangeCount() == levelChangeCount) {
      scanLimiter.limitFirm(request.getFirm(), epochs.getOpenEpoch());
    }
    return decided;
  }

  boolean hasSuspendedOrder() {
    return suspendedStep != null;
  }

  /** Continues the suspended order of {@code request}. Returns false if it is suspended again. */
  boolean resumeOrder(OrderRequest request, ResultListener results) {
    if (history.suspendIfBacklogged()) {
      return false;
    }
    OrderStep step = Objects.requireNonNull(suspendedStep);
    suspendedStep = null;
    orders.setHandlesPinned(false);
    budget.startStep();
    boolean decided = step.runStep(request, results);
    // Its scan does not count toward the limit, because the order changes the book.
    preview.takeScanDepth();
    return decided;
  }

  /**
   * Finds whether {@code request}, which is dated by its transact time, may mean either the live
   * order under its original ID or an order of an earlier day.
   */
  Lookup findAmbiguousOriginal(OrderRequest request) {
    if (!request.hasOriginalId() || request.getExpectedOrderId() != OrderIds.NONE) {
      return Lookup.ABSENT;
    }
    if (history.getDays().mightBeOfArchivedDay(request, request.getOriginalClientOrderId())) {
      return Lookup.FOUND;
    }
    return markets.findOriginalOrder(request) == OrderStore.NONE
        ? Lookup.ABSENT
        : requests.findClosedOriginal(request);
  }

  /** Uses up the unused ID of {@code request} for every later request, and executes nothing. */
  void useUpOwnId(OrderRequest request, ResultListener results) {
    rejectRequest(request, Reason.CANCELLED_BEFORE_ARRIVAL, results);
  }

  private boolean decideOrderRequest(OrderRequest request, OrderBook book, ResultListener results) {
    Action action = request.getAction();
    if (action != Action.CANCEL) {
      Reason reason = OrderValidator.validateTerms(request, book);
      if (reason == Reason.NONE) {
        reason = checkControls(request, book);
      }
      if (reason != Reason.NONE) {
        rejectRequest(request, reason, results);
        return true;
      }
    }
    if (action == Action.NEW) {
      return enterOrder(request, book, results);
    }

    int order = markets.findOriginalOrder(request);
    if (order == OrderStore.NONE) {
      return rejectMissingOrder(request, results);
    }
    // Unlike a client order ID, an order ID names one order on every day.
    boolean isExpected = request.getExpectedOrderId() == orders.getOrderId(order);
    Lookup closedOriginal = isExpected ? Lookup.ABSENT : requests.findClosedOriginal(request);
    if (closedOriginal == Lookup.PENDING) {
      return false;
    }
    if (closedOriginal == Lookup.FOUND) {
      rejectRequest(request, Reason.ORDER_NOT_LIVE, results);
    } else if (!isExpected && request.getExpectedOrderId() != OrderIds.NONE) {
      rejectRequest(request, Reason.ORDER_ID_MISMATCH, results);
    } else if (action == Action.CANCEL) {
      cancelOrder(request, order, results);
    } else {
      return replaceOrder(request, book, order, results);
    }
    return true;
  }

  private Reason checkControls(OrderRequest request, OrderBook book) {
    BandGuard band = book.isCollecting() ? null : markets.findBand(request.getInstrumentId());
    banded = band != null;
    return controls.checkOrder(request, book, band);
  }

  private boolean enterOrder(OrderRequest request, OrderBook book, ResultListener results) {
    if (violatesPostOnly(request, book)) {
      rejectRequest(request, Reason.POST_ONLY_WOULD_TRADE, results);
      return true;
    }
    if ((request.canRest() || book.isCollecting())
        && !markets.hasCapacity(request.getFirm())
        && !preview.canFill(request, book)) {
      rejectRequest(request, Reason.BOOK_FULL, results);
      return true;
    }
    if (!admitCredit(request, book, request.getQuantity(), OrderStore.NONE, results)) {
      return true;
    }
    budget.startOrder();
    return acceptOrder(request, book, results);
  }

  private boolean acceptOrder(OrderRequest request, OrderBook book, ResultListener results) {
    if (!controls.acceptOrder(request, book, budget)) {
      return suspendOrder((resumed, listener) -> acceptOrder(resumed, book, listener));
    }
    if (request.isFillOrKill() && !preview.canFill(request, book)) {
      long orderId = recorder.beginOrder(request);
      finishOrder(request, false, false, false);
      sendResult(results, Reason.NONE, orderId);
      return true;
    }
    long preventedQuantity = selfTradeGuard.findSelfTrades(book, request, request.getQuantity());
    return beginOrder(request, book, preventedQuantity, results);
  }

  private boolean beginOrder(
      OrderRequest request, OrderBook book, long preventedQuantity, ResultListener results) {
    if (!selfTradeGuard.cancelOwnOrders(budget)) {
      return suspendOrder(
          (resumed, listener) -> beginOrder(resumed, book, preventedQuantity, listener));
    }
    long orderId = recorder.beginOrder(request);
    long quantity = request.getQuantity() - preventedQuantity;
    return executeOrder(request, book, orderId, quantity, preventedQuantity > 0, results);
  }

  private void cancelOrder(OrderRequest request, int order, ResultListener results) {
    Side side = request.getCancelSide();
    if (side != null && side != orders.getSide(order)) {
      rejectRequest(request, Reason.SIDE_MISMATCH, results);
      return;
    }
    long orderId = orders.getOrderId(order);
    canceller.cancelOrder(order, request, CancelCause.REQUESTED);
    sendResult(results, Reason.NONE, orderId);
  }

  /** Uses the request's ID last, so that an unfinished mass cancel is not its own duplicate. */
  private boolean cancelFirmOrders(OrderRequest request, ResultListener results) {
    int cancelledCount = bulkCanceller.executeMassCancel(request);
    if (cancelledCount == BulkCanceller.SUSPENDED) {
      return false;
    }
    recorder.appendMassCancelled(request, cancelledCount);
    sendResult(results, Reason.NONE, cancelledCount);
    return true;
  }

  private boolean replaceOrder(
      OrderRequest request, OrderBook book, int order, ResultListener results) {
    long quantity = getReplacedOpenQuantity(request, order);
    if (request.getSide() != orders.getSide(order)) {
      rejectRequest(request, Reason.SIDE_MISMATCH, results);
      return true;
    }
    if (quantity > 0 && violatesPostOnly(request, book)) {
      rejectRequest(request, Reason.POST_ONLY_WOULD_TRADE, results);
      return true;
    }
    if (!keepsPriority(request, order) && !admitCredit(request, book, quantity, order, results)) {
      return true;
    }
    budget.startOrder();
    return acceptReplace(request, book, order, results);
  }

  private boolean acceptReplace(
      OrderRequest request, OrderBook book, int order, ResultListener results) {
    if (!controls.acceptOrder(request, book, budget)) {
      return suspendOrder((resumed, listener) -> acceptReplace(resumed, book, order, listener));
    }
    long preventedQuantity =
        selfTradeGuard.findSelfTrades(book, request, getReplacedOpenQuantity(request, order));
    return beginReplace(request, book, order, preventedQuantity, results);
  }

  private boolean beginReplace(
      OrderRequest request,
      OrderBook book,
      int order,
      long preventedQuantity,
      ResultListener results) {
    if (!selfTradeGuard.cancelOwnOrders(budget)) {
      return suspendOrder(
          (resumed, listener) -> beginReplace(resumed, book, order, preventedQuantity, listener));
    }
    long orderId = orders.getOrderId(order);
    queries.onOrderChange(orderId, request.getClientOrderId());
    recorder.beginReplace(request, orderId, request.getSide(), orders.getFilledQuantity(order));
    if (!keepsPriority(request, order)) {
      long quantity = getReplacedOpenQuantity(request, order) - preventedQuantity;
      exposures.removeOrder(order);
      book.cancelOrder(order);
      return executeOrder(request, book, orderId, quantity, preventedQuantity > 0, results);
    }
    long reduction = orders.getQuantity(order) - request.getQuantity();
    exposures.removeQuantity(order, reduction);
    book.reduceOrder(order, reduction);
    orders.setClientOrderId(order, request.getClientOrderId());
    orders.setSessionId(order, sessionId);
    recorder.finishOrder(true);
    sendResult(results, Reason.NONE, orderId);
    return true;
  }

  /** Returns the open quantity that {@code replace} gives {@code order}. */
  private long getReplacedOpenQuantity(OrderRequest replace, int order) {
    return Math.max(0, replace.getQuantity() - orders.getFilledQuantity(order));
  }

  private boolean keepsPriority(OrderRequest replace, int order) {
    return getReplacedOpenQuantity(replace, order) > 0
        && replace.getQuantity() <= orders.getQuantity(order)
        && replace.getPrice() == orders.getPrice(order);
  }

  /** Answers {@code request} and returns false, unless its firm's credit limits admit it. */
  private boolean admitCredit(
      OrderRequest request,
      OrderBook book,
      long quantity,
      int replacedOrder,
      ResultListener results) {
    Reason reason = creditChecker.admitOrder(request, book, quantity, replacedOrder);
    if (reason == Reason.CREDIT_PENDING) {
      refused = true;
      results.onResult(reason, OrderIds.NONE, 0);
    } else if (reason != Reason.NONE) {
      rejectRequest(request, reason, results);
    }
    return reason == Reason.NONE;
  }

  /**
   * Trades up to {@code quantity}, and rests the remainder if the request's terms allow it.
   *
   * @param selfTrading whether self-trade prevention cancels the remainder
   */
  private boolean executeOrder(
      OrderRequest request,
      OrderBook book,
      long orderId,
      long quantity,
      boolean selfTrading,
      ResultListener results) {
    long remainingQuantity = matchOrder(request, book, quantity);
    if (hasFurtherFills(request, book, remainingQuantity)) {
      return suspendSweep(book, orderId, remainingQuantity, selfTrading);
    }
    boolean traded = remainingQuantity < quantity;
    finishExecution(request, book, orderId, remainingQuantity, selfTrading, traded);
    sendResult(results, Reason.NONE, orderId);
    return true;
  }

  private boolean suspendSweep(OrderBook book, long orderId, long quantity, boolean selfTrading) {
    return suspendOrder(
        (request, results) ->
            continueSweep(request, book, orderId, quantity, selfTrading, results));
  }

  private boolean continueSweep(
      OrderRequest request,
      OrderBook book,
      long orderId,
      long quantity,
      boolean selfTrading,
      ResultListener results) {
    long remainingQuantity = matchOrder(request, book, quantity);
    if (hasFurtherFills(request, book, remainingQuantity)) {
      return suspendSweep(book, orderId, remainingQuantity, selfTrading);
    }
    finishExecution(request, book, orderId, remainingQuantity, selfTrading, /* traded= */ true);
    // The reads that have waited precede the next sweep.
    if (history.getReader().resumeReads()) {
      return saveNextStep(
          (_, listener) -> {
            sendResult(listener, Reason.NONE, orderId);
            return true;
          });
    }
    sendResult(results, Reason.NONE, orderId);
    return true;
  }

  /** Returns the part of {@code quantity} that is not filled yet. */
  private long matchOrder(OrderRequest request, OrderBook book, long quantity) {
    long fillCount = book.getFillCount();
    long remainingQuantity =
        book.matchOrder(
            request, preview.getLimitPrice(), quantity, budget.getRemainingWork(), trades);
    budget.spendWork(book.getFillCount() - fillCount);
    return remainingQuantity;
  }

  private boolean hasFurtherFills(OrderRequest request, OrderBook book, long remainingQuantity) {
    return budget.isExhausted() && remainingQuantity > 0 && preview.canTrade(request, book);
  }

  private void finishExecution(
      OrderRequest request,
      OrderBook book,
      long orderId,
      long remainingQuantity,
      boolean selfTrading,
      boolean traded) {
    boolean resting =
        !selfTrading
            && remainingQuantity > 0
            && restRemainder(request, book, orderId, remainingQuantity);
    finishOrder(request, resting, selfTrading, traded);
  }

  /** Returns false, for the caller to return. */
  private boolean suspendOrder(OrderStep nextStep) {
    history.yieldApply();
    return saveNextStep(nextStep);
  }

  private boolean saveNextStep(OrderStep nextStep) {
    suspendedStep = nextStep;
    orders.setHandlesPinned(true);
    return false;
  }

  /** Starts a volatility auction if a range has stopped the order. Returns whether it rests. */
  private boolean restRemainder(OrderRequest request, OrderBook book, long orderId, long quantity) {
    if (preview.isStoppedByRange(request, book)) {
      auctions.interruptTrading(markets.getMarket(request.getInstrumentId()));
      banded &= followsInterruptedTrades;
    }
    int order;
    if (request.canRest()) {
      order = book.addOrder(orderId, request, quantity);
    } else if (book.isCollecting()
        && request.getTimeInForce() != TimeInForce.IOC
        && markets.hasCapacity(request.getFirm())) {
      order =
          markets
              .getMarket(request.getInstrumentId())
              .addAuctionOnlyOrder(orderId, request, quantity);
    } else {
      return false;
    }
    exposures.addOrder(order, book);
    orders.setSessionId(order, sessionId);
    return true;
  }

  private void finishOrder(
      OrderRequest request, boolean resting, boolean selfTrading, boolean traded) {
    CancelCause cause = resting ? CancelCause.NONE : CancelCause.UNFILLED;
    if (banded) {
      BandGuard band = Objects.requireNonNull(markets.findBand(request.getInstrumentId()));
      OrderBook book = markets.getBook(request.getInstrumentId());
      cause = resting || book.isCollecting() ? cause : band.findCancelCause(request);
      if (traded && band.followTrade(book.getLastPrice())) {
        markets.publishState(request.getInstrumentId());
      }
    }
    recorder.finishOrder(selfTrading ? CancelCause.SELF_TRADE : cause);
  }

  private boolean rejectMissingOrder(OrderRequest request, ResultListener results) {
    Lookup lookup = requests.findOriginal(request);
    if (lookup == Lookup.FOUND) {
      rejectRequest(request, Reason.ORDER_NOT_LIVE, results);
      return true;
    }
    return lookup == Lookup.ABSENT && rejectUnusedOriginal(request, results);
  }

  private boolean rejectUnusedOriginal(OrderRequest request, ResultListener results) {
    switch (requests.findEarlierOriginal(request)) {
      case FOUND -> {
        recorder.appendEarlierOriginal(request);
        sendResult(results, Reason.ORDER_NOT_LIVE, OrderIds.NONE);
      }
      case ABSENT -> rejectRequest(request, Reason.UNKNOWN_ORDER, results);
      case PENDING -> {
        return false;
      }
    }
    return true;
  }

  private void rejectRequest(OrderRequest request, Reason reason, ResultListener results) {
    recorder.appendRejected(request, reason);
    sendResult(results, reason, OrderIds.NONE);
  }

  private void sendResult(ResultListener results, Reason reason, long orderId) {
    requests.cacheResult(reason, orderId);
    results.onResult(reason, orderId, openDay);
  }

  private boolean violatesPostOnly(OrderRequest request, OrderBook book) {
    return request.isPostOnly() && MatchPreview.canTradeWithoutBand(request, book);
  }
}
