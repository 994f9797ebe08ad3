package com.rivanne.gateway.dispatch;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.Links;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.cluster.shard.ClosedStreams;
import com.rivanne.cluster.shard.ClosureNotice;
import com.rivanne.cluster.shard.ControlsNotice;
import com.rivanne.cluster.shard.DayNotice;
import com.rivanne.cluster.shard.FeedUpdate;
import com.rivanne.cluster.shard.FenceMessage;
import com.rivanne.cluster.shard.ForwardedPresence;
import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.cluster.shard.QueryResponse;
import com.rivanne.cluster.shard.ReportReader;
import com.rivanne.cluster.shard.ShardMessageType;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.gateway.context.Authenticator;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.context.VenueListing;
import com.rivanne.gateway.feed.MarketFeed;
import com.rivanne.gateway.feed.ReportSubscribers;
import com.rivanne.gateway.feed.ShardFeed;
import com.rivanne.gateway.feed.SubscriptionManager;
import com.rivanne.gateway.limits.FirmThrottle;
import com.rivanne.gateway.link.LeaderTracker;
import com.rivanne.gateway.link.MatchingLink;
import com.rivanne.gateway.link.PresencePublisher;
import com.rivanne.gateway.request.BatchPool;
import com.rivanne.gateway.request.CheckpointRouter;
import com.rivanne.gateway.request.QueryRouter;
import com.rivanne.gateway.request.RequestQueue;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.SessionRegistry;
import com.rivanne.gateway.session.SessionTable;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.replicationapi.RecoveryRequest;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Owns a loop's links to the matching nodes and hands their messages to each shard's components.
 */
public final class ShardRouter implements MatchingLink.Listener {
  private final Shard[] shards;
  private final RequestQueue[] requestQueues;
  private final EventLoop loop;
  private final ClusterView view;
  private final Map<Endpoint.Service, MatchingLink> links = new LinkedHashMap<>();
  private final PresencePublisher presence;
  private final ClosedStreams closedStreams = new ClosedStreams();
  private final QueryRouter queries;
  private final CheckpointRouter checkpoints;
  private final SubscriptionManager subscriptions;
  private final BatchReply reply = new BatchReply();
  private final ReportReader reports = new ReportReader();
  private final VenueListing listing;
  private final FirmThrottle throttle;
  private final Authenticator authenticator;
  private final SessionRegistry registry;

  private int linkedRevision = -1;

  public ShardRouter(
      int loopIndex, LoopContext context, ClusterView view, SessionRegistry registry) {
    this.registry = registry;
    authenticator = context.authenticator();
    this.loop = context.loop();
    presence = new PresencePublisher(loop, loopIndex, links.values());
    this.view = view;
    listing = context.listing();
    throttle = context.throttle();
    ClusterConfig cluster = context.cluster();
    SessionTable sessions = registry.getTable();
    sessions.setInputListener(presence::onClientInput);
    sessions.setDismissalListener(presence::onDismissal);
    BatchPool pool = new BatchPool(context, sessions);
    ReportSubscribers subscribers = new ReportSubscribers(context, sessions.getBuffers());
    shards = new Shard[cluster.getShardCount()];
    for (int shard = 0; shard < shards.length; shard++) {
      LeaderTracker leader = new LeaderTracker();
      shards[shard] =
          new Shard(
              leader,
              new RequestQueue(context, shard, leader, pool, sessions),
              new ShardFeed(context, shard, leader, subscribers),
              new MarketFeed(context.loop(), shard, leader));
    }
    requestQueues = Arrays.stream(shards).map(Shard::requests).toArray(RequestQueue[]::new);
    updateLinks();
    queries = new QueryRouter(context, Arrays.stream(shards).map(Shard::leader).toList());
    checkpoints = new CheckpointRouter(context, Arrays.stream(shards).map(Shard::leader).toList());
    subscriptions =
        new SubscriptionManager(
            context,
            subscribers,
            Arrays.stream(shards).map(Shard::feed).toList(),
            this::broadcastUpdate);
  }

