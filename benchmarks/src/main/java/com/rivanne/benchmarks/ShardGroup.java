package com.rivanne.benchmarks;

import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.ReportSink;
import com.rivanne.matching.RecordWindow;
import com.rivanne.matching.ResultListener;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/** The configured state machines of a venue's shards, on the calling thread. */
final class ShardGroup implements AutoCloseable {
  /** The log index of the configuration entry. */
  static final long FIRST_INDEX = 1;

  private final HistoryHost host = new HistoryHost();
  private final ShardState[] shards;

  ShardGroup(Venue venue) throws IOException {
    shards = new ShardState[venue.shardCount()];
    RecordWindow window = new RecordWindow();
    long hashSeed = ThreadLocalRandom.current().nextLong();
    for (int shard = 0; shard < shards.length; shard++) {
      shards[shard] = new ShardState(host.createHistory(shard), null, hashSeed, window);
      byte[] payload = ShardEntries.encodeConfigure(venue.createShardConfig(shard));
      shards[shard].applyEntry(FIRST_INDEX, payload, ResultListener.DISCARD);
      payload = ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST);
      shards[shard].applyEntry(FIRST_INDEX, payload, ResultListener.DISCARD);
    }
  }

  void setLiveSink(int shard, ReportSink sink) {
    shards[shard].getHistory().setLiveSink(sink);
  }

  void appendEntry(Round.Entry entry, boolean leading) {
    if (leading) {
      shards[entry.shard()].prefetchEntry(entry.index(), entry.payload());
    }
  }

  /** Applies {@code entry} to its end, and blocks whenever it is suspended. */
  void applyEntry(Round.Entry entry, ResultListener results) {
    host.runCompletions();
    while (!shards[entry.shard()].applyEntry(entry.index(), entry.payload(), results)) {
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
