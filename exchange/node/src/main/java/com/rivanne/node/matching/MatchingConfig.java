package com.rivanne.node.matching;

import com.rivanne.history.HistoryConfig;
import com.rivanne.matching.ShardLimits;
import com.rivanne.matching.ShardState;

/**
 * The sizes of the matching role.
 *
 * @param limits the limits that a new shard is configured with
 * @param maxEntriesInFlight while this many request entries are unapplied, batches accumulate
 * @param targetEntryBytes an entry of this size is proposed regardless of {@code
 *     maxEntriesInFlight}
 * @param reportFrameBytes the size at which a feed frame or a page is cut
 * @param maxLinkBacklogBytes feed frames are dropped while a link has more bytes queued
 * @param minBalancedBytesPerSecond the log rate of a node below which it does not balance load,
 *     because samples would be mostly noise
 * @param minOffloadedRequestsPerSecond the rate of one shard from which other loops take over work
 *     from its leader's loop in any case; see {@link LeaderLoad}
 * @param orderWorkPerStep see {@link ShardState#setOrderWorkPerStep}
 */
public record MatchingConfig(
    ShardLimits limits,
    HistoryConfig history,
    int maxEntriesInFlight,
    int targetEntryBytes,
    int reportFrameBytes,
    int maxLinkBacklogBytes,
    int minBalancedBytesPerSecond,
    int minOffloadedRequestsPerSecond,
    int orderWorkPerStep) {
  public static final MatchingConfig DEFAULT =
      new MatchingConfig(
          ShardLimits.DEFAULT,
          HistoryConfig.DEFAULT,
          2,
          32 << 10,
          1 << 20,
          16 << 20,
          64 << 10,
          600_000,
          ShardState.DEFAULT_ORDER_WORK_PER_STEP);

  /** Sizes at which a short test splits entries, pages and feed frames. */
  public static final MatchingConfig SMALL =
      new MatchingConfig(
          ShardLimits.DEFAULT, HistoryConfig.SMALL, 2, 256, 512, 16 << 10, 512, 100, 2);

  public static final MatchingConfig WARM_UP =
      new MatchingConfig(
          ShardLimits.DEFAULT,
          HistoryConfig.WARM_UP,
          2,
          4 << 10,
          256 << 10,
          1 << 20,
          32 << 10,
          30_000,
          ShardState.DEFAULT_ORDER_WORK_PER_STEP);
}