  RequestQueue getRequestQueue(int shard) {
    return requestQueues[shard];
  }

  MarketFeed getMarketFeed(int shard) {
    return getShard(shard).market();
  }

  /** Sends another gateway's sessions to each linked loop of {@code nodeIds}. */
  public void forwardPresence(List<Integer> nodeIds, ForwardedPresence sessions) {
    links.forEach(
        (endpoint, link) -> {
          if (nodeIds.contains(endpoint.nodeId()) && link.isReachable()) {
            link.sendOnAllConnections(sessions::send);
          }
        });
  }

  public PresencePublisher getPresence() {
    return presence;
  }

  /** Tells every shard, also one that is down, without waiting for any. */
  void announceClosure(long streamId) {
    forwardClosures(closedStreams.addStream(streamId));
  }

  CheckpointRouter getCheckpoints() {
    return checkpoints;
  }

  QueryRouter getQueries() {
    return queries;
  }

  public SubscriptionManager getSubscriptions() {
    return subscriptions;
  }

  /** Returns whether {@code session} awaits a result from a shard that answers late. */
  public boolean awaitsDelayedShard(Session session) {
    return IntStream.range(0, shards.length)
        .anyMatch(
            shard -> session.getRequestCount(shard) > 0 && shards[shard].requests().isDelayed());
  }

  public List<Integer> getUnreachableShards() {
    return IntStream.range(0, shards.length)
        .filter(shard -> shards[shard].leader().getConnection() == null)
        .boxed()
        .toList();
  }

  /**
   * Returns the number of shards whose leader is reachable, or will be after an election or a
   * transfer because a majority of the replicas is.
   */
  public int countConnectedShards() {
    BitSet reachableNodeIds = new BitSet();
    links.forEach(
        (endpoint, link) -> {
          if (link.isReachable()) {
            reachableNodeIds.set(endpoint.nodeId());
          }
        });
    int connectedCount = 0;
    for (int shard = 0; shard < shards.length; shard++) {
      LeaderTracker leader = shards[shard].leader();
      if (leader.getConnection() != null
          || (!leader.isUnavailable() && isMajority(shard, reachableNodeIds))) {
        connectedCount++;
      }
    }
    return connectedCount;
  }

  public void onTick() {
    presence.onTick();
    updateLinks();
    links.values().forEach(MatchingLink::onTick);
    for (Shard shard : shards) {
      shard.leader().onTick();
      shard.requests().onTick();
      shard.feed().onTick();
      shard.market().onTick();
    }
    queries.onTick();
    checkpoints.onTick();
    subscriptions.onTick();
  }

  @Override
  public void onOpen(Connection connection) {
    subscriptions.createFullUpdate().send(connection);
    presence.onLinkOpen(connection);
    closedStreams.createFullNotice().send(connection);
  }

  @Override
  public void onMessage(MatchingLink source, ShardMessageType type, ByteReader frame) {
    switch (type) {
      case RESULTS ->
          getShard(reply.readFrom(frame).getShard()).requests().onResults(source, reply, frame);
      case REFUSAL ->
          getShard(reply.readFrom(frame).getShard()).requests().onRefusal(source, reply);
      case FEED -> getShard(reports.wrapFeed(frame).getShard()).feed().onFeedFrame(source, reports);
      case PAGE -> getShard(reports.wrapPage(frame).getShard()).feed().onPage(reports);
      case CHECKPOINT_RESPONSE -> checkpoints.onResponse(CheckpointResponse.readFrom(frame));
      case MARKET -> {
        MarketMessage message = MarketMessage.readFrom(frame);
        getMarketFeed(message.shard()).onMessage(source, message);
      }
      case DAY -> applyDay(DayNotice.readFrom(frame));
      case LEADERSHIP -> onNotice(source, LeadershipNotice.readFrom(frame));
      case FENCE -> applyFence(source, FenceMessage.readFrom(frame));
      case CLOSURES -> forwardClosures(closedStreams.mergeNotice(ClosureNotice.readFrom(frame)));
      case CONTROLS -> applyControls(ControlsNotice.readFrom(frame));
      case QUERY_RESPONSE -> queries.onResponse(QueryResponse.readFrom(frame));
      default -> throw new MalformedDataException("unexpected " + type + " from a matching node");
    }
  }

