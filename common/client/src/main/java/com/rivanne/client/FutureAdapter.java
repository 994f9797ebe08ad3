package com.rivanne.client;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Timestamps;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.OrderTerms;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.Endpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Translates between the records and futures of {@link RivanneClient} and a {@link ClientSession}.
 * Owned by the session's event loop, except for the two futures that it exposes.
 */
final class FutureAdapter implements SessionListener {
  final CompletableFuture<LogonAccepted> firstLogon = new CompletableFuture<>();
  final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();

  private final Map<Long, Submission> submissionsById = new HashMap<>();
  private final OrderRequest reusedRequest = new OrderRequest();
  private volatile @Nullable LogonAccepted latestLogon;
  // A mass cancel that only some shards executed is unknown, although no shard's result is.
  private final UnknownRequests unknownMassCancels = new UnknownRequests();
  private @Nullable ClientSession session;

  private ReportListener reportListener = new ReportListener() {};
  private CompletableFuture<ReportCursor> subscribed = new CompletableFuture<>();
  private final BookBuilder books = new BookBuilder();
  private MarketDataListener marketDataListener = new MarketDataListener() {};
  private Set<String> marketSymbols = Set.of();
  private long lastMarketDataCallNumber;
  private long appliedMarketDataCallNumber;
  private long nextCorrelationId;
  private boolean connectTimedOut;

  /** Receives the one result of a request. */
  @FunctionalInterface
  private interface Submission {
    void onResult(Reason reason, long orderId, int tradingDay);
  }

  void openSession(
      SessionGroup group, List<Endpoint.ClientPort> gateways, String token, ClientOptions options) {
    session = group.openSession(gateways, token, options, this);

    group.getLoop().schedule(options.requestTimeout().toNanos(), () -> connectTimedOut = true);
  }

  /** Call before an operation that may complete its future at once. */
  void recordEvent() {
    if (session != null) {
      session.recordEvent();
    }
  }

  void submitRequest(Request request, int tradingDay, CompletableFuture<Result> future) {
    Instrument instrument = getReferenceData().findInstrument(request.instrument());
    sendRequest(
        request.copyTo(reusedRequest, instrument == null ? 0 : instrument.id()),
        instrument == null ? request.instrument() : null,
        tradingDay,
        (reason, orderId, day) -> future.complete(new Result(request, reason, orderId, day)));
  }

  CompletableFuture<MassCancelResult> cancelOrders(MassCancel request, int tradingDay) {
    List<OrderRequest> shardRequests = request.toShardRequests(getReferenceData());
    if (shardRequests.isEmpty()) {
      return sendMassCancel(request, request.createRequest(0), request.instrument(), tradingDay);
    }
    return shardRequests.stream()
        .map(shardRequest -> sendMassCancel(request, shardRequest, null, tradingDay))
        .reduce((left, right) -> left.thenCombine(right, MassCancelResult::mergeWith))
        .orElseThrow()
        .thenApply(
            merged ->
                new MassCancelResult(
                    request,
                    unknownMassCancels.recordResult(shardRequests.get(0), merged.reason()),
                    merged.cancelledOrderCount(),
                    merged.tradingDay()));
  }

  void searchOrders(OrderQuery query, CompletableFuture<OrderMatches> future) {

    String idText = query.clientOrderId();
    ClientOrderId id = idText == null ? new ClientOrderId() : ClientOrderId.of(idText);
    resolveSymbol(
        query.instrument(),
        future,
        instrumentId ->
            getSession()
                .queryOrder(
                    query.firm(),
                    instrumentId,
                    query.orderId(),
                    id,
                    result -> completeQuery(result, future)));
  }

  void listOrders(
      int firm, @Nullable String symbol, int maxOrderCount, CompletableFuture<OrderList> future) {
    resolveSymbol(
        symbol, future, instrumentId -> listOrders(firm, instrumentId, maxOrderCount, future));
  }

  private void listOrders(
      int firm, int instrumentId, int maxOrderCount, CompletableFuture<OrderList> future) {
    long historyId = getLatestLogon().historyId();
    OrderLister.listOrders(
        getSession(),
        firm,
        instrumentId,
        maxOrderCount,
        outcome -> {
          if (outcome.reason() == Reason.NONE) {
            future.complete(
                new OrderList(
                    outcome.orders(),
                    ReportCursor.ofReports(outcome.reportSequences(), 0, historyId)
                        .withClusterId(getSession().getClusterId())));
          } else {
            future.completeExceptionally(new ClientException(outcome.reason()));
          }
        });
  }

