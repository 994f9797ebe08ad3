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
 * Cancels and replaces that then find no order wait too. As new orders they would change the mix,
 * and fill the books.
 */
public final class RequestGenerator {
  // Bounds the memory of a run that is far too fast for the cluster. Beyond it, all requests wait.
  private static final int MAX_POSTPONED_PER_PENDING = 8;
  // A shard that recovers must not delay the requests of the others for long. This many are resumed
  // beyond those that the same call has postponed, so a backlog shrinks however rare the calls are.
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
  private final PostponedOrders.Sender targetSender = this::sendPostponedCancelOrReplace;
  // The queue of postponedOrders, after those of the shards, whose requests wait for a target.
  private final int targetQueue;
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
    targetQueue = referenceData.getShardCount();
    postponedOrders = new PostponedOrders(targetQueue + 1);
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
    int earlierPostponedCount = postponedOrders.getOrderCount();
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
    int postponedCount = postponedOrders.getOrderCount() - earlierPostponedCount;
    int resumedLimit = Math.min(maxCount - sentCount, postponedCount + MAX_RESUMED_PER_CALL);
    sentCount += sendPostponedOrders(resumedLimit, freeCount - sentCount);
    return sentCount + sendPostponedCancels(Math.min(maxCount, freeCount) - sentCount);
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

  /** Sends the cancels and replaces that need no longer wait, and returns their number. */
  private int sendPostponedCancels(int maxCount) {
    int sentCount = 0;
    while (sentCount < maxCount
        && postponedOrders.hasOrders(targetQueue)
        && (tracker.getRestingCount() > 0 || !hasPostponedNewOrders())) {
      postponedOrders.sendFirstOrder(targetQueue, targetSender);
      sentCount++;
    }
    return sentCount;
  }

  private boolean hasPostponedNewOrders() {
    return postponedOrders.getOrderCount() > postponedOrders.getOrderCount(targetQueue);
  }

  private void sendPostponedCancelOrReplace(
      int requestPhaseIndex, int template, int instrumentId, long scheduledNs) {
    int targetSlot = tracker.drawTarget(RequestTemplate.getTarget(template), random);
    if (targetSlot == NO_SLOT) {
      sendNewOrder(requestPhaseIndex, template, instrumentId, scheduledNs);
    } else {
      sendCancelOrReplace(requestPhaseIndex, template, targetSlot, scheduledNs);
    }
  }

  /** Returns false if the request is postponed. */
  private boolean sendRequest(long scheduledNs, int freeCount) {
    PhaseSampler phase = phases[phaseIndex];
    int template = phase.drawTemplate();
    if (RequestTemplate.needsTarget(template)) {
      int targetSlot = tracker.drawTarget(RequestTemplate.getTarget(template), random);
      if (targetSlot != NO_SLOT) {
        sendCancelOrReplace(phaseIndex, template, targetSlot, scheduledNs);
        return true;
      }
      if (tracker.getRestingCount() == 0 && hasPostponedNewOrders()) {
        postponedOrders.addOrder(
            targetQueue, phaseIndex, template, phase.drawInstrument(), scheduledNs);
        return false;
      }
      // Otherwise a cancel or replace without a target becomes a passive order.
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

  private void sendCancelOrReplace(
      int requestPhaseIndex, int template, int targetSlot, long scheduledNs) {
    PhaseSampler phase = phases[requestPhaseIndex];
    int instrumentId = table.getInt(targetSlot, INSTRUMENT_ID);
    int shard = table.getInt(targetSlot, SHARD);
    int firm = RequestKeys.getFirm(table.getLong(targetSlot, KEY));
    long key = tracker.issueKey(phase.getSender(firm));
    boolean isReplace = RequestTemplate.isReplace(template);
    int quantity = 0;
    long terms = packTerms(requestPhaseIndex, CANCEL_ATTRIBUTES, 0);
    if (isReplace) {
      message.setAttributes(table.getInt(targetSlot, ATTRIBUTES)).setAction(Action.REPLACE);
      long priceTicks = phase.drawPriceTicks(template, message.getSideCode(), scheduledNs);
      terms = packTerms(requestPhaseIndex, message.getAttributes(), priceTicks);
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
