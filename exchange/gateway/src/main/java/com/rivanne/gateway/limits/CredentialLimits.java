package com.rivanne.gateway.limits;

/**
 * What a credential of weight 1 may use on one event loop. Each limit is multiplied by the weight,
 * which follows from the configuration alone, so it also protects the clients of other gateways.
 *
 * @param maxWeight the weight of a credential for all firms; others get their proportion, rounded
 *     up
 * @param requestWindow requests forwarded to one shard and unanswered, beyond which requests wait
 * @param queryWindow queries forwarded and unanswered, beyond which queries wait
 * @param workUnitsPerSecond the rate of work that no window bounds, beyond which reading pauses;
 *     answering a heartbeat or refusing a request is one unit
 * @param logonsPerSecond the rate beyond which logons are refused
 * @param reportsPerSecond the rate of past reports and nets, and of those of a firm with many
 *     subscribers, beyond which they wait
 */
public record CredentialLimits(
    int maxWeight,
    int requestWindow,
    int queryWindow,
    int workUnitsPerSecond,
    int logonsPerSecond,
    int reportsPerSecond) {
  public static final CredentialLimits DEFAULT =
      new CredentialLimits(128, 256, 16, 100_000, 50, 500_000);

  /** Windows that a simulated workload fills. */
  public static final CredentialLimits SMALL = new CredentialLimits(2, 8, 2, 100_000, 50, 500_000);

  /** A request window that the backlogs of a warm-up fill. */
  public static final CredentialLimits WARM_UP =
      new CredentialLimits(128, 64, 16, 100_000, 50, 500_000);

  /** A firm's live reports and nets count against {@link #reportsPerSecond} above this fan-out. */
  public static final int MAX_UNMETERED_SUBSCRIBERS = 4;

  public int computeWeight(int permittedFirmCount, int firmCount) {
    return Math.clamp(Math.ceilDiv((long) maxWeight * permittedFirmCount, firmCount), 1, maxWeight);
  }
}
