package com.rivanne.client;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.GatewayList;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.sbe.ProgressDecoder;
import com.rivanne.protocol.sbe.ResultDecoder;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageType;
import com.rivanne.protocol.wire.PackedNets;
import com.rivanne.protocol.wire.PackedResults;
import com.rivanne.protocol.wire.Presence;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.transport.Connection;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.Endpoint;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The allocation-free client: one stream of requests and one of reports, carried over a series of
 * connections. {@link SessionGroup} creates it. Owned by the group's event loop, and usable from
 * the first {@link SessionListener#onLogon} on, also while it reconnects.
 *
 * <p>Requests for one shard, and so for one instrument, apply in the order of submission.
 */
public final class ClientSession {
  private final LoopResources resources;
  private final long streamId;
  private final SessionListener listener;
  private final GatewayLink link;
  private final RequestRate requestRate = new RequestRate();
  private final StandbyKeeper standbyKeeper;
  private final GatewayProbe probe;
  private final GatewayDirectory directory = new GatewayDirectory();
  private final ClientOptions options;
  private final RequestRouter requests;
  private final PendingQueries queries;
  private final UnlistedRequests unlistedRequests;
  private final HeldRequests heldRequests;
  private final SessionLogon logon;
  private final SessionSubscriptions subscriptions;
  private @Nullable KeepaliveLink keepalive; // Only with cancel-on-disconnect.
  private boolean awaitsProgressToReturn;

  ClientSession(
      LoopResources resources,
      List<Endpoint.ClientPort> gateways,
      String token,
      ClientOptions options,
      SessionListener listener,
      boolean provisional) {
    this.resources = resources;
    this.listener = listener;
    this.options = options;
    // A query can close only a stream whose ID is not negative.
    streamId = resources.loop.getRandom().nextLong() >>> 1;
    standbyKeeper = new StandbyKeeper(resources, token);
    link = new GatewayLink(resources, gateways, options, standbyKeeper, new LinkHandler());
    logon = new SessionLogon(resources, link, token, streamId, new LogonListener());
    logon.setCancelOnDisconnect(options.cancelOnDisconnect());
    logon.setProvisional(provisional);
    subscriptions = new SessionSubscriptions(resources, link, logon, listener);
    probe = new GatewayProbe(resources, link, token, requestRate, this::returnToPreferredGateway);
    if (provisional) {
      // The logon of a KeepaliveLink would not be provisional.
      link.startMonitoring();
    } else if (options.cancelOnDisconnect() != null) {
      startMonitoring();
    }
    requests = new RequestRouter(resources, link, options, listener);
    queries = new PendingQueries(resources, link, options);
    unlistedRequests = new UnlistedRequests(resources.loop, this, options.maxPendingPerShard());
    heldRequests = new HeldRequests(this, requests, listener);
    link.connect();
  }

  /**
   * Returns the current instruments and permitted firms. Both can grow during a session, and a
   * later logon can remove or replace an instrument that a gateway listed but no shard had.
   */
  public LogonAccepted getLogon() {
    return logon.getLogon();
  }

  public long getStreamId() {
    return streamId;
  }

  public boolean isLoggedOn() {
    return link.isLoggedOn();
  }

  public boolean isClosed() {
    return link.isClosed();
  }

  /**
   * Runs {@code task} just before the session's next write. The sessions of a busy loop write in
   * turn, and submitting a session's requests together at its turn is faster and delays none.
   */
  public void requestRunBeforeWrite(DeferredTask task) {
    task.requestRunBeforeWrite(link.isLoggedOn() ? link.getConnection() : null);
  }

  /** Returns the number of submitted requests that have no result yet. */
  public int getPendingCount() {
    return requests.getPendingCount() + heldRequests.getRequestCount();
  }

  /**
   * Returns whether a request for {@code shard} would be sent without waiting in this session. A
   * waiting request takes about 300 bytes of heap, so a producer with a large backlog should keep
   * it until a result or a logon makes the shard writable again.
   */
  public boolean isWritable(int shard) {
    return !heldRequests.blocksListedRequests() && requests.isWritable(shard);
  }

  /**
   * Submits a copy of {@code request}, stamped with the current trading day unless it has one.
   *
   * @return null if exactly one {@link SessionListener#onResult} with {@code correlationId} follows
   *     later; otherwise the result of the request, which was not sent
   */
  public @Nullable Reason submitRequest(OrderRequest request, long correlationId) {
    if (request.getClientOrderId().isEmpty()
        || (request.hasOriginalId() && request.getOriginalClientOrderId().isEmpty())) {
      throw new IllegalArgumentException("a client order ID is missing in " + request);
    }
    requestRate.countRequest();
    return heldRequests.submitRequest(request, correlationId);
  }

  /**
   * Looks up an order by {@code orderId} or, if that is 0, by {@code clientOrderId}. The {@code
   * callback} runs exactly once: during this call if the query is refused without being sent.
   *
   * @param instrumentId an instrument, or {@code Query.ANY_INSTRUMENT}
   */
  public void queryOrder(
      int firm,
      int instrumentId,
      long orderId,
      ClientOrderId clientOrderId,
      Consumer<QueryResult> callback) {
    if (orderId < 0 || clientOrderId.isEmpty() == (orderId == OrderIds.NONE)) {
      throw new IllegalArgumentException(
          "expected either a positive orderId or a clientOrderId, found "
              + orderId
              + " and '"
              + clientOrderId
              + "'");
    }
    submitQuery(
        new Query(0, firm, instrumentId, orderId, new ClientOrderId().copyFrom(clientOrderId)),
        callback);
  }

  /** As {@link #queryOrder}, for any valid {@code query}, whose ID is ignored. */
  public void submitQuery(Query query, Consumer<QueryResult> callback) {
    queries.submitQuery(query, callback);
  }

  /** Makes one attempt. Repeat it until {@link SessionListener#onCheckpoint} gives the outcome. */
  public void swapCheckpoint(SwapCheckpoint swap) {
    if (link.isLoggedOn()) {
      Connection connection = link.getConnection();
      resources.encoder.writeSwapCheckpoint(connection.beginFrame(), swap);
      connection.endFrame();
    }
  }

  /** For a relay with cancel-on-disconnect. Applies only to the current connection. */
  public void sendPresence(Presence presence) {
    // A second connection would keep the session present.
    closeKeepalive();
    if (link.isLoggedOn()) {
      Connection connection = link.getConnection();
      resources.encoder.writePresence(connection.beginFrame(), presence);
      connection.endFrame();
    }
  }

  /** Logs on again with {@code value} in place of the cancel-on-disconnect of the options. */
  public void enableCancelOnDisconnect(CancelOnDisconnect value) {
    logon.setCancelOnDisconnect(value);
    startMonitoring();
    link.repeatLogon("logging on again with cancel-on-disconnect");
  }

  /** Pauses or resumes all input, results included. Frames already read are still delivered. */
  public void setReadingEnabled(boolean enabled) {
    link.setReadingEnabled(enabled);
  }

  /**
   * Starts the session's only report stream after {@code cursor}.
   *
   * @param topicMask a non-empty union of {@link ReportTopic} masks
   */
  public void subscribe(FirmSet firms, int topicMask, ReportCursor cursor) {
    SessionError error = subscriptions.subscribe(firms, topicMask, cursor);
    if (error != null) {
      close();
      // Deferred, so that the caller is ready for the failure.
      resources.loop.defer(() -> listener.onFailure(error));
    }
  }

  long getClusterId() {
    return logon.getClusterId();
  }

  /** Delivers the reports after each shard's earlier {@link #getReportSequence} again. */
  public void rewindReports(long[] reportSequences) {
    subscriptions.requireSubscription().setReportSequences(reportSequences);
    link.repeatLogon("rewinding the report stream");
  }

  /** Replaces the instruments whose events reach {@link SessionListener#onMarketEvent}. */
  public void subscribeMarketData(Collection<Instrument> instruments) {
    subscriptions.subscribeMarketData(instruments, /* omitsDepth= */ false);
  }

  /**
   * As {@link #subscribeMarketData}, without levels and trades. A session can use only one of them.
   */
  public void subscribeMarketStates(Collection<Instrument> instruments) {
    subscriptions.subscribeMarketData(instruments, /* omitsDepth= */ true);
  }

  /** Returns the position after the last delivered event, which includes one being delivered. */
  public ReportCursor getCursor() {
    return subscriptions.requireSubscription().getCursor(getClusterId());
  }

  /** Returns the cursor's report sequence for {@code shard}, or -1 while that is still "now". */
  public long getReportSequence(int shard) {
    return subscriptions.requireSubscription().getReportSequence(shard);
  }

  /** Disconnects, and gives each pending request and query a non-final result. Idempotent. */
  public void close() {
    if (!link.isClosed()) {
      link.close();
      probe.close();
      closeKeepalive();
      requests.forEachSender(ShardSender::abandonRequests);
      unlistedRequests.abandonRequests();
      queries.abandonQueries();
    }
  }

  void recordEvent() {
    resources.recordEvent();
  }

  UnlistedRequests getUnlistedRequests() {
    return unlistedRequests;
  }

  HeldRequests getHeldRequests() {
    return heldRequests;
  }

  void flushDueHeartbeat(long nowNs) {
    link.flushDueHeartbeat(nowNs);
    if (keepalive != null) {
      keepalive.flushDueHeartbeat(nowNs);
    }
  }

  boolean isLogonUrgent(long nowNs) {
    return link.isLogonUrgent(nowNs) || (keepalive != null && keepalive.isLogonUrgent(nowNs));
  }

  void checkTimeouts(long nowNs) {
    requestRate.countTick();
    standbyKeeper.countTick(requestRate.getRequestsPerSecond());
    link.checkTimeouts(nowNs, requests.getPendingCount() > 0 || !queries.isEmpty());
    reconnectIfDrained();
    if (keepalive != null) {
      keepalive.checkTimeouts(nowNs);
    }
    probe.checkTimeouts(nowNs, link.shouldReturn());
    requests.checkTimeouts(nowNs);
    queries.checkTimeouts(nowNs);
  }

  private void startMonitoring() {
    link.startMonitoring();
    // Its connection belongs to the previous session ID.
    closeKeepalive();
    keepalive = new KeepaliveLink(resources, link, options, digest -> logon.createLogon(0, digest));
  }

  private void closeKeepalive() {
    if (keepalive != null) {
      keepalive.close();
      keepalive = null;
    }
  }

  private void reconnectIfDrained() {
    if (link.isDraining() && !requests.hasAttemptInFlight()) {
      link.finishDraining();
    }
  }

  private void updateGateways(GatewayList list) {
    if (!resources.followsGatewayLists) {
      return;
    }
    List<Endpoint.ClientPort> updated =
        directory.applyList(
            link.getGateways(), resources.shareGatewayList(list), resources.loop.getRandom());
    if (!updated.equals(link.getGateways())) {
      link.setGateways(updated);
      awaitsProgressToReturn = false;
      probe.close();
    }
  }

  /**
   * A quiet session's cursor is up to 2 s old, and every shard would scan that history for the next
   * gateway. So the return waits for the next progress messages, or else for the next call.
   */
  private void returnToPreferredGateway() {
    awaitsProgressToReturn = !awaitsProgressToReturn && subscriptions.receivesProgress();
    if (!awaitsProgressToReturn) {
      link.startReturning();
      reconnectIfDrained();
    }
  }

  private void handleProgress(ProgressDecoder progress) {
    boolean endsRound = progress.shard() == getLogon().referenceData().getShardCount() - 1;
    subscriptions.getSubscribedStream().onProgress(progress);
    if (endsRound && awaitsProgressToReturn) {
      returnToPreferredGateway();
    }
  }

  private void handleSessionError(SessionError error) {
    if (error.code() == SessionError.Code.GATEWAY_STOPPING) {
      link.startDraining(error.message());
      reconnectIfDrained();
      listener.onGatewayLeaving(error.message());
    } else if (error.code().isRetryable()) {
      link.reconnect(error.message());
    } else {
      close();
      listener.onFailure(error);
    }
  }

  private final class LogonListener implements SessionLogon.Listener {
    @Override
    public void onLogon(LogonAccepted accepted) {
      queries.onLogon();
      requests.forEachSender(ShardSender::onLogon);
      subscriptions.resumeStreams();
      unlistedRequests.onListingChange();
      listener.onLogon(accepted);
    }

    @Override
    public void onListingChange(LogonAccepted updated) {
      unlistedRequests.onListingChange();
      listener.onListingChange(updated);
    }

    @Override
    public void onInstrumentsReplaced(BitSet instrumentIds) {
      subscriptions.removeInstruments(instrumentIds);
      heldRequests.abandonInstruments(instrumentIds);
      requests.forEachSender(sender -> sender.abandonInstruments(instrumentIds));
      queries.abandonInstruments(instrumentIds);
    }

    @Override
    public void onSessionError(SessionError error) {
      handleSessionError(error);
    }
  }

  private final class LinkHandler implements GatewayLink.Handler {
    @Override
    public void onConnect(Connection connection) {
      logon.sendLogon(connection, subscriptions.getHighestFillEpoch());
    }

    @Override
    public void onFrame(ByteReader frame) {
      MessageDecoder decoder = resources.decoder;
      MessageType type = decoder.wrap(frame);
      if (type != MessageType.GATEWAY_LIST && logon.tryAdvanceCorrection(type)) {
        return;
      }
      switch (type) {
        case RESULT -> {
          ResultDecoder result = decoder.readResult();
          requests.onAnswer(
              result.shard(),
              result.sequence(),
              Reason.fromCode(result.reason()),
              result.orderId(),
              result.tradingDay());
          reconnectIfDrained();
        }
        case REPORT -> {
          decoder.readReport(resources.report);
          subscriptions.onReport(resources.report);
        }
        case PACKED_REPORTS -> onPackedReports(frame);
        case NET -> {
          decoder.readNet(resources.net);
          subscriptions.onNet(resources.net);
        }
        case PACKED_NETS -> onPackedNets(frame);
        case MARKET_DATA -> subscriptions.onMarketData(decoder);
        case PROGRESS -> handleProgress(decoder.readProgress());
        case EPOCH_SETTLED ->
            subscriptions.getSubscribedStream().onEpochSettled(decoder.readEpochSettled());
        case CREDIT_USAGE -> queries.onAnswer(decoder.readCreditUsage());
        case QUERY_RESULT -> {
          QueryResult result = decoder.readQueryResult();
          result.matches().forEach(match -> logon.checkInstrument(match.instrumentId()));
          queries.onAnswer(result);
        }
        case GATEWAY_LIST -> updateGateways(decoder.readGatewayList());
        case CLUSTER_IDENTITY -> logon.onClusterIdentity(decoder);
        case LOGON_ACCEPTED -> logon.onLogonAccepted(decoder);
        case SESSION_ERROR -> handleSessionError(decoder.readSessionError());
        case CHECKPOINT -> {
          resources.recordEvent();
          listener.onCheckpoint(decoder.readCheckpoint());
        }
        case HEARTBEAT -> link.recordHeartbeatAnswer();
        case LOGON,
            REQUEST,
            PACKED_REQUESTS,
            SUBSCRIBE,
            SUBSCRIBE_MARKET_DATA,
            SWAP_CHECKPOINT,
            UNLISTED_REQUEST,
            CREDIT_QUERY,
            PRESENCE,
            STANDBY,
            QUERY ->
            throw new MalformedDataException("gateway sent the client message " + type);
      }
    }

    @Override
    public void onDisconnect(String reason) {
      awaitsProgressToReturn = false;
      logon.onDisconnect();
      requests.forEachSender(ShardSender::onDisconnect);
      queries.onDisconnect();
      listener.onDisconnect(reason);
    }

    private void onPackedReports(ByteReader frame) {
      // The listener may close the session between two elements.
      while (frame.hasRemaining() && link.shouldContinueFrame()) {
        if (PackedResults.isResultNext(frame)) {
          PackedResults.readResult(frame, requests);
        } else {
          subscriptions.onReport(resources.packedReport.readFrom(frame).unpackReport());
        }
      }
      if (frame.hasRemaining()) {
        deferRemainder(frame, this::onPackedReports);
      }
      reconnectIfDrained();
    }

    private void onPackedNets(ByteReader frame) {
      while (frame.hasRemaining() && link.shouldContinueFrame()) {
        subscriptions.onNet(PackedNets.readNet(frame, resources.net));
      }
      if (frame.hasRemaining()) {
        deferRemainder(frame, this::onPackedNets);
      }
    }

    private void deferRemainder(ByteReader frame, Consumer<ByteReader> consumer) {
      ByteReader remainder = new ByteReader(frame.readBytes(frame.getRemaining()));
      link.deferDelivery(() -> consumer.accept(remainder));
    }
  }
}
