package com.rivanne.replication.peer;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.raft.Message;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.replicationapi.ReplicationServiceId;
import com.rivanne.replicationapi.Topology;
import com.rivanne.replicationapi.TopologyView;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.NodeEvent;
import com.rivanne.transport.ReconnectingLink;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The channels of one event loop. It sends everything for a peer to that peer's loop with the same
 * index, modulo the peer's loop count, which forwards the messages of groups that it does not own.
 * Each such pair of loops has one channel for entries and one for control messages, and the node
 * with the lower ID connects. Owned by the event loop.
 *
 * <p>The node with the lower ID may not know that the other needs it, if their memberships differ.
 * The other then connects just to make it open its channels.
 */
public final class PeerNetwork {
  /** The two channels to one loop of a peer. */
  public record Route(PeerChannel control, PeerChannel entries) {
    public void sendMessage(int groupId, Message message) {
      // Acknowledgements and commit notices share the write that carries other groups' entries.
      boolean isOnOrderPath =
          message.isBulk()
              || message.body() instanceof Message.AppendAccepted
              || message.body() instanceof Message.CommitNotice;
      (isOnOrderPath ? entries : control).sendMessage(groupId, message);
    }
  }

  private final EventLoop loop;
  private final int loopIndex;
  private final TopologyView cluster;
  private final Topology.Node node;
  private final int nodeId;
  private final PeerChannel.Listener listener;
  private final Int2ObjectHashMap<Route> routeByPeerId = new Int2ObjectHashMap<>();
  private final Map<Endpoint.Service, PeerChannel> channels = new LinkedHashMap<>();
  private final Map<Endpoint.Service, ReconnectingLink> links = new HashMap<>();
  private final BitSet lostPeerIds = new BitSet();
  private int openedRevision = -1;

  public PeerNetwork(
      Host host, int loopIndex, TopologyView cluster, int nodeId, PeerChannel.Listener listener) {
    this.loop = host.getEventLoops().get(loopIndex);
    this.loopIndex = loopIndex;
    this.cluster = cluster;
    this.node = cluster.getConfig().getNode(nodeId);
    this.nodeId = nodeId;
    this.listener = listener;
    host.listen(
        loopIndex,
        ReplicationServiceId.RAFT_CONTROL,
        _ -> new Inbound(ReplicationServiceId.RAFT_CONTROL));
    host.listen(
        loopIndex,
        ReplicationServiceId.RAFT_ENTRIES,
        _ -> new Inbound(ReplicationServiceId.RAFT_ENTRIES));
    loop.scheduleRepeating(
        TimeUnit.MILLISECONDS.toNanos(cluster.getConfig().electionTimeoutMs()),
        this::checkChannels);
    openConfiguredRoutes();
  }

  /**
   * Returns whether {@code peerId} is another node that may hold replicas of this node's groups.
   */
  public boolean isPeer(int peerId) {
    return peerId != nodeId && cluster.getConfig().canShareGroups(node, peerId);
  }

  /**
   * Returns whether this loop's messages to {@code peerId} go to the loop {@code peerLoopIndex}.
   */
  public boolean isRoute(int peerId, int peerLoopIndex) {
    Route route = routeByPeerId.get(peerId);
    return route != null && route.control().getPeerLoopIndex() == peerLoopIndex;
  }

  /**
   * Returns the route to {@code peerId}, or null if the configuration lacks that node. The first
   * call also opens that peer's routes to here.
   */
  public @Nullable Route openRoute(int peerId) {
    Route route = routeByPeerId.get(peerId);
    Topology.Node peer = route == null ? cluster.getConfig().findNode(peerId).orElse(null) : null;
    if (peer != null) {
      int peerLoopCount = peer.eventLoopCount();
      int loopCount = node.eventLoopCount();
      for (int peerLoop = loopIndex; peerLoop < peerLoopCount; peerLoop += loopCount) {
        openChannels(peerId, peerLoop);
      }
      route = openChannels(peerId, loopIndex % peerLoopCount);
      routeByPeerId.put(peerId, route);
    }
    return route;
  }

  /** Returns the condition that a peer last announced, or null while it is not connected. */
  public @Nullable DiskCondition findPeerDisk(int peerId) {
    Route route = routeByPeerId.get(peerId);
    return route == null ? null : route.control().getPeerDisk();
  }

  /** Returns whether a connected peer has announced that its states are near its heap limit. */
  public boolean isPeerNearHeapLimit(int peerId) {
    Route route = routeByPeerId.get(peerId);
    return route != null && route.control().isPeerNearHeapLimit();
  }

  /** Tells every peer about a change of this node's disk condition or of {@code nearHeapLimit}. */
  public void announceDiskCondition(DiskCondition condition, boolean nearHeapLimit) {
    channels.values().forEach(channel -> channel.announceDiskCondition(condition, nearHeapLimit));
  }

