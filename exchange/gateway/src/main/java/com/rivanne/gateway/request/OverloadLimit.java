package com.rivanne.gateway.request;

import com.rivanne.gateway.context.LoopContext;

/**
 * Shortens one shard's queue while the shard is offered more than it can serve. A long queue alone
 * does not show that: it also follows a stall or an election, and then shrinks by itself. So the
 * limit applies only once the queue has grown for a second in which the shard kept answering.
 * Loop-owned. See journal/decisions/gateway/gateway-overload.md.
 *
 * <p>A loop treats a shard as overloaded once all of these hold:
 *
 * <ul>
 *   <li>Throughout the last second, the shard answered, and was offered at least 10% more than
 *       that.
 *   <li>Its queue holds more than it answers in 700 ms, at its best rate of that second, or in 200
 *       ms if the fixed limits already refuse requests.
 *   <li>The loop has more than 16,384 unanswered requests in all.
 * </ul>
 *
 * <p>The queue is then limited to what the shard currently answers in its unloaded round trip and
 * 20 ms, or up to 200 ms if it otherwise serves under 75% of its capacity and its leader is not
 * saturated. All loops thus aim at the same delay, whatever their shares of the shard. Beyond that,
 * new orders and replaces are refused or held (see {@link RequestQueue}), but only for instruments
 * that are offered more than their max-min fair share of that capacity. Cancels pass, and so does a
 * credential that holds less than an equal part of the limit. The limit ends after a second without
 * an excess, or when the leader changes. Until it has started and the queue has drained, which
 * takes about 2 s, the whole shard waits.
 */
final class OverloadLimit {
  private static final int WINDOW_TICKS = 10;

  // The queue must grow from the first tick, in the middle and at the end, unlike in a short burst.
  private static final int EDGE_TICKS = 3;

  private static final int MAX_SILENT_TICKS = 2;
  private static final double MIN_OFFERED_RATIO = 1.1;

  // Queue lengths, as the number of ticks in which the shard answers that many requests.
  private static final int OVERLOADED_QUEUE_TICKS = 7;
  private static final int WATCHED_QUEUE_TICKS = 2;
  private static final double MIN_LIMITED_QUEUE_TICKS = 0.2;
  private static final double MAX_LIMITED_QUEUE_TICKS = 2;

  // A limit below the round trip starves the shard, and a round trip can grow. So the limit doubles
  // after two ticks in which the shard answered less than this share of its capacity despite an
  // excess, and otherwise decays. If the highest limit does not help, the capacity has fallen. So
  // it
  // has if the leader is saturated: a higher limit would only take answers from the other loops,
  // which would then raise theirs.
  private static final double MIN_ANSWERED_SHARE = 0.75;
  private static final double CAPACITY_DECAY_FACTOR = 0.9;
  private static final double LIMIT_DECAY_FACTOR = 0.8;

  // While the queue is short, the unloaded round trip may rise by this factor in a tick.
  private static final double ROUND_TRIP_GROWTH_FACTOR = 1.05;

  private static final int NO_LIMIT = Integer.MAX_VALUE;

  private final int minLimit;
  private final InstrumentShares instruments = new InstrumentShares();

  // For each tick of the window, oldest first.
  private final int[] answerCounts = new int[WINDOW_TICKS];
  private final int[] growthCounts = new int[WINDOW_TICKS];

  private int answerCount;
  private int overflowCount;
  private int previousQueueLength;
  private int limit = NO_LIMIT;
  private double limitTicks;
  private double unloadedRoundTripTicks = MAX_LIMITED_QUEUE_TICKS;
  // Answers in a tick: the mean of the best second since the limit started.
  private int capacity;
  private int ticksSinceExcess;
  private int ticksSinceSharing = WINDOW_TICKS;
  private boolean watchingInstruments;
  private long backloggedTickCount;
  private int backloggedRate;

  OverloadLimit(int minLimit) {
    this.minLimit = minLimit;
  }

  /** Returns the queue length from which orders for the busiest instruments are refused. */
  int getLimit() {
    return limit;
  }

  /**
   * Returns the mean answers in a tick of the last second, if the shard answered throughout it and
   * always had more waiting. Otherwise its capacity is unknown, and this returns 0.
   */
  int getBackloggedRate() {
    return backloggedRate;
  }

  /** Returns for how many ticks the leader has had a backlog without interruption. */
  long getBackloggedTickCount() {
    return backloggedTickCount;
  }

  /** Returns whether {@link #countRequest} must see every request that is offered. */
  boolean isWatchingInstruments() {
    return watchingInstruments;
  }

  void countRequest(int instrumentId) {
    if (watchingInstruments) {
      instruments.countRequest(instrumentId);
    }
  }

  /** Returns whether the instrument is offered more than its share of the shard's capacity. */
  boolean exceedsShare(int instrumentId) {
    return instruments.exceedsShare(instrumentId);
  }

  void recordAnswers(int count, long roundTripNs) {
    answerCount += count;
    unloadedRoundTripTicks =
        Math.min(unloadedRoundTripTicks, (double) roundTripNs / LoopContext.TICK_NS);
  }

  /** Counts a request that a fixed limit has refused, which would have lengthened the queue. */
  void recordOverflow() {
    overflowCount++;
  }

  /** Notes that the limit has refused or held a request. */
  void recordExcess() {
    ticksSinceExcess = 0;
  }

  /** Notes that a request has arrived while another credential had unanswered ones. */
  void recordSharing() {
    ticksSinceSharing = 0;
  }

