package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.settlement.Ledger;
import com.rivanne.settlement.SealHistory;
import com.rivanne.settlement.SealQuorum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks what a majority of each shard has sealed, fetches each delta, adds it to its epoch exactly
 * once, and closes complete epochs in order. Owned by the ledger's event loop for one term; nothing
 * here is replicated, because shards keep their deltas for the next leader.
 *
 * <p>The first report of a shard's next epoch already starts the fetch, so netting overlaps with
 * the wait for the majority. An epoch is closed only with the ranges that the majorities report.
 */
final class DeltaCollector {
  private final LedgerContext context;
  private final EpochProposer proposer;
  private final Runnable onBuildProgress;
  private final List<SealHistory> historiesByShard = new ArrayList<>();
  // The highest epoch of each shard whose range has been taken from some report.
  private final long[] reportedEpochs;
  // The unsettled epochs in which some replica has reported fills.
  private final NavigableMap<Long, PendingEpoch> pendingEpochs = new TreeMap<>();

  DeltaCollector(
      LedgerContext context, Ledger ledger, EpochProposer proposer, Runnable onBuildProgress) {
    this.onBuildProgress = onBuildProgress;
    this.context = context;
    this.proposer = proposer;
    reportedEpochs = new long[context.links().getShardCount()];
    for (int shard = 0; shard < reportedEpochs.length; shard++) {
      historiesByShard.add(new SealHistory(ledger.getSettledEpoch(), ledger.getFillTotals(shard)));
    }
  }

  long getSealedEpoch(int shard) {
    return historiesByShard.get(shard).getSealedEpoch();
  }

  /** Adds the epochs of {@code shard} on which {@code quorum} newly agrees. */
  void addReports(int shard, SealQuorum quorum) {
    long previousEpoch = getSealedEpoch(shard);
    SealHistory agreed = quorum.findHistoryFrom(previousEpoch);
    if (agreed == null) {
      return;
    }
    Map<Long, FillRange> rangesByEpoch = historiesByShard.get(shard).mergeReport(shard, agreed);
    pendingEpochs
        .subMap(previousEpoch, false, getSealedEpoch(shard), true)
        .forEach((epoch, pending) -> pending.removeDisputedRange(shard, rangesByEpoch.get(epoch)));
rangesByEpoch.forEach(this::addRange); for (long e=previousEpoch+1;e<=getSealedEpoch(shard)&&e<previousEpoch+200;e++) com.rivanne.codec.Trace.add(1,e,shard,0);
  }

  /** Adds what {@code link} alone reports for the epoch after the agreed ones of {@code shard}. */
  void addSingleReport(int shard, SettlementLink link) {
    SealHistory history = link.findHistory(shard);
    if (history == null || link.isDeltaOverdue()) {
      return;
    }
    long epoch = getSealedEpoch(shard) + 1;
    reportedEpochs[shard] =
        Math.max(reportedEpochs[shard], Math.min(epoch, history.getSealedEpoch()));
    FillRange range = history.findRange(shard, epoch);
    if (range != null && range.fillCount() > 0) {
      addRange(epoch, range);
    }
  }

  /** Adds a delta, unless another replica's copy arrived first. */
  void addDelta(SettlementLink source, int shard, long epoch, byte[] nets) {
    PendingEpoch pending = pendingEpochs.get(epoch);
    if (pending != null) {
      pending.addDelta(source, shard, nets);
    }
  }

  /** Requests the missing deltas of the oldest epochs. The window bounds the leader's memory. */
  void requestDeltas() {
    long nowNs = context.loop().getTimeNs();
    long fillCount = 0;
    for (PendingEpoch pending : pendingEpochs.values()) {
      pending.requestDeltas(nowNs);
      fillCount += pending.getFillCount();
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
      if (!pending.hasAllDeltas()) {
        return;
      }
      proposer.closeThrough(
          entry.getKey(), pending.listRanges(), pending.startBuild(onBuildProgress));
    }
    if (sealedEpoch > proposer.getClosedEpoch()) {
      proposer.closeThrough(sealedEpoch, List.of(), null);
    }
    PendingEpoch next = pendingEpochs.get(sealedEpoch + 1);
    if (next != null
        && next.hasAllDeltas()
        && Arrays.stream(reportedEpochs).allMatch(epoch -> epoch > sealedEpoch)) {
      next.startBuild(onBuildProgress);
    }
  }

  /** Returns the build of an unsettled epoch, or null if it has none. */
  @Nullable EpochBuild findBuild(long epoch) {
    PendingEpoch pending = pendingEpochs.get(epoch);
    return pending == null ? null : pending.findBuild();
  }

  void discardThrough(long settledEpoch) {
    pendingEpochs.headMap(settledEpoch, true).clear();
    for (SealHistory history : historiesByShard) {
      history.discardBefore(settledEpoch);
    }
  }

  private void addRange(long epoch, FillRange range) {
    pendingEpochs.computeIfAbsent(epoch, _ -> new PendingEpoch(context, epoch)).addRange(range);
  }
}
