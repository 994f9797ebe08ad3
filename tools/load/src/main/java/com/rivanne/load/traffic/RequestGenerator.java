package com.rivanne.load.traffic;

import static com.rivanne.load.traffic.RequestTable.ATTRIBUTES;
import static com.rivanne.load.traffic.RequestTable.INSTRUMENT_ID;
import static com.rivanne.load.traffic.RequestTable.KEY;
import static com.rivanne.load.traffic.RequestTable.NO_SLOT;
import static com.rivanne.load.traffic.RequestTable.PHASE_INDEX;
import static com.rivanne.load.traffic.RequestTable.PRICE_TICKS;
import static com.rivanne.load.traffic.RequestTable.SHARD;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReferenceData;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Generates the requests of one event loop's firms, without allocating. Owned by that loop.
 *
 * <p>A shard may have as many pending requests as there is space left for all shards together. So
 * one that does not answer takes half of the space, and only its own new orders are postponed.
 */
public final class RequestGenerator {
  // Bounds the memory of a run that is far too fast for the cluster. Beyond it, all requests wait.
  private static final int MAX_POSTPONED_PER_PENDING = 8;
  // A shard that recovers must not delay the requests of the others for long.
  private static final int MAX_RESUMED_PER_CALL = 1024;
  private static final int CANCEL_ATTRIBUTES =
      new OrderRequest().setAction(Action.CANCEL).getAttributes();

  private final ReferenceData referenceData;
  private final RequestTracker tracker;
  private final RequestTable table;
  private final SplittableRandom random;
  private final LongConsumer sink;
  private final PhaseSampler[] phases;
  private final RetryInjector retries;
  private final PostponedOrders postponedOrders;
  private final PostponedOrders.Sender orderSender = this::sendNewOrder;
  private final OrderRequest message = new OrderRequest();
  private int phaseIndex;
  private int endPhaseIndex;
  private int maxPendingCount;
  private int resumedShard;
  private @Nullable ArrivalSchedule schedule;

  /** {@code sink} gets the key of each request to send, for {@link RequestTracker#readRequest}. */
  public RequestGenerator(
      TrafficPlan plan,
      FirmSet firms,
      RequestTracker tracker,
      SplittableRandom random,
      LongConsumer sink) {
    this.referenceData = plan.getReferenceData();
    this.tracker = tracker;
    this.table = tracker.getTable();
    this.random = random;
    this.sink = sink;
    phases =
        plan.getPhases().stream()
            .map(each -> new PhaseSampler(each, firms, random))
            .toArray(PhaseSampler[]::new);
    retries = new RetryInjector(Arrays.asList(phases), tracker, random, this::sendAttempt);
    postponedOrders = new PostponedOrders(referenceData.getShardCount());
  }

  /**
   * Schedules the phases from {@code startIndex} up to, but not including, {@code endIndex}. At
   * most {@code maxPending} requests, apart from deliberate retries, await their results.
   */
  public void startPhases(int startIndex, int endIndex, long startNs, int maxPending) {
    endPhaseIndex = endIndex;
    maxPendingCount = maxPending;
    enterPhase(startIndex, startNs);
  }

  public void stopPhases() {
    schedule = null;
    postponedOrders.clear();
  }

  public boolean isRunning() {
    return schedule != null || postponedOrders.getOrderCount() > 0;
  }

  /**
   * Sends at most {@code maxCount} due requests and returns their number. The others keep their
   * scheduled times.
   */
  public int sendDueRequests(long nowNs, int maxCount) {
    int sentCount = 0;
    int freeCount = Math.min(tracker.prepareSpace(), maxPendingCount - tracker.getPendingCount());
    int dueLimit =
        postponedOrders.getOrderCount() / MAX_POSTPONED_PER_PENDING < maxPendingCount
            ? maxCount
            : 0;
    // One branch for both limits, since the first would otherwise be new to the JIT compiler in a
    // burst.
    for (int dueCount = 0; Math.min(dueLimit - dueCount, freeCount - sentCount) > 0; ) {
      ArrivalSchedule arrivals = schedule;
      if (arrivals == null || arrivals.getNextNs() - nowNs > 0) {
        break;
      }
      if (arrivals.hasArrival()) {
        sentCount += sendRequest(arrivals.getNextNs(), freeCount - sentCount) ? 1 : 0;
        arrivals.advanceArrival();
        dueCount++;
      } else {
        enterPhase(phaseIndex + 1, arrivals.getEndNs());
      }
    }
    int resumedLimit = Math.min(maxCount - sentCount, MAX_RESUMED_PER_CALL);
    return sentCount + sendPostponedOrders(resumedLimit, freeCount - sentCount);
  }

