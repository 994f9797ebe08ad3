package com.rivanne.load.traffic;

import static com.rivanne.load.traffic.RequestTable.ATTRIBUTES;
import static com.rivanne.load.traffic.RequestTable.FILLED_QUANTITY;
import static com.rivanne.load.traffic.RequestTable.GENERATION;
import static com.rivanne.load.traffic.RequestTable.HAS_RESULT;
import static com.rivanne.load.traffic.RequestTable.INSTRUMENT_ID;
import static com.rivanne.load.traffic.RequestTable.IS_IMMEDIATE;
import static com.rivanne.load.traffic.RequestTable.KEY;
import static com.rivanne.load.traffic.RequestTable.NO_SLOT;
import static com.rivanne.load.traffic.RequestTable.ORDER_ID;
import static com.rivanne.load.traffic.RequestTable.ORIGINAL_KEY;
import static com.rivanne.load.traffic.RequestTable.PENDING_ATTEMPT_COUNT;
import static com.rivanne.load.traffic.RequestTable.PHASE_INDEX;
import static com.rivanne.load.traffic.RequestTable.PRICE_TICKS;
import static com.rivanne.load.traffic.RequestTable.QUANTITY;
import static com.rivanne.load.traffic.RequestTable.REASON_CODE;
import static com.rivanne.load.traffic.RequestTable.SAMPLE_COUNT;
import static com.rivanne.load.traffic.RequestTable.SCHEDULED_NS;
import static com.rivanne.load.traffic.RequestTable.SHARD;
import static com.rivanne.load.traffic.RequestTable.SUCCESSOR_KEY;
import static com.rivanne.load.traffic.RequestTable.WAS_REFUSED;
import static com.rivanne.load.traffic.RequestTable.WAS_UNKNOWN;

import com.rivanne.load.verification.Violations;
import com.rivanne.load.workload.FirmOptions;
import com.rivanne.load.workload.Flow.CancelTarget;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ResultStatus;
import com.rivanne.protocol.SelfTradePrevention;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.agrona.BitUtil;

/**
 * Follows the requests of one event loop's firms. Checks that each has exactly one final result,
 * which every retry repeats, and that each fill fits its order. Memory is proportional to the
 * resting orders and the requests in flight. Owned by that loop.
 *
 * <p>A request's key is also its correlation ID. Its record can be read until it has its results,
 * and then until the next request is generated.
 */
public final class RequestTracker {
  private static final int SCANNED_SLOT_COUNT = 256;
  private static final int MIN_CAPACITY = 1 << 14;
  private static final int MAX_INITIAL_CAPACITY = 1 << 23;
  private static final double MAX_REPORT_DELAY_S = 10;
  // Of the requests during that delay, if a third of the sessions have it.
  private static final double RETAINED_SHARE = 0.45;
  // Rounding up to a power of two can double the tables' share of the heap.
  private static final int HEAP_DIVISOR = 8;

  // The generator never reuses an ID or names an unsent one, and the client keeps the send order.
  private static final Set<Reason> IMPOSSIBLE_REASONS =
      EnumSet.of(
          Reason.DUPLICATE_CLIENT_ORDER_ID, Reason.CANCELLED_BEFORE_ARRIVAL, Reason.UNKNOWN_ORDER);

  private final ReferenceData referenceData;
  private final FirmOptions firmOptions;
  private final Violations violations;
  private final RequestKeys keys;
  private final IssueDays issueDays = new IssueDays();
  private final RequestTable table;
  private final OpenOrders openOrders;
  private final RestingOrders restingOrders;
  private final RequestSample filledOrders;
  private final long[] tickSizes;
  private final OrderRequest request = new OrderRequest();
  private final int[] pendingCountByShard;
  // The counters of free slots, found ahead in blocks.
  private final long[] freeCounters = new long[SCANNED_SLOT_COUNT];
  private int freeCounterIndex;
  private int freeCounterCount;
  private long scannedCounter;
  // The part of the table's capacity that bounds the backlog. The rest is for late reports.
  private int usedCapacity;
  private int sampleCapacity;
  private int pendingCount;
  // Of the pending attempts, those that are the first of their request.
  private int backlogCount;
  private int peakTrackedCount;

