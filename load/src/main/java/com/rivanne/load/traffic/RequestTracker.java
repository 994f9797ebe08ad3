package com.rivanne.load.traffic;

import com.rivanne.load.verification.Violations;
import com.rivanne.load.workload.Flow.CancelTarget;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.TimeInForce;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Follows the requests of one event loop's firms. Checks that each has exactly one final result,
 * which every retry repeats, and that each fill fits its order. Memory is proportional to the
 * resting orders and the requests in flight. Owned by that loop.
 */
public final class RequestTracker {
  /** The most requests or orders that one call can prefetch. */
  public static final int MAX_PREFETCH_COUNT = OrderIndex.MAX_BATCH_SIZE;

  private static final int RECENT_ORDER_COUNT = 256;
  private static final int MAX_PRESIZED_ORDER_COUNT = 8_000_000;
  // The generator never reuses an ID or names an unsent one, and the client keeps the send order.
  private static final Set<Reason> IMPOSSIBLE_REASONS =
      EnumSet.of(
          Reason.DUPLICATE_CLIENT_ORDER_ID, Reason.CANCELLED_BEFORE_ARRIVAL, Reason.UNKNOWN_ORDER);

  private final ReferenceData referenceData;
  private final Violations violations;
  private final RequestKeys keys;
  private final RequestPool pool = new RequestPool();
  private final RequestSample filledOrders;
  private final OpenOrders openOrders;
  private final EndedOrders[] endedOrdersByShard;
  private int nextCleanupShard;
  private int pendingCount;

  public RequestTracker(TrafficPlan plan, FirmSet firms, Violations violations) {
    this.referenceData = plan.getReferenceData();
    this.violations = violations;
    keys = new RequestKeys(plan.getHighestFirm());
    filledOrders = new RequestSample(pool, targetsFilledOrders(plan) ? RECENT_ORDER_COUNT : 0);
    openOrders = new OpenOrders(pool, estimateOpenOrderCount(plan, firms));
    endedOrdersByShard = new EndedOrders[referenceData.getShardCount()];
    Arrays.setAll(endedOrdersByShard, EndedOrders::new);
  }

  /** Bases the run's IDs on its first epoch, which keeps them apart from those of earlier runs. */
  public void setFirstEpoch(long epoch) {
    keys.setFirstEpoch(epoch);
  }

  /** Returns the number of requests and deliberate retries that have no final result yet. */
  public int getPendingCount() {
    return pendingCount;
  }

  public int getRestingCount() {
    return openOrders.getRestingCount();
  }

  /** Returns the highest number of requests that were in memory at once. */
  public int getPeakTrackedCount() {
    return pool.getCapacity();
  }

  /** Returns the pending request that was submitted with {@code correlationId}. */
  public TrackedRequest getRequest(long correlationId) {
    return pool.getRequest((int) correlationId);
  }

  /** Loads the requests of the first {@code count} correlation IDs into the CPU cache. */
  public void prefetchRequests(long[] correlationIds, int count) {
    for (int index = 0; index < count; index++) {
      pool.prefetchRequest((int) correlationIds[index]);
    }
  }

  /** Loads the orders of the first {@code count} keys into the CPU cache. */
  public void prefetchOrders(long[] orderKeys, int count) {
    openOrders.prefetchOrders(orderKeys, count);
  }

  /** Returns the key that {@link #prefetchOrders} and {@link #recordFill} take for {@code fill}. */
  public long findOrderKey(ExecutionReport fill) {
    return keys.parseId(fill.getFirm(), fill.getClientOrderId());
  }

