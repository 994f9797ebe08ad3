package com.rivanne.client;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The objects that all sessions of one event loop share. Owned by that loop. */
final class LoopResources {
  private static final int MAX_POOL_SIZE = 1 << 17;

  final EventLoop loop;
  final MessageEncoder encoder = new MessageEncoder();
  final MessageDecoder decoder = new MessageDecoder();
  final ExecutionReport report = new ExecutionReport();
  final NetChange net = new NetChange();
  final PendingRequestPool requestPool = new PendingRequestPool();

  /** The reference data of the latest logon. */
  @Nullable ReferenceData referenceData;

  // A stack, so that the object reused next is the one most likely to be in the CPU cache.

  private final ArrayDeque<ShardSender> senderPool = new ArrayDeque<>();

  LoopResources(EventLoop loop) {
    this.loop = loop;
  }

  ShardSender acquireSender(RequestRouter router, long nextSequence) {
    ShardSender pooled = senderPool.pollLast();
    if (pooled == null) {
      return new ShardSender(router, nextSequence);
    }
    pooled.attachTo(router, nextSequence);
    return pooled;
  }

  void releaseSender(ShardSender sender) {
    if (senderPool.size() < MAX_POOL_SIZE) {
      senderPool.addLast(sender);
    }
  }
}
