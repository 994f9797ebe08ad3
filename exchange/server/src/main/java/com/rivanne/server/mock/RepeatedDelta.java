package com.rivanne.server.mock;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.settlement.DeltaNetter;
import com.rivanne.settlement.FillTotals;
import com.rivanne.settlement.SealHistory;
import com.rivanne.settlement.ShardEpochs;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The netted fills that one mock shard contributes to every epoch. */
record RepeatedDelta(int fillCount, long digest, byte[] rows) {
  /** Draws the {@code fillCount} fills of one epoch, and returns the delta of each shard. */
  static List<RepeatedDelta> generateDeltas(
      ClusterConfig cluster, int fillCount, FillSkew skew, RandomGenerator random) {
    List<ShardEpochs> shards =
        Stream.generate(ShardEpochs::new).limit(cluster.getShardCount()).toList();
    List<InstrumentConfig> instruments = cluster.instruments();
    for (int count = 0; count < fillCount; count++) {
      InstrumentConfig instrument =
          instruments.get(drawRank(instruments.size(), skew.instrumentSkew(), random));
      shards
          .get(instrument.shard())
          .addFill(
              instrument.id(),
              1 + drawRank(cluster.firmCount(), skew.firmSkew(), random),
              1 + drawRank(cluster.firmCount(), skew.firmSkew(), random),
              random.nextLong(100_000, 2_000_000),
              random.nextLong(1, 300));
    }
    DeltaNetter netter = new DeltaNetter();
    shards.forEach(shard -> shard.sealEpochs(1, 0));
    return shards.stream()
        .map(shard -> Objects.requireNonNull(shard.findDelta(1), "a shard has no fills"))
        .map(
            delta ->
                new RepeatedDelta(delta.fillCount(), delta.digest(), netter.computeNets(delta)))
        .toList();
  }

  SealHistory createHistory(long firstEpoch, long sealedEpoch) {
    NavigableMap<Long, FillTotals> totalsByEpoch = new TreeMap<>();
    for (long epoch = firstEpoch; epoch <= sealedEpoch; epoch++) {
      totalsByEpoch.put(
          epoch,
          epoch == 0 ? FillTotals.NONE : new FillTotals(epoch * fillCount, epoch * digest, 1));
    }
    return new SealHistory(totalsByEpoch, sealedEpoch);
  }

  /** Inverts the continuous approximation of a Zipf distribution whose {@code skew} is below 1. */
  private static int drawRank(int rankCount, double skew, RandomGenerator random) {
    return (int) (rankCount * Math.pow(random.nextDouble(), 1 / (1 - skew)));
  }
}