  @Override
  public void onClose(MatchingLink source) {
    for (Shard shard : shards) {
      shard.leader().revokeLeadership(source);
    }
  }

  private boolean isMajority(int shard, BitSet nodeIds) {
    List<Integer> replicaIds = view.getConfig().getReplicaNodeIds(shard);
    return 2 * replicaIds.stream().filter(nodeIds::get).count() > replicaIds.size();
  }

  /** Keeps a link to every loop of every matching node, since a leader may appear on any. */
  private void updateLinks() {
    ClusterConfig cluster = view.getConfig();
    if (cluster.revision() > linkedRevision) {
      linkedRevision = cluster.revision();
      Links.updateLinks(
          links,
          cluster.getNodes(Role.MATCHING),
          node -> node.listEndpoints(ServiceId.SHARD),
          endpoint -> new MatchingLink(loop, endpoint, this),
          MatchingLink::close);
    }
  }

  /**
   * A leader that has moved to another loop sent its last results and reports on another link.
   * Taking those first saves a resend of answered batches, and a gap in the feed.
   */
  private void onNotice(MatchingLink source, LeadershipNotice notice) {
    LeaderTracker leader = getShard(notice.shard()).leader();
    if (leader.isPremature(source, notice)) {
      source.holdFrames(
          () -> leader.isPremature(source, notice), () -> applyNotice(source, notice));
    } else {
      applyNotice(source, notice);
      links.values().forEach(MatchingLink::resumeIfReady);
    }
  }

  private void applyDay(DayNotice notice) {
    getShard(notice.shard()).feed().setArchivedSequence(notice.archivedSequence());
    listing.advanceTradingDay(notice.tradingDay());
  }

  private void applyFence(MatchingLink source, FenceMessage message) {
    registry.revokeTokens(message.revokedTokenIds());
    Connection connection = source.getConnection();
    if (connection != null) {
      new FenceMessage(message.shard(), message.fenceId(), List.of()).send(connection);
    }
  }

  private void applyControls(ControlsNotice notice) {
    var _ = getShard(notice.shard());
    int previousFirmCount = listing.getFirmCount();
    if (listing.addListing(notice.listing(), notice.tenure())) {
      for (Session session : registry.getSessions()) {
        session.closeWithError(
            SessionError.Code.UNAVAILABLE, "log on again to get the corrected instruments");
      }
    }
    throttle.applyNotice(notice);
    if (listing.getFirmCount() != previousFirmCount) {
      registry.updateWeights();
    }
  }

  private void applyNotice(MatchingLink source, LeadershipNotice notice) {
    listing.markConfirmed();
    Shard shard = getShard(notice.shard());
    if (shard.leader().applyNotice(source, notice)) {
      authenticator.recordShardRound(notice.shard(), RecoveryRequest.getRound(notice.getTerm()));
      if (authenticator.findRefusal() != null) {
        // At once, because the queued task would let this iteration's requests reach the shard.
        registry.closeUnauthorizedSessions();
      }
      shard.requests().onNewLeader();
      shard.feed().onNewLeader();
      shard.market().restartFeed();
    }
  }

  private void forwardClosures(ClosureNotice added) {
    if (!added.closures().isEmpty()) {
      links.values().forEach(link -> link.sendOnAllConnections(added::send));
    }
  }

  private void broadcastUpdate(FeedUpdate update) {
    for (MatchingLink link : links.values()) {
      Connection connection = link.getConnection();
      if (connection != null) {
        update.send(connection);
      }
    }
  }

  private Shard getShard(int shard) {
    if (shard >= shards.length) {
      throw new MalformedDataException("shard " + shard + " is not in the configuration");
    }
    return shards[shard];
  }

  private record Shard(
      LeaderTracker leader, RequestQueue requests, ShardFeed feed, MarketFeed market) {}
}
