package com.rivanne.node.balancing;

import java.util.concurrent.TimeUnit;

/** Decides from the condition of a node's replicas how much of the balancing it may do. */
final class Readiness {
  // A node that is catching up appends faster than requests arrive, and would be a slow leader.
  private static final long MIN_READY_NS = TimeUnit.SECONDS.toNanos(1);
  // Longer than the backlog of a failover lasts.
  private static final long MAX_UNPLANNED_NS = TimeUnit.SECONDS.toNanos(3);

  enum State {
    /** The node measures, plans and reports its load, and may receive leaders. */
    READY,
    /** It only copies the assignment of a ready peer. */
    WAITING,
    /**
     * No node has been ready for some time. An uneven assignment can keep each from catching up, so
     * the node measures and plans for itself, but reports nothing and transfers no leader.
     */
    BACKLOGGED
  }

  private long unreadyTimeNs;
  private long plannedTimeNs;

  Readiness(long nowNs) {
    unreadyTimeNs = nowNs;
    plannedTimeNs = nowNs;
  }

  State updateState(boolean replicasReady, boolean hasReadyPeer, long nowNs) {
    if (!replicasReady) {
      unreadyTimeNs = nowNs;
    }
    boolean ready = nowNs - unreadyTimeNs >= MIN_READY_NS;
    if (ready || hasReadyPeer) {
      plannedTimeNs = nowNs;
    }
    if (ready) {
      return State.READY;
    }
    return nowNs - plannedTimeNs > MAX_UNPLANNED_NS ? State.BACKLOGGED : State.WAITING;
  }
}
