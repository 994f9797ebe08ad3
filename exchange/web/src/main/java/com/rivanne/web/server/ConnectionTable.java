package com.rivanne.web.server;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/** Bounds a server's connections so that anonymous ones cannot exclude others. Thread-safe. */
final class ConnectionTable {
  private final ServerLimits limits;
  private final Set<Channel> channels = new HashSet<>();
  private final SequencedSet<Channel> anonymousChannels = new LinkedHashSet<>();

  ConnectionTable(ServerLimits limits) {
    this.limits = limits;
  }

  synchronized boolean tryAddChannel(Channel channel) {
    if (anonymousChannels.size() >= limits.maxAnonymousConnections()) {
      Channel oldest = anonymousChannels.getFirst();
      removeChannel(oldest);
      var _ = oldest.close();
    }
    if (channels.size() >= limits.maxConnections()) {
      return false;
    }
    channels.add(channel);
    anonymousChannels.add(channel);
    channel.closeFuture().addListener(_ -> removeChannel(channel));
    return true;
  }

  synchronized void markAuthenticated(Channel channel) {
    anonymousChannels.remove(channel);
  }

  private synchronized void removeChannel(Channel channel) {
    channels.remove(channel);
    anonymousChannels.remove(channel);
  }
}
