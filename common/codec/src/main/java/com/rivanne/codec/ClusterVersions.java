package com.rivanne.codec;

/**
 * The cluster versions that this build knows. A cluster version names a set of rules and formats.
 * Each group's log holds the entry at which a version starts, so every replica applies each entry
 * under the rules that its leader acknowledged it under. See docs/operators/upgrade.md.
 *
 * <table>
 *   <caption>The versions</caption>
 *   <tr><th>Version<th>Adds
 *   <tr><td>2<td>Client order IDs across days, price bands and event times
 *   <tr><td>3<td>References in log entries, which change no result
 *   <tr><td>4<td>Order values by the prices that would trade; the day check of cancels and
 *       replaces; lasting rejections of future days; the check of archived IDs for every request
 *       that names no day; fill-or-kill at any depth; a keyed hash for the ID index; revocations in
 *       the shards; shares of checkpoint storage; the time of a day's close; grace periods in the
 *       log; the correction of a false time; the fence, the catch-up and the skipped sequences of
 *       {@code recover}; the rules that a batch of requests selects by its flags ({@code
 *       ShardRules})
 *   <tr><td>5<td>Transact times and the other extension fields of a request; a grace period for
 *       each order; stored rejections of unlisted firms and instruments; shard snapshots of tagged
 *       sections; auctions, volatility ranges and closing prices; trade busts; credit limits;
 *       reductions in every phase; the cancellation of orders outside a band
 *   <tr><td>6<td>Corrected rules for client order IDs across days, grace periods, order values,
 *       credit limits, phases and prices
 * </table>
 */
public final class ClusterVersions {
  /** The version of a log before its first version entry, and all that release 6b81d4e runs. */
  public static final int V1 = 1;

  public static final int V2 = 2;

  /** A verdict of duplicate detection can refer to an earlier request of the log. */
  public static final int V3 = 3;

  /** The rules and formats of release 0.3.0. */
  public static final int V4 = 4;

  /** The rules and formats of release 0.4.0. */
  public static final int V5 = 5;

  /** The rules and formats of release 0.5.0. */
  public static final int V6 = 6;

  /** The lowest version under which this build leads a group. It only replays earlier ones. */
  public static final int MIN_WRITABLE = V6;

  /** The highest version that this build can run. */
  public static final int LATEST = V6;

  private ClusterVersions() {}
}
