package com.rivanne.settlement;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;
import static com.rivanne.cluster.credit.ExposureRows.GROSS;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.CreditCount.Receipt;
import com.rivanne.cluster.credit.ExposureRows;
import com.rivanne.protocol.FirmSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects the firms' totals that a count gives to every shard. Not thread-safe.
 *
 * <p>A shard needs a total only if its cap alone would let the firm pass a limit, or to reject an
 * order whose reservation was denied. Every shard logs each total, so their number is limited. The
 * bound of the exposure needs only those that cross a limit; the others wait for their turn.
 *
 * <p>The shards report every change of a firm that has a total, and otherwise only those above a
 * tolerance. So before a firm's first total that can wait, one count asks for its exact exposures.
 * That starts a second cap below the limit, so an order within the cap fits in the meantime.
 */
final class TotalsPublisher {
  // The totals that can wait, in one count and in the logs of all shards together.
  private static final int MAX_LOGGED_TOTALS = 65_536;
  // Keeps a count within a frame and a log entry.
  private static final int MAX_URGENT_TOTALS = 65_536;
  // A denied order must be retried within this many counts to get its rejection at once.
  private static final int REQUEST_LIFETIME_COUNTS = 20;

  private final int maxDeferrableCount;
  private final TotalsSource source;
  private final Int2ObjectHashMap<long[]> publishedTotals = new Int2ObjectHashMap<>();
  private final ArrayDeque<BitSet> recentRequests = new ArrayDeque<>();
  private final BitSet requestingFirms = new BitSet();
  private final BitSet outdatedFirms = new BitSet();
  private final long[] totals = new long[EXPOSURE_COUNT];
  private List<CreditLimits> distinctLimits = List.of();
  // The firms that the latest count has asked exact exposures of. The first gets full reports.
  private FirmSet exactFirms = ClusterConfig.ALL_FIRMS;
  // Those of them whose first totals wait for that.
  private final BitSet preparedFirms = new BitSet();
  // Where the turn of the totals that can wait continues.
  private int nextFirm;

  /** The current sums of a firm's exposures. */
  @FunctionalInterface
  interface TotalsSource {
    void loadTotals(int firm, long[] target);
  }

  TotalsPublisher(int shardCount, TotalsSource source) {
    maxDeferrableCount = MAX_LOGGED_TOTALS / shardCount;
    this.source = source;
  }

  static long getLimit(CreditLimits limits, int firm, int exposure) {
    return (exposure == GROSS ? limits.maxGross() : limits.maxNet()).getValue(firm);
  }

  /** Returns how far the sum of the latest reports can be from an exposure with {@code limit}. */
  long getMaxError(CreditLimits limits, int firm, long limit) {
    return publishedTotals.containsKey(firm) || exactFirms.contains(firm)
        ? 0
        : sumTolerances(limits, firm, limit);
  }

  /**
   * @param changedFirms the firms whose totals or limits may differ from those of the last call
   * @param newRequests the firms that have asked for a reservation; this class keeps the set
   * @param requiredExactFirms the firms whose exact exposures the caller needs of this count
   */
  CreditCount createCount(
      long id,
      List<Receipt> receipts,
      List<CreditLimits> limits,
      BitSet changedFirms,
      BitSet newRequests,
      FirmSet requiredExactFirms) {
    distinctLimits = limits;
    outdatedFirms.or(changedFirms);
    trackRequests(newRequests);
    BitSet selected = new BitSet();
    int urgentCount = 0;
    for (int firm = outdatedFirms.nextSetBit(0);
        firm >= 0;
        firm = outdatedFirms.nextSetBit(firm + 1)) {
      long[] published = publishedTotals.get(firm);
      long[] expected = findExpectedTotals(firm);
      if (Arrays.equals(published, expected)) {
        outdatedFirms.clear(firm);
      } else if (newRequests.get(firm) || crossesLimit(firm, published, expected)) {
        selected.set(firm, ++urgentCount <= MAX_URGENT_TOTALS);
      } else if (preparedFirms.get(firm)) {
        selected.set(firm);
      }
    }
    outdatedFirms.andNot(selected);
    preparedFirms.clear();
    selectDeferrableFirms(selected);
    outdatedFirms.or(preparedFirms);
    exactFirms = requiredExactFirms.union(FirmSet.of(preparedFirms.stream().toArray()));
    ExposureRows rows = new ExposureRows();
    IntStream.Builder withdrawnFirms = IntStream.builder();
    for (int firm = selected.nextSetBit(0); firm >= 0; firm = selected.nextSetBit(firm + 1)) {
      long[] expected = findExpectedTotals(firm);
      if (expected == null) {
        publishedTotals.remove(firm);
        withdrawnFirms.add(firm);
      } else {
        publishedTotals.put(firm, expected.clone());
        rows.addRow(firm, expected);
      }
    }
    return new CreditCount(
        id,
        receipts,
        urgentCount <= MAX_URGENT_TOTALS,
        rows.takeRows(),
        FirmSet.of(withdrawnFirms.build().toArray()),
        exactFirms);
  }

  private void trackRequests(BitSet newRequests) {
    recentRequests.addLast(newRequests);
    if (recentRequests.size() > REQUEST_LIFETIME_COUNTS) {
      outdatedFirms.or(recentRequests.removeFirst());
    }
    outdatedFirms.or(newRequests);
    requestingFirms.clear();
    recentRequests.forEach(requestingFirms::or);
  }

  private void selectDeferrableFirms(BitSet selected) {
    for (int count = 0; count < maxDeferrableCount && !outdatedFirms.isEmpty(); count++) {
      int firm = outdatedFirms.nextSetBit(nextFirm);
      nextFirm = firm < 0 ? outdatedFirms.nextSetBit(0) : firm;
      (hasExactSums(nextFirm) ? selected : preparedFirms).set(nextFirm);
      outdatedFirms.clear(nextFirm);
    }
  }

  private boolean hasExactSums(int firm) {
    for (CreditLimits limits : distinctLimits) {
      for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
        long limit = getLimit(limits, firm, exposure);
        if (limit != 0 && getMaxError(limits, firm, limit) != 0) {
          return false;
        }
      }
    }
    return true;
  }

  private static long sumTolerances(CreditLimits limits, int firm, long limit) {
    return limits.shardCount() * limits.getShardTolerance(firm, limit);
  }

  /** Returns the distance from {@code limit} within which the shards need the firm's total. */
  private static long computeMargin(CreditLimits limits, int firm, long limit) {
    long cap = limits.getShardCap(firm, limit);
    long maxError = sumTolerances(limits, firm, limit);
    return maxError == 0 ? cap : 2 * (cap + maxError);
  }

  /** Returns what the shards should have of {@code firm}, in an array that the next call reuses. */
  private long @Nullable [] findExpectedTotals(int firm) {
    source.loadTotals(firm, totals);
    for (CreditLimits limits : distinctLimits) {
      for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
        long limit = getLimit(limits, firm, exposure);
        if (limit != 0 && totals[exposure] + computeMargin(limits, firm, limit) > limit) {
          return totals;
        }
      }
    }
    return requestingFirms.get(firm) ? totals : null;
  }

  private boolean crossesLimit(int firm, long @Nullable [] published, long @Nullable [] expected) {
    for (CreditLimits limits : distinctLimits) {
      for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
        long limit = getLimit(limits, firm, exposure);
        boolean wasOver = published != null && published[exposure] > limit;
        if (limit != 0 && wasOver != (expected != null && expected[exposure] > limit)) {
          return true;
        }
      }
    }
    return false;
  }
}
