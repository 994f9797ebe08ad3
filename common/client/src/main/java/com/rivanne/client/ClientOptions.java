package com.rivanne.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The retry policy, limits and timeouts of a client.
 *
 * @param retryRefusals whether the client retries non-final results itself, in send order, so that
 *     the caller needs no retry loop. Off by default, because a cancel then waits behind every
 *     refused request for its shard. Turn it on if every request should execute, even late. The
 *     latest request for a shard is retried after {@code CREDIT_PENDING} in any case. See
 *     journal/decisions/client/client-sessions.md.
 * @param requestTimeout how long after its submission a request or a query is still sent again
 * @param lastAttemptTimeout how long after {@code requestTimeout} the client waits for an answer
 * @param maxPendingPerShard the most requests for one shard, counted from the oldest without a
 *     result. The limit is per shard so that a failed shard does not block the others.
 * @param heartbeatTimeout how long a gateway may stay silent before the client tries the next one
 * @param cancelOnDisconnect null if the client's orders outlive its connection
 * @param strictOrder whether the requests are one batch, which needs {@code retryRefusals}: after a
 *     non-final result the client sends nothing more for that instrument, and a request does not
 *     time out while earlier ones are being decided. Off by default, because one undecided request
 *     then blocks its instrument. Turn it on to send a file whose rows must apply in order. See
 *     journal/bugs/command-line/replay-order.md.
 */
public record ClientOptions(
    boolean retryRefusals,
    Duration requestTimeout,
    Duration lastAttemptTimeout,
    int maxPendingPerShard,
    Duration heartbeatTimeout,
    @Nullable CancelOnDisconnect cancelOnDisconnect,
    boolean strictOrder) {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(10_000);
  private static final int MAX_PENDING_LIMIT = 1 << 24;

  public static final ClientOptions DEFAULT =
      new ClientOptions(
          false,
          Duration.ofSeconds(10),
          Duration.ofSeconds(6),
          16_384,
          Duration.ofSeconds(2),
          null,
          false);

  public ClientOptions {
    checkTimeout("requestTimeout", requestTimeout);
    checkTimeout("lastAttemptTimeout", lastAttemptTimeout);
    checkTimeout("heartbeatTimeout", heartbeatTimeout);
    if (strictOrder && !retryRefusals) {
      throw new IllegalArgumentException("strictOrder needs retryRefusals");
    }
    if (maxPendingPerShard < 1 || maxPendingPerShard > MAX_PENDING_LIMIT) {
      throw new IllegalArgumentException(
          "maxPendingPerShard " + maxPendingPerShard + " is outside 1.." + MAX_PENDING_LIMIT);
    }
  }

  public ClientOptions withRetryRefusals(boolean value) {
    return new ClientOptions(
        value,
        requestTimeout,
        lastAttemptTimeout,
        maxPendingPerShard,
        heartbeatTimeout,
        cancelOnDisconnect,
        strictOrder);
  }

  public ClientOptions withRequestTimeout(Duration value) {
    return new ClientOptions(
        retryRefusals,
        value,
        lastAttemptTimeout,
        maxPendingPerShard,
        heartbeatTimeout,
        cancelOnDisconnect,
        strictOrder);
  }

  public ClientOptions withLastAttemptTimeout(Duration value) {
    return new ClientOptions(
        retryRefusals,
        requestTimeout,
        value,
        maxPendingPerShard,
        heartbeatTimeout,
        cancelOnDisconnect,
        strictOrder);
  }

  public ClientOptions withMaxPendingPerShard(int value) {
    return new ClientOptions(
        retryRefusals,
        requestTimeout,
        lastAttemptTimeout,
        value,
        heartbeatTimeout,
        cancelOnDisconnect,
        strictOrder);
  }

  public ClientOptions withHeartbeatTimeout(Duration value) {
    return new ClientOptions(
        retryRefusals,
        requestTimeout,
        lastAttemptTimeout,
        maxPendingPerShard,
        value,
        cancelOnDisconnect,
        strictOrder);
  }

  public ClientOptions withCancelOnDisconnect(@Nullable CancelOnDisconnect value) {
    return new ClientOptions(
        retryRefusals,
        requestTimeout,
        lastAttemptTimeout,
        maxPendingPerShard,
        heartbeatTimeout,
        value,
        strictOrder);
  }

  public ClientOptions withStrictOrder(boolean value) {
    return new ClientOptions(
        retryRefusals,
        requestTimeout,
        lastAttemptTimeout,
        maxPendingPerShard,
        heartbeatTimeout,
        cancelOnDisconnect,
        value);
  }

  private static void checkTimeout(String name, Duration value) {
    if (value.isNegative() || value.isZero() || value.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          name + " " + value + " must be positive and at most " + MAX_TIMEOUT);
    }
  }
}