  /** Checks the result of a submission, and returns whether it is the request's first result. */
  public boolean recordResult(TrackedRequest request, Reason reason, long orderId) {
    if (request.pendingAttemptCount == 0) {
      reportViolation(request, "has more results than submissions");
      return false;
    }
    boolean isFirst = request.reasonCode == TrackedRequest.UNDECIDED;
    if (isFirst) {
      request.reasonCode = (byte) reason.getCode();
      recordOrderId(request, orderId);
      applyOutcome(request, reason);
    } else if (request.reasonCode != reason.getCode() || request.orderId != orderId) {
      reportViolation(request, "got another result on a retry: " + reason + ", order " + orderId);
    }
    request.pendingAttemptCount--;
    pendingCount--;
    pool.releaseRequest(request);
    return isFirst;
  }

  /**
   * Checks one side of a fill, and returns its order unless that is not an open one of this run.
   */
  public @Nullable TrackedRequest recordFill(long key, ExecutionReport fill) {
    TrackedRequest order = openOrders.findOrder(key);
    if (order == null) {
      if (key != RequestKeys.NONE) {
        violations.addViolation("an order was filled after it had ended: " + fill);
      }
      return null;
    }
    recordOrderId(order, fill.getOrderId());
    for (TrackedRequest version = order;
        version != null;
        version = openOrders.findOrder(version.successorKey)) {
      version.filledQuantity += (int) fill.getQuantity();
    }
    int remainingQuantity = order.quantity - order.filledQuantity;
    if (remainingQuantity < 0) {
      reportViolation(order, "is overfilled: " + order.filledQuantity + " of " + order.quantity);
    } else if (remainingQuantity != fill.getRemainingQuantity()
        || order.instrumentId != fill.getInstrumentId()) {
      reportViolation(order, "has " + remainingQuantity + " remaining, which contradicts " + fill);
    }
    if (remainingQuantity <= 0) {
      filledOrders.addAsMostRecent(order);
      openOrders.removeOrder(key);
    }
    return order;
  }

  /** Forgets up to {@code maxCount} ended orders; successive calls cover all shards in turn. */
  public void removeEndedOrders(ReportPositions positions, long nowNs, int maxCount) {
    int remainingCount = maxCount;
    for (int visit = 0; visit < Math.min(maxCount, endedOrdersByShard.length); visit++) {
      EndedOrders endedOrders = endedOrdersByShard[nextCleanupShard];
      remainingCount -= endedOrders.removeOrders(openOrders, positions, nowNs, remainingCount);
      if (remainingCount == 0) {
        return;
      }
      nextCleanupShard = (nextCleanupShard + 1) % endedOrdersByShard.length;
    }
  }

  /** Returns whether the report streams have reached every order that was accepted so far. */
  public boolean haveReportsCaughtUp(ReportPositions positions) {
    return Arrays.stream(endedOrdersByShard)
        .allMatch(shard -> shard.haveReportsCaughtUp(positions));
  }

  RequestKeys getKeys() {
    return keys;
  }

  RequestSample createSample(int capacity) {
    return new RequestSample(pool, capacity);
  }

  @Nullable TrackedRequest drawTarget(CancelTarget target, SplittableRandom random) {
    return switch (target) {
      case RECENT -> openOrders.drawRestingOrder(RECENT_ORDER_COUNT, random);
      case ANY -> openOrders.drawRestingOrder(Integer.MAX_VALUE, random);
      case FILLED -> filledOrders.drawRequest(random);
    };
  }

  /** Starts to track a request with {@code terms}. {@link #beginAttempt} must follow. */
  TrackedRequest trackRequest(long key, OrderRequest terms, @Nullable TrackedRequest target) {
    TrackedRequest request = pool.allocateRequest();
    request.key = key;
    request.originalKey = target == null ? RequestKeys.NONE : target.key;
    request.instrumentId = terms.getInstrumentId();
    request.attributes = (byte) terms.getAttributes();
    request.price = terms.getPrice();
    request.quantity = Math.toIntExact(terms.getQuantity());
    request.isImmediate = terms.getTimeInForce() != TimeInForce.DAY;
    if (target != null) {
      openOrders.unmarkResting(target);
      if (terms.getAction() == Action.REPLACE) {
        target.successorKey = key;
        request.filledQuantity = target.filledQuantity;
      }
    }
    if (terms.getAction() != Action.CANCEL) {
      openOrders.addOrder(request);
      if (!request.isImmediate) {
        openOrders.markResting(request);
      }
    }
    return request;
  }

