package com.rivanne.gateway.feed;

import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.Subscription;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import java.util.ArrayList;
import java.util.List;

/**
 * Closes sessions whose cursor lies in the future, such as one stored from another cluster, since
 * they would silently miss reports. A valid cursor can be ahead of a deposed leader's feed, so it
 * is refused only after a leader has kept sealing epochs without reaching it. Loop-owned.
 *
 * <p>A cluster's first history ID is derived from its cluster ID, so a cursor of another cluster
 * gets {@code INVALID_CURSOR} at once. Clusters created before release 0.3.0 share ID 0, so there
 * the Java client stores a cluster ID in the cursors of a subscription or an order list, and
 * compares it. Their gateways refuse any other foreign cursor only if it lies in the future: if a
 * leader keeps sealing epochs for 2 s without reaching it, or its fill epoch is over 200 epochs
 * ahead of running shards.
 */
final class CursorValidator {
  private static final int MAX_SEALING_TICKS = 20;

  private final List<ShardFeed> feeds;
  private final List<Candidate> candidates = new ArrayList<>();

  CursorValidator(List<ShardFeed> feeds) {
    this.feeds = feeds;
  }

  void addSubscription(Subscription subscription) {
    candidates.add(new Candidate(subscription));
  }

  void onTick() {
    candidates.removeIf(Candidate::tryCompleteValidation);
  }

  private final class Candidate {
    private final Subscription subscription;
    private long lastOpenEpoch;
    private int sealingTicks;

    Candidate(Subscription subscription) {
      this.subscription = subscription;
    }

    boolean tryCompleteValidation() {
      boolean reached = true;
      long openEpoch = lastOpenEpoch;
      for (int shard = 0; shard < feeds.size(); shard++) {
        ShardFeed feed = feeds.get(shard);
        if (isAheadOf(feed, shard)) {
          reached = false;
          if (feed.coversSubscription(subscription)) {
            openEpoch = Math.max(openEpoch, feed.getOpenEpoch());
          }
        }
      }
      Session session = subscription.getSession();
      if (openEpoch > lastOpenEpoch && ++sealingTicks > MAX_SEALING_TICKS) {
        session.closeWithError(
            SessionError.Code.INVALID_CURSOR,
            "the cursor is ahead of this cluster's reports or epochs; the open epoch is "
                + openEpoch);
      }
      lastOpenEpoch = openEpoch;
      return reached || session.isClosed();
    }

    private boolean isAheadOf(ShardFeed feed, int shard) {
      Subscribe request = subscription.getRequest();
      return request.reportSequences()[shard] > feed.getPosition()
          || request.settledEpoch() >= feed.getOpenEpoch();
    }
  }
}
