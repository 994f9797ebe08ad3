package com.rivanne.gateway.dispatch;

import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.limits.OrderPermits;
import com.rivanne.gateway.session.CredentialUsage;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.SessionRegistry;
import com.rivanne.gateway.session.SessionTransfer;
import com.rivanne.gateway.session.Subscription;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.GatewayList;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.wire.HistoryIds;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageType;
import com.rivanne.protocol.wire.Presence;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.StreamClosures;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.protocol.wire.SubscribeMarketData;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decodes, authorizes and dispatches the messages of all clients of one loop. Loop-owned. */
public final class SessionProtocol {
  /** The shard in the result of a request whose instrument is not listed. */
  private static final int NO_SHARD = 0xFFFF;

  private static final long FILL_EPOCH_POLL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_FILL_EPOCH_POLLS = 150;
  private static final int EPOCHS_PER_LOGON_TIMEOUT = 15;
  private static final int PRESENCE_WORK_UNITS = 100;
  private static final int MAX_HEARTBEATS_BEFORE_LOGON = 32;

  private final LoopContext context;
  private final SessionRegistry registry;
  private final ShardRouter router;
  private final OrderPermits permits;
  private final ReferenceChecker references;
  private final MessageDecoder decoder = new MessageDecoder();
  private final RequestRecord requestRecord = new RequestRecord();
  private GatewayList gatewayList = GatewayList.EMPTY;
  private int topologyRevision = -1;

  public SessionProtocol(LoopContext context, SessionRegistry registry, ShardRouter router) {
    this.context = context;
    this.registry = registry;
    this.router = router;
    permits = new OrderPermits(context.throttle(), context.loop());
    references = new ReferenceChecker(context, router.getQueries());
    var announcer = new ListingAnnouncer(context, registry, this::describeVenue);
    context.listing().setListener(announcer::announceListing);
    context.listing().setDayListener(announcer::announceTradingDay);
  }

  public ConnectionHandler acceptConnection(Connection connection) {
    Session session = new Session(context, registry.getTable(), connection);
    registry.addConnection(session);
    return new SessionHandler(session);
  }

  /**
   * Continues a session of another loop, or ends it with an error after which clients reconnect.
   */
  public ConnectionHandler resumeSession(Connection connection, SessionTransfer transfer) {
    SessionHandler handler =
        new SessionHandler(new Session(context, registry.getTable(), connection));
    handler.applyTransfer(transfer);
    return handler;
  }

  public LogonAccepted describeVenue(FirmSet permittedFirms) {
    return new LogonAccepted(
        context.listing().getTradingDay(),
        permittedFirms.limitTo(context.listing().getFirmCount()),
        context.referenceData(),
        context.authenticator().getAccess().historyId());
  }

  /** Tells all sessions if a new revision of {@code view} has other gateways. */
  public void announceGateways(ClusterView view) {
    int revision = view.getConfig().revision();
    if (revision != topologyRevision) {
      topologyRevision = revision;
      GatewayList previous = gatewayList;
      gatewayList = view.createGatewayList();
      if (!gatewayList.addresses().equals(previous.addresses())) {
        registry.getSessions().forEach(session -> session.sendGatewayList(gatewayList));
      }
    }
  }

  private final class SessionHandler implements ConnectionHandler {
    private final Session session;
    private boolean logonReceived;
    private boolean acceptsClusterId;
    // Whether the client can have got a cursor on this connection, from a list or a checkpoint.
    private boolean hasReadPositions;
    private boolean readOnly;
    private boolean isRelay;
    private int earlyHeartbeatCount;
    private String credentialName = "";
    private final Set<Long> closedStreamIds = new HashSet<>();
    private final BitSet marketDataShards = new BitSet(0);

    SessionHandler(Session session) {
      this.session = session;
    }

    @Override
    public void onFrame(Connection connection, ByteReader frame) {
      int frameBytes = frame.getRemaining();
      try {
        MessageType type = decoder.wrap(frame);
        // Packed requests are limited one by one, and have no bytes that the decoder skips.
        boolean isPacked = type == MessageType.PACKED_REQUESTS;
        session.recordFrame(isPacked ? frameBytes - frame.getRemaining() : frameBytes);
        dispatchMessage(type);
      } catch (MalformedDataException e) {
        session.closeWithError(
            SessionError.Code.PROTOCOL_VIOLATION, String.valueOf(e.getMessage()));
      }
    }

