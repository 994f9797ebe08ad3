package com.rivanne.web.server;

import com.rivanne.gateway.limits.SharedPool;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds a server's connections so that neither anonymous ones nor one credential can exclude
 * others. Thread-safe.
 */
final class ConnectionTable {
  /** The owner of every request without a valid token. */
  static final String ANONYMOUS = "";

  private final ServerLimits limits;
  private final SharedPool<String> shares;
  private final Map<Channel, String> ownersByChannel = new HashMap<>();
  private final SequencedSet<Channel> anonymousChannels = new LinkedHashSet<>();

  ConnectionTable(ServerLimits limits) {
    this.limits = limits;
    shares = new SharedPool<>(limits.maxConnections());
  }

  /** If this returns true, {@code channel} counts until {@link #removeChannel}. */
  synchronized boolean tryAddChannel(Channel channel) {
    if (anonymousChannels.size() >= limits.maxAnonymousConnections()
        || anonymousChannels.size() + ownersByChannel.size() >= limits.maxConnections()) {
      if (anonymousChannels.isEmpty()) {
        return false;
      }
      var _ = anonymousChannels.removeFirst().close();
    }
    anonymousChannels.add(channel);
    return true;
  }

  /**
   * Counts {@code channel} for {@code owner}, or returns false if that exceeds the owner's share.
   */
  synchronized boolean tryAssignOwner(Channel channel, String owner) {
    boolean isListed = anonymousChannels.contains(channel) || ownersByChannel.containsKey(channel);
    if (!isListed || !shares.tryAcquire(owner, 1)) {
      return false;
    }
    removeChannel(channel);
    ownersByChannel.put(channel, owner);
    return true;
  }

  synchronized void removeChannel(Channel channel) {
    anonymousChannels.remove(channel);
    String owner = ownersByChannel.remove(channel);
    if (owner != null) {
      shares.addAmount(owner, -1);
    }
  }
}