  /** Returns whether several credentials have used the queue in the last second. */
  boolean isShared() {
    return ticksSinceSharing < WINDOW_TICKS;
  }

  /** Lifts the limit, because a new leader's queue says nothing about its capacity. */
  void clearLimit() {
    unloadedRoundTripTicks = MAX_LIMITED_QUEUE_TICKS;
    limit = NO_LIMIT;
    backloggedTickCount = 0;
    backloggedRate = 0;
  }

  /** Ends a tick. Unless {@code mayStartLimit}, a limit can only continue or end. */
  void onTick(int queueLength, boolean mayStartLimit, boolean isLeaderSaturated) {
    appendCount(answerCounts, answerCount);
    appendCount(growthCounts, queueLength - previousQueueLength + overflowCount);
    previousQueueLength = queueLength;
    updateLimit(queueLength, mayStartLimit, isLeaderSaturated);
    int meanRate = (int) (sumCounts(answerCounts, 0, WINDOW_TICKS) / WINDOW_TICKS);
    boolean isBacklogged = queueLength > WATCHED_QUEUE_TICKS * meanRate;
    backloggedTickCount = isBacklogged ? backloggedTickCount + 1 : 0;
    backloggedRate = backloggedTickCount >= WINDOW_TICKS && keptAnswering() ? meanRate : 0;
    if (!watchingInstruments && answerCount > 0) {
      unloadedRoundTripTicks =
          Math.min(ROUND_TRIP_GROWTH_FACTOR * unloadedRoundTripTicks, MAX_LIMITED_QUEUE_TICKS);
    }
    answerCount = 0;
    overflowCount = 0;
    ticksSinceSharing = Math.min(ticksSinceSharing + 1, WINDOW_TICKS);
    watchingInstruments =
        limit != NO_LIMIT || (mayStartLimit && queueLength > getQueueLength(WATCHED_QUEUE_TICKS));
    instruments.onTick(capacity);
  }

  private void updateLimit(int queueLength, boolean mayStartLimit, boolean isLeaderSaturated) {
    // One such tick is usually a stall, which a longer queue would not shorten.
    int recentCount = Math.max(answerCount, answerCounts[WINDOW_TICKS - 2]);
    boolean starved = ticksSinceExcess == 0 && recentCount < MIN_ANSWERED_SHARE * capacity;
    ticksSinceExcess = Math.min(ticksSinceExcess + 1, WINDOW_TICKS + 1);
    if (limit == NO_LIMIT && mayStartLimit && isOverloaded(queueLength)) {
      ticksSinceExcess = 1;
      limitTicks = MIN_LIMITED_QUEUE_TICKS;
      capacity = 0;
    } else if (limit == NO_LIMIT || ticksSinceExcess > WINDOW_TICKS) {
      limit = NO_LIMIT;
      return;
    }
    if (starved && (isLeaderSaturated || limitTicks == MAX_LIMITED_QUEUE_TICKS)) {
      capacity = (int) (CAPACITY_DECAY_FACTOR * capacity);
    }
    capacity = Math.max(capacity, (int) (sumCounts(answerCounts, 0, WINDOW_TICKS) / WINDOW_TICKS));
    limitTicks =
        Math.clamp(
            limitTicks * (starved && !isLeaderSaturated ? 2 : LIMIT_DECAY_FACTOR),
            MIN_LIMITED_QUEUE_TICKS,
            MAX_LIMITED_QUEUE_TICKS);
    // The constant term evens out the shares of the loops.
    double rate =
        (double) sumCounts(answerCounts, WINDOW_TICKS - EDGE_TICKS, WINDOW_TICKS) / EDGE_TICKS;
    limit = minLimit + (int) ((unloadedRoundTripTicks + limitTicks) * rate);
  }

  private boolean keptAnswering() {
    int silentTicks = 0;
    for (int count : answerCounts) {
      silentTicks += count == 0 ? 1 : 0;
    }
    return silentTicks <= MAX_SILENT_TICKS;
  }

  private boolean isOverloaded(int queueLength) {
    // A fast shard's queue reaches the fixed limits first.
    int minQueueTicks = overflowCount > 0 ? WATCHED_QUEUE_TICKS : OVERLOADED_QUEUE_TICKS;
    return keptAnswering()
        && queueLength > getQueueLength(minQueueTicks)
        && hasGrown(0, 1)
        && hasGrown(0, EDGE_TICKS)
        && hasGrown(EDGE_TICKS, WINDOW_TICKS - EDGE_TICKS)
        && hasGrown(WINDOW_TICKS - EDGE_TICKS, WINDOW_TICKS);
  }

  private boolean hasGrown(int startIndex, int endIndex) {
    long answeredCount = sumCounts(answerCounts, startIndex, endIndex);
    long offeredCount = answeredCount + sumCounts(growthCounts, startIndex, endIndex);
    return (double) offeredCount > MIN_OFFERED_RATIO * (double) answeredCount;
  }

  /** Takes the best tick's rate, because the mean includes stalls and the start of a burst. */
  private int getQueueLength(int ticks) {
    int peakCount = 0;
    for (int count : answerCounts) {
      peakCount = Math.max(peakCount, count);
    }
    return ticks * peakCount;
  }

  private static long sumCounts(int[] counts, int startIndex, int endIndex) {
    long sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      sum += counts[index];
    }
    return sum;
  }

  private static void appendCount(int[] counts, int count) {
    System.arraycopy(counts, 1, counts, 0, counts.length - 1);
    counts[counts.length - 1] = count;
  }
}
