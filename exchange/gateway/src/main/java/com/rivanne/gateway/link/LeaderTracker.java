package com.rivanne.gateway.link;

import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which link leads to one shard's leader. A paused or cut-off leader is replaced as soon as
 * another replica announces a higher tenure. Loop-owned.
 */
public final class LeaderTracker {
  /** How long requests wait for a leader, so that clients do not notice an election. */
  private static final int GRACE_TICKS = 10;

  private @Nullable MatchingLink link;
  private long tenure;
  private boolean leading;
  private int generation;
  private int unreachableTicks;

  /** Returns whether {@code notice} establishes a new leader, or a new connection to it. */
  public boolean applyNotice(MatchingLink source, LeadershipNotice notice) {
    if (!notice.leading()) {
      revokeLeadership(source);
      return false;
    }
    if (leading && notice.tenure() <= tenure) {
      return false;
    }
    link = source;
    tenure = notice.tenure();
    leading = true;
    generation++;
    unreachableTicks = 0;
    return true;
  }

  /** Returns whether {@code notice} has overtaken the last frames from the leader's former loop. */
  public boolean isPremature(MatchingLink source, LeadershipNotice notice) {
    return leading && !isLatestLink(source) && notice.isMoveFrom(tenure);
  }

  public void revokeLeadership(MatchingLink source) {
    if (isLatestLink(source)) {
      leading = false;
    }
  }

  /** Returns whether {@code source} is the link of the last known leader, deposed or not. */
  public boolean isLatestLink(MatchingLink source) {
    return source == link;
  }

  public long getTenure() {
    return tenure;
  }

  /** Returns a number that rises, from 1, whenever unanswered messages must be sent again. */
  public int getGeneration() {
    return generation;
  }

  /** Returns the connection to a responsive leader, or null. */
  public @Nullable Connection getConnection() {
    return leading && link != null && link.isResponsive() ? link.getConnection() : null;
  }

  /** Returns whether the leader of {@code shard} has stated that it alone fills its event loop. */
  public boolean isSaturated(int shard) {
    return link != null && link.isSaturatedBy(shard);
  }

  /** Returns whether no leader has been reachable for the whole grace period. */
  public boolean isUnavailable() {
    return unreachableTicks > GRACE_TICKS;
  }

  public void onTick() {
    unreachableTicks = getConnection() == null ? Math.min(unreachableTicks, GRACE_TICKS) + 1 : 0;
  }
}