  void queryCreditUsage(int firm, CompletableFuture<Optional<CreditUsage>> future) {
    getSession()
        .submitQuery(
            Query.forCredit(firm),
            result -> {
              FirmExposure exposure = result.exposure();
              if (exposure == null) {
                future.completeExceptionally(new ClientException(result.reason()));
              } else {
                future.complete(
                    Optional.of(exposure)
                        .filter(FirmExposure::isLimited)
                        .map(limited -> CreditUsage.of(firm, limited)));
              }
            });
  }

  void subscribe(
      FirmSet firms,
      int topicMask,
      ReportCursor cursor,
      ReportListener listener,
      CompletableFuture<ReportCursor> future) {
    runAfterListing(
        logon -> logon.permittedFirms().containsAll(firms),
        future,
        () -> {
          // A failed call must leave the listener of an existing subscription in place.
          getSession().subscribe(firms, topicMask, cursor);
          reportListener = listener;
          subscribed = future;
        });
  }

  void subscribeMarketData(
      Set<String> symbols, MarketDataListener listener, CompletableFuture<Set<String>> future) {
    long callNumber = ++lastMarketDataCallNumber;
    runAfterListing(
        logon -> symbols.stream().allMatch(symbol -> hasSymbol(logon, symbol)),
        future,
        () -> {
          List<Instrument> instruments = symbols.stream().map(this::getInstrument).toList();
          // A later call has replaced this one if it did not have to wait.
          if (callNumber > appliedMarketDataCallNumber) {
            appliedMarketDataCallNumber = callNumber;
            getSession().subscribeMarketData(instruments);
            books.retainBooks(symbols);
            marketSymbols = symbols;
            marketDataListener = listener;
          }
          future.complete(symbols);
        });
  }

  void setSymbolResolver(BiFunction<ReferenceData, String, String> resolver) {
    getSession().getHeldRequests().setSymbolResolver(resolver);
  }

  void confirmListing(CompletableFuture<ReferenceData> future) {
    runAfterListing(logon -> false, future, () -> future.complete(getReferenceData()));
  }

  /** Thread-safe. */
  LogonAccepted getLatestLogon() {
    return Objects.requireNonNull(latestLogon, "session has not logged on");
  }

  void closeSession() {
    getSession().close();
    termination.complete(null);
  }

  @Override
  public void onLogon(LogonAccepted logon) {
    onListingChange(logon);
    firstLogon.complete(logon);
  }

  @Override
  public void onListingChange(LogonAccepted logon) {
    latestLogon = logon;
    if (!marketSymbols.isEmpty()) {
      // A corrected listing can lack a symbol, and a later one can have it under another ID.
      getSession()
          .subscribeMarketData(
              marketSymbols.stream()
                  .filter(symbol -> hasSymbol(logon, symbol))
                  .map(this::getInstrument)
                  .toList());
    }
  }

  @Override
  public void onDisconnect(String reason) {
    if (connectTimedOut && !firstLogon.isDone()) {
      failSession(new ClientException("no gateway is reachable; last tried " + reason));
    }
  }

  @Override
  public void onFailure(SessionError error) {
    failSession(new ClientException(error));
  }

  @Override
  public void onResult(long correlationId, Reason reason, long orderId, int tradingDay) {
    Objects.requireNonNull(submissionsById.remove(correlationId))
        .onResult(reason, orderId, tradingDay);
  }

  @Override
  public void onSubscribed() {
    subscribed.complete(getSession().getCursor());
  }

  @Override
  public void onReport(ExecutionReport report) {
    callListener(
        cursor -> reportListener.onReport(Report.copyOf(report, getReferenceData()), cursor));
  }

  @Override
  public void onBust(ExecutionReport bust) {
    callListener(
        cursor -> reportListener.onBust(BustReport.copyOf(bust, getReferenceData()), cursor));
  }

  @Override
  public void onNet(NetChange net) {
    callListener(cursor -> reportListener.onNet(Net.copyOf(net, getReferenceData()), cursor));
  }

  @Override
  public void onEpochSettled(long epoch) {
    callListener(cursor -> reportListener.onEpochSettled(epoch, cursor));
  }

  @Override
  public void onMarketEvent(MarketEvent event) {
    try {
      String symbol = getReferenceData().getSymbol(event.getInstrumentId());
      books.applyEvent(event, symbol, marketDataListener);
    } catch (Throwable e) {
      failSession(new ClientException("market data listener failed: " + e, e));
    }
  }

  private Instrument getInstrument(String symbol) {
    Instrument instrument = getReferenceData().findInstrument(symbol);
    if (instrument == null) {
      throw new IllegalArgumentException("unknown instrument '" + symbol + "'");
    }
    return instrument;
  }

