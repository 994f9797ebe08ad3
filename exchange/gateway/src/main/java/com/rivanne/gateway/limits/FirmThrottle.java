package com.rivanne.gateway.limits;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.shard.ControlsNotice;
import com.rivanne.transport.RateLimiter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Enforces the operator's order rates, with one token bucket for each firm that holds one second's
 * orders. An order costs the time in which the bucket regains it. All loops of a gateway share the
 * buckets, and {@code RateUsageExchange} adds what other gateways admit. Thread-safe.
 */
public final class FirmThrottle {
  private static final long BURST_NS = TimeUnit.SECONDS.toNanos(1);
  // Less is left to accumulate, so that firms far below their limits cause few reports.
  private static final long MIN_REPORTED_COST_NS = BURST_NS / 100;

  private final long originNs;
  private final AtomicInteger highestActiveFirm = new AtomicInteger();
  private final long[] tenuresByShard;
  // By shard, or empty while no shard has a limit.
  private volatile List<FirmValues> maxRates = List.of();
  private final FirmValues[] ratesByShard;
  // Two adjacent values for each firm. Written before maxRates.
  private AtomicLongArray buckets = new AtomicLongArray(0);

  /** The cost of the orders of {@code firm} that a gateway has admitted. */
  public record Usage(int firm, long costNs) {}

  public FirmThrottle(int shardCount, long nowNs) {
    tenuresByShard = new long[shardCount];
    ratesByShard = new FirmValues[shardCount];
    Arrays.fill(ratesByShard, FirmValues.EMPTY);
    originNs = nowNs;
  }

  /** Each loop gets each notice, so the last one to apply a notice applies the latest. */
  public synchronized void applyNotice(ControlsNotice notice) {
    if (notice.tenure() < tenuresByShard[notice.shard()]) {
      return;
    }
    tenuresByShard[notice.shard()] = notice.tenure();
    for (int shard = 0; shard < ratesByShard.length; shard++) {
      // Requests can wait for a shard that has sent no notice yet.
      if (shard == notice.shard() || tenuresByShard[shard] == 0) {
        ratesByShard[shard] = notice.maxOrderRates();
      }
    }
    if (buckets.length() == 0 && !notice.maxOrderRates().isEmpty()) {
      buckets = new AtomicLongArray(getFullTimeIndex(ClusterConfig.MAX_FIRM_COUNT + 1));
    }
    maxRates =
        Arrays.stream(ratesByShard).allMatch(FirmValues::isEmpty)
            ? List.of()
            : List.of(ratesByShard);
  }

  /** Takes a millisecond's orders, but from 1 to {@code maxCount}. Returns their number, or 0. */
  int acquirePermits(int firm, long rate, int maxCount, long timeNs) {
    if (rate == 0) {
      return maxCount;
    }
    int permitCount = Math.clamp(rate / TimeUnit.SECONDS.toMillis(1), 1, maxCount);
    long costNs = permitCount * BURST_NS / rate;
    long nowNs = timeNs - originNs;
    long fullTimeNs;
    long newFullTimeNs;
    do {
      fullTimeNs = buckets.get(getFullTimeIndex(firm));
      newFullTimeNs = RateLimiter.computeFullTimeNs(fullTimeNs, costNs, nowNs);
      if (newFullTimeNs - nowNs > BURST_NS) {
        return 0;
      }
    } while (!buckets.compareAndSet(getFullTimeIndex(firm), fullTimeNs, newFullTimeNs));
    buckets.getAndAdd(getUnreportedCostIndex(firm), costNs);
    if (firm > highestActiveFirm.get()) {
      highestActiveFirm.accumulateAndGet(firm, Math::max);
    }
    return permitCount;
  }

  /** Returns the rates by shard, or an empty list if no shard has a limit. */
  public List<FirmValues> getMaxRates() {
    return maxRates;
  }

  /** Returns what this gateway has admitted and not yet returned. */
  public List<Usage> takeUsage() {
    List<Usage> usage = new ArrayList<>();
    for (int firm = highestActiveFirm.get(); firm > 0; firm--) {
      if (buckets.get(getUnreportedCostIndex(firm)) >= MIN_REPORTED_COST_NS) {
        usage.add(new Usage(firm, buckets.getAndSet(getUnreportedCostIndex(firm), 0)));
      }
    }
    return usage;
  }

  /** Charges another gateway's {@code usage}, which can overdraw the bucket. */
  public void chargeUsage(Usage usage, long timeNs, int gatewayCount) {
    long rate =
        maxRates.stream()
            .mapToLong(rates -> rates.getValue(usage.firm()))
            .filter(value -> value != 0)
            .findFirst()
            .orElse(0);
    if (rate != 0) {
      // At least what all can admit between two reports, so that no burst is forgiven.
      long maxDebtNs = gatewayCount * BURST_NS;
      long nowNs = timeNs - originNs;
      buckets.updateAndGet(
          getFullTimeIndex(usage.firm()),
          fullTimeNs ->
              Math.min(
                  RateLimiter.computeFullTimeNs(fullTimeNs, usage.costNs(), nowNs),
                  nowNs + BURST_NS + maxDebtNs));
    }
  }

  /** Locates the time after {@link #originNs} at which the bucket of {@code firm} is full. */
  private static int getFullTimeIndex(int firm) {
    return 2 * firm;
  }

  private static int getUnreportedCostIndex(int firm) {
    return 2 * firm + 1;
  }
}
