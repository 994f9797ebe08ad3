package com.rivanne.history;

import com.rivanne.history.Verdict.OriginalUse;
import com.rivanne.history.Verdict.OwnUse;
import com.rivanne.history.index.KeyHasher;
import com.rivanne.history.index.MemoryKeyHasher;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;

/**
 * Decides exactly whether a shard's applied state has seen a client order ID, without blocking its
 * event loop, which owns it. It tries the firm's highest ID, the index's filters and the caches,
 * and only then searches blocks. Each trading day can use an ID once; a {@link DayScope} selects
 * the use.
 */
final class DuplicateDetector {
  // A replica that has recorded this many blocks without admitting a request no longer leads.
  private static final int MAX_FOLLOWED_BLOCK_COUNT = 256;
  private static final int MIN_ENDED_ID_WORD_COUNT = 16;
  private static final int LATE_CANCELS_PER_SAMPLE = 32;
  private static final long NO_BLOCK = -1;

  private final int shard;
  private final int maxPrefetchCount;
  private final EventLog log;
  private final HistoryKeys keys;
  private final IdSearches searches;
  private final InstrumentIdBounds instrumentIdBounds;
  private final RecentResults recentResults;
  private final EndedIdCache endedIds;
  private final UnusedIdFilter unusedIds;
  private final RisingIdFilter risingIdFilter;
  private final CancelledBlocks cancelledBlocks = new CancelledBlocks();

  private final OrderRequest undatedRequest = new OrderRequest();
  private FirstUse foundUse = new FirstUse();
  // The block in which a search has found foundUse, or NO_BLOCK if a cache had it.
  private long searchedBlock = NO_BLOCK;
  private DayEnds dayEnds = DayEnds.NONE;
  private int followedBlockCount;
  private int lateCancelCount;
  // Until this time of the log, a follower keeps ended IDs too.
  private long standbyEndTimeUs;
  private boolean sendDayCheckEnabled;

  /** Who needs a lookup, which decides how a search runs. */
  enum Caller {
    /** A leader, for a request behind one that waits. */
    PREFETCH,
    /** A leader, for the next request of a gateway. */
    ADMISSION,
    /** The state machine, which would have to wait for a worker. */
    APPLY
  }

  DuplicateDetector(
      int shard, HistoryConfig config, EventLog log, HistoryKeys keys, IdSearches searches) {

    this.shard = shard;
    this.maxPrefetchCount = config.maxPrefetchCount();
    this.log = log;
    this.keys = keys;
    this.searches = searches;
    this.instrumentIdBounds = new InstrumentIdBounds(keys);
    this.recentResults = new RecentResults(config.getCachedSequenceCount());
    this.unusedIds =
        new UnusedIdFilter(
            this::getHasher,
            keys::captureHighestIds,
            searches.getCache().getUnusedIdBudget(),
            8 * config.getCachedSequenceCount());
    this.risingIdFilter = searches.getRisingIdFilter();
    this.endedIds =
        new EndedIdCache(
            getHasher(),
            searches.getCache().getEndedIdBudget(),
            Math.max(MIN_ENDED_ID_WORD_COUNT, 4 << config.layout().sequencesPerBlockLog2()));
  }

  /** Returns the hasher of searches and of the requests in flight. */
  MemoryKeyHasher getHasher() {
    return keys.getHasher().getMemoryHasher();
  }

  /** Switches to the cache of the event loop to which the shard has moved. */
  void setRetryCache(RetryCache cache) {
    searches.setCache(cache);
    endedIds.setBudget(cache.getEndedIdBudget());
    unusedIds.setBudget(cache.getUnusedIdBudget());
    risingIdFilter.setBudget(cache.getUnusedIdBudget());
  }

  /** Notes that this replica admits requests, and so needs the IDs of the orders that end. */
  void onAdmission() {
    followedBlockCount = 0;
    endedIds.enable(getHasher());
  }

  /** Sets the log's time, by which ended IDs expire. */
  void setTime(long timeUs) {
    endedIds.setTime(timeUs);
    unusedIds.setTime(timeUs);
    risingIdFilter.setTime(timeUs);
  }

  void trimCaches() {
    endedIds.trimGenerations();
    unusedIds.trimGenerations();
    risingIdFilter.trimFilters();
  }