  /** Expects one more result for {@code request}, and copies it into {@code message}. */
  void beginAttempt(TrackedRequest request, OrderRequest message) {
    pool.retainRequest(request);
    request.pendingAttemptCount++;
    pendingCount++;
    message
        .setFirm(RequestKeys.getFirm(request.key))
        .setInstrumentId(request.instrumentId)
        .setAttributes(request.attributes)
        .setPrice(request.price)
        .setQuantity(request.quantity);
    keys.formatId(request.key, message.getClientOrderId());
    if (request.originalKey == RequestKeys.NONE) {
      message.getOriginalClientOrderId().clear();
    } else {
      keys.formatId(request.originalKey, message.getOriginalClientOrderId());
    }
  }

  private void applyOutcome(TrackedRequest request, Reason reason) {
    EndedOrders endedOrders = endedOrdersByShard[referenceData.getShard(request.instrumentId)];
    if (reason != Reason.NONE) {
      applyRejection(request, reason, endedOrders);
    } else if (request.originalKey == RequestKeys.NONE) {
      endedOrders.onOrderAccepted(request.scheduledNs, OrderIds.getReportSequence(request.orderId));
      if (request.isImmediate && request.filledQuantity < request.quantity) {
        endedOrders.addOrder(request.key);
      }
    } else if (openOrders.findOrder(request.originalKey) == null) {
      reportViolation(request, "was accepted, although the order that it names had ended");
    } else {
      endedOrders.addOrder(request.originalKey);
    }
  }

  private void applyRejection(TrackedRequest request, Reason reason, EndedOrders endedOrders) {
    if (!reason.getStatus().isFinal() || IMPOSSIBLE_REASONS.contains(reason)) {
      reportViolation(request, "got the unexpected result " + reason);
    }
    openOrders.removeOrder(request.key);
    TrackedRequest target = openOrders.findOrder(request.originalKey);
    if (target == null) {
      return;
    }
    if (reason == Reason.ORDER_NOT_LIVE) {
      endedOrders.addOrder(target.key);
    } else {
      openOrders.markResting(target);
    }
  }

  /** A fill or the result, whichever comes first, fixes the order ID. */
  private void recordOrderId(TrackedRequest request, long orderId) {
    if (request.orderId != OrderIds.NONE && request.orderId != orderId) {
      reportViolation(request, "has two order IDs, " + request.orderId + " and " + orderId);
    }
    request.orderId = orderId;
  }

  private void reportViolation(TrackedRequest request, String problem) {
    ClientOrderId id = new ClientOrderId();
    keys.formatId(request.key, id);
    String symbol = referenceData.getSymbol(request.instrumentId);
    violations.addViolation(
        "request %s of firm %s for %s %s"
            .formatted(id, RequestKeys.getFirm(request.key), symbol, problem));
  }

  private static boolean targetsFilledOrders(TrafficPlan plan) {
    return plan.getPhases().stream()
        .map(phase -> phase.getPhase().flow().cancelTargets())
        .anyMatch(weights -> weights.getOrDefault(CancelTarget.FILLED, 0.0) > 0);
  }

  /** Allows for the filled books and for one second of the burst's requests. */
  private static int estimateOpenOrderCount(TrafficPlan plan, FirmSet firms) {
    PhasePlan filling = plan.getPhases().getFirst();
    PhasePlan burst = plan.getPhases().get(plan.getBurstIndex());
    double venueCount = filling.getRate() * filling.getPhase().durationS() + burst.getRate();
    return (int) Math.min(venueCount * burst.sumRequestShares(firms), MAX_PRESIZED_ORDER_COUNT);
  }
}