  private CompletableFuture<MassCancelResult> sendMassCancel(
      MassCancel request,
      OrderRequest shardRequest,
      @Nullable String unlistedSymbol,
      int tradingDay) {
    CompletableFuture<MassCancelResult> result = new CompletableFuture<>();
    sendRequest(
        shardRequest,
        unlistedSymbol,
        tradingDay,
        (reason, count, day) -> result.complete(new MassCancelResult(request, reason, count, day)));
    return result;
  }

  /** An {@code unlistedSymbol} overrides the instrument ID of {@code request}. */
  private void sendRequest(
      OrderRequest request,
      @Nullable String unlistedSymbol,
      int tradingDay,
      Submission submission) {
    if (tradingDay == RivanneClient.UNKNOWN_DAY) {
      request.setTradingDay(0, DaySource.UNKNOWN);
    } else {
      request.setTradingDay(tradingDay);
    }
    long correlationId = nextCorrelationId++;
    Reason immediateReason =
        unlistedSymbol == null
            ? getSession().submitRequest(request, correlationId)
            : getSession()
                .getHeldRequests()
                .submitUnlistedRequest(request, unlistedSymbol, correlationId);
    if (immediateReason == null) {
      submissionsById.put(correlationId, submission);
    } else {
      submission.onResult(immediateReason, OrderIds.NONE, 0);
    }
  }

  private void completeQuery(QueryResult result, CompletableFuture<OrderMatches> future) {
    if (result.reason() == Reason.NONE) {
      future.complete(
          new OrderMatches(
              result.matches().stream().map(this::createOrderState).toList(),
              result.archivedDay()));
    } else {
      future.completeExceptionally(new ClientException(result.reason()));
    }
  }

  private OrderState createOrderState(QueryResult.Match match) {
    String symbol = getReferenceData().getSymbol(match.instrumentId());
    OrderTerms terms = match.terms();
    return new OrderState(
        symbol,
        match.orderId(),
        match.status(),
        match.reason(),
        match.filledQuantity(),
        match.tradingDay(),
        terms == null ? null : terms.side(),
        terms == null || terms.price() == Prices.NONE ? null : Prices.toDecimal(terms.price()),
        terms == null ? 0 : terms.remainingQuantity(),
        terms == null ? null : Timestamps.toInstant(terms.timeUs()),
        terms == null ? CancelCause.NONE : terms.cancelCause());
  }

  private void callListener(Consumer<ReportCursor> call) {
    if (getSession().isClosed()) {
      return;
    }
    try {
      call.accept(getSession().getCursor());
    } catch (Throwable e) {
      failSession(new ClientException("report listener failed: " + e, e));
    }
  }

  private void failSession(ClientException failure) {
    getSession().close();
    termination.completeExceptionally(failure);
  }

  /**
   * Runs {@code action} once the listing satisfies {@code isListed}, or shard 0 has confirmed that
   * it is current. Fails {@code future} if shard 0 does not answer, or if {@code action} throws.
   */
  private void runAfterListing(
      Predicate<LogonAccepted> isListed, CompletableFuture<?> future, Runnable action) {
    Consumer<Reason> callback =
        reason -> {
          try {
            if (reason != Reason.NONE && reason != Reason.UNKNOWN_INSTRUMENT) {
              throw new ClientException(reason);
            }
            action.run();
          } catch (RuntimeException e) {
            future.completeExceptionally(e);
          }
        };
    Reason immediateReason =
        isListed.test(getSession().getLogon())
            ? Reason.NONE
            : getSession().getUnlistedRequests().addRequest(isListed, null, callback);
    if (immediateReason != null) {
      callback.accept(immediateReason);
    }
  }

  /**
   * Gives {@code action} the ID of {@code symbol}, which is null for any, or fails {@code future}.
   */
  private void resolveSymbol(
      @Nullable String symbol, CompletableFuture<?> future, IntConsumer action) {
    runAfterListing(
        logon -> symbol == null || hasSymbol(logon, symbol),
        future,
        () -> action.accept(symbol == null ? Query.ANY_INSTRUMENT : getInstrument(symbol).id()));
  }

  private static boolean hasSymbol(LogonAccepted logon, String symbol) {
    return logon.referenceData().findInstrument(symbol) != null;
  }

  private ClientSession getSession() {
    return Objects.requireNonNull(session, "session is not open");
  }

  private ReferenceData getReferenceData() {
    return getSession().getLogon().referenceData();
  }
}
