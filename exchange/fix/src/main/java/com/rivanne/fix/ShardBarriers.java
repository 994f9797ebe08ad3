package com.rivanne.fix;

import com.rivanne.client.ClientSession;
import com.rivanne.protocol.wire.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Waits until the gateway knows a shard's open day and the time of that open. The answer to a query
 * follows the shard's notice of the day, which may have been delayed. The answer to a second one
 * follows the notice with which the gateway corrects that delay. Owned by the event loop.
 */
final class ShardBarriers {
  private static final int QUERY_COUNT = 2;

  private final Venue venue;
  private final ClientSession client;
  private final Map<Integer, Long> finishedStartsNsByShard = new HashMap<>();
  private final Map<Integer, List<Runnable>> callbacksByShard = new HashMap<>();

  ShardBarriers(Venue venue, ClientSession client) {
    this.venue = venue;
    this.client = client;
  }

  /** Returns whether a barrier that started at or after {@code sinceNs} has finished. */
  boolean hasFinishedSince(int shard, long sinceNs) {
    Long startNs = finishedStartsNsByShard.get(shard);
    return startNs != null && startNs - sinceNs >= 0;
  }

  boolean isRunning(int shard) {
    return callbacksByShard.containsKey(shard);
  }

  /** Runs {@code callback} once {@link #hasFinishedSince} holds. A failed query ends a barrier. */
  void runAfterBarrier(int shard, long sinceNs, Runnable callback) {
    if (hasFinishedSince(shard, sinceNs)) {
      callback.run();
      return;
    }
    boolean running = isRunning(shard);
    callbacksByShard
        .computeIfAbsent(shard, _ -> new ArrayList<>())
        .add(() -> runAfterBarrier(shard, sinceNs, callback));
    if (!running) {
      sendQuery(shard, venue.loop().getTimeNs(), QUERY_COUNT);
    }
  }

  private void sendQuery(int shard, long startNs, int remainingCount) {
    client.submitQuery(
        Query.forListingBarrier(shard),
        result -> {
          if (remainingCount > 1 && result.reason().endsRetries()) {
            sendQuery(shard, startNs, remainingCount - 1);
          } else {
            finishedStartsNsByShard.put(shard, startNs);
            Objects.requireNonNull(callbacksByShard.remove(shard)).forEach(Runnable::run);
          }
        });
  }
}