  private void enterPhase(int index, long startNs) {
    if (index == endPhaseIndex) {
      schedule = null;
      return;
    }
    phaseIndex = index;
    schedule = phases[index].startSchedule(startNs);
    retries.onPhaseStart(startNs);
  }

  /** Serves the shards in turn, and returns the number of orders sent. */
  private int sendPostponedOrders(int maxCount, int freeCount) {
    int shardCount = referenceData.getShardCount();
    int sentCount = 0;
    for (int visitCount = 0;
        postponedOrders.getOrderCount() > 0 && visitCount < shardCount && sentCount < maxCount;
        visitCount++) {
      resumedShard = (resumedShard + 1) % shardCount;
      while (sentCount < maxCount
          && postponedOrders.hasOrders(resumedShard)
          && tracker.getPendingCount(resumedShard) < freeCount - sentCount) {
        postponedOrders.sendFirstOrder(resumedShard, orderSender);
        sentCount++;
      }
    }
    return sentCount;
  }

  /** Returns false if the request is postponed. */
  private boolean sendRequest(long scheduledNs, int freeCount) {
    PhaseSampler phase = phases[phaseIndex];
    int template = phase.drawTemplate();
    if (RequestTemplate.needsTarget(template)) {
      int targetSlot = tracker.drawTarget(RequestTemplate.getTarget(template), random);
      // A cancel or replace without a target becomes a passive order.
      if (targetSlot != NO_SLOT) {
        sendCancelOrReplace(template, targetSlot, scheduledNs);
        return true;
      }
    }
    int instrumentId = phase.drawInstrument();
    int shard = referenceData.getShard(instrumentId);
    if (tracker.getPendingCount(shard) >= freeCount || postponedOrders.hasOrders(shard)) {
      postponedOrders.addOrder(shard, phaseIndex, template, instrumentId, scheduledNs);
      return false;
    }
    sendNewOrder(phaseIndex, template, instrumentId, scheduledNs);
    return true;
  }

  private void sendNewOrder(int orderPhaseIndex, int template, int instrumentId, long scheduledNs) {
    PhaseSampler phase = phases[orderPhaseIndex];
    long priceTicks =
        phase.drawPriceTicks(template, RequestTemplate.testSell(template), scheduledNs);
    int quantity = phase.drawQuantity(template);
    int shard = referenceData.getShard(instrumentId);
    long key = tracker.issueKey(phase.drawSender(template));
    long terms =
        packTerms(
            orderPhaseIndex,
            RequestTemplate.getAttributes(template),
            priceTicks * RequestTemplate.testPriced(template));
    int slot = tracker.addRequest(key, instrumentId, shard, quantity, terms, scheduledNs);
    tracker.trackOrder(slot, RequestTemplate.testImmediate(template));
    sendFirstAttempt(key, scheduledNs, phase);
  }

  private void sendCancelOrReplace(int template, int targetSlot, long scheduledNs) {
    PhaseSampler phase = phases[phaseIndex];
    int instrumentId = table.getInt(targetSlot, INSTRUMENT_ID);
    int shard = table.getInt(targetSlot, SHARD);
    int firm = RequestKeys.getFirm(table.getLong(targetSlot, KEY));
    long key = tracker.issueKey(phase.getSender(firm));
    boolean isReplace = RequestTemplate.isReplace(template);
    int quantity = 0;
    long terms = packTerms(phaseIndex, CANCEL_ATTRIBUTES, 0);
    if (isReplace) {
      message.setAttributes(table.getInt(targetSlot, ATTRIBUTES)).setAction(Action.REPLACE);
      long priceTicks = phase.drawPriceTicks(template, message.getSideCode(), scheduledNs);
      terms = packTerms(phaseIndex, message.getAttributes(), priceTicks);
      quantity = phase.drawQuantity(template);
    }
    int slot = tracker.addRequest(key, instrumentId, shard, quantity, terms, scheduledNs);
    tracker.trackTarget(slot, targetSlot);
    if (isReplace) {
      tracker.trackReplace(slot, targetSlot);
    }
    sendFirstAttempt(key, scheduledNs, phase);
  }

  private static long packTerms(int requestPhaseIndex, int attributes, long priceTicks) {
    return PHASE_INDEX.packValue(requestPhaseIndex)
        | ATTRIBUTES.packValue(attributes)
        | PRICE_TICKS.packValue(priceTicks);
  }

  private void sendFirstAttempt(long key, long scheduledNs, PhaseSampler phase) {
    sendAttempt(key);
    if (retries.isEnabled()) {
      retries.onRequestSent(key, scheduledNs, phase);
    }
  }

  private void sendAttempt(long key) {
    tracker.trackAttempt(table.getSlot(key));
    sink.accept(key);
  }
}
