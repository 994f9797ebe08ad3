package com.rivanne.recovery;

import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.cluster.recovery.SettlementPosition.Totals;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.FillCursor;
import com.rivanne.operator.read.ShardReader;
import com.rivanne.protocol.Side;
import com.rivanne.settlement.DeltaNetter;
import com.rivanne.settlement.EpochAccumulator;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.settlement.ShardDelta;
import com.rivanne.settlement.ShardEpochs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Nets the epochs that the ledger lacks again, from the fills in the shards' histories. They get
 * the rows, fill ranges and hashes that they had. Not for use on an event loop.
 */
final class MissedEpochs {
  private static final FillSelection ALL_FILLS =
      new FillSelection(FillSelection.ANY, FillSelection.ANY, /* includeClientOrderIds= */ false);

  private final FutureWaiter waiter;
  private final DeltaNetter netter = new DeltaNetter();
  private final List<MissedFills> shards = new ArrayList<>();
  private final List<Integer> incompleteShards = new ArrayList<>();
  private long lastReadEpoch;

  /** An epoch with fills. */
  record Epoch(long number, List<byte[]> chunks, List<FillRange> fillRanges) {}

  /** Reads from the end of {@code ledger} through {@code lastEpoch}, which every shard sealed. */
  MissedEpochs(
      ClusterHistory history,
      FutureWaiter waiter,
      SettlementPosition ledger,
      List<SettlementPosition> positionsByShard,
      long lastEpoch) {
    this.waiter = waiter;
    lastReadEpoch = ledger.settledEpoch();
    for (int shard = 0; shard < positionsByShard.size(); shard++) {
      SettlementPosition position = positionsByShard.get(shard);
      Totals firstTotals = ledger.getTotals(shard, lastEpoch);
      Totals lastTotals = position.getTotals(shard, lastEpoch);
      if (firstTotals.equals(lastTotals)) {
        continue;
      }
      ShardReader reader = history.getShard(shard);
      ShardHead start = findStart(reader, position, lastEpoch);
      if (start == null
          || start.fillCount() != firstTotals.fillCount()
          || start.fillCount() >= lastTotals.fillCount()) {
        incompleteShards.add(shard);
        continue;
      }
      var cursor = new FillCursor(reader, ALL_FILLS, history.getSession().getEventLoop());
      cursor.setBounds(start, waiter.awaitResult(reader.findEpochStart(lastEpoch + 1)));
      shards.add(new MissedFills(cursor, position, firstTotals, lastTotals));
    }
  }

  /** Returns the shards that lack missed fills or their terms. */
  List<Integer> getIncompleteShards() {
    return incompleteShards;
  }

  /** Returns the next epoch with fills through {@code maxEpoch}, or null. */
  @Nullable Epoch readNextEpoch(long maxEpoch) {
    while (true) {
      long epoch =
          Math.max(
              lastReadEpoch + 1,
              shards.stream()
                  .mapToLong(shard -> shard.cursor.getNextEpoch())
                  .min()
                  .orElse(FillCursor.NO_EPOCH));
      if (epoch > maxEpoch) {
        return null;
      }
      lastReadEpoch = epoch;
      Epoch result = netEpoch(epoch);
      if (!result.fillRanges().isEmpty()) {
        return result;
      }
    }
  }

  private @Nullable ShardHead findStart(
      ShardReader reader, SettlementPosition position, long lastEpoch) {
    if (position.fillTerms().isEmpty()) {
      return null;
    }
    long firstEpoch = Math.max(lastReadEpoch + 1, position.fillTerms().getFirst().firstEpoch());
    return firstEpoch > lastEpoch ? null : waiter.awaitResult(reader.findEpochStart(firstEpoch));
  }

  private Epoch netEpoch(long epoch) {
    List<CompletableFuture<@Nullable ShardDelta>> deltas =
        shards.stream().map(shard -> shard.readDelta(epoch)).toList();
    waiter.awaitResult(CompletableFuture.allOf(deltas.toArray(CompletableFuture<?>[]::new)));
    var accumulator = new EpochAccumulator();
    List<FillRange> ranges = new ArrayList<>();
    for (int index = 0; index < shards.size(); index++) {
      ShardDelta delta = deltas.get(index).join();
      if (delta != null) {
        FillRange range = shards.get(index).addDelta(epoch, delta);
        ranges.add(range);
        accumulator.addDelta(range.shard(), netter.computeNets(delta));
      }
    }
    return new Epoch(
        epoch, accumulator.buildChunks(LedgerConfig.DEFAULT.chunkBytes(), shards.size()), ranges);
  }

  /** The fills of one shard between two totals. */
  private static final class MissedFills {
    private final FillCursor cursor;
    private final SettlementPosition position;
    private final Totals lastTotals;
    private long fillCount;
    private long digest;

    MissedFills(
        FillCursor cursor, SettlementPosition position, Totals firstTotals, Totals lastTotals) {
      this.cursor = cursor;
      this.position = position;
      this.lastTotals = lastTotals;
      fillCount = firstTotals.fillCount();
      digest = firstTotals.digest();
    }

    CompletableFuture<@Nullable ShardDelta> readDelta(long epoch) {
      var sealer = new ShardEpochs();
      return cursor
          .readThroughEpoch(
              epoch,
              fill ->
                  sealer.addFill(
                      fill.getInstrumentId(),
                      fill.getSettlingFirm(Side.BUY),
                      fill.getSettlingFirm(Side.SELL),
                      fill.getPrice(),
                      fill.getQuantity()))
          .thenApply(
              _ -> {
                sealer.sealEpochs(sealer.getOpenEpoch(), 0);
                return sealer.findDelta(sealer.getSealedEpoch());
              });
    }

    FillRange addDelta(long epoch, ShardDelta delta) {
      var range =
          new FillRange(
              lastTotals.shard(),
              fillCount + 1,
              delta.fillCount(),
              delta.digest(),
              position.getLastFillTerm(epoch));
      fillCount += delta.fillCount();
      digest += delta.digest();
      if (fillCount == lastTotals.fillCount() && digest != lastTotals.digest()) {
        throw new OperatorException(
            "the history of shard %d has other fills than it sealed through epoch %d"
                .formatted(range.shard(), epoch));
      }
      return range;
    }
  }
}