    @Override
    public void onClose(Connection connection, String reason) {
      session.markClosed();
      registry.removeSession(session);
      if (session.cancelsOnDisconnect()) {
        publishPresence(session.getPresence(), Presence.State.ABSENT, /* absentMs= */ 0);
      }
      if (isRelay && logonReceived) {
        router.getPresence().removeRelay(session.getSessionId());
      }
      router.getCheckpoints().removeSession(session);
      Subscription subscription = session.getSubscription();
      if (subscription != null) {
        router.getSubscriptions().removeSubscription(subscription);
      }
      marketDataShards.stream()
          .forEach(shard -> router.getMarketFeed(shard).removeSession(session));
    }

    private void handlePresence(Presence presence) {
      if (!session.cancelsOnDisconnect()) {
        throw new MalformedDataException("PRESENCE needs a logon with a grace period");
      }
      // Each change reaches every matching loop.
      session.chargeWork(PRESENCE_WORK_UNITS);
      boolean dismissed = presence.state() == Presence.State.DISMISSED;
      if (dismissed) {
        router.getPresence().onDismissal(session.getSessionId());
      }
      Presence.State state = dismissed ? Presence.State.ABSENT : presence.state();
      publishPresence(session.getPresence(), state, presence.absentMs());
      session.setPresence(state);
    }

    private void publishPresence(Presence.State from, Presence.State to, int absentMs) {
      router.getPresence().changeState(session.getSessionId(), from, to, absentMs);
    }

    private void dispatchMessage(MessageType type) {
      if (session.isLoggedOn()) {
        switch (type) {
          case REQUEST -> handleRequest();
          case PACKED_REQUESTS -> handlePackedRequests();
          case HEARTBEAT -> {
            session.chargeWork(1);
            session.sendHeartbeat();
          }
          case PRESENCE -> handlePresence(decoder.readPresence());
          case SUBSCRIBE -> {
            Subscribe subscribe = decoder.readSubscribe();
            if (!subscribe.hasCursor() || !closeIfHistoryChanged(session.getLogon())) {
              handleSubscribe(subscribe);
            }
          }
          case SUBSCRIBE_MARKET_DATA ->
              handleSubscribeMarketData(decoder.readSubscribeMarketData());
          case QUERY -> handleQuery(decoder.readQuery());
          case CREDIT_QUERY -> handleQuery(decoder.readCreditQuery());
          case UNLISTED_REQUEST -> handleUnlistedRequest(decoder.readUnlistedRequest());
          case SWAP_CHECKPOINT -> {
            hasReadPositions = true;
            session.pinToLoop();
            router
                .getCheckpoints()
                .forwardSwap(session, credentialName, decoder.readSwapCheckpoint());
          }
          default -> throw new MalformedDataException("unexpected " + type + " after logon");
        }
      } else if (type == MessageType.LOGON && !logonReceived) {
        logonReceived = true;
        acceptsClusterId = decoder.isClusterIdAccepted();
        handleLogon(decoder.readLogon());
      } else if (type == MessageType.STANDBY && !logonReceived) {
        handleStandby(decoder.readStandbyToken());
      } else if (type == MessageType.PRESENCE && !logonReceived && !isRelay) {
        isRelay = true;
        if (decoder.readPresence().state() == Presence.State.PROVISIONAL) {
          session.setPresence(Presence.State.PROVISIONAL);
        }
      } else if (type == MessageType.HEARTBEAT) {
        countEarlyHeartbeat();
      } else if (registry.isCheckingToken(session)) {
        // The verdict on the token is the answer to the messages behind it too.
        countEarlyHeartbeat();
      } else {
        throw new MalformedDataException("unexpected " + type + " before LOGON_ACCEPTED");
      }
    }

    private void countEarlyHeartbeat() {
      if (++earlyHeartbeatCount > MAX_HEARTBEATS_BEFORE_LOGON) {
        throw new MalformedDataException(
            "more than " + MAX_HEARTBEATS_BEFORE_LOGON + " heartbeats before LOGON_ACCEPTED");
      }
    }

    private void handleStandby(String token) {
      if (registry.authenticateOrClose(session, token) != null) {
        if (!session.restartLogonTimeout()) {
          countEarlyHeartbeat();
        }
        session.sendHeartbeat();
      }
    }

