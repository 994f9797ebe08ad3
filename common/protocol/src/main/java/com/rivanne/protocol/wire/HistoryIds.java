package com.rivanne.protocol.wire;

import java.util.UUID;

/**
 * The IDs of a cluster's histories. The first is derived from the cluster ID, or is 0 if a release
 * before 0.3.0 created the cluster. Each later one is random.
 */
public final class HistoryIds {
  /** Random IDs are below this value, and derived ones are not. */
  public static final long MIN_DERIVED_ID = 0x7fff_f000_0000_0000L;

  private HistoryIds() {}

  public static long deriveInitialId(UUID clusterId) {
    long bits = clusterId.getMostSignificantBits() ^ clusterId.getLeastSignificantBits();
    return MIN_DERIVED_ID | (bits & Long.MAX_VALUE);
  }

  public static boolean isDerived(long historyId) {
    return historyId >= MIN_DERIVED_ID;
  }

  /** Returns whether {@code claimedId} is {@code currentId}, or is 0 during the first history. */
  public static boolean matchesHistory(long claimedId, long currentId) {
    return claimedId == currentId || (claimedId == 0 && isDerived(currentId));
  }
}
