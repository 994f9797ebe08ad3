package com.rivanne.history;

import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides exactly whether a shard has seen a client order ID, without blocking its event loop,
 * which owns it. It tries the firm's highest ID, the index's filters and the retry cache, and only
 * then searches blocks. Each trading day can use an ID once; a {@link DayScope} selects the use.
 *
 * <p>A search that was started ahead of its request stays valid until its hash is next added to the
 * index, which discards it. So timing decides only when an answer is ready, never what it is.
 */
final class DuplicateDetector {
  private static final long CURRENT_ENTRY = 0;
  // Other retries wait on the loop, where a block cached meanwhile can answer them.
  // Results return once in a loop iteration, so this also bounds the searches of an iteration.
  private static final int MAX_WORKER_TASKS_FOR_RETRIES = 16;
  private static final int MAX_WORKER_TASKS = 512;
  // Caching this many IDs costs less than the search that a late cancel would otherwise need.
  private static final int CACHED_IDS_PER_LATE_CANCEL = 256;
  private static final int MAX_ENDED_ID_CREDIT = 1 << 18;

  private final int maxPrefetchCount;
  private final Workers workers;
  private final EventLog log;
  private final KeyIndex index;
  private RetryCache cache;
  private final KeyHasher hasher;
  private final RisingIds risingIds;
  private final LatestUses latestUses;
  private final Long2ObjectHashMap<List<PendingSearch>> searchesByHash = new Long2ObjectHashMap<>();
  // In order of release. May hold searches that were discarded from searchesByHash.
  private final Deque<PendingSearch> searches = new ArrayDeque<>();
  // The newest prefetches of searches, which have not been offered to the worker.
  private final Deque<PendingSearch> queuedPrefetches = new ArrayDeque<>();
  private final FirstUse cachedUse = new FirstUse();
  private FirstUse foundUse = cachedUse;
  private DayEnds dayEnds = DayEnds.NONE;
  private long cacheOwnerId = RetryCache.createOwnerId();
  // A one-word Bloom filter of searchesByHash, which saves most requests a cache miss.
  private long searchedHashMask;
  private int workerTaskCount;
  // How many more ended IDs to cache. Late cancels raise it, so other traffic pays nothing.
  private int endedIdCredit;

  DuplicateDetector(
      HistoryConfig config,
      Workers workers,
      EventLog log,
      KeyIndex index,
      RisingIds risingIds,
      RetryCache cache) {
    this.risingIds = risingIds;
    this.maxPrefetchCount = config.maxPrefetchCount();
    this.workers = workers;
    this.log = log;
    this.index = index;
    this.cache = cache;
    this.hasher = new KeyHasher(config.layout().hashSeed());
    this.latestUses = new LatestUses(hasher);
  }

  void setRetryCache(RetryCache retryCache) {
    cache = retryCache;
  }

  /** Notes that the log has opened a block. */
  void onBlockStart() {
    risingIds.onBlockStart();
  }

  /** Returns the use behind a {@link Lookup#FOUND}, which is valid until the next call. */
  FirstUse getFoundUse() {
    return foundUse;
  }

  /** Notes that an event in the open block uses the request's own ID. */
  void addOwnId(OrderRequest request) {
    ClientOrderId id = request.getClientOrderId();
    addId(request, id, !risingIds.addOwnId(request.getFirm(), id));
  }

  /** Notes that an event in the open block uses up the ID that the request names. */
  void addUsedUpId(OrderRequest request) {
    ClientOrderId id = request.getOriginalClientOrderId();
    risingIds.addUsedUpId(request.getFirm(), id);
    addId(request, id, /* indexed= */ true);
  }

  private void addId(OrderRequest request, ClientOrderId id, boolean indexed) {
    if (indexed) {
      index.addEntry(hashId(request, id), log.getOpenBlockNumber());
    }
    // A client that does not wait for the rejection of a replace will name its ID next.
    if (request.getAction() != Action.NEW) {
      addEndedId(request.getFirm(), request.getInstrumentId(), id);
    }
    if (searchedHashMask != 0) {
      searchesByHash.remove(hashId(request, id));
    }
  }

  /** Notes an event that has just been appended to the log. */
  void onEvent(Event event) {
    latestUses.addEvent(event, dayEnds.getOpenDay());
  }

  /** Notes that a late cancel may name {@code id}, which must have been added. */
  void addEndedId(int firm, int instrumentId, ClientOrderId id) {
    if (endedIdCredit > 0 && !id.isEmpty()) {
      endedIdCredit--;
      cache.getEndedIds().addId(cacheOwnerId, firm, instrumentId, id);
    }
  }

