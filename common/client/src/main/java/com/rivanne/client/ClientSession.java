package com.rivanne.client;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.sbe.ResultDecoder;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageType;
import com.rivanne.protocol.wire.PackedNets;
import com.rivanne.protocol.wire.PackedResults;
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
  private final String token;
  private final long streamId;
  private @Nullable CancelOnDisconnect cancelOnDisconnect;
  private final SessionListener listener;
  private final GatewayLink link;
  private final GatewayProbe probe;
  private final @Nullable KeepaliveLink keepalive; // Only with cancel-on-disconnect in the options.
  private final RequestRouter requests;
  private final PendingQueries queries;
  private final UnlistedRequests unlistedRequests;
  private final HeldRequests heldRequests;
  private @Nullable LogonAccepted logon;
  private @Nullable ReportStream reports;
  private @Nullable MarketStream marketStream;
  // Of the first logon. A session never continues in another history.
  private long historyId;
  // Whether the current connection's logon named historyId, as one that carries a cursor must.
  private boolean historyAnnounced;
  // Gateways give it only while the history ID is 0. Otherwise it stays 0.
  private long clusterId;

  ClientSession(
      LoopResources resources,
      List<Endpoint.ClientPort> gateways,
      String token,
      ClientOptions options,
      SessionListener listener) {
    this.resources = resources;
    this.token = token;
    this.listener = listener;
    streamId = resources.loop.getRandom().nextLong();
    cancelOnDisconnect = options.cancelOnDisconnect();
    link = new GatewayLink(resources, gateways, options, new LinkHandler());
    probe = new GatewayProbe(resources, gateways.get(0), token, this::returnToPreferredGateway);
    keepalive =
        cancelOnDisconnect == null
            ? null
            : new KeepaliveLink(resources, link, options, digest -> createLogon(0, digest));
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
    if (logon == null) {
      throw new IllegalStateException("session has not logged on yet");
    }
    return logon;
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

  /** Logs on again with {@code value} in place of the cancel-on-disconnect of the options. */
  public void enableCancelOnDisconnect(CancelOnDisconnect value) {
    cancelOnDisconnect = value;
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
    if (reports != null || isClosed()) {
      throw new IllegalStateException("session is closed or has a subscription already");
    }
    if (topicMask <= 0 || topicMask > ReportTopic.ALL_MASK) {
      throw new IllegalArgumentException(
          "topicMask " + topicMask + " selects no topic or an unknown one");
    }
    FirmSet permittedFirms = getLogon().permittedFirms();
    if (firms.isEmpty() || !permittedFirms.containsAll(firms)) {
      throw new IllegalArgumentException(
          "firms '"
              + firms
              + "' are not a non-empty subset of the permitted firms "
              + permittedFirms);
    }
    int shardCount = getLogon().referenceData().getShardCount();
    reports =
        new ReportStream(
            firms,
            topicMask,
            cursor,
            shardCount,
            cursor.hasHistory() ? cursor.getHistoryId() : historyId,
            resources,
            listener);
    SessionError error = cursor.findError(historyId, clusterId);
    if (error != null) {
      close();
      // Deferred, so that the caller is ready for the failure.
      resources.loop.defer(() -> listener.onFailure(error));
    } else if (cursor.getHighestFillEpoch() > 0 || (cursor.hasHistory() && !historyAnnounced)) {
      // Only a logon carries the epoch that keeps new orders from settling before known fills.
      link.repeatLogon("logging on again with the fill epoch and history ID of the cursor");
    } else {
      resumeReports();
    }
  }

  long getClusterId() {
    return clusterId;
  }

  /** Delivers the reports after each shard's earlier {@link #getReportSequence} again. */
  public void rewindReports(long[] reportSequences) {
    requireSubscription().setReportSequences(reportSequences);
    link.repeatLogon("rewinding the report stream");
  }

  /** Replaces the instruments whose events reach {@link SessionListener#onMarketEvent}. */
  public void subscribeMarketData(Collection<Instrument> instruments) {
    if (marketStream == null) {
      int shardCount = getLogon().referenceData().getShardCount();
      marketStream = new MarketStream(resources, link, shardCount, listener);
    }
    marketStream.setInstruments(instruments);
  }

  /** Returns the position after the last delivered event, which includes one being delivered. */
  public ReportCursor getCursor() {
    return requireSubscription().getCursor(clusterId);
  }

  /** Returns the cursor's report sequence for {@code shard}, or -1 while that is still "now". */
  public long getReportSequence(int shard) {
    return requireSubscription().getReportSequence(shard);
  }

  /** Disconnects, and gives each pending request and query a non-final result. Idempotent. */
  public void close() {
    if (!link.isClosed()) {
      link.close();
      probe.close();
      if (keepalive != null) {
        keepalive.close();
      }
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
    return keepalive != null && (link.isLogonUrgent(nowNs) || keepalive.isLogonUrgent(nowNs));
  }

  void checkTimeouts(long nowNs) {
    link.checkTimeouts(nowNs, requests.getPendingCount() > 0 || !queries.isEmpty());
    if (keepalive != null) {
      keepalive.checkTimeouts(nowNs);
    }
    probe.checkTimeouts(nowNs, link.shouldReturn());
    requests.checkTimeouts(link.getInputTimeNs(nowNs));
    queries.checkTimeouts(link.getInputTimeNs(nowNs));
  }

  private Logon createLogon(long fillEpoch, long referenceDigest) {
    Logon request = new Logon(token, streamId, fillEpoch, referenceDigest).withHistoryId(historyId);
    return cancelOnDisconnect == null ? request : cancelOnDisconnect.applyTo(request);
  }

  private void reconnectIfDrained() {
    if (link.isDraining() && !requests.hasAttemptInFlight()) {
      link.finishDraining();
    }
  }

  private void returnToPreferredGateway() {
    link.startReturning();
    reconnectIfDrained();
  }

  private ReportStream requireSubscription() {
    if (reports == null) {
      throw new IllegalStateException("session has no subscription");
    }
    return reports;
  }

  private void resumeReports() {
    ReportStream stream = reports;
    if (stream != null && link.isLoggedOn()) {
      Connection connection = link.getConnection();
      resources.encoder.writeSubscribe(connection.beginFrame(), stream.prepareResume());
      connection.endFrame();
      resources.loop.defer(stream::checkEstablished);
    }
  }

  private final class LinkHandler implements GatewayLink.Handler {
    // The reference data whose digest the current connection's logon gave.
    private @Nullable ReferenceData offeredReferenceData;
    private @Nullable ListingCorrection correction;
    private boolean lastLogonHadChangedListing;

    @Override
    public void onConnect(Connection connection) {
      offeredReferenceData = resources.referenceData;
      long digest = offeredReferenceData == null ? 0 : offeredReferenceData.getDigest();
      long fillEpoch = reports == null ? 0 : reports.getHighestFillEpoch();
      resources.encoder.writeLogon(
          connection.beginFrame(), createLogon(fillEpoch, digest), /* acceptsClusterId= */ true);
      connection.endFrame();
    }

    @Override
    public void onFrame(ByteReader frame) {
      MessageDecoder decoder = resources.decoder;
      MessageType type = decoder.wrap(frame);
      if (correction != null && type != MessageType.SESSION_ERROR) {
        advanceCorrection(correction, type);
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
          onReport(resources.report);
        }
        case PACKED_REPORTS -> onPackedReports(frame);
        case NET -> {
          decoder.readNet(resources.net);
          onNet(resources.net);
        }
        case PACKED_NETS -> onPackedNets(frame);
        case MARKET_DATA -> {
          if (marketStream == null) {
            throw new MalformedDataException("gateway sent market data without a subscription");
          }
          marketStream.onMarketData(decoder.readMarketData());
        }
        case PROGRESS -> getSubscribedStream().onProgress(decoder.readProgress());
        case EPOCH_SETTLED -> getSubscribedStream().onEpochSettled(decoder.readEpochSettled());
        case QUERY_RESULT -> {
          QueryResult result = decoder.readQueryResult();
          result.matches().forEach(match -> checkInstrument(match.instrumentId()));
          queries.onAnswer(result);
        }
        case CLUSTER_IDENTITY -> {
          clusterId = decoder.readClusterId();
          link.startLogonTimeout();
        }
        case LOGON_ACCEPTED -> onLogonAccepted(decoder);
        case SESSION_ERROR -> onSessionError(decoder.readSessionError());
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
            QUERY ->
            throw new MalformedDataException("gateway sent the client message " + type);
      }
    }

    @Override
    public void onDisconnect(String reason) {
      correction = null;
      requests.forEachSender(ShardSender::onDisconnect);
      queries.onDisconnect();
      listener.onDisconnect(reason);
    }

    /** Prefers the shared copy, which another session may have received since this one's logon. */
    private @Nullable ReferenceData findReferenceData(long digest) {
      ReferenceData shared = resources.referenceData;
      if (shared != null && shared.getDigest() == digest) {
        return shared;
      }
      ReferenceData offered = offeredReferenceData;
      return offered != null && offered.getDigest() == digest ? offered : null;
    }

    private void onLogonAccepted(MessageDecoder decoder) {
      if (!link.isLoggedOn()) {
        onLogon(decoder.readLogonAccepted(this::findReferenceData));
        return;
      }
      logon =
          decoder.readLogonUpdate(
              this::findReferenceData, getLogon().referenceData().getInstruments());
      resources.referenceData = logon.referenceData();
      unlistedRequests.onListingChange();
      listener.onListingChange(getLogon());
    }

    private void onLogon(LogonAccepted accepted) {
      historyAnnounced = historyId == accepted.historyId();
      if (logon != null && accepted.historyId() != historyId) {
        onSessionError(SessionError.forChangedHistory(historyId, accepted.historyId()));
        return;
      }
      historyId = accepted.historyId();
      if (logon == null || accepted.referenceData().isExtensionOf(logon.referenceData())) {
        completeLogon(accepted);
      } else if (lastLogonHadChangedListing
          && accepted.referenceData().getShardCount() == logon.referenceData().getShardCount()) {
        correction = new ListingCorrection(logon.referenceData(), accepted);
        continueCorrection(correction);
      } else {
        // The next gateway is tried first, because an outdated one is probably cut off from shards.
        lastLogonHadChangedListing = true;
        link.reconnect("gateway lacks or has changed known instruments");
      }
    }

    private void advanceCorrection(ListingCorrection pending, MessageType type) {
      if (type == MessageType.QUERY_RESULT
          && resources.decoder.readQueryResult().reason() == Reason.NONE) {
        pending.confirmShard();
        continueCorrection(pending);
      } else {
        link.reconnect("no shard confirmed that the gateway's changed instruments are current");
      }
    }

    private void continueCorrection(ListingCorrection pending) {
      if (!pending.isConfirmed()) {
        pending.sendNextQuery(resources.encoder, link.getConnection());
        link.startLogonTimeout();
        return;
      }
      correction = null;
      logon = pending.getLogon();
      // These IDs may now name other instruments.
      BitSet changedIds = pending.getChangedIds();
      if (marketStream != null) {
        marketStream.removeInstruments(changedIds);
      }
      heldRequests.abandonInstruments(changedIds);
      requests.forEachSender(sender -> sender.abandonInstruments(changedIds));
      queries.abandonInstruments(changedIds);
      if (!link.isClosed()) {
        completeLogon(pending.getLogon());
      }
    }

    private void completeLogon(LogonAccepted accepted) {
      lastLogonHadChangedListing = false;
      logon = accepted;
      resources.referenceData = accepted.referenceData();
      link.markLoggedOn(resources.decoder.getSchemaVersion());
      queries.onLogon();
      requests.forEachSender(ShardSender::onLogon);
      resumeReports();
      if (marketStream != null) {
        marketStream.resumeStream();
      }
      unlistedRequests.onListingChange();
      listener.onLogon(accepted);
    }

    private void onPackedReports(ByteReader frame) {
      // The listener may close the session between two elements.
      while (frame.hasRemaining() && link.shouldContinueFrame()) {
        if (PackedResults.isResultNext(frame)) {
          PackedResults.readResult(frame, requests);
        } else {
          onReport(resources.packedReport.readFrom(frame).unpackReport());
        }
      }
      if (frame.hasRemaining()) {
        deferRemainder(frame, this::onPackedReports);
      }
      reconnectIfDrained();
    }

    private void onPackedNets(ByteReader frame) {
      while (frame.hasRemaining() && link.shouldContinueFrame()) {
        onNet(PackedNets.readNet(frame, resources.net));
      }
      if (frame.hasRemaining()) {
        deferRemainder(frame, this::onPackedNets);
      }
    }

    private void deferRemainder(ByteReader frame, Consumer<ByteReader> consumer) {
      ByteReader remainder = new ByteReader(frame.readBytes(frame.getRemaining()));
      link.deferDelivery(() -> consumer.accept(remainder));
    }

    private void onReport(ExecutionReport report) {
      checkInstrument(report.getInstrumentId());
      getSubscribedStream().onReport(report);
    }

    private void onNet(NetChange net) {
      if (net.getAsset() != NetChange.CASH) {
        checkInstrument(net.getAsset());
      }
      getSubscribedStream().onNet(net);
    }

    private void onSessionError(SessionError error) {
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

    private void checkInstrument(int instrumentId) {
      if (logon == null || !logon.referenceData().hasInstrument(instrumentId)) {
        throw new MalformedDataException("gateway sent the unlisted instrumentId " + instrumentId);
      }
    }

    private ReportStream getSubscribedStream() {
      if (reports == null) {
        throw new MalformedDataException("gateway sent a report without a subscription");
      }
      return reports;
    }
  }
}
