package com.rivanne.node.matching;

import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.cluster.shard.ClosedStreams;
import com.rivanne.cluster.shard.ClosureNotice;
import com.rivanne.cluster.shard.FeedUpdate;
import com.rivanne.cluster.shard.FenceMessage;
import com.rivanne.cluster.shard.ForwardedPresence;
import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.Ping;
import com.rivanne.cluster.shard.PresenceBarrier;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.QueryRequest;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.ShardMessageType;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.node.control.LinkPresence;
import com.rivanne.node.control.SessionPresence;
import com.rivanne.protocol.Reason;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.OffloadableConnection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Serves the gateways on one event loop, which owns it. It keeps one {@link GatewayChannel} for
 * each pair of an open link and a led shard, and routes each message to its channel.
 */
final class ShardService {
  // A gateway that sends requests but reads no answers is disconnected at this backlog.
  private static final long MAX_QUEUED_BYTES = 128L << 20;
  // Four ping intervals. A gateway pings only after an answer, so a ping proves both directions.
  private static final int MAX_TICKS_BETWEEN_PINGS = 8;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final List<ShardLeader> leaders = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final RequestBatch batch = new RequestBatch();

  private final ReportRouter reportRouter = new ReportRouter();
  private final ClosedStreams closedStreams = new ClosedStreams();
  private final SessionPresence sessionPresence;
  private final SocketOffloader offloader;
  private final SaturationMeter saturation;
  private int connectedGatewayCount;

  ShardService(
      EventLoop loop,
      ClusterView cluster,
      SessionPresence sessionPresence,
      SocketOffloader offloader) {
    this.loop = loop;
    saturation = new SaturationMeter(loop.getTimeNs());
    this.offloader = offloader;
    this.sessionPresence = sessionPresence;
    this.cluster = cluster;
  }

  ConnectionHandler acceptLink(OffloadableConnection connection) {
    return new Link(connection);
  }

  /** Returns the node's event loops but this one. */
  List<EventLoop> getOtherLoops() {
    return offloader.getOtherLoops();
  }

  ReportRouter getReportRouter() {
    return reportRouter;
  }

  SessionPresence getPresence() {
    return sessionPresence;
  }

  /** Returns the number of gateways of which at least one loop has pinged recently. */
  int getConnectedGatewayCount() {
    return connectedGatewayCount;
  }

  long estimateClosureBytes() {
    return closedStreams.estimateHeapBytes();
  }

  void addLeader(ShardLeader leader) {
    leaders.add(leader);
    leader.getPipeline().getClosures().addClosures(closedStreams.createFullNotice());
    links.forEach(link -> link.openChannel(leader));
  }

  void removeLeader(ShardLeader leader) {
    leaders.remove(leader);
    links.forEach(link -> link.closeChannel(leader));
  }

  /** Call once in each {@link SessionPresence#TICK_INTERVAL}. */
  void onTick() {
    links.stream()
        .map(link -> link.connection)
        .filter(connection -> !isFromGateway(connection))
        .toList()
        .forEach(Connection::close);
    BitSet connectedGatewayIds = new BitSet();
    for (Link link : links) {
      if (++link.ticksSincePing <= MAX_TICKS_BETWEEN_PINGS) {
        connectedGatewayIds.set(link.connection.getPeerNodeId());
      }
    }
    connectedGatewayCount = connectedGatewayIds.cardinality();
    sessionPresence.onTick();
    List<LeaderLoad> loads = new ArrayList<>();
    saturation.startSample(loop.getTimeNs());
    for (ShardLeader leader : leaders) {
      leader.checkTime();
      leader.getPipeline().releaseIdleBuffers();
      loads.add(leader.getPipeline().takeLoad());
      saturation.addApplyTime(leader.getShard(), loads.getLast().applyNs());
    }
    offloader.moveSockets(loads, links.stream().map(link -> link.connection).toList());
  }

  private void applyClosures(ClosureNotice notice) {
    ClosureNotice added = closedStreams.mergeNotice(notice);
    if (!added.closures().isEmpty()) {
      leaders.forEach(leader -> leader.getPipeline().getClosures().addClosures(added));
      links.forEach(link -> added.send(link.connection));
    }
  }

  /** Returns false also once a revision has removed the gateway. */
  private boolean isFromGateway(Connection connection) {
    return cluster
        .getConfig()
        .findNode(connection.getPeerNodeId())
        .filter(node -> node.role() == Role.GATEWAY)
        .isPresent();
  }

  /** The connection from one gateway loop. */
  private final class Link implements ConnectionHandler {
    private final OffloadableConnection connection;
    private final LinkPresence presence;
    private final @Nullable GatewayChannel[] channelsByShard =
        new GatewayChannel[cluster.getConfig().getShardCount()];

    private int linkIndex;
    private long ticksSincePing = MAX_TICKS_BETWEEN_PINGS;

    Link(OffloadableConnection connection) {
      this.connection = connection;
      presence = sessionPresence.addLink(connection);
    }