    private void handleLogon(Logon logon) {
      registry.identifySession(session, logon);
      if (isRelay) {
        router.getPresence().addRelay(session.getSessionId());
      }
      Credential credential = registry.authenticateOrClose(session, logon.token());
      if (credential != null && (!logon.hasHistory() || !closeIfHistoryChanged(logon))) {
        completeLogon(logon, credential, context.epochs().getHighestOpenEpoch(), 0);
      }
    }

    /**
     * Refuses the positions in the frame being decoded, unless {@code logon} named the current
     * history.
     */
    private boolean closeIfHistoryChanged(Logon logon) {
      long historyId = context.authenticator().getAccess().historyId();
      // Otherwise ID 0 can be that of another cluster. Schema version 0 cannot name a history.
      boolean mayOmitId = hasReadPositions || decoder.getSchemaVersion() == 0;
      if (logon.historyId() == historyId
          || (mayOmitId && HistoryIds.matchesHistory(logon.historyId(), historyId))) {
        return false;
      }
      SessionError error = SessionError.forChangedHistory(logon.historyId(), historyId);
      // Schema version 0 lacks the code, and its clients would reconnect forever.
      session.closeWithError(
          decoder.getSchemaVersion() == 0 ? SessionError.Code.INVALID_CURSOR : error.code(),
          error.message());
      return true;
    }

    /**
     * Accepts the logon as soon as shards have confirmed the listing and the client's fill epoch.
     */
    private void completeLogon(
        Logon logon, Credential credential, long firstOpenEpoch, int pollCount) {
      if (session.isClosed() || registry.closeIfImpaired(session)) {
        return;
      }
      boolean listingConfirmed = context.listing().isConfirmed();
      if (listingConfirmed && context.epochs().tryAdoptFillEpoch(logon.highestFillEpoch())) {
        if (tryAdmitSession(logon, credential)) {
          LogonAccepted accepted = describeVenue(credential.firms());
          if (acceptsClusterId && accepted.historyId() == 0) {
            session.sendClusterId(HistoryIds.deriveInitialId(context.cluster().clusterId()));
          }
          session.sendLogonAccepted(accepted, credential.name());
          session.sendGatewayList(gatewayList);
        }
      } else if (pollCount < MAX_FILL_EPOCH_POLLS) {
        context
            .loop()
            .schedule(
                FILL_EPOCH_POLL_NS,
                () -> completeLogon(logon, credential, firstOpenEpoch, pollCount + 1));
      } else if (listingConfirmed && isForeignEpoch(logon.highestFillEpoch(), firstOpenEpoch)) {
        session.closeWithError(
            SessionError.Code.INVALID_CURSOR,
            "the cursor belongs to another cluster: highestFillEpoch %d is ahead of the open epoch %d"
                .formatted(logon.highestFillEpoch(), context.epochs().getHighestOpenEpoch()));
      } else {
        session.closeWithError(
            SessionError.Code.UNAVAILABLE,
            listingConfirmed
                ? "no reachable shard has opened highestFillEpoch " + logon.highestFillEpoch()
                : "the gateway has reached no shard leader since it started");
      }
    }

    /**
     * Returns whether no shard can have opened {@code fillEpoch}. That is known only if epochs have
     * advanced from {@code firstOpenEpoch} at their normal rate, so that the gateway is neither cut
     * off nor catching up.
     */
    private boolean isForeignEpoch(long fillEpoch, long firstOpenEpoch) {
      long openEpoch = context.epochs().getHighestOpenEpoch();
      return Math.abs(openEpoch - firstOpenEpoch - EPOCHS_PER_LOGON_TIMEOUT)
              <= EPOCHS_PER_LOGON_TIMEOUT / 3
          && fillEpoch - openEpoch > 2 * Limits.MAX_LAG_EPOCHS;
    }

    private void applyTransfer(SessionTransfer transfer) {
      Credential credential = transfer.credential();
      if (!transfer.hasSameVenue(describeVenue(credential.firms()))) {
        session.closeWithError(
            SessionError.Code.UNAVAILABLE,
            "log on again to get the current trading day and listing");
      } else if (tryAdmitSession(transfer.logon(), credential)) {
        // The session may have missed an announcement between the loops.
        session.sendGatewayList(gatewayList);
        if (transfer.subscribe() != null) {
          session.setHighestReportEpoch(transfer.highestReportEpoch());
          handleSubscribe(transfer.subscribe());
        }
      }
    }

