package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.settlement.EpochAccumulator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The deltas of one unsettled epoch, which it fetches and folds. Owned by the ledger's event loop,
 * except where noted.
 */
final class PendingEpoch {
  private final LedgerContext context;
  private final long epoch;
  private final int shardCount;
  private final Map<Integer, FillRange> rangesByShard = new TreeMap<>();
  private final Map<Integer, DeltaFetch> fetchesByShard = new TreeMap<>();
  private long fillCount;
  private @Nullable EpochBuild build;
  // Only workers call its methods.
  private EpochAccumulator accumulator;

  PendingEpoch(LedgerContext context, long epoch) {
    this.context = context;
    this.epoch = epoch;
    accumulator = new EpochAccumulator(context.config());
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
      discardBuild();
    }
  }

  /**
   * Returns this, unless it has a range of {@code shard} other than {@code agreedRange}. A folded
   * delta cannot be removed, so the result then lacks that range and fetches all others again.
   */
  PendingEpoch withoutDisputedRange(int shard, @Nullable FillRange agreedRange) {
    FillRange range = rangesByShard.get(shard);
    if (range == null || range.equals(agreedRange)) {
      return this;
    }
    PendingEpoch replacement = new PendingEpoch(context, epoch);
    rangesByShard.values().stream()
        .filter(other -> other.shard() != shard)
        .forEach(replacement::addRange);
    return replacement;
  }

  boolean hasAllDeltas() {
    return fetchesByShard.isEmpty();
  }

  void requestDeltas(long nowNs) {
    for (DeltaFetch fetch : fetchesByShard.values()) {
      fetch.sendRequestIfDue(context.links(), nowNs);
    }
  }

  /** Folds a missing delta, if {@code source} has reported the expected range for it. */
  void addDelta(SettlementLink source, int shard, byte[] nets) {
    if (fetchesByShard.containsKey(shard)
        && source.hasDelta(epoch, Objects.requireNonNull(rangesByShard.get(shard)))) {
      fetchesByShard.remove(shard);
      EpochAccumulator target = accumulator;
      context.nettingWorker().execute(() -> target.addDelta(shard, nets));
    }
  }

  /** Returns the build of the deltas so far, and starts it unless an earlier call has. */
  EpochBuild startBuild(Runnable onProgress) {
    if (build == null) {
      build = new EpochBuild(context, epoch, onProgress);
      int chunkBytes = context.config().chunkBytes();
      EpochAccumulator source = accumulator;
      build.startWorkers(() -> source.listPartitions(chunkBytes, shardCount));
    }
    return build;
  }

  @Nullable EpochBuild findBuild() {
    return build;
  }

  /** Workers may still read a build's accumulator, so all deltas are fetched into a new one. */
  private void discardBuild() {
    if (build != null) {
      build = null;
      accumulator = new EpochAccumulator(context.config());
      rangesByShard.forEach(
          (shard, range) -> fetchesByShard.put(shard, new DeltaFetch(epoch, range)));
    }
  }
}