  public RequestTracker(TrafficPlan plan, FirmSet firms, Violations violations) {
    this.referenceData = plan.getReferenceData();
    this.violations = violations;
    firmOptions = plan.getFirmOptions();
    tickSizes = referenceData.getInstruments().stream().mapToLong(Instrument::tickSize).toArray();
    keys = new RequestKeys(plan.getHighestFirm());
    table = new RequestTable(estimateTableCapacity(plan, firms, Runtime.getRuntime().maxMemory()));
    usedCapacity = estimateUsedCapacity(plan, firms);
    openOrders = new OpenOrders(table, referenceData.getShardCount());
    pendingCountByShard = new int[referenceData.getShardCount()];
    restingOrders = new RestingOrders(table);
    filledOrders = createSample(targetsFilledOrders(plan) ? RestingOrders.RECENT_ORDER_COUNT : 0);
  }

  /** Bases the run's IDs on its first epoch, which keeps them apart from those of earlier runs. */
  public void setFirstEpoch(long epoch) {
    keys.setFirstEpoch(epoch);
  }

  /** Notes the venue's open day, which the requests from now on name. */
  public void recordTradingDay(int day) {
    issueDays.advanceDay(day, keys.getLastCounter() + 1);
  }

  /** Returns the day through which the results since the previous call imply an archive, or 0. */
  public int takeAssumedArchivedDay() {
    return issueDays.takeAssumedArchivedDay();
  }

  /** Returns {@code day} to {@link #takeAssumedArchivedDay}, because it could not be checked. */
  public void assumeArchivedDay(int day) {
    issueDays.assumeArchivedDay(day);
  }

  /** Returns the number of requests and deliberate retries that have no final result yet. */
  public int getPendingCount() {
    return pendingCount;
  }

  public int getRestingCount() {
    return restingOrders.getOrderCount();
  }

  /** Returns an upper bound on the number of records that were in use at once. */
  public int getPeakTrackedCount() {
    return peakTrackedCount;
  }

  public static int getFirm(long key) {
    return RequestKeys.getFirm(key);
  }

  /** Returns the request in a holder that the next call overwrites. */
  public OrderRequest readRequest(long key) {
    int slot = table.getSlot(key);
    int instrumentId = table.getInt(slot, INSTRUMENT_ID);
    keys.formatId(key, request.getClientOrderId());
    long originalKey = table.getLong(slot, ORIGINAL_KEY);
    if (originalKey == RequestKeys.NONE) {
      request.getOriginalClientOrderId().clear();
    } else {
      keys.formatId(originalKey, request.getOriginalClientOrderId());
    }
    request
        .setFirm(getFirm(key))
        .setInstrumentId(instrumentId)
        .setAttributes(table.getInt(slot, ATTRIBUTES))
        .setPrice(table.getLong(slot, PRICE_TICKS) * tickSizes[instrumentId])
        .setQuantity(table.getLong(slot, QUANTITY))
        .setTradingDay(issueDays.getDay(key), DaySource.CALLER);
    if (firmOptions.preventsSelfTrades(request.getFirm()) && request.hasTerms()) {
      request.setSelfTradePrevention(SelfTradePrevention.CANCEL_RESTING);
    }
    return request;
  }

  public long getScheduledNs(long key) {
    return table.getLong(table.getSlot(key), SCHEDULED_NS);
  }

  public int getPhaseIndex(long key) {
    return table.getInt(table.getSlot(key), PHASE_INDEX);
  }

  public int getShard(long key) {
    return table.getInt(table.getSlot(key), SHARD);
  }

  public int getInstrumentId(long key) {
    return table.getInt(table.getSlot(key), INSTRUMENT_ID);
  }

  /** Returns whether {@code reason} states that an attempt did nothing, and may be repeated. */
  public static boolean isRefusal(Reason reason) {
    return !reason.endsRetries() && reason.getStatus() != ResultStatus.UNKNOWN;
  }

  /** Notes a refused or an unknown attempt, and returns whether it is the request's first such. */
  public boolean markFailedAttempt(long key, boolean isUnknown) {
    RequestTable.Field flag = isUnknown ? WAS_UNKNOWN : WAS_REFUSED;
    boolean isFirst = !table.isSet(table.getSlot(key), flag);
    table.setValue(table.getSlot(key), flag, 1);
    return isFirst;
  }

  /** Loads the requests of the first {@code keyCount} of {@code keys} into the CPU cache. */
  public void prefetchRequests(long[] keys, int keyCount) {
    table.prefetchRecords(keys, keyCount, PRICE_TICKS);
  }

  /** Like {@link #prefetchRequests}, for all that {@link #recordFill} needs. */
  public void prefetchOrders(long[] keys, int keyCount) {
    table.prefetchRecords(keys, keyCount, GENERATION);
    restingOrders.prefetchOrders(keys, keyCount);
  }

