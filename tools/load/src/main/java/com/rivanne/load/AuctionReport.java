package com.rivanne.load;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The outcome of a workload's opening auction. Times count from the command that ends it.
 *
 * @param auctionEpochCount the epochs from the first with a fill of the auction through the last
 * @param auctionAckMs until every shard had answered the command
 * @param auctionFillsMs until the last fill had arrived
 * @param auctionSettleMs until every thread of the generator knew that its fills were settled
 */
public record AuctionReport(
    long auctionOrderCount,
    long auctionFillCount,
    long auctionEpochCount,
    double auctionAckMs,
    double auctionFillsMs,
    double auctionSettleMs) {
  static AuctionReport of(long orderCount, long ackDelayNs, List<AuctionTracker.Result> results) {
    long lastEpoch = findMax(results, AuctionTracker.Result::lastEpoch);
    long firstEpoch =
        results.stream().mapToLong(AuctionTracker.Result::firstEpoch).min().orElseThrow();
    return new AuctionReport(
        orderCount,
        results.stream().mapToLong(AuctionTracker.Result::fillCount).sum(),
        lastEpoch == 0 ? 0 : lastEpoch - firstEpoch + 1,
        toMilliseconds(ackDelayNs),
        toMilliseconds(findMax(results, AuctionTracker.Result::fillDelayNs)),
        toMilliseconds(findMax(results, AuctionTracker.Result::settleDelayNs)));
  }

  private static long findMax(
      List<AuctionTracker.Result> results, ToLongFunction<AuctionTracker.Result> field) {
    return results.stream().mapToLong(field).max().orElseThrow();
  }

  private static double toMilliseconds(long durationNs) {
    return Math.round(durationNs / 1e3) / 1e3;
  }
}