  /** Like {@link #prefetchId}, for {@link #findOriginalId}. */
  void prefetchOriginalId(long logIndex, OrderRequest request) {
    ClientOrderId id = request.getOriginalClientOrderId();
    if (isOriginalCached(request)) {
      // Otherwise it might be evicted before the entry is applied.
      addEndedId(request.getFirm(), request.getInstrumentId(), id);
    } else {
      prefetchId(logIndex, request, id);
    }
  }

  /** Finds whether the ID that a cancel or a replace names is used, but not by what. */
  Lookup findOriginalId(OrderRequest request) {
    Lookup lookup =
        isOriginalCached(request)
            ? Lookup.FOUND
            : findId(request, request.getOriginalClientOrderId());
    if (lookup == Lookup.FOUND) {
      endedIdCredit = Math.min(endedIdCredit + CACHED_IDS_PER_LATE_CANCEL, MAX_ENDED_ID_CREDIT);
    }
    return lookup;
  }

  /**
   * Queues the search, if any, that {@link #findId} will need for the entry at {@code logIndex}.
   */
  void prefetchId(long logIndex, OrderRequest request, ClientOrderId id) {
    if (searches.size() >= maxPrefetchCount
        || findWithoutSearch(request, id) != Lookup.PENDING
        || getSearch(request, id) != null) {
      return;
    }
    PendingSearch pending = registerSearch(logIndex, request, id);
    searches.addLast(pending);
    queuedPrefetches.addLast(pending);
    startQueuedPrefetches();
  }

  Lookup findId(OrderRequest request, ClientOrderId id) {
    Lookup lookup = findWithoutSearch(request, id);
    return lookup == Lookup.PENDING ? searchForId(request, id) : lookup;
  }

  /** Forgets every use that was found ahead of its request, whose day may be closed or archived. */
  void setDayEnds(DayEnds value) {
    dayEnds = value;
    latestUses.clear();
    releaseSearches(Long.MAX_VALUE);
    cacheOwnerId = RetryCache.createOwnerId();
  }

  /** Forgets the searches for entries through {@code appliedIndex}. */
  void releaseSearches(long appliedIndex) {
    while (!searches.isEmpty() && searches.getFirst().logIndex <= appliedIndex) {
      PendingSearch released = searches.removeFirst();
      if (released.equals(queuedPrefetches.peekFirst())) {
        queuedPrefetches.removeFirst();
      }
      List<PendingSearch> sameHash = searchesByHash.get(released.hash);
      if (sameHash != null && sameHash.remove(released) && sameHash.isEmpty()) {
        searchesByHash.remove(released.hash);
      }
    }
    if (searchesByHash.isEmpty()) {
      searchedHashMask = 0;
    }
  }

  /** Skips the lowest bit, which all request hashes share. */
  private static long getMaskBit(long hash) {
    return 1L << (hash >>> 1);
  }

  /** Returns {@link Lookup#PENDING} if only a search can tell. Does not allocate. */
  private Lookup findWithoutSearch(OrderRequest request, ClientOrderId id) {
    int counter = FirmIdTable.getCounter(request.getFirm(), id);
    if (risingIds.getHighestIds().isAbove(counter, id)) {
      return Lookup.ABSENT;
    }
    long hash = hashId(request, id);
    long firstBlock = dayEnds.getFirstBlock(request);
    if (!risingIds.mightContain(counter, id, firstBlock) && !index.mightContain(hash, firstBlock)) {
      return Lookup.ABSENT;
    }
    if ((latestUses.findUse(hash, cachedUse) || cache.findUse(cacheOwnerId, hash, cachedUse))
        && cachedUse.matchesKey(request, id)
        && dayEnds.getScope(request).isDecidedBy(cachedUse)) {
      foundUse = cachedUse;
      return Lookup.FOUND;
    }
    return Lookup.PENDING;
  }

  private boolean isOriginalCached(OrderRequest request) {
    return cache
        .getEndedIds()
        .containsId(
            cacheOwnerId,
            request.getFirm(),
            request.getInstrumentId(),
            request.getOriginalClientOrderId());
  }

  private long hashId(OrderRequest request, ClientOrderId id) {
    return hasher.hashRequestKey(request.getFirm(), request.getInstrumentId(), id);
  }

