package com.rivanne.load;

import com.rivanne.load.traffic.RequestTracker;
import com.rivanne.load.traffic.TrackedRequest;
import com.rivanne.load.verification.EpochVerifier;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.Reason;
import java.util.Arrays;

/**
 * Collects the results and fills of one event loop's connections, and checks them together so that
 * their cache misses overlap. A result keeps its arrival time. Owned by that loop, which must call
 * {@link #checkAnswers} before it relates the tracker's state to that of a connection.
 */
final class AnswerBatch {
  private static final int CAPACITY = RequestTracker.MAX_PREFETCH_COUNT;

  private final RequestTracker tracker;
  private final EpochVerifier verifier;
  private final Measurements measurements;

  private final long[] correlationIds = new long[CAPACITY];
  private final Reason[] reasons = new Reason[CAPACITY];
  private final long[] orderIds = new long[CAPACITY];
  private final long[] arrivalTimesNs = new long[CAPACITY];
  private int resultCount;

  private final ExecutionReport[] fills = new ExecutionReport[CAPACITY];
  private final UnsettledFills[] fillDestinations = new UnsettledFills[CAPACITY];
  private final long[] orderKeys = new long[CAPACITY];
  private int fillCount;

  AnswerBatch(RequestTracker tracker, EpochVerifier verifier, Measurements measurements) {
    this.tracker = tracker;
    this.verifier = verifier;
    this.measurements = measurements;
    Arrays.setAll(fills, _ -> new ExecutionReport());
  }

  void addResult(long correlationId, Reason reason, long orderId, long nowNs) {
    correlationIds[resultCount] = correlationId;
    reasons[resultCount] = reason;
    orderIds[resultCount] = orderId;
    arrivalTimesNs[resultCount] = nowNs;
    if (++resultCount == CAPACITY) {
      checkAnswers();
    }
  }

  /** Adds a copy of {@code fill}, which goes on to {@code destination} if it is aggressive. */
  void addFill(ExecutionReport fill, UnsettledFills destination) {
    fills[fillCount].copyFrom(fill);
    fillDestinations[fillCount] = destination;
    if (++fillCount == CAPACITY) {
      checkAnswers();
    }
  }

  /** Checks and measures the collected answers, and empties the batch. */
  void checkAnswers() {
    // In this order, a cancel that is accepted after its order's last fill is always detected.
    checkFills();
    checkResults();
  }

  private void checkFills() {
    for (int index = 0; index < fillCount; index++) {
      verifier.addFill(fills[index]);
      orderKeys[index] = tracker.findOrderKey(fills[index]);
    }
    tracker.prefetchOrders(orderKeys, fillCount);
    for (int index = 0; index < fillCount; index++) {
      ExecutionReport fill = fills[index];
      TrackedRequest order = tracker.recordFill(orderKeys[index], fill);
      if (order != null && fill.isAggressor()) {
        measurements.recordFill(order);
        fillDestinations[index].addFill(fill.getEpoch(), order);
      }
    }
    fillCount = 0;
  }

  private void checkResults() {
    tracker.prefetchRequests(correlationIds, resultCount);
    for (int index = 0; index < resultCount; index++) {
      TrackedRequest request = tracker.getRequest(correlationIds[index]);
      if (tracker.recordResult(request, reasons[index], orderIds[index])) {
        measurements.recordResult(request, reasons[index], arrivalTimesNs[index]);
      }
    }
    resultCount = 0;
  }
}