  /** Like {@link #prefetchRequests}, for the orders that cancels and replaces name. */
  public void prefetchTargets(long[] keys, int keyCount) {
    table.prefetchOriginals(keys, keyCount);
  }

  /** Returns the key that {@link #recordFill} takes for {@code fill}. */
  public long findOrderKey(ExecutionReport fill) {
    return keys.parseId(fill.getFirm(), fill.getClientOrderId());
  }

  /** Checks the result of a submission, and returns whether it is the request's first result. */
  public boolean recordResult(long key, Reason reason, long orderId) {
    int slot = table.getSlot(key);
    if (table.getLong(slot, KEY) != key || !table.isSet(slot, PENDING_ATTEMPT_COUNT)) {
      violations.addViolation(describeRequest(key) + " has more results than submissions");
      return false;
    }
    boolean isFirst = !table.isSet(slot, HAS_RESULT);
    if (isFirst) {
      backlogCount--;
      table.addValue(slot, HAS_RESULT, 1);
      table.addValue(slot, REASON_CODE, reason.getCode());
      recordOrderId(slot, orderId);
      applyOutcome(slot, reason, orderId);
    } else if ((table.getInt(slot, REASON_CODE) != reason.getCode()
            || table.getLong(slot, ORDER_ID) != orderId)
        && !(reason == Reason.TRADING_DAY_ARCHIVED && issueDays.tryAssumeArchived(key))) {
      reportViolation(slot, "got another result on a retry: " + reason + ", order " + orderId);
    }
    table.addValue(slot, PENDING_ATTEMPT_COUNT, -1);
    pendingCount--;
    pendingCountByShard[table.getInt(slot, SHARD)]--;
    return isFirst;
  }

  /** Checks one side of a fill, and returns whether its order is an open one of this run. */
  public boolean recordFill(
      long key, long orderId, int instrumentId, long quantity, long remainingQuantity) {
    if (key == RequestKeys.NONE) {
      return false;
    }
    if (!openOrders.isOpen(key)) {
      violations.addViolation(
          describeRequest(key) + " was filled after it had ended, as order " + orderId);
      return false;
    }
    int slot = table.getSlot(key);
    recordOrderId(slot, orderId);
    long filledQuantity = table.getLong(slot, FILLED_QUANTITY) + quantity;
    long expectedQuantity = table.getLong(slot, QUANTITY) - filledQuantity;
    table.setValue(slot, FILLED_QUANTITY, filledQuantity);
    if (table.isSet(slot, SUCCESSOR_KEY)) {
      addToSuccessors(slot, quantity);
    }
    if (expectedQuantity < 0
        || expectedQuantity != remainingQuantity
        || table.getInt(slot, INSTRUMENT_ID) != instrumentId) {
      reportWrongFill(slot, expectedQuantity, instrumentId, remainingQuantity);
    }
    int isFilled = Flags.testGreater(1, expectedQuantity);
    if (filledOrders.isEnabled() && isFilled != 0) {
      filledOrders.addAsMostRecent(key);
    }
    openOrders.removeOrder(slot, isFilled);
    restingOrders.removeOrder(slot, isFilled);
    return true;
  }

  /** Forgets the ended orders of one shard; successive calls cover all shards in turn. */
  public void expireEndedOrders(ReportPositions positions) {
    openOrders.expireEndedOrders(positions, keys.getLastCounter());
  }

  /** Returns whether the report streams have reached every order that was accepted so far. */
  public boolean haveReportsCaughtUp(ReportPositions positions) {
    return openOrders.haveReportsCaughtUp(positions);
  }

  RequestTable getTable() {
    return table;
  }

  RequestSample createSample(int capacity) {
    sampleCapacity += capacity;
    prepareSpace();
    return new RequestSample(table, capacity);
  }

  int getPendingCount(int shard) {
    return pendingCountByShard[shard];
  }

  /**
   * Returns how many requests may be added, which keeps a quarter of the table free. Growing the
   * table stalls all shards, so a backlog of new requests never causes it. Invalidates slots, but
   * not keys.
   */
  int prepareSpace() {
    int trackedCount = openOrders.getOrderCount() + pendingCount + sampleCapacity;
    peakTrackedCount = Math.max(peakTrackedCount, trackedCount);
    // A pending order is also an open one.
    while (trackedCount - 2 * backlogCount > usedCapacity / 2) {
      usedCapacity *= 2;
    }
    while (usedCapacity > table.getCapacity()) {
      table.doubleCapacity();
      restingOrders.onCapacityDoubled();
    }
    return (usedCapacity / 4 * 3 - trackedCount) / 2;
  }

