package com.rivanne.node.matching;

import com.rivanne.transport.EventLoop;
import com.rivanne.transport.OffloadableConnection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the gateway sockets of one event loop over the node's other loops while it leads a hot
 * shard, which cannot use more than this thread. Owned by that loop. See
 * journal/decisions/performance/hot-shard.md.
 */
final class SocketOffloader {
  private static final long RECLAIM_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final List<EventLoop> otherLoops;
  private final int minRequestsPerSecond;
  private long sampleTimeNs;
  private long hotTimeNs;
  private boolean offloading;

  SocketOffloader(EventLoop loop, List<EventLoop> nodeLoops, int minRequestsPerSecond) {
    this.loop = loop;
    this.minRequestsPerSecond = minRequestsPerSecond;
    otherLoops = nodeLoops.stream().filter(other -> !other.equals(loop)).toList();
    sampleTimeNs = loop.getTimeNs();
  }

  List<EventLoop> getOtherLoops() {
    return otherLoops;
  }

  /** Call periodically, with the load of each of the loop's leaders since the previous call. */
  void moveSockets(List<LeaderLoad> loads, List<OffloadableConnection> connections) {
    long nowNs = loop.getTimeNs();
    long elapsedNs = nowNs - sampleTimeNs;
    sampleTimeNs = nowNs;
    if (loads.stream().anyMatch(load -> load.isHot(elapsedNs, minRequestsPerSecond, offloading))) {
      hotTimeNs = nowNs;
      offloading = !otherLoops.isEmpty();
    } else if (nowNs - hotTimeNs > RECLAIM_DELAY_NS) {
      offloading = false;
    }
    for (int index = 0; index < connections.size(); index++) {
      if (offloading) {
        connections.get(index).offloadSocket(otherLoops.get(index % otherLoops.size()));
      } else {
        connections.get(index).reclaimSocket();
      }
    }
  }
}