    @Override
    public void onOpen(Connection opened) {
      if (!isFromGateway(connection)) {
        connection.close();
        return;
      }
      links.add(this);
      closedStreams.createFullNotice().send(connection);
      linkIndex = reportRouter.addLink();
      leaders.forEach(this::openChannel);
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      if (connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
        connection.close();
        return;
      }
      ShardMessageType type = ShardMessageType.readFrom(frame);
      presence.onFrame();
      switch (type) {
        case BATCH -> onBatch(frame);
        case PING -> onPing(frame);
        case FENCE -> onFenceMessage(FenceMessage.readFrom(frame));
        case CHECKPOINT_REQUEST -> onCheckpointRequest(CheckpointRequest.readFrom(frame));

        case MARKET -> onMarketMessage(MarketMessage.readFrom(frame));
        case PRESENCE ->
            presence.applyUpdate(connection.getPeerNodeId(), PresenceUpdate.readFrom(frame));
        case PRESENCE_BARRIER -> presence.onBarrierEcho(PresenceBarrier.readFrom(frame));
        case FORWARDED_PRESENCE ->
            sessionPresence.applyForwarded(ForwardedPresence.readFrom(frame));
        case CLOSURES -> applyClosures(ClosureNotice.readFrom(frame));
        case FEED_UPDATE -> onFeedUpdate(FeedUpdate.readFrom(frame));
        case PAGE_REQUEST -> onPageRequest(PageRequest.readFrom(frame));
        case QUERY_REQUEST -> onQueryRequest(QueryRequest.readFrom(frame));
        default -> throw new MalformedDataException("unexpected " + type + " from a gateway");
      }
    }

    @Override
    public void onClose(Connection closed, String reason) {
      if (links.remove(this)) {
        leaders.forEach(this::closeChannel);
        reportRouter.removeLink(linkIndex);
      }
      presence.onClose(reason.equals(Connection.CLOSED_LOCALLY));
    }

    void openChannel(ShardLeader leader) {
      channelsByShard[leader.getShard()] = leader.openChannel(connection, linkIndex);
    }

    void closeChannel(ShardLeader leader) {
      leader.closeChannel(getChannel(leader));
      channelsByShard[leader.getShard()] = null;
    }

    private void onBatch(ByteReader frame) {
      GatewayChannel channel = findChannel(batch.readFrom(frame).getShard());
      if (channel == null || !channel.acceptBatch(batch, frame)) {
        BatchReply.sendRefusal(connection, batch);
      }
    }

    private void onPing(ByteReader frame) {
      Ping.checkVersion(frame);
      if (frame.hasRemaining()) {
        presence.onTimedPing(frame.readLong());
      } else {
        presence.onPing();
      }
      Ping.sendAnswer(connection, saturation.getSaturatedShard());
      ticksSincePing = 0;
      for (ShardLeader leader : leaders) {
        getChannel(leader).getFeed().announceDroppedFrame();
        leader.getPipeline().pollReplica();
      }
    }

    private void onFenceMessage(FenceMessage message) {
      GatewayChannel channel = findChannel(message.shard());
      if (channel != null) {
        channel
            .getLeader()
            .getFence()
            .onAcknowledgement(connection, message.fenceId(), channel::captureBacklog);
      }
    }

    private void onFeedUpdate(FeedUpdate update) {
      leaders.forEach(leader -> getChannel(leader).getFeed().sendThroughHead());
      reportRouter.applyUpdate(linkIndex, update);
      leaders.forEach(leader -> getChannel(leader).getFeed().sendThroughHead());
    }

    private void onCheckpointRequest(CheckpointRequest request) {
      GatewayChannel channel = findChannel(request.shard());
      if (channel != null) {
        channel
            .getLeader()
            .getCheckpoints()
            .proposeSwap(
                request,
                stored -> new CheckpointResponse(request.swapId(), stored).send(connection));
      }
    }

    private void onMarketMessage(MarketMessage message) {
      GatewayChannel channel = findChannel(message.shard());
      if (channel != null) {
        channel.getLeader().getMarketPublisher().onMessage(connection, message);
      }
    }

    private void onPageRequest(PageRequest request) {
      GatewayChannel channel = findChannel(request.shard());
      if (channel != null) {
        channel.getLeader().getReportScanner().readPage(connection, request);
      }
    }

    private void onQueryRequest(QueryRequest request) {
      GatewayChannel channel = findChannel(request.shard());
      if (channel == null) {
        ShardReads.refuseQuery(connection, request, Reason.NO_LEADER);
      } else {
        channel.getLeader().getReads().answerQuery(connection, request);
      }
    }

    private GatewayChannel getChannel(ShardLeader leader) {
      return Objects.requireNonNull(channelsByShard[leader.getShard()]);
    }

    private @Nullable GatewayChannel findChannel(int shard) {
      return shard < channelsByShard.length ? channelsByShard[shard] : null;
    }
  }
}