  private Lookup searchForId(OrderRequest request, ClientOrderId id) {
    PendingSearch pending = getSearch(request, id);
    if (pending == null) {
      pending = registerSearch(CURRENT_ENTRY, request, id);
      searches.addFirst(pending);
    }
    if (!pending.started) {
      RequestLookup candidates = startSearch(pending);
      if (candidates.searchMemory()) {
        completeSearch(pending);
      } else {
        searchOnWorker(pending, candidates);
      }
    }
    if (!pending.complete) {
      workers.suspendApply();
      return Lookup.PENDING;
    }
    FirstUse use = pending.search.getFirstUse();
    if (use == null) {
      return Lookup.ABSENT;
    }
    foundUse = use;
    return Lookup.FOUND;
  }

  private @Nullable PendingSearch getSearch(OrderRequest request, ClientOrderId id) {
    for (PendingSearch pending : searchesByHash.getOrDefault(hashId(request, id), List.of())) {
      if (pending.search.matchesKey(request, id)
          && pending.search.getScope().equals(dayEnds.getScope(request))) {
        return pending;
      }
    }
    return null;
  }

  private PendingSearch registerSearch(long logIndex, OrderRequest request, ClientOrderId id) {
    RequestSearch search =
        new RequestSearch(
            request.getFirm(), request.getInstrumentId(), id, dayEnds.getScope(request), dayEnds);
    PendingSearch pending = new PendingSearch(logIndex, hashId(request, id), search);
    pending.retry = id.equals(request.getClientOrderId());
    searchedHashMask |= getMaskBit(pending.hash);
    searchesByHash.computeIfAbsent(pending.hash, (long _) -> new ArrayList<>(1)).add(pending);
    return pending;
  }

  private void startQueuedPrefetches() {
    while (!queuedPrefetches.isEmpty()
        && workerTaskCount
            < (queuedPrefetches.getFirst().retry
                ? MAX_WORKER_TASKS_FOR_RETRIES
                : MAX_WORKER_TASKS)) {
      PendingSearch pending = queuedPrefetches.removeFirst();
      boolean cached =
          cache.findUse(cacheOwnerId, pending.hash, cachedUse)
              && pending.search.getScope().isDecidedBy(cachedUse);
      if (!pending.started && !cached) {
        searchOnWorker(pending, startSearch(pending));
      }
    }
  }

  private RequestLookup startSearch(PendingSearch pending) {
    pending.started = true;
    RequestSearch search = pending.search;
    long firstBlock = dayEnds.getFirstBlock(search.getScope());
    return new RequestLookup(
        search,
        new CandidateBlocks(log, index, pending.hash, firstBlock),
        risingIds.createSearch(search.getFirm(), search.getId(), firstBlock));
  }

  private void searchOnWorker(PendingSearch pending, RequestLookup lookup) {
    runOnWorker(lookup::searchAll, () -> completeSearch(pending));
  }

  private void completeSearch(PendingSearch pending) {
    pending.complete = true;
    long blockNumber = pending.search.getBlockNumber();
    FirstUse use = pending.search.getFirstUse();
    // The orders that late cancels name are scattered, so their blocks are not worth caching.
    if (!pending.retry || use == null || !pending.search.getScope().isDecidedBy(use)) {
      return;
    }
    if (blockNumber == log.getOpenBlockNumber()) {
      latestUses.startCaching();
    } else if (blockNumber >= log.getFirstBlockNumber()
        && cache.countMiss(cacheOwnerId, blockNumber)) {
      BlockRange block = log.captureRange(blockNumber, 1);
      DecodedBlock decoded = new DecodedBlock(hasher);
      int day = dayEnds.getDayOfBlock(blockNumber);
      if (block.isCached()) {
        // A worker's result could not arrive before the current entry's other retries.
        decoded.decodeBlock(block, day);
        cache.addBlock(cacheOwnerId, decoded);
      } else {
        long ownerId = cacheOwnerId;
        runOnWorker(() -> decoded.decodeBlock(block, day), () -> cache.addBlock(ownerId, decoded));
      }
    }
  }

  private void runOnWorker(Runnable task, Runnable onDone) {
    workerTaskCount++;
    workers.runTask(
        workers.selectLookupWorker(workerTaskCount),
        task,
        () -> {
          workerTaskCount--;
          onDone.run();
          startQueuedPrefetches();
          workers.resumeApply();
        });
  }

  private static final class PendingSearch {
    final long logIndex;
    final long hash;
    final RequestSearch search;
    boolean retry;
    boolean started;
    boolean complete;

    PendingSearch(long logIndex, long hash, RequestSearch search) {
      this.logIndex = logIndex;
      this.hash = hash;
      this.search = search;
    }
  }
}
