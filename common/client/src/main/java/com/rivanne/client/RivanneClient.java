package com.rivanne.client;

import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.NettyEventLoops;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe, asynchronous client. It reconnects, fails over between gateways and resends
 * unanswered requests in order. Futures complete on the client's thread, so their dependent actions
 * must not block. {@link ClientSession} offers the same without allocation.
 *
 * <pre>{@code
 * ClientCredential credential = ClientCredential.load(file);
 * try (var client = RivanneClient.connect(credential, ClientOptions.DEFAULT).join()) {
 *   var order = Request.createLimitOrder(1, "A-1", "RV0001", Side.BUY, new BigDecimal("9.5"), 100);
 *   Result result = client.submitRequest(order).join();
 * }
 * }</pre>
 */
@SuppressWarnings("FutureReturnValueIgnored") // The actions attached to futures here cannot fail.
public final class RivanneClient implements AutoCloseable {
  /**
   * The {@code tradingDay} of a request that may have been sent on any earlier day. It is executed
   * only if its ID is provably new, and may be refused with {@code TRADING_DAY_REQUIRED}.
   */
  public static final int UNKNOWN_DAY = -1;

  /** The most calls that may wait for the client's thread. */
  static final int MAX_QUEUED_CALLS = 1 << 18;

  private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_CALLS);
  private final EventLoop loop;
  private final FutureAdapter adapter;
  // Failed at termination, because a stopped loop discards the tasks that would complete them.
  private final Map<Long, CompletableFuture<?>> incompleteFutures = new ConcurrentHashMap<>();
  private final AtomicLong nextFutureId = new AtomicLong();
  private volatile @Nullable Throwable terminationCause;

  private RivanneClient(EventLoop loop, FutureAdapter adapter) {
    this.loop = loop;
    this.adapter = adapter;
    adapter.termination.whenComplete((ignored, failure) -> failIncompleteFutures(failure));
  }

  /**
   * Connects over TLS on a new thread. The future fails with {@link ClientException} if the
   * credential is refused, or if no gateway answers within the request timeout.
   */
  public static CompletableFuture<RivanneClient> connect(
      ClientCredential credential, ClientOptions options) {
    FutureAdapter adapter = new FutureAdapter();
    NettyEventLoops loops =
        NettyEventLoops.createForClient(
            "rivanne-client",
            1,
            credential.authority(),
            adapter.termination::completeExceptionally);
    adapter.termination.whenCompleteAsync((ignored, failure) -> loops.close());
    EventLoop loop = loops.getEventLoops().get(0);
    return new RivanneClient(loop, adapter)
        .openSession(new SessionGroup(loop), credential.gateways(), credential.token(), options);
  }

  /** Connects on {@code loop}, which the caller owns and may share between clients. */
  public static CompletableFuture<RivanneClient> connect(
      EventLoop loop, List<Endpoint.ClientPort> gateways, String token, ClientOptions options) {
    return connect(new SessionGroup(loop), gateways, token, options);
  }

  /** Connects on the loop of {@code group}, whose clients share one copy of the instruments. */
  public static CompletableFuture<RivanneClient> connect(
      SessionGroup group, List<Endpoint.ClientPort> gateways, String token, ClientOptions options) {
    return new RivanneClient(group.getLoop(), new FutureAdapter())
        .openSession(group, gateways, token, options);
  }

  /** Returns the current instruments. */
  public ReferenceData getReferenceData() {
    return adapter.getLatestLogon().referenceData();
  }

  /**
   * Waits until {@link #getReferenceData} and {@link #getPermittedFirms} have every addition that
   * preceded this call. The future fails with {@link ClientException} if shard 0 does not answer.
   */
  public CompletableFuture<ReferenceData> confirmListing() {
    return runOnLoop(adapter::confirmListing);
  }

  /**
   * Lets later requests and mass cancels spell a symbol differently from the venue. For an unlisted
   * symbol, {@code resolver} gets each listing until shard 0 has confirmed one, and returns the
   * listed spelling or its argument. It runs on the client's thread.
   */
  public void setSymbolResolver(BiFunction<ReferenceData, String, String> resolver) {
    loop.execute(() -> adapter.setSymbolResolver(resolver));
  }

  /** Returns the firms that the credential can act for. */
  public FirmSet getPermittedFirms() {
    return adapter.getLatestLogon().permittedFirms();
  }

  /**
   * Sends {@code request}. One thread's requests for one instrument apply in call order. Refusals
   * and timeouts are results; the future fails only if the client has terminated, or if 262,144
   * calls are waiting for its thread.
   */
  public CompletableFuture<Result> submitRequest(Request request) {
    return submitRequest(request, 0);
  }

  /**
   * Sends a request of {@code tradingDay}, which may use an ID of an earlier day again. Once the
   * day is archived, the venue has forgotten the request, and refuses it instead of executing it
   * again.
   *
   * @param tradingDay a value of {@link #getTradingDay} from before the first send, {@link
   *     #UNKNOWN_DAY}, or 0 to send as {@link #submitRequest(Request)} does
   */
  public CompletableFuture<Result> submitRequest(Request request, int tradingDay) {
    checkTradingDay(tradingDay);
    return runOnLoop(future -> adapter.submitRequest(request, tradingDay, future));
  }

  /** Returns the latest trading day that the gateway has announced. Days count from 1. */
  public int getTradingDay() {
    return adapter.getLatestLogon().tradingDay();
  }

  /** Sends {@code request} to each shard concerned, in order with {@link #submitRequest} calls. */
  public CompletableFuture<MassCancelResult> cancelOrders(MassCancel request) {
    return cancelOrders(request, 0);
  }

  /** Sends a mass cancel with a trading day, as {@link #submitRequest(Request, int)} does. */
  public CompletableFuture<MassCancelResult> cancelOrders(MassCancel request, int tradingDay) {
    checkTradingDay(tradingDay);
    return runOnLoop(
        future -> adapter.cancelOrders(request, tradingDay).thenAccept(future::complete));
  }

  /**
   * Finds orders, linearizably. An empty list means "not found". The future fails with {@link
   * ClientException} if a shard that could hold a match does not answer.
   */
  public CompletableFuture<List<OrderState>> queryOrders(OrderQuery query) {
    return searchOrders(query).thenApply(OrderMatches::orders);
  }

  /** As {@link #queryOrders}, and also returns which days are archived and were not searched. */
  public CompletableFuture<OrderMatches> searchOrders(OrderQuery query) {
    return runOnLoop(future -> adapter.searchOrders(query, future));
  }

  /**
   * Lists a firm's live orders in one instrument or, if that is null, in all. The list reflects
   * every request that was acknowledged before the call. The future fails with {@link
   * ClientException} if a shard does not answer.
   */
  public CompletableFuture<OrderList> listOrders(int firm, @Nullable String instrument) {
    return listOrders(firm, instrument, Integer.MAX_VALUE);
  }

  /**
   * Fails with {@link OrderLister#TOO_MANY_ORDERS} instead of holding more than {@code
   * maxOrderCount}.
   */
  public CompletableFuture<OrderList> listOrders(
      int firm, @Nullable String instrument, int maxOrderCount) {
    return runOnLoop(future -> adapter.listOrders(firm, instrument, maxOrderCount, future));
  }

  /**
   * Reads what the firm uses of its credit limits, or nothing if it has none. The result reflects
   * every request that was acknowledged before the call. The future fails with {@link
   * ClientException} if a shard does not answer.
   */
  public CompletableFuture<Optional<CreditUsage>> queryCreditUsage(int firm) {
    return runOnLoop(future -> adapter.queryCreditUsage(firm, future));
  }

  /**
   * Starts the client's only report stream after {@code cursor}. The future gives the stream's
   * position as soon as that is known; from then on no event can be missed.
   */
  public CompletableFuture<ReportCursor> subscribe(
      FirmSet firms, Set<ReportTopic> topics, ReportCursor cursor, ReportListener listener) {
    int topicMask = topics.stream().mapToInt(ReportTopic::getMask).sum();
    return runOnLoop(future -> adapter.subscribe(firms, topicMask, cursor, listener, future));
  }

  /**
   * Replaces the client's market data subscription and its listener. Each newly added instrument
   * starts with a snapshot. The future fails if a symbol is unknown.
   */
  public CompletableFuture<Set<String>> subscribeMarketData(
      Collection<String> symbols, MarketDataListener listener) {
    Set<String> symbolSet = new LinkedHashSet<>(symbols);
    return runOnLoop(future -> adapter.subscribeMarketData(symbolSet, listener, future));
  }

  /** Returns a future that completes after {@link #close}, or fails with what ended the client. */
  public CompletableFuture<@Nullable Void> getTermination() {
    return adapter.termination.copy();
  }

  /** Starts to disconnect. Each pending request gets a non-final result. Idempotent. */
  @Override
  public void close() {
    loop.execute(adapter::closeSession);
  }

  private CompletableFuture<RivanneClient> openSession(
      SessionGroup group, List<Endpoint.ClientPort> gateways, String token, ClientOptions options) {
    return runOnLoop(
        future -> {
          adapter.firstLogon.thenRun(() -> future.complete(this));
          adapter.openSession(group, gateways, token, options);
        });
  }

  /** Runs {@code operation}, which completes the returned future now or later, on the loop. */
  private <T> CompletableFuture<T> runOnLoop(Consumer<CompletableFuture<T>> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    long futureId = nextFutureId.getAndIncrement();
    incompleteFutures.put(futureId, future);
    future.whenComplete((value, failure) -> incompleteFutures.remove(futureId));
    Throwable cause = terminationCause;
    if (cause != null) {
      future.completeExceptionally(cause);
      return future;
    }
    if (!queuePermits.tryAcquire()) {
      future.completeExceptionally(
          new ClientException(
              MAX_QUEUED_CALLS
                  + " calls are waiting for the client's thread; this one was not sent"));
      return future;
    }
    loop.execute(
        () -> {
          queuePermits.release();
          adapter.recordEvent();
          try {
            operation.accept(future);
          } catch (RuntimeException e) {
            future.completeExceptionally(e);
          }
        });
    return future;
  }

  private void failIncompleteFutures(@Nullable Throwable failure) {
    Throwable cause = failure != null ? failure : new ClientException("client is closed");
    terminationCause = cause;
    incompleteFutures.values().forEach(future -> future.completeExceptionally(cause));
  }

  private static void checkTradingDay(int tradingDay) {
    if (tradingDay < UNKNOWN_DAY || tradingDay > Limits.MAX_TRADING_DAY) {
      throw new IllegalArgumentException(
          "tradingDay "
              + tradingDay
              + " is neither UNKNOWN_DAY nor in 0.."
              + Limits.MAX_TRADING_DAY);
    }
  }
}
