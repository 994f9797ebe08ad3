package com.rivanne.codec;

/**
 * The cluster versions that this build knows. A cluster version names a set of rules and formats.
 * Each group's log holds the entry at which a version starts, so every replica applies each entry
 * under the rules that its leader acknowledged it under. See docs/operators/upgrade.md.
 */
public final class ClusterVersions {
  /** The version of a log before its first version entry, and all that release 6b81d4e runs. */
  public static final int V1 = 1;

  public static final int V2 = 2;

  /** A verdict of duplicate detection can refer to an earlier request of the log. */
  public static final int V3 = 3;

  /** The rules and formats of release 0.3.0. docs/operators/upgrade.md lists them. */
  public static final int V4 = 4;

  /** The rules and formats of release 0.4.0. docs/operators/upgrade.md lists them. */
  public static final int V5 = 5;

  /** The lowest version under which this build leads a group. It only replays earlier ones. */
  public static final int MIN_WRITABLE = V5;

  /** The highest version that this build can run. */
  public static final int LATEST = V5;

  private ClusterVersions() {}
}
