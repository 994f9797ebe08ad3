package com.rivanne.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.HashMap;
import java.util.Map;

/**
 * A process's open channels to and from other nodes. All channels of one node belong to one
 * incarnation: the first channel of its successor closes them. Thread-safe.
 */
final class PeerChannels {
  private record Peer(long incarnation, ChannelGroup channels) {}

  private final Map<Integer, Peer> peerByNodeId = new HashMap<>();

  /**
   * Tracks {@code channel} until it closes, and returns the incarnation that its peer must have.
   */
  synchronized long addChannel(Channel channel, int nodeId, NodeResolver resolver) {
    long incarnation = resolver.getIncarnation(nodeId);
    Peer peer = peerByNodeId.get(nodeId);
    if (peer == null || peer.incarnation() < incarnation) {
      if (peer != null) {
        peer.channels().forEach(Sockets::closeChannel);
      }
      peer = new Peer(incarnation, new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE));
      peerByNodeId.put(nodeId, peer);
    }
    peer.channels().add(channel);
    return peer.incarnation();
  }
}