  /** Returns the slot of an order to cancel or replace, or {@code NO_SLOT} if there is none. */
  int drawTarget(CancelTarget target, SplittableRandom random) {
    return switch (target) {
      case RECENT -> restingOrders.drawRecentOrder(random);
      case ANY -> restingOrders.drawAnyOrder(random);
      case FILLED -> {
        long key = filledOrders.drawKey(random);
        yield key == RequestKeys.NONE ? NO_SLOT : table.getSlot(key);
      }
    };
  }

  /** Returns the key for a new request of {@code sender}: the next one whose slot is free. */
  long issueKey(int sender) {
    while (freeCounterIndex == freeCounterCount) {
      scanSlots();
    }
    backlogCount++;
    return keys.issueKey(sender, freeCounters[freeCounterIndex++]);
  }

  /**
   * Creates the record of a request, and returns its slot. {@code terms} is the word of {@link
   * RequestTable#PRICE_TICKS}.
   */
  int addRequest(
      long key, int instrumentId, int shard, int quantity, long terms, long scheduledNs) {
    long state = INSTRUMENT_ID.packValue(instrumentId) | SHARD.packValue(shard);
    return table.createRecord(key, quantity, state, terms, scheduledNs);
  }

  /** Makes the cancel or replace in {@code slot} name the order in {@code targetSlot}. */
  void trackTarget(int slot, int targetSlot) {
    restingOrders.removeOrder(targetSlot, 1);
    table.setValue(slot, ORIGINAL_KEY, table.getLong(targetSlot, KEY));
  }

  /** Expects fills for the replace in {@code slot}. */
  void trackReplace(int slot, int targetSlot) {
    table.setValue(targetSlot, SUCCESSOR_KEY, table.getLong(slot, KEY));
    table.setValue(slot, FILLED_QUANTITY, table.getLong(targetSlot, FILLED_QUANTITY));
    trackOrder(slot, table.getInt(targetSlot, IS_IMMEDIATE));
  }

  /**
   * Expects fills for the new record in {@code slot}. {@code immediateFlag} is one of {@link
   * Flags}.
   */
  void trackOrder(int slot, int immediateFlag) {
    table.addValue(slot, GENERATION, openOrders.addOrder() | IS_IMMEDIATE.packValue(immediateFlag));
    restingOrders.addOrder(slot, 1 - immediateFlag);
  }

  /** Expects one more result for the request in {@code slot}. */
  void trackAttempt(int slot) {
    table.addValue(slot, PENDING_ATTEMPT_COUNT, 1);
    pendingCount++;
    pendingCountByShard[table.getInt(slot, SHARD)]++;
  }

  /** A free slot stays free. */
  private void scanSlots() {
    table.prefetchRange(scannedCounter + 1, SCANNED_SLOT_COUNT);
    int count = 0;
    for (int distance = 1; distance <= SCANNED_SLOT_COUNT; distance++) {
      int slot = table.getSlot(scannedCounter + distance);
      long useCount =
          table.getLong(slot, PENDING_ATTEMPT_COUNT) + table.getLong(slot, SAMPLE_COUNT);
      freeCounters[count] = scannedCounter + distance;
      count += 1 - (openOrders.testOpen(slot) | Flags.testNonZero(useCount));
    }
    scannedCounter += SCANNED_SLOT_COUNT;
    freeCounterIndex = 0;
    freeCounterCount = count;
  }

  private void addToSuccessors(int slot, long quantity) {
    for (int version = openOrders.findOrder(table.getLong(slot, SUCCESSOR_KEY));
        version != NO_SLOT;
        version = openOrders.findOrder(table.getLong(version, SUCCESSOR_KEY))) {
      table.setValue(version, FILLED_QUANTITY, table.getLong(version, FILLED_QUANTITY) + quantity);
    }
  }

  private void applyOutcome(int slot, Reason reason, long orderId) {
    long originalKey = table.getLong(slot, ORIGINAL_KEY);
    if (reason != Reason.NONE) {
      applyRejection(slot, openOrders.findOrder(originalKey), reason);
    } else if (originalKey == RequestKeys.NONE) {
      openOrders.onOrderAccepted(slot, orderId);
      openOrders.endOrder(slot, table.getInt(slot, IS_IMMEDIATE));
    } else if (openOrders.findOrder(originalKey) == NO_SLOT) {
      reportViolation(slot, "was accepted, although the order that it names had ended");
    } else {
      openOrders.endOrder(table.getSlot(originalKey), 1);
    }
  }

