package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.settlement.EpochAccumulator;
import com.rivanne.settlement.Ledger;
import com.rivanne.settlement.SealHistory;
import com.rivanne.settlement.SealQuorum;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tracks what a majority of each shard has sealed, fetches each delta, folds it into its epoch
 * exactly once, and closes complete epochs in order. Owned by the ledger's event loop for one term;
 * nothing here is replicated, because shards keep their deltas for the next leader.
 */
final class DeltaCollector {

  private final LedgerContext context;
  private final EpochProposer proposer;
  private final List<SealHistory> historiesByShard = new ArrayList<>();
  // The unsettled epochs in which some shard has reported fills.
  private final NavigableMap<Long, PendingEpoch> pendingEpochs = new TreeMap<>();

  DeltaCollector(LedgerContext context, Ledger ledger, EpochProposer proposer) {
    this.context = context;
    this.proposer = proposer;
    for (int shard = 0; shard < context.links().getShardCount(); shard++) {
      historiesByShard.add(new SealHistory(ledger.getSettledEpoch(), ledger.getFillTotals(shard)));
    }
  }

  long getSealedEpoch(int shard) {
    return historiesByShard.get(shard).getSealedEpoch();
  }

  /** Adds the epochs of {@code shard} on which {@code quorum} newly agrees. */
  void addReports(int shard, SealQuorum quorum) {
    SealHistory agreed = quorum.findHistoryFrom(getSealedEpoch(shard));
    if (agreed == null) {
      return;
    }
    historiesByShard
        .get(shard)
        .mergeReport(shard, agreed)
        .forEach(
            (epoch, range) -> {
              PendingEpoch pending = pendingEpochs.computeIfAbsent(epoch, _ -> new PendingEpoch());
              pending.rangesByShard.put(shard, range);
              pending.fetchesByShard.put(shard, new DeltaFetch(epoch, range));
              pending.fillCount += range.fillCount();
            });
  }

  /** Folds the rows of a delta, unless another replica's copy arrived first. */
  void addRows(int shard, long epoch, byte[] rows) {
    PendingEpoch pending = pendingEpochs.get(epoch);
    if (pending != null && pending.fetchesByShard.remove(shard) != null) {
      context.nettingWorker().execute(() -> pending.accumulator.addDelta(shard, rows));
    }
  }

  /** Requests the missing deltas of the oldest epochs. The window bounds the leader's memory. */
  void requestDeltas() {
    long nowNs = context.loop().getTimeNs();
    long fillCount = 0;
    for (PendingEpoch pending : pendingEpochs.values()) {
      for (DeltaFetch fetch : pending.fetchesByShard.values()) {
        fetch.sendRequestIfDue(context.links(), nowNs);
      }
      fillCount += pending.fillCount;
      if (fillCount > context.config().fetchWindowFills()) {
        return;
      }
    }
  }

  void closeCompleteEpochs() {
    long sealedEpoch =
        historiesByShard.stream().mapToLong(SealHistory::getSealedEpoch).min().orElseThrow();
    for (Map.Entry<Long, PendingEpoch> entry :
        pendingEpochs.subMap(proposer.getClosedEpoch(), false, sealedEpoch, true).entrySet()) {
      PendingEpoch pending = entry.getValue();
      if (!pending.fetchesByShard.isEmpty()) {
        return;
      }
      List<FillRange> fillRanges = List.copyOf(pending.rangesByShard.values());
      proposer.closeThrough(entry.getKey(), fillRanges, pending.accumulator);
    }
    if (sealedEpoch > proposer.getClosedEpoch()) {
      proposer.closeThrough(sealedEpoch, List.of(), new EpochAccumulator());
    }
  }

  void discardThrough(long settledEpoch) {
    pendingEpochs.headMap(settledEpoch, true).clear();
    for (SealHistory history : historiesByShard) {
      history.discardBefore(settledEpoch);
    }
  }

  private static final class PendingEpoch {
    private final Map<Integer, FillRange> rangesByShard = new TreeMap<>();
    private final Map<Integer, DeltaFetch> fetchesByShard = new TreeMap<>();
    // Used only by the netting worker.
    private final EpochAccumulator accumulator = new EpochAccumulator();
    private long fillCount;
  }
}
