package com.rivanne.benchmarks;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.PrefetchedRequests;
import com.rivanne.history.ReportTarget;
import com.rivanne.history.index.HashKey;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.RecordWindow;
import com.rivanne.matching.ResultListener;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/** The configured state machines of a venue's shards, on the calling thread. */
final class ShardGroup implements AutoCloseable {
  private final HistoryHost host = new HistoryHost();
  private final ShardState[] shards;
  private long timeUs;
  private final EntryBuilder[] builders;
  private final PrefetchedRequests prefetched = new PrefetchedRequests();
  private final ByteReader records = new ByteReader();

  ShardGroup(Venue venue) throws IOException {
    shards = new ShardState[venue.shardCount()];
    builders = new EntryBuilder[shards.length];
    RecordWindow window = new RecordWindow();
    long hashSeed = ThreadLocalRandom.current().nextLong();
    for (int shard = 0; shard < shards.length; shard++) {
      shards[shard] = new ShardState(host.createHistory(shard), null, hashSeed, window);
      byte[] payload = ShardEntries.encodeConfigure(venue.createShardConfig(shard));
      shards[shard].applyEntry(payload, ResultListener.DISCARD);
      // The recorder and the replayer need no common key, because no result depends on it.
      HashKey key = HashKey.generateKey(ThreadLocalRandom.current());
      payload =
          ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST, key, shards[shard].getDays());
      shards[shard].applyEntry(payload, ResultListener.DISCARD);
      builders[shard] = shards[shard].createEntryBuilder(() -> {});
    }
  }

  HistoryHost getHost() {
    return host;
  }

  void setLiveTarget(int shard, ReportTarget target) {
    shards[shard].getHistory().setLiveTarget(target);
  }

  ShardState getState(int shard) {
    return shards[shard];
  }

  /** Builds an entry as a leader does, and blocks whenever a request waits for a search. */
  Round.Entry buildEntry(int shard, byte[] batch, int requestCount) {
    records.wrap(batch);
    for (int remainingCount = requestCount; remainingCount > 0; ) {
      int addedCount = builders[shard].addRecords(records, remainingCount, prefetched);
      remainingCount -= addedCount;
      if (addedCount == 0) {
        host.awaitCompletion();
      }
    }
    // The log time of an event loop that applies 1M requests/s.
    timeUs += requestCount;
    return new Round.Entry(
        shard, builders[shard].takeEntry(0, false, timeUs).toByteArray(), batch, requestCount);
  }

  /**
   * As {@link #applyEntry}, for the oldest result of {@link #buildEntry} or one without requests.
   */
  void applyOwnEntry(Round.Entry entry, ResultListener results) {
    applyEntry(entry, results);
    if (entry.requestCount() > 0) {
      builders[entry.shard()].onEntryApplied();
    }
  }

  /** Applies {@code entry} to its end, and blocks whenever it is suspended. */
  void applyEntry(Round.Entry entry, ResultListener results) {
    host.runCompletions();
    while (!shards[entry.shard()].applyEntry(entry.payload(), results)) {
      host.awaitCompletion();
    }
  }

  /** Returns the number of report sequences that all shards have assigned. */
  long countSequences() {
    long sequenceCount = 0;
    for (ShardState shard : shards) {
      sequenceCount += shard.getHistory().getLastSequence();
    }
    return sequenceCount;
  }

  @Override
  public void close() throws IOException {
    host.close();
  }
}
