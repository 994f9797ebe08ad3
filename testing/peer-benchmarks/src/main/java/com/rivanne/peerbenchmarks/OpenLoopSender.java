package com.rivanne.peerbenchmarks;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;

/**
 * Sends Poisson arrivals evenly to its groups, on one thread. Times count from the start of the
 * warmup. Latency counts from an order's scheduled time, even if the order is sent late.
 */
final class OpenLoopSender implements Callable<BurstResult> {
  private static final int MAX_PENDING_ORDER_COUNT = 4_000_000;
  private static final int WARMUP_RATE_DIVISOR = 10;
  private static final long DRAIN_TIMEOUT_NS = SECONDS.toNanos(30);
  private static final long POLL_INTERVAL_NS = 10_000;

  private final List<GroupQueue> queues;
  private final long originNs;
  private final long burstStartNs;
  private final long burstEndNs;
  private final double meanBurstGapNs;
  private final SplittableRandom random = new SplittableRandom();
  private final Histogram latenciesNs = new Histogram(2);
  private double nextArrivalNs;
  private long nowNs;
  private long pendingOrderCount;
  private long burstAcknowledgementCount;

  OpenLoopSender(
      List<GroupConnection> connections, LoadOptions options, double burstRate, long originNs) {
    queues = connections.stream().map(connection -> new GroupQueue(connection, options)).toList();
    this.originNs = originNs;
    burstStartNs = SECONDS.toNanos(options.warmupS);
    burstEndNs = burstStartNs + SECONDS.toNanos(options.durationS);
    meanBurstGapNs = 1e9 / burstRate;
  }

  @Override
  public BurstResult call() {
    LongConsumer listener = this::recordAcknowledgement;
    while (!isDrained() && nowNs < burstEndNs + DRAIN_TIMEOUT_NS) {
      nowNs = System.nanoTime() - originNs;
      addDueOrders();
      for (int index = 0; index < queues.size(); index++) {
        queues.get(index).sendDueBatches(nowNs);
        nowNs = System.nanoTime() - originNs;
        queues.get(index).pollAcknowledgements(listener);
      }
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }
    return new BurstResult(latenciesNs, burstAcknowledgementCount, isDrained());
  }

  private boolean isDrained() {
    return nextArrivalNs >= burstEndNs && pendingOrderCount == 0;
  }

  private void addDueOrders() {
    long dueNs = Math.min(nowNs, burstEndNs);
    while (nextArrivalNs < dueNs && pendingOrderCount < MAX_PENDING_ORDER_COUNT) {
      queues.get(random.nextInt(queues.size())).addOrder((long) nextArrivalNs);
      pendingOrderCount++;
      int rateDivisor = nextArrivalNs < burstStartNs ? WARMUP_RATE_DIVISOR : 1;
      nextArrivalNs += random.nextExponential() * meanBurstGapNs * rateDivisor;
    }
  }

  private void recordAcknowledgement(long scheduledNs) {
    pendingOrderCount--;
    if (scheduledNs >= burstStartNs) {
      latenciesNs.recordValue(nowNs - scheduledNs);
    }
    if (nowNs >= burstStartNs && nowNs < burstEndNs) {
      burstAcknowledgementCount++;
    }
  }
}