  void disableCaches() {
    endedIds.disable();
    unusedIds.disable();
    risingIdFilter.disable();
  }

  InstrumentIdBounds getInstrumentIdBounds() {
    return instrumentIdBounds;
  }

  HistoryKeys getKeys() {
    return keys;
  }

  RecentResults getRecentResults() {
    return recentResults;
  }

  DayEnds getDayEnds() {
    return dayEnds;
  }

  void setDayEnds(DayEnds value) {
    dayEnds = value;
    searches.setDayEnds(value);
    risingIdFilter.setDayEnds(value);
    recentResults.clear();
    disableCaches();
  }

  /** Starts to compare the send days of a cancel or replace and its original. Cluster version 4. */
  void enableSendDayCheck() {
    sendDayCheckEnabled = true;
  }

  /**
   * See {@link HistoryKeys#onBlockStart}. While firms cancel refused orders, followers keep the
   * leader's caches too, and while they cancel a hot shard's ended orders, its ended IDs. A new
   * leader would otherwise search for most cancels of the backlog.
   */
  void onBlockStart(boolean startsDay, long timeUs) {
    keys.onBlockStart(startsDay);
    setTime(timeUs);
    if (unusedIds.isEnabled() || timeUs < standbyEndTimeUs) {
      endedIds.enable(getHasher());
    } else if (endedIds.isEnabled() && ++followedBlockCount > MAX_FOLLOWED_BLOCK_COUNT) {
      endedIds.disable();
    }
  }

  /** Reads what recording the next requests will overwrite, and returns an arbitrary value. */
  long preloadBuffers(int requestCount) {
    return keys.preloadBuffer(requestCount)
        + recentResults.preloadSlots(requestCount)
        + endedIds.preloadEnd(requestCount);
  }

  /** Notes that an event in the open block uses the request's own ID. */
  void addOwnId(OrderRequest request) {
    ClientOrderId id = request.getClientOrderId();
    instrumentIdBounds.addId(request, id);
    keys.addOwnId(request.getFirm(), request.getInstrumentId(), id);
    unusedIds.addId(request, id);
    risingIdFilter.addOwnId(request);
    releaseSearches(request, id);
    // A client that does not wait for the rejection of a replace will name its ID next.
    if (endedIds.isEnabled() && request.getAction() == Action.REPLACE) {
      endedIds.addId(request.getFirm(), request.getInstrumentId(), id);
    }
  }

  /** Notes that an event in the open block uses up the ID that the request names. */
  void addUsedUpId(OrderRequest request) {
    ClientOrderId id = request.getOriginalClientOrderId();
    instrumentIdBounds.addId(request, id);
    keys.addUsedUpId(request.getFirm(), request.getInstrumentId(), id);
    unusedIds.addId(request, id);
    unusedIds.recordMiss();
    releaseSearches(request, id);
    addEndedId(request.getFirm(), request.getInstrumentId(), id);
  }

  /**
   * Notes that the request names an ID that is used, but not live. A follower looks no ID up for
   * admission, so a sample of these shows it which ended IDs are in use.
   */
  void onLateCancel(OrderRequest request, long timeUs) {
    if (++lateCancelCount < LATE_CANCELS_PER_SAMPLE) {
      return;
    }
    lateCancelCount = 0;
    if (log.isHot()) {
      standbyEndTimeUs = timeUs + EndedIdCache.RETENTION_US;
    }
    endedIds.containsId(
        request.getFirm(), request.getInstrumentId(), request.getOriginalClientOrderId());
  }

  /** Notes that a late cancel may name {@code id}, which must have been added. */
  void addEndedId(int firm, int instrumentId, ClientOrderId id) {
    if (endedIds.isEnabled()) {
      endedIds.addId(firm, instrumentId, id);
    }
  }

  /** Sets the own use of {@code verdict}, or returns false if a search is unfinished. */
  boolean resolveOwnId(OrderRequest request, Caller caller, Verdict verdict) {
    Lookup lookup = findId(request, request.getClientOrderId(), caller);
    if (lookup == Lookup.FOUND) {
      setRepeat(request, foundUse, verdict);
    } else {
      verdict.setOwnUse(OwnUse.NEW);
    }
    return lookup != Lookup.PENDING;
  }