  private void applyRejection(int slot, int targetSlot, Reason reason) {
    boolean isTargetArchived =
        reason == Reason.UNKNOWN_ORDER
            && issueDays.tryAssumeArchived(table.getLong(slot, ORIGINAL_KEY));
    // A cancel or replace can name an order that has been dropped meanwhile.
    boolean followsDrop =
        firmOptions.dropRefusedRequests()
            && (isRefusal(reason) || (reason == Reason.UNKNOWN_ORDER && targetSlot == NO_SLOT));
    if (!followsDrop
        && (!reason.getStatus().isFinal()
            || (IMPOSSIBLE_REASONS.contains(reason) && !isTargetArchived))) {
      reportViolation(slot, "got the unexpected result " + reason);
    }
    openOrders.removeOrder(slot, openOrders.testOpen(slot));
    restingOrders.removeOrder(slot, 1);
    if (targetSlot == NO_SLOT) {
      return;
    }
    if (reason == Reason.ORDER_NOT_LIVE || isTargetArchived) {
      openOrders.endOrder(targetSlot, 1);
    } else {
      restingOrders.addOrder(targetSlot, 1);
    }
  }

  /** A fill or the result, whichever comes first, fixes the order ID. */
  private void recordOrderId(int slot, long orderId) {
    long knownOrderId = table.getLong(slot, ORDER_ID);
    if ((Flags.testNonZero(knownOrderId) & Flags.testNonZero(knownOrderId ^ orderId)) != 0) {
      reportViolation(slot, "has two order IDs, " + knownOrderId + " and " + orderId);
    }
    table.setValue(slot, ORDER_ID, orderId);
  }

  private void reportWrongFill(
      int slot, long expectedQuantity, int instrumentId, long remainingQuantity) {
    reportViolation(
        slot,
        expectedQuantity < 0
            ? "is overfilled by " + -expectedQuantity
            : "has %d remaining, but a fill of instrument %d leaves %d"
                .formatted(expectedQuantity, instrumentId, remainingQuantity));
  }

  private void reportViolation(int slot, String problem) {
    String symbol = referenceData.getSymbol(table.getInt(slot, INSTRUMENT_ID));
    violations.addViolation(
        describeRequest(table.getLong(slot, KEY)) + " for " + symbol + " " + problem);
  }

  private String describeRequest(long key) {
    ClientOrderId id = new ClientOrderId();
    keys.formatId(key, id);
    return "request " + id + " of firm " + RequestKeys.getFirm(key);
  }

  private static boolean targetsFilledOrders(TrafficPlan plan) {
    return plan.getPhases().stream()
        .map(phase -> phase.getPhase().flow().cancelTargets())
        .anyMatch(weights -> weights.getOrDefault(CancelTarget.FILLED, 0.0) > 0);
  }

  /**
   * Also allows for the ended orders that late reports keep open, within a share of {@code
   * maxHeapBytes}. Growing the table would delay scheduled requests, and growing the heap for it
   * would stop every event loop for seconds.
   */
  static int estimateTableCapacity(TrafficPlan plan, FirmSet firms, long maxHeapBytes) {
    long maxVenueCapacity = maxHeapBytes / HEAP_DIVISOR / RequestTable.RECORD_BYTES;
    return Math.max(
        estimateUsedCapacity(plan, firms),
        estimateCapacity(plan, firms, MAX_REPORT_DELAY_S * RETAINED_SHARE, maxVenueCapacity));
  }

  private static int estimateUsedCapacity(TrafficPlan plan, FirmSet firms) {
    // A gateway starts to refuse only once a queue has grown for a second.
    double pendingS = plan.getFirmOptions().dropRefusedRequests() ? 2.4 : 0.6;
    return estimateCapacity(plan, firms, pendingS, Long.MAX_VALUE);
  }

  /** Allows twice for the filled books and for {@code burstS} of the burst's requests. */
  private static int estimateCapacity(
      TrafficPlan plan, FirmSet firms, double burstS, long maxVenueCapacity) {
    PhasePlan filling = plan.getPhases().getFirst();
    PhasePlan burst = plan.getPhases().get(plan.getBurstIndex());
    double venueCount =
        filling.getRate() * filling.getPhase().durationS() + burstS * burst.getRate();
    // A storm's requests count once as samples and once as pending.
    venueCount += 2.0 * burst.getPhase().flow().retries().stormSize();
    double venueCapacity = Math.min(2 * venueCount, (double) maxVenueCapacity);
    long count = (long) (venueCapacity * burst.sumRequestShares(firms));
    return BitUtil.findNextPositivePowerOfTwo(
        Math.clamp(count, MIN_CAPACITY, MAX_INITIAL_CAPACITY));
  }
}
