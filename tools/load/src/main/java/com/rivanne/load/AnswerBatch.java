package com.rivanne.load;

import com.rivanne.load.traffic.RequestTracker;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.Reason;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;

/**
 * Collects the results and fills of one event loop's connections, and checks them together so that
 * their cache misses overlap. A result's latency ends when it is checked, at the latest at the end
 * of the iteration. Owned by that loop, which must call {@link #checkAnswers} before it relates the
 * tracker's state to that of a connection.
 */
final class AnswerBatch {
  private static final int CAPACITY = 128;

  // The words of a fill.
  private static final int ORDER_ID = 0;
  private static final int INSTRUMENT_ID = 1;
  private static final int QUANTITY = 2;
  private static final int REMAINING_QUANTITY = 3;
  private static final int EPOCH = 4;
  private static final int AGGRESSOR_FLAG = 5;
  private static final int FILL_WORDS = 6;

  // The words of a result that follow its order ID.
  private static final int REASON_CODE = 1;
  private static final int RECONNECTED_FLAG = 2;
  private static final int RESULT_WORDS = 3;

  private final EventLoop loop;
  private final RequestTracker tracker;
  private final Measurements measurements;
  private final DeferredTask checkTask;

  private final long[] results = new long[RESULT_WORDS * CAPACITY];
  private final long[] resultKeys = new long[CAPACITY];
  private int resultCount;
  private final long[] fills = new long[FILL_WORDS * CAPACITY];
  private final UnsettledFills[] fillDestinations = new UnsettledFills[CAPACITY];
  private final int[] aggressorIndexes = new int[CAPACITY];
  private final long[] fillKeys = new long[CAPACITY];
  private int fillCount;

  AnswerBatch(EventLoop loop, RequestTracker tracker, Measurements measurements) {
    this.loop = loop;
    this.tracker = tracker;
    this.measurements = measurements;
    checkTask = new DeferredTask(loop, this::checkAnswers);
  }

  void addResult(long requestKey, Reason reason, long orderId, boolean reconnected) {
    int offset = RESULT_WORDS * resultCount;
    resultKeys[resultCount] = requestKey;
    results[offset + ORDER_ID] = orderId;
    results[offset + REASON_CODE] = reason.getCode();
    results[offset + RECONNECTED_FLAG] = reconnected ? 1 : 0;
    checkTask.requestRun();
    if (++resultCount == CAPACITY) {
      checkAnswers();
    }
  }

  /** Adds a copy of {@code fill}, which goes on to {@code destination} if it is aggressive. */
  void addFill(ExecutionReport fill, UnsettledFills destination) {
    int offset = FILL_WORDS * fillCount;
    fillKeys[fillCount] = tracker.findOrderKey(fill);
    fills[offset + ORDER_ID] = fill.getOrderId();
    fills[offset + INSTRUMENT_ID] = fill.getInstrumentId();
    fills[offset + QUANTITY] = fill.getQuantity();
    fills[offset + REMAINING_QUANTITY] = fill.getRemainingQuantity();
    fills[offset + EPOCH] = fill.getEpoch();
    fills[offset + AGGRESSOR_FLAG] = fill.isAggressor() ? 1 : 0;
    fillDestinations[fillCount] = destination;
    if (++fillCount == CAPACITY) {
      checkAnswers();
    }
  }

  /** Checks and measures the collected answers, and empties the batch. */
  void checkAnswers() {
    if (fillCount + resultCount == 0) {
      return;
    }
    long nowNs = loop.getTimeNs();
    tracker.prefetchOrders(fillKeys, fillCount);
    tracker.prefetchRequests(resultKeys, resultCount);
    // In this order, a cancel that is accepted after its order's last fill is always detected.
    measureFills(checkFills(), nowNs);
    checkResults(nowNs);
  }

  /** Returns the number of aggressive fills of this run, whose indexes it collects. */
  private int checkFills() {
    int aggressorCount = 0;
    for (int index = 0; index < fillCount; index++) {
      int offset = FILL_WORDS * index;
      if (tracker.recordFill(
          fillKeys[index],
          fills[offset + ORDER_ID],
          (int) fills[offset + INSTRUMENT_ID],
          fills[offset + QUANTITY],
          fills[offset + REMAINING_QUANTITY])) {
        aggressorIndexes[aggressorCount] = index;
        aggressorCount += (int) fills[offset + AGGRESSOR_FLAG];
      }
    }
    fillCount = 0;
    return aggressorCount;
  }

  private void measureFills(int aggressorCount, long nowNs) {
    for (int position = 0; position < aggressorCount; position++) {
      int index = aggressorIndexes[position];
      long key = fillKeys[index];
      int phaseIndex = tracker.getPhaseIndex(key);
      measurements.recordFill(phaseIndex);
      fillDestinations[index].addFill(
          fills[FILL_WORDS * index + EPOCH], phaseIndex, tracker.getScheduledNs(key), nowNs);
    }
  }

  private void checkResults(long nowNs) {
    tracker.prefetchTargets(resultKeys, resultCount);
    int firstResultCount = 0;
    for (int index = 0; index < resultCount; index++) {
      int offset = RESULT_WORDS * index;
      long key = resultKeys[index];
      Reason reason = Reason.fromCode((int) results[offset + REASON_CODE]);
      if (!tracker.recordResult(key, reason, results[offset + ORDER_ID])) {
        continue;
      }
      int phaseIndex = tracker.getPhaseIndex(key);
      int instrumentId = tracker.getInstrumentId(key);
      long latencyNs = nowNs - tracker.getScheduledNs(key);
      if (reason != Reason.NONE) {
        if (RequestTracker.isRefusal(reason)) {
          measurements.recordFailedAttempt(phaseIndex, instrumentId, reason, latencyNs);
          continue;
        }
        measurements.recordRejection(phaseIndex);
      }
      firstResultCount++;
      measurements.recordAckLatency(phaseIndex, tracker.getShard(key), instrumentId, latencyNs);
      if (results[offset + RECONNECTED_FLAG] != 0) {
        measurements.recordReconnectedAckLatency(phaseIndex, latencyNs);
      }
    }
    measurements.recordArrivals(firstResultCount, nowNs);
    resultCount = 0;
  }
}
