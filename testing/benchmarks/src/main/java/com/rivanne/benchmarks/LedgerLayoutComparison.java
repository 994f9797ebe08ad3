package com.rivanne.benchmarks;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.settlement.DeltaNetter;
import com.rivanne.settlement.FillTotals;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.settlement.SealHistory;
import com.rivanne.settlement.ShardEpochs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Compares layouts of the ledger's files on the same fills; see
 * journal/decisions/settlement/ledger-layout.md.
 *
 * <p>Arguments: fills per epoch, epoch count, and one or more {@link Variant}s.
 */
public final class LedgerLayoutComparison {
  static final int SHARD_COUNT = 64;
  // Coprime to the firm count, so it spreads the popularity ranks over all firms.
  private static final int RANK_MULTIPLIER = 7919;
  private static final int READ_REPEAT_COUNT = 3;

  private final SplittableRandom random = new SplittableRandom();
  private final DeltaNetter netter = new DeltaNetter();
  private final ShardEpochs[] shards = new ShardEpochs[SHARD_COUNT];
  private final SealHistory[] histories = new SealHistory[SHARD_COUNT];

  private enum Variant {
    /** The product's layout. */
    BY_FIRM,
    BY_FIRM_IN_64_KIB,
    BY_FIRM_WITHOUT_ROLLUPS,
    /** Each shard's delta is checked and logged by itself, and the leader nets nothing. */
    BY_SHARD;

    LedgerConfig createConfig() {
      LedgerConfig base = LedgerConfig.DEFAULT;
      int sizeFactor = this == BY_FIRM_IN_64_KIB ? (64 << 10) / base.chunkBytes() : 1;
      return new LedgerConfig(
          sizeFactor * base.chunkBytes(),
          sizeFactor * base.blockBytes(),
          base.maxFileBytes(),
          base.cacheBytes(),
          base.fetchWindowFills(),
          this == BY_FIRM_WITHOUT_ROLLUPS || this == BY_SHARD
              ? Long.MAX_VALUE
              : base.rollupScanBytes());
    }
  }

  private LedgerLayoutComparison() {
    Arrays.setAll(shards, _ -> new ShardEpochs());
    Arrays.setAll(histories, _ -> new SealHistory(0, FillTotals.NONE));
  }

  public static void main(String[] arguments) throws IOException {
    int fillsPerEpoch = Integer.parseInt(arguments[0]);
    int epochCount = Integer.parseInt(arguments[1]);
    Map<Variant, LedgerLayout> layouts = new EnumMap<>(Variant.class);
    for (String name : List.of(arguments).subList(2, arguments.length)) {
      layouts.put(Variant.valueOf(name), new LedgerLayout(Variant.valueOf(name).createConfig()));
    }
    LedgerLayoutComparison venue = new LedgerLayoutComparison();
    for (int epoch = 1; epoch <= epochCount; epoch++) {
      List<LedgerLayout.Delta> deltas = venue.tradeEpoch(epoch, fillsPerEpoch);
      layouts.forEach(
          (variant, layout) -> {
            if (variant == Variant.BY_SHARD) {
              deltas.forEach(delta -> layout.commitDeltas(List.of(delta)));
            } else {
              layout.commitDeltas(deltas);
            }
          });
    }
    for (Map.Entry<Variant, LedgerLayout> entry : layouts.entrySet()) {
      try (LedgerLayout layout = entry.getValue()) {
        printCosts(entry.getKey(), layout, (double) fillsPerEpoch * epochCount);
        printReadTimes(layout, 1);
        printReadTimes(layout, Venue.FIRM_COUNT / 2);
      }
    }
  }

  private static void printCosts(Variant variant, LedgerLayout layout, double fillCount)
      throws IOException {
    // A shard's netting worker could split its own delta into chunks.
    double leaderNs = variant == Variant.BY_SHARD ? 0 : layout.leaderTime.getTotalNs();
    System.out.printf(
        "%s, per fill: leader %.1f ns, apply %.1f ns, write %.1f ns, rollup %.1f ns, epochs %.2f B, rollups %.2f B%n",
        variant,
        leaderNs / fillCount,
        layout.applyTime.getTotalNs() / fillCount,
        layout.writeTime.getTotalNs() / fillCount,
        layout.rollupTime.getTotalNs() / fillCount,
        layout.countFileBytes("epochs") / fillCount,
        layout.countFileBytes("rollup") / fillCount);
  }

  private static void printReadTimes(LedgerLayout layout, int rank) {
    int firm = getFirm(rank);
    for (int repeat = 0; repeat < READ_REPEAT_COUNT; repeat++) {
      long[] cash = new long[2];
      Stopwatch balancesTime = new Stopwatch();
      Stopwatch netsTime = new Stopwatch();
      balancesTime.measureTask(() -> cash[0] = layout.readBalances(firm));
      netsTime.measureTask(() -> cash[1] = layout.readNets(firm));
      FlowBenchmark.verifyTotal("the cash balance", cash[0], cash[1]);
      System.out.printf(
          "  firm of rank %d: balances %.0f ms, nets %.0f ms%n",
          rank, balancesTime.getTotalNs() / 1e6, netsTime.getTotalNs() / 1e6);
    }
  }

  private static int getFirm(int rank) {
    return 1 + rank * RANK_MULTIPLIER % Venue.FIRM_COUNT;
  }

  private List<LedgerLayout.Delta> tradeEpoch(long epoch, int fillCount) {
    for (int fill = 0; fill < fillCount; fill++) {
      int instrumentId = drawRank(Venue.FULL_INSTRUMENT_COUNT) - 1;
      shards[instrumentId % SHARD_COUNT].addFill(
          instrumentId,
          getFirm(drawRank(Venue.FIRM_COUNT)),
          getFirm(drawRank(Venue.FIRM_COUNT)),
          100L * random.nextInt(9900, 10_100),
          random.nextInt(1, 201));
    }
    List<LedgerLayout.Delta> deltas = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      shards[shard].sealEpochs(epoch, epoch - 1);
      for (FillRange range :
          histories[shard].mergeReport(shard, shards[shard].getHistoryFrom(epoch - 1)).values()) {
        deltas.add(
            new LedgerLayout.Delta(
                range, netter.computeNets(Objects.requireNonNull(shards[shard].findDelta(epoch)))));
      }
    }
    return deltas;
  }

  /** Draws from 1 to {@code maxRank}, log-uniformly, which is close to Zipf's law. */
  private int drawRank(int maxRank) {
    return (int) Math.pow(maxRank + 1.0, random.nextDouble());
  }
}
