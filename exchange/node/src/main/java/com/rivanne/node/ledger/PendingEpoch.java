package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.settlement.EpochAccumulator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The deltas of one unsettled epoch, which it fetches. Owned by the ledger's event loop. */
final class PendingEpoch {
  private final LedgerContext context;
  private final long epoch;
  private final int shardCount;
  private final Map<Integer, FillRange> rangesByShard = new TreeMap<>();
  private final Map<Integer, DeltaFetch> fetchesByShard = new TreeMap<>();
  private final Map<Integer, byte[]> netsByShard = new TreeMap<>();
  private long fillCount;
  private @Nullable EpochBuild build;

  PendingEpoch(LedgerContext context, long epoch) {
    this.context = context;
    this.epoch = epoch;
    shardCount = context.links().getShardCount();
  }

  long getFillCount() {
    return fillCount;
  }

  /** Returns the ranges by shard. */
  List<FillRange> listRanges() {
    return List.copyOf(rangesByShard.values());
  }

  /** Adds {@code range}, unless its shard already has one. */
  void addRange(FillRange range) {
    if (rangesByShard.putIfAbsent(range.shard(), range) == null) {
      fetchesByShard.put(range.shard(), new DeltaFetch(epoch, range));
      fillCount += range.fillCount();
      build = null;
    }
  }

  /** Removes the range and the delta of {@code shard}, unless that range is {@code agreedRange}. */
  void removeDisputedRange(int shard, @Nullable FillRange agreedRange) {
    FillRange range = rangesByShard.get(shard);
    if (range != null && !range.equals(agreedRange)) {
      rangesByShard.remove(shard);
      fetchesByShard.remove(shard);
      netsByShard.remove(shard);
      fillCount -= range.fillCount();
      build = null;
    }
  }

  boolean hasAllDeltas() {
    return fetchesByShard.isEmpty();
  }

  void requestDeltas(long nowNs) {
    for (DeltaFetch fetch : fetchesByShard.values()) {
      fetch.sendRequestIfDue(context.links(), nowNs);
    }
  }

  /** Keeps a missing delta, if {@code source} has reported the expected range for it. */
  void addDelta(SettlementLink source, int shard, byte[] nets) {
    if (fetchesByShard.containsKey(shard)
        && source.hasDelta(epoch, Objects.requireNonNull(rangesByShard.get(shard)))) {
      fetchesByShard.remove(shard);
netsByShard.put(shard, nets);com.rivanne.codec.Trace.add(2,epoch,shard,rangesByShard.get(shard).fillCount());
    }
  }

  /** Returns the build of the deltas so far, and starts it unless an earlier call has. */
  EpochBuild startBuild(Runnable onProgress) {
    if (build == null) {
com.rivanne.codec.Trace.add(3,epoch,0,0); build = new EpochBuild(context, epoch, onProgress);
      int chunkBytes = context.config().chunkBytes();
      EpochAccumulator accumulator = new EpochAccumulator();
      netsByShard.forEach(accumulator::addDelta);
      build.startWorkers(() -> accumulator.listPartitions(chunkBytes, shardCount));
    }
    return build;
  }

  @Nullable EpochBuild findBuild() {
    return build;
  }
}
