package com.rivanne.benchmarks;

import com.rivanne.matching.ResultListener;
import java.io.IOException;
import java.util.List;

/** Appends and applies recorded entries in the order in which an event loop would see them. */
final class LogReplayer implements AutoCloseable {
  private final ShardGroup shards;
  private final LeaderOutput[] leaders;

  /** The first {@code leaderCount} shards are leaders, and the others are followers. */
  LogReplayer(Venue venue, int leaderCount) throws IOException {
    shards = new ShardGroup(venue);
    leaders = new LeaderOutput[leaderCount];
    for (int shard = 0; shard < leaderCount; shard++) {
      leaders[shard] = new LeaderOutput();
      shards.setLiveTarget(shard, leaders[shard]);
    }
  }

  /** Applies each round after the next one is appended, so that two entries are in flight. */
  void replayRounds(List<Round> rounds) {
    Round uncommitted = new Round(List.of());
    for (Round round : rounds) {
      appendRound(round);
      applyRound(uncommitted);
      uncommitted = round;
    }
    applyRound(uncommitted);
  }

  long countSequences() {
    return shards.countSequences();
  }

  @Override
  public void close() throws IOException {
    shards.close();
  }

  private void appendRound(Round round) {
    for (Round.Entry entry : round.entries()) {
      if (entry.shard() < leaders.length && entry.requestCount() > 0) {
        shards.buildEntry(entry.shard(), entry.batch(), entry.requestCount());
      }
    }
  }

  private void applyRound(Round round) {
    for (Round.Entry entry : round.entries()) {
      if (entry.shard() < leaders.length) {
        shards.applyOwnEntry(entry, leaders[entry.shard()]);
        leaders[entry.shard()].clearFrames();
      } else {
        shards.applyEntry(entry, ResultListener.DISCARD);
      }
    }
  }
}