  /** Sets {@code verdict} for a request whose scope selects {@code use} of its own ID. */
  void setRepeat(OrderRequest request, FirstUse use, Verdict verdict) {
    verdict.setRepeat(request, use, shard);
    if (dayEnds.isAmbiguous(request, use)) {
      verdict.reason = Reason.TRADING_DAY_REQUIRED;
      verdict.resultValue = OrderIds.NONE;
    }
  }

  /** Returns true only if the open day has used the request's original ID. Flushes no keys. */
  boolean hasEndedOriginal(OrderRequest request) {
    return !unusedIds.excludesId(request, request.getOriginalClientOrderId())
        && endedIds.containsId(
            request.getFirm(), request.getInstrumentId(), request.getOriginalClientOrderId());
  }

  /** Returns {@link OriginalUse#UNRESOLVED} while a search is unfinished. */
  OriginalUse findOriginalUse(OrderRequest request, Caller caller) {
    ClientOrderId id = request.getOriginalClientOrderId();
    boolean ofOpenDay = dayEnds.isOfOpenDay(request);
    if (ofOpenDay && !isAboveHighest(request, id) && hasEndedOriginal(request)) {
      return OriginalUse.USED;
    }
    Lookup lookup = findId(request, id, caller);
    if (lookup == Lookup.FOUND) {
      if (ofOpenDay && searchedBlock != NO_BLOCK && cancelledBlocks.countSearch(searchedBlock)) {
        searches.loadBlock(searchedBlock);
      }
      return ofOpenDay || isFoundUseChangeableBy(request)
          ? OriginalUse.USED
          : OriginalUse.CLOSED_DAY;
    }
    // The scope of a named day leaves the earlier ones out.
    if (dayEnds.getFirstBlock(request) > log.getFirstBlockNumber()) {
      undatedRequest.copyFrom(request).setTradingDay(request.getTradingDay(), DaySource.SESSION);
      if (lookup == Lookup.ABSENT) {
        lookup = findId(undatedRequest, id, caller);
      } else if (caller == Caller.PREFETCH) {
        searches.queueFallbackSearch(
            hashId(request, id), request, id, dayEnds.getScope(undatedRequest, id));
      }
    }
    return switch (lookup) {
      case FOUND -> OriginalUse.EARLIER_DAY;
      case ABSENT -> OriginalUse.UNUSED;
      case PENDING -> OriginalUse.UNRESOLVED;
    };
  }

  /** See {@link RequestIndex#findLaterOriginal}. */
  Lookup findLaterOriginal(OrderRequest request, long timeUs, long defaultTimeUs) {
    ClientOrderId id = request.getOriginalClientOrderId();
    undatedRequest.copyFrom(request).setTradingDay(dayEnds.getOpenDay(), DaySource.CALLER);
    Lookup lookup = findId(undatedRequest, id, Caller.APPLY);
    return lookup == Lookup.FOUND && !foundUse.mayFollow(request, timeUs, defaultTimeUs)
        ? Lookup.ABSENT
        : lookup;
  }

  /** See {@link RequestIndex#findReusedOriginal}. */
  Lookup findReusedOriginal(OrderRequest request) {
    undatedRequest.copyFrom(request).setTradingDay(1, DaySource.CALLER);
    Lookup lookup = findId(undatedRequest, request.getOriginalClientOrderId(), Caller.APPLY);
    return lookup == Lookup.FOUND && foundUse.getDay() == dayEnds.getOpenDay()
        ? Lookup.ABSENT
        : lookup;
  }

  /** See {@link IdSearches#addLoopCredit}. */
  void addSearchCredit(int admittedCount) {
    searches.addLoopCredit(admittedCount);
  }

  RetryCache getRetryCache() {
    return searches.getCache();
  }

  void startPrefetches() {
    searches.startQueuedSearches();
  }

  boolean canPrefetch() {
    return searches.getCount() < maxPrefetchCount;
  }

  /** Frees the searches for the IDs of a request that needs no more lookups. */
  void releaseSearches(OrderRequest request) {
    releaseSearches(request, request.getClientOrderId());
    if (request.hasOriginalId()) {
      releaseSearches(request, request.getOriginalClientOrderId());
    }
  }

  /** Frees the searches for the IDs with {@code hash}. */
  void releaseSearches(long hash) {
    searches.releaseHash(hash);
  }

  long getSearchDiscardCount() {
    return searches.getDiscardCount();
  }

