package com.rivanne.matching;

import com.rivanne.codec.ClusterVersions;

/**
 * The rules under which a shard applies an entry. No other class of this package compares cluster
 * versions or reads the flags of old batches.
 *
 * @param legacyFlags the flags of a batch of cluster versions 1 to 4, in which each selects a bug
 *     fix; 0 for other entries and versions
 */
record ShardRules(int clusterVersion, int legacyFlags) {
  /** The rules of a log before its first version entry. */
  static final ShardRules INITIAL = forVersion(ClusterVersions.V1);

  private static final int REFUSE_UNOPENED = 2;
  private static final int HISTORY_FIRST = 4;
  private static final int HOLD_UNDECIDABLE = 8;
  private static final int CONSUME_OWN_ID = 16;
  private static final int SEPARATE_ID_BOUNDS = 32;
  private static final int TRACK_ID_REUSE = 64;
  private static final int PERSISTENT_REJECTIONS = 128;

  static ShardRules forVersion(int clusterVersion) {
    return new ShardRules(clusterVersion, 0);
  }

  ShardRules withLegacyFlags(int flags) {
    return new ShardRules(clusterVersion, flags);
  }

  /** Returns whether {@link LegacyRequestAdmission} applies the requests. */
  boolean hasLegacyAdmission() {
    return clusterVersion < ClusterVersions.V5;
  }

  /** Returns whether each cancel-on-disconnect order keeps the grace period of its own record. */
  boolean hasGracePeriodPerOrder() {
    return clusterVersion >= ClusterVersions.V5;
  }

  /**
   * Returns whether the shard has auctions and closing prices, lets reductions pass in every phase,
   * and cancels the orders that block a price band.
   */
  boolean hasAuctions() {
    return clusterVersion >= ClusterVersions.V5;
  }

  /** Returns whether snapshots hold the digest, the last prices and packed history blocks. */
  boolean hasVersion2State() {
    return clusterVersion >= ClusterVersions.V2;
  }

  /** Returns whether a verdict can refer to an earlier request of the log. */
  boolean hasVerdictReferences() {
    return clusterVersion >= ClusterVersions.V3;
  }

  /** Returns whether the rules that {@link ClusterVersions} lists for version 4 apply. */
  boolean hasVersion4Rules() {
    return clusterVersion >= ClusterVersions.V4;
  }

  /** Returns whether the rules that {@link ClusterVersions} lists for version 6 apply. */
  boolean hasVersion6Rules() {
    return clusterVersion >= ClusterVersions.V6;
  }

  /** A request whose firm or instrument has an unfinished addition is refused, not rejected. */
  boolean refusesUnopenedReferences() {
    return hasFlag(REFUSE_UNOPENED);
  }

  /**
   * Unless a request names its day, its ID's history precedes the rejection of an equal request for
   * a future day.
   */
  boolean prefersHistory() {
    return hasFlag(HISTORY_FIRST);
  }

  /** A request that only an archive can decide does not advance its stream. */
  boolean holdsUndecidableRequests() {
    return hasFlag(HOLD_UNDECIDABLE);
  }

  /**
   * A cancel that names its own ID only consumes it, and is not rejected as for an unknown order.
   */
  boolean consumesOwnIds() {
    return hasFlag(CONSUME_OWN_ID) && hasVersion4Rules();
  }

  /** A mass cancel for every instrument bounds only the IDs of its own kind. */
  boolean separatesIdBounds() {
    return hasFlag(SEPARATE_ID_BOUNDS);
  }

  /** {@link IdReuseDays} tracks the requests. */
  boolean tracksIdReuse() {
    return hasFlag(TRACK_ID_REUSE) && hasVersion4Rules();
  }

  /**
   * The rejection of a used ID is stored, and that of an unknown firm or instrument is given only
   * once its stream has passed it.
   */
  boolean hasPersistentRejections() {
    return hasFlag(PERSISTENT_REJECTIONS) && hasVersion4Rules();
  }

  private boolean hasFlag(int flag) {
    return (legacyFlags & flag) != 0;
  }
}
