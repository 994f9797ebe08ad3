package com.rivanne.simulation;

import com.rivanne.history.HistoryConfig;
import com.rivanne.matching.ShardLimits;
import com.rivanne.node.NodeSettings;
import com.rivanne.node.matching.MatchingConfig;
import com.rivanne.replication.ReplicationConfig;
import com.rivanne.storage.wal.WalConfig;
import java.util.List;

/** Draws the settings of one start of a node. None of them may make replicas differ. */
final class SettingsGenerator {
  private static final ShardLimits TIGHT_LIMITS =
      new ShardLimits(30, 10, ShardLimits.DEFAULT.maxStreams());

  private SettingsGenerator() {}

  /** Sometimes asserts that the disk is current, but only if it is {@code diskIntact}. */
  static NodeSettings drawSettings(Choices choices, boolean diskIntact, boolean balancingLoad) {
    NodeSettings small = NodeSettings.SMALL;
    int segmentBytes = choices.pickOne(List.of(2 << 10, 16 << 10));
    var replication =
        new ReplicationConfig(
            new WalConfig(segmentBytes, 8L * segmentBytes),
            /* snapshotLogBytes= */ choices.pickOne(List.of(1 << 10, 4 << 10, 64 << 10)),
            /* transferChunkBytes= */ choices.pickOne(List.of(1 << 10, 16 << 10)),
            small.replication().minFreeDiskBytes(),
            /* trustRestartedDisk= */ diskIntact && choices.drawPercent(25));
    var matching =
        new MatchingConfig(
            choices.drawPercent(25) ? TIGHT_LIMITS : ShardLimits.DEFAULT,
            HistoryConfig.SMALL,
            /* maxEntriesInFlight= */ choices.drawInt(1, 4),
            /* targetEntryBytes= */ choices.pickOne(List.of(64, 256, 4096)),
            /* reportFrameBytes= */ choices.pickOne(List.of(512, 4096)),
            /* maxLinkBacklogBytes= */ choices.pickOne(List.of(1 << 10, 16 << 10)),
            /* minBalancedBytesPerSecond= */ balancingLoad
                ? choices.pickOne(List.of(64, 1 << 10))
                : Integer.MAX_VALUE,
            /* minOffloadedRequestsPerSecond= */ balancingLoad ? 20 : Integer.MAX_VALUE,
            // Tied to an earlier draw, so that the replicas of a shard yield at different fills.
            /* orderWorkPerStep= */ segmentBytes == 2 << 10 ? 1 : 3);
    return new NodeSettings(replication, matching, small.ledger(), small.gateway());
  }
}