  /** Announces {@code nodeDelayNs} to every peer, and times the round trips. */
  public void sendProbes(long nodeDelayNs) {
    for (Route route : routeByPeerId.values()) {
      route.control().sendProbe(nodeDelayNs);
      route.entries().sendProbe(nodeDelayNs);
    }
  }

  /** Returns the lowest delay of a route. A fault of this node raises them all. */
  public long computeNetworkDelayNs() {
    return streamMeasuredRoutes()
        .mapToLong(
            route ->
                route.control().computeNetworkDelayNs() + route.entries().computeNetworkDelayNs())
        .min()
        .orElse(0);
  }

  public long[] listPeerDelaysNs() {
    return streamMeasuredRoutes().mapToLong(route -> route.control().getPeerDelayNs()).toArray();
  }

  private Stream<Route> streamMeasuredRoutes() {
    return routeByPeerId.values().stream().filter(route -> route.control().hasDelays());
  }

  /** Any of the node's replicas may move to this loop, and must not wait for a connection then. */
  private void openConfiguredRoutes() {
    Topology config = cluster.getConfig();
    if (config.revision() > openedRevision) {
      openedRevision = config.revision();
      config.getPeers(nodeId).forEach(peer -> openRoute(peer.id()));
    }
  }

  private void checkChannels() {
    openConfiguredRoutes();
    if (loopIndex == 0) {
      cluster.getConfig().getPeers(nodeId).forEach(this::logConnectionChange);
    }
    channels.forEach(
        (endpoint, channel) -> {
          channel.checkLiveness();
          if (!isPeer(endpoint.nodeId())) {
            Optional.ofNullable(links.remove(endpoint)).ifPresent(ReconnectingLink::close);
          } else if (nodeId > endpoint.nodeId()
              && endpoint.serviceId() == ReplicationServiceId.RAFT_CONTROL
              && channel.getPeerDisk() == null) {
            PeerChannel.sendHandshake(loop.connect(endpoint, (_, _) -> {}), loopIndex);
          }
        });
  }

  private void logConnectionChange(Topology.Node peer) {
    boolean lost = findPeerDisk(peer.id()) == null;
    if (lost != lostPeerIds.get(peer.id())) {
      lostPeerIds.set(peer.id(), lost);
      (lost ? NodeEvent.PEER_LOST : NodeEvent.PEER_CONNECTED).logEvent("peer", peer.name());
    }
  }

  private Route openChannels(int peerId, int peerLoopIndex) {
    return new Route(
        openChannel(new Endpoint.Service(peerId, peerLoopIndex, ReplicationServiceId.RAFT_CONTROL)),
        openChannel(
            new Endpoint.Service(peerId, peerLoopIndex, ReplicationServiceId.RAFT_ENTRIES)));
  }

  private PeerChannel openChannel(Endpoint.Service endpoint) {
    PeerChannel channel = channels.get(endpoint);
    if (channel == null) {
      channel = new PeerChannel(loop, endpoint.nodeId(), endpoint.loopIndex(), listener);
      channels.put(endpoint, channel);
      if (nodeId < endpoint.nodeId()) {
        links.put(endpoint, new ReconnectingLink(loop, endpoint, new Outbound(channel, loopIndex)));
      }
    }
    return channel;
  }

  private record Outbound(PeerChannel channel, int localLoopIndex) implements ConnectionHandler {
    @Override
    public void onOpen(Connection connection) {
      PeerChannel.sendHandshake(connection, localLoopIndex);
      channel.onOpen(connection);
    }

    @Override
    public void onFrame(Connection connection, ByteReader frame) {
      channel.onFrame(connection, frame);
    }

    @Override
    public void onClose(Connection connection, String reason) {
      channel.onClose(connection, reason);
    }
  }

  /** Attaches an accepted connection to the channel that its handshake names. */
  private final class Inbound implements ConnectionHandler {
    private final int serviceId;
    private @Nullable PeerChannel channel;

    Inbound(int serviceId) {
      this.serviceId = serviceId;
    }

    @Override
    public void onFrame(Connection connection, ByteReader frame) {
      if (channel != null) {
        channel.onFrame(connection, frame);
        return;
      }
      int peerLoopIndex = PeerChannel.readHandshake(frame);
      var peer = new Endpoint.Service(connection.getPeerNodeId(), peerLoopIndex, serviceId);
      if (!isPeer(peer.nodeId()) || openRoute(peer.nodeId()) == null || nodeId < peer.nodeId()) {
        connection.close();
        return;
      }
      channel = channels.get(peer);
      if (channel == null) {
        throw new MalformedDataException(peer + " has no route to loop " + loopIndex);
      }
      channel.onOpen(connection);
    }

    @Override
    public void onClose(Connection connection, String reason) {
      if (channel != null) {
        channel.onClose(connection, reason);
      }
    }
  }
}
