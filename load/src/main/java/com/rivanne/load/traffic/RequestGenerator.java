package com.rivanne.load.traffic;

import com.rivanne.load.workload.Flow.AggressiveType;
import com.rivanne.load.workload.Flow.RequestKind;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.TimeInForce;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Generates the requests of one event loop's firms, without allocating. Owned by that loop. */
public final class RequestGenerator {
  private final RequestTracker tracker;
  private final SplittableRandom random;
  private final ObjLongConsumer<OrderRequest> sink;
  private final List<PhaseSampler> phases;
  private final long[] tickSizes;
  private final RetryInjector retries;
  private final OrderRequest message = new OrderRequest();
  private PhaseSampler phase;
  private int phaseIndex;
  private int endPhaseIndex;
  private long runStartNs;
  private @Nullable ArrivalSchedule schedule;

  /** {@code sink} gets each request, in a reused holder, and its correlation ID. */
  public RequestGenerator(
      TrafficPlan plan,
      FirmSet firms,
      RequestTracker tracker,
      SplittableRandom random,
      ObjLongConsumer<OrderRequest> sink) {
    this.tracker = tracker;
    this.random = random;
    this.sink = sink;
    phases = plan.getPhases().stream().map(each -> new PhaseSampler(each, firms, random)).toList();
    phase = phases.getFirst();
    tickSizes =
        plan.getReferenceData().getInstruments().stream().mapToLong(Instrument::tickSize).toArray();
    retries = new RetryInjector(phases, tracker, random, this::sendAttempt);
  }

  /** Schedules the phases from {@code startIndex} up to, but not including, {@code endIndex}. */
  public void startPhases(int startIndex, int endIndex, long startNs) {
    if (startIndex == 0) {
      runStartNs = startNs;
    }
    endPhaseIndex = endIndex;
    enterPhase(startIndex, startNs);
  }

  public void stopPhases() {
    schedule = null;
  }

  public boolean isRunning() {
    return schedule != null;
  }

  /**
   * Sends at most {@code maxCount} due requests and returns their number. The others keep their
   * scheduled times.
   */
  public int sendDueRequests(long nowNs, int maxCount) {
    int sentCount = 0;
    while (sentCount < maxCount) {
      ArrivalSchedule arrivals = schedule;
      if (arrivals == null || arrivals.getNextNs() - nowNs > 0) {
        break;
      }
      if (arrivals.hasArrival()) {
        sendRequest(arrivals.getNextNs(), arrivals.getNextNs() - arrivals.getStartNs());
        arrivals.advanceArrival();
        sentCount++;
      } else {
        enterPhase(phaseIndex + 1, arrivals.getEndNs());
      }
    }
    return sentCount;
  }

  private void enterPhase(int index, long startNs) {
    if (index == endPhaseIndex) {
      stopPhases();
      return;
    }
    phaseIndex = index;
    phase = phases.get(index);
    schedule = phase.createSchedule(startNs);
    retries.onPhaseStart(startNs);
  }

  private void sendRequest(long scheduledNs, long phaseElapsedNs) {
    RequestKind kind = phase.drawKind();
    TrackedRequest target =
        kind == RequestKind.CANCEL || kind == RequestKind.REPLACE
            ? tracker.drawTarget(phase.drawCancelTarget(), random)
            : null;
    if (target == null) {
      // A cancel or replace without a target becomes a passive order.
      prepareNewOrder(kind, phaseElapsedNs);
    } else {
      prepareCancelOrReplace(kind, target, phaseElapsedNs);
    }
    int firm = message.getFirm();
    long key = tracker.getKeys().issueKey(firm, phase.getIdScheme(firm), scheduledNs - runStartNs);
    TrackedRequest request = tracker.trackRequest(key, message, target);
    request.scheduledNs = scheduledNs;
    request.phaseIndex = (byte) phaseIndex;
    sendAttempt(request);
    retries.onRequestSent(request, phase);
  }

  private void prepareNewOrder(RequestKind kind, long phaseElapsedNs) {
    AggressiveType type = kind.takesLiquidity() ? phase.drawAggressiveType() : AggressiveType.DAY;
    message
        .setAction(Action.NEW)
        .setFirm(phase.drawFirm(kind))
        .setInstrumentId(phase.drawInstrument())
        .setSide(phase.drawSide())
        .setOrderType(OrderType.LIMIT)
        .setTimeInForce(getTimeInForce(type));
    drawPriceAndQuantity(kind, phaseElapsedNs);
    if (type == AggressiveType.MARKET) {
      message.setOrderType(OrderType.MARKET).setPrice(Prices.NONE);
    }
  }

  private void prepareCancelOrReplace(
      RequestKind kind, TrackedRequest target, long phaseElapsedNs) {
    message
        .setAttributes(target.attributes)
        .setFirm(RequestKeys.getFirm(target.key))
        .setInstrumentId(target.instrumentId);
    if (kind == RequestKind.CANCEL) {
      message.setAction(Action.CANCEL).clearIgnoredFields();
    } else {
      message.setAction(Action.REPLACE);
      drawPriceAndQuantity(kind, phaseElapsedNs);
    }
  }

  private void drawPriceAndQuantity(RequestKind kind, long phaseElapsedNs) {
    long priceTicks = phase.drawPriceTicks(kind, message.getSide(), phaseElapsedNs);
    message
        .setPrice(priceTicks * tickSizes[message.getInstrumentId()])
        .setQuantity(phase.drawQuantity(kind));
  }

  private void sendAttempt(TrackedRequest request) {
    tracker.beginAttempt(request, message);
    sink.accept(message, request.poolIndex);
  }

  private static TimeInForce getTimeInForce(AggressiveType type) {
    return switch (type) {
      case DAY -> TimeInForce.DAY;
      case IOC, MARKET -> TimeInForce.IOC;
      case FOK -> TimeInForce.FOK;
    };
  }
}