  void discardSearches() {
    searches.releaseAll();
  }

  /** Returns whether a request of a closed day can mean a live order under {@link #foundUse}. */
  private boolean isFoundUseChangeableBy(OrderRequest request) {
    // A session's day may be outdated, but then IDs are unique across days.
    boolean sentOnLaterDay =
        sendDayCheckEnabled
            && request.getDaySource() == DaySource.CALLER
            && foundUse.getSendDay() > dayEnds.getRequestDay(request);
    return foundUse.getDay() == dayEnds.getOpenDay() && !sentOnLaterDay;
  }

  private void releaseSearches(OrderRequest request, ClientOrderId id) {
    if (searches.getCount() > 0) {
      searches.releaseHash(hashId(request, id));
    }
  }

  /** Leaves the use behind a {@link Lookup#FOUND} in {@link #foundUse}. */
  private Lookup findId(OrderRequest request, ClientOrderId id, Caller caller) {
    return !isAboveHighest(request, id) && mightBeUsed(request, id)
        ? searchForId(hashId(request, id), request, id, caller)
        : Lookup.ABSENT;
  }

  private boolean isAboveHighest(OrderRequest request, ClientOrderId id) {
    return keys.getRisingIds()
        .getHighestIds()
        .isAbove(FirmIdTable.getCounter(request.getFirm(), id), id);
  }

  /** Returns false only if {@code id}, which is not above its firm's highest, is unused. */
  private boolean mightBeUsed(OrderRequest request, ClientOrderId id) {
    return keys.getIndex()
            .mightContain(hashIndexKey(request, id), dayEnds.getFirstBlock(request, id))
        || mightBeUnlisted(request, id);
  }

  /** As {@link #mightBeUsed}, for an ID that the index does not list under its current hash. */
  boolean mightBeUnlisted(OrderRequest request, ClientOrderId id) {
    long firstBlock = dayEnds.getFirstBlock(request, id);
    return (isInUnindexedRange(request, id)
            && !risingIdFilter.excludesId(
                request.getFirm(), request.getInstrumentId(), id, firstBlock)
            && !unusedIds.excludesId(request, id))
        || mightHaveUnkeyedEntry(request, id, firstBlock);
  }

  private boolean isInUnindexedRange(OrderRequest request, ClientOrderId id) {
    int counter = FirmIdTable.getCounter(request.getFirm(), id);
    return keys.getRisingIds().mightContain(counter, id, dayEnds.getFirstBlock(request, id));
  }

  private boolean mightHaveUnkeyedEntry(OrderRequest request, ClientOrderId id, long firstBlock) {
    KeyIndex index = keys.getIndex();
    KeyHasher hasher = index.findEarlierHasher(Math.max(firstBlock, log.getFirstBlockNumber()));
    return hasher != null
        && index.mightContain(
            hasher.hashRequestKey(request.getFirm(), request.getInstrumentId(), id), firstBlock);
  }

  private Lookup searchForId(long hash, OrderRequest request, ClientOrderId id, Caller caller) {
    FirstUse use = searches.findCachedUse(hash, request, id);
    searchedBlock = NO_BLOCK;
    if (use == null && caller == Caller.PREFETCH) {
      searches.queueSearch(hash, request, id);
      return Lookup.PENDING;
    }
    if (use == null) {
      IdSearches.Search search = searches.startSearch(hash, request, id, caller == Caller.APPLY);
      if (!search.isComplete()) {
        return Lookup.PENDING;
      }
      use = search.getUse();
      searchedBlock = search.getBlockNumber();
    }
    if (use == null) {
      if (isInUnindexedRange(request, id)) {
        risingIdFilter.recordMiss(
            FirmIdTable.getCounter(request.getFirm(), id), dayEnds.getFirstBlock(request, id));
        if (caller == Caller.ADMISSION) {
          unusedIds.recordMiss();
        }
      }
      return Lookup.ABSENT;
    }
    foundUse = use;
    return Lookup.FOUND;
  }

  private long hashId(OrderRequest request, ClientOrderId id) {
    return getHasher().hashKey(request.getFirm(), request.getInstrumentId(), id);
  }

  private long hashIndexKey(OrderRequest request, ClientOrderId id) {
    return keys.getHasher().hashRequestKey(request.getFirm(), request.getInstrumentId(), id);
  }
}