    private boolean tryAdmitSession(Logon logon, Credential credential) {
      CredentialUsage usage = registry.tryAdmitSession(session, credential);
      if (usage != null) {
        credentialName = credential.name();
        readOnly = credential.readOnly();
        session.acceptLogon(credential, usage, logon);
        if (session.cancelsOnDisconnect()) {
          publishPresence(Presence.State.ABSENT, session.getPresence(), /* absentMs= */ 0);
        }
      }
      return usage != null;
    }

    private void handlePackedRequests() {
      session.enablePackedResults();
      int requestCount = 0;
      do {
        handleRequest();
        requestCount++;
      } while (decoder.hasNextRequest() && !session.isClosed());
      session.recordPackedRequests(requestCount);
    }

    private void handleRequest() {
      OrderRequest request = requestRecord.getRequest();
      long sequence = decoder.readRequest(request);
      boolean requiresPredecessor = decoder.isPredecessorRequired();
      int shard = context.referenceData().findShard(request);
      if (shard < 0) {
        routeUnlistedRequest(new OrderRequest().copyFrom(request), sequence, requiresPredecessor);
      } else {
        routeRequest(shard, sequence, requiresPredecessor);
      }
    }

    private void routeUnlistedRequest(
        OrderRequest request, long sequence, boolean requiresPredecessor) {
      rejectIfUnlisted(
          request.getFirm(),
          ReferenceRejection.forUnlistedInstrument(request, null),
          reason -> {
            if (reason == Reason.NONE) {
              requestRecord.getRequest().copyFrom(request);
              routeRequest(
                  context.referenceData().findShard(request), sequence, requiresPredecessor);
            } else {
              refuseRequest(NO_SHARD, sequence, reason);
            }
          });
    }

    private void handleUnlistedRequest(Query query) {
      session.chargeWork(1);
      ReferenceRejection rejection = Objects.requireNonNull(query.rejection());
      rejectIfUnlisted(rejection.firm(), rejection, reason -> refuseQuery(query, reason));
    }

    private void rejectIfUnlisted(
        int firm, @Nullable ReferenceRejection rejection, Consumer<Reason> callback) {
      Reason refusal = authorizeRequest(firm);
      if (refusal == Reason.NONE) {
        references.rejectIfUnlisted(session, rejection, callback);
      } else {
        callback.accept(refusal);
      }
    }

    private Reason authorizeRequest(int firm) {
      return readOnly ? Reason.NOT_AUTHORIZED : ReferenceChecker.authorizeFirm(session, firm);
    }

    private void confirmListing(Consumer<Reason> callback) {
      router
          .getQueries()
          .confirmListing(
              session,
              reason -> {
                if (!session.isClosed()) {
                  callback.accept(reason);
                }
              });
    }

    private void routeRequest(int shard, long sequence, boolean requiresPredecessor) {
      OrderRequest request = requestRecord.getRequest();
      Reason refusal = authorizeRequest(request.getFirm());
      if (refusal == Reason.NONE
          && !router.getRequestQueue(shard).takeCreditRetry(session, sequence, request.getFirm())
          && !permits.tryAdmitRequest(shard, request)) {
        refusal = Reason.RATE_LIMITED;
      }
      if (refusal == Reason.NONE) {
        requestRecord.setStreamPosition(session.getStreamId(), sequence, requiresPredecessor);
        requestRecord.setSession(session.getSessionId(), session.getGracePeriodMs());
        refusal = router.getRequestQueue(shard).offerRequest(session, requestRecord);
      }
      if (refusal != Reason.NONE) {
        refuseRequest(shard, sequence, refusal);
      }
    }

    private void refuseRequest(int shard, long sequence, Reason reason) {
      session.chargeWork(1);
      context.activity().recordRefusal(reason);
      session.sendResult(shard, sequence, reason, OrderIds.NONE, 0);
    }

    private void handleQuery(Query query) {
      session.chargeWork(1);
      if (query.listPosition() != null && session.getLogon().historyId() == 0) {
        hasReadPositions = true;
        session.pinToLoop();
      }
      if (StreamClosures.isClosure(query)) {
        closeStream(query);
      } else if (hasUnlistedInstrument(query) || isUnlistedFirm(query.firm())) {
        confirmListing(
            reason -> {
              if (reason == Reason.NONE) {
                routeQuery(query);
              } else {
                refuseQuery(query, reason);
              }
            });
      } else {
        routeQuery(query);
      }
    }

