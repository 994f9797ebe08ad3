package com.rivanne.gateway.limits;

import com.rivanne.protocol.Limits;

/**
 * The capacity of one gateway event loop. Sessions, requests and queries are shared out by {@link
 * FairShare}, so one credential gets at most half of a shared limit.
 *
 * @param maxSessions logged-on connections
 * @param maxPendingLogons connections that have not logged on; the oldest is closed first
 * @param maxRequests unanswered requests of all shards, beyond which each gets only an equal part
 *     of this number
 * @param maxShardRequests unanswered requests of one shard
 * @param maxSessionRequests unanswered requests of one session for one shard
 * @param maxShardQueries unanswered queries, each counted once for every shard that it asks
 * @param maxSessionOutputBytes unsent bytes beyond which a session's reports and nets wait
 * @param maxOutputBytes unsent bytes of all sessions, beyond which the largest holders are closed
 * @param pageBytes the size of one read of past reports or of nets
 * @param minBalancedMessageRate the difference in messages per second from another loop at which
 *     sessions start to move there
 * @param credential the windows and rates of each credential
 */
public record GatewayLimits(
    int maxSessions,
    int maxPendingLogons,
    int maxRequests,
    int maxShardRequests,
    int maxSessionRequests,
    int maxShardQueries,
    int maxSessionOutputBytes,
    int maxOutputBytes,
    int pageBytes,
    int minBalancedMessageRate,
    CredentialLimits credential) {
  public static final GatewayLimits DEFAULT =
      new GatewayLimits(
          32_768,
          4_096,
          1_048_576,
          524_288,
          Limits.MAX_IN_FLIGHT_PER_SHARD,
          8_192,
          4 << 20,
          256 << 20,
          64 << 10,
          5_000,
          CredentialLimits.DEFAULT);

  /** Limits that a simulated workload reaches. */
  public static final GatewayLimits SMALL =
      new GatewayLimits(
          64, 32, 1_024, 256, 64, 64, 8 << 10, 1 << 20, 512, 4, CredentialLimits.SMALL);

  /** Queues and buffers that the backlogs of a warm-up fill. */
  public static final GatewayLimits WARM_UP =
      new GatewayLimits(
          256,
          256,
          32_768,
          32_768,
          Limits.MAX_IN_FLIGHT_PER_SHARD,
          64,
          128 << 10,
          256 << 20,
          64 << 10,
          1_000,
          CredentialLimits.WARM_UP);
}
