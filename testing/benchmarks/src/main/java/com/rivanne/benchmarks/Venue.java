package com.rivanne.benchmarks;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.matching.ShardConfig;
import com.rivanne.matching.ShardLimits;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.ReferenceData;
import java.util.List;
import java.util.stream.IntStream;

/** The shards and instruments that one benchmark thread serves. */
record Venue(int shardCount, int instrumentCount) {
  static final int FIRM_COUNT = 40_000;
  static final int FULL_SHARD_COUNT = 64;
  static final int FULL_INSTRUMENT_COUNT = 2400;

  /** The share of one event loop, on a node that runs 64 shards on four of them. */
  static final Venue EVENT_LOOP = new Venue(FULL_SHARD_COUNT / 4, FULL_INSTRUMENT_COUNT / 4);

  private static final int CONNECTION_COUNT = 256;
  static final long TICK_SIZE = 100;

  /** Returns the index of the client connection that acts for {@code firm}. */
  static int getConnection(int firm) {
    return (firm - 1) * CONNECTION_COUNT / FIRM_COUNT;
  }

  int getShard(int instrumentId) {
    return instrumentId % shardCount;
  }

  ReferenceData createReferenceData() {
    return new ReferenceData(
        shardCount,
        IntStream.range(0, instrumentCount)
            .mapToObj(id -> new Instrument(id, "S" + id, TICK_SIZE, getShard(id)))
            .toList());
  }

  ShardConfig createShardConfig(int shard) {
    List<InstrumentConfig> instruments =
        createReferenceData().getInstruments().stream()
            .filter(each -> each.shard() == shard)
            .map(each -> new InstrumentConfig(each.id(), each.symbol(), each.tickSize(), shard))
            .toList();
    return new ShardConfig(FIRM_COUNT, instruments, ShardLimits.DEFAULT);
  }
}