    /** Each closed stream takes a slot of a shard's table, which all credentials share. */
    private void closeStream(Query closure) {
      long streamId =
          session.getUsage().getCredential().deriveStreamId(StreamClosures.getStreamId(closure));
      if (closedStreamIds.size() < StreamClosures.MAX_STREAMS) {
        closedStreamIds.add(streamId);
      }
      if (readOnly || !closedStreamIds.contains(streamId)) {
        refuseQuery(closure, readOnly ? Reason.NONE : Reason.RATE_LIMITED);
      } else {
        router.announceClosure(streamId);
        routeQuery(StreamClosures.replaceStreamId(closure, streamId));
      }
    }

    private boolean hasUnlistedInstrument(Query query) {
      return query.instrumentId() != Query.ANY_INSTRUMENT
          && !context.referenceData().hasInstrument(query.instrumentId());
    }

    private void routeQuery(Query query) {
      boolean anyFirm = query.firm() == Query.ANY_FIRM && query.orderId() != OrderIds.NONE;
      Reason refusal = anyFirm ? Reason.NONE : authorizeFirm(query.firm());
      if (refusal == Reason.NONE) {
        refusal =
            hasUnlistedInstrument(query)
                ? Reason.UNKNOWN_INSTRUMENT
                : router.getQueries().offerQuery(session, query);
      }
      if (refusal != Reason.NONE) {
        refuseQuery(query, refusal);
      }
    }

    private void refuseQuery(Query query, Reason reason) {
      session.sendQueryResult(new QueryResult(query.queryId(), reason, List.of()));
    }

    private void refuseUnlistedMarketData(int instrumentId) {
      confirmListing(
          reason -> {
            boolean isUnknown =
                reason == Reason.NONE && !context.referenceData().hasInstrument(instrumentId);
            session.closeWithError(
                isUnknown ? SessionError.Code.PROTOCOL_VIOLATION : SessionError.Code.UNAVAILABLE,
                "instrumentId "
                    + instrumentId
                    + (isUnknown ? " does not exist" : " was not in this gateway's listing"));
          });
    }

    private void handleSubscribeMarketData(SubscribeMarketData subscribe) {
      int shard = subscribe.shard();
      ReferenceData referenceData = context.referenceData();
      for (int id : subscribe.instrumentIds().stream().toArray()) {
        if (!referenceData.hasInstrument(id)) {
          refuseUnlistedMarketData(id);
          return;
        }
        if (referenceData.getShard(id) != shard) {
          throw new MalformedDataException("instrumentId " + id + " is not on shard " + shard);
        }
      }
      // A later selection continues from a position that this connection has supplied.
      if (subscribe.reportSequence() > 0
          && !marketDataShards.get(shard)
          && closeIfHistoryChanged(session.getLogon())) {
        return;
      }
      session.chargeWork(1 + subscribe.instrumentIds().cardinality());
      router.getMarketFeed(shard).setSubscription(session, subscribe);
      marketDataShards.set(shard);
      session.pinToLoop();
    }

    private void handleSubscribe(Subscribe subscribe) {
      int shardCount = context.cluster().getShardCount();
      if (session.getSubscription() != null) {
        throw new MalformedDataException("a connection can send SUBSCRIBE only once");
      }
      if (!session.getPermittedFirms().containsAll(subscribe.firms())) {
        session.closeWithError(
            SessionError.Code.NOT_AUTHORIZED,
            "the subscription names a firm that the credential may not act for; it has "
                + subscribe.firms().getFirmCount()
                + " firms, and the credential "
                + session.getPermittedFirms().getFirmCount());
      } else if (!subscribe
          .firms()
          .equals(subscribe.firms().limitTo(context.listing().getFirmCount()))) {
        session.closeWithError(
            SessionError.Code.UNAVAILABLE,
            "the subscription names a firm that is not in this gateway's listing of firms 1 to "
                + context.listing().getFirmCount());
      } else if (subscribe.reportSequences().length != shardCount) {
        session.closeWithError(
            SessionError.Code.INVALID_CURSOR,
            "the cursor has "
                + subscribe.reportSequences().length
                + " shards, expected "
                + shardCount);
      } else {
        session.setSubscription(router.getSubscriptions().addSubscription(session, subscribe));
      }
    }

    private boolean isUnlistedFirm(int firm) {
      return firm > context.listing().getFirmCount() && session.getPermittedFirms().contains(firm);
    }

    private Reason authorizeFirm(int firm) {
      return isUnlistedFirm(firm)
          ? Reason.UNKNOWN_FIRM
          : ReferenceChecker.authorizeFirm(session, firm);
    }
  }
}
