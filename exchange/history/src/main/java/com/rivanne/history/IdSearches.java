package com.rivanne.history;

import com.rivanne.history.index.MemoryKeyHasher;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.ReadMode;
import com.rivanne.storage.UncachedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the searches for client order IDs that only blocks can answer, and keeps their results until
 * they are released. It fills the {@link RetryCache} with the blocks that searches keep hitting.
 * Its hashes are those of {@link MemoryKeyHasher}. Owned by the shard's event loop.
 *
 * <p>A leader runs a search on the event loop if the page cache has its files, so that no stream is
 * held. Admitted requests earn the credit for that, which bounds the loop's time for each. Other
 * searches run on workers.
 *
 * <p>A search stays valid until its ID is next used, which must release it. So timing decides only
 * when an answer is ready, never what it is.
 */
final class IdSearches {
  // Other retries wait on the loop, where a block cached meanwhile can answer them.
  // Results return once in a loop iteration, so this also bounds the searches of an iteration.
  private static final int MAX_SEARCH_TASKS = 8;
  // Loading blocks for a storm precedes the searches, which it makes unnecessary.
  private static final int MAX_LOADING_TASKS = 32;
  // Handing a task to a worker and back costs the loop more than preparing a search.
  private static final int MAX_SEARCHES_PER_TASK = 8;
  private static final int BUCKET_COUNT = 2048;
  // In admitted requests. A rising ID takes a search over spans, which reads several times as much.
  private static final int LOOP_SEARCH_COST = 16;
  private static final int LOOP_RISING_SEARCH_COST = 3 * LOOP_SEARCH_COST;
  // About 2 ms of searches in a row.
  private static final int MAX_LOOP_CREDIT = 128 * LOOP_SEARCH_COST;

  private final Workers workers;
  private final EventLog log;
  private final HistoryKeys keys;
  private final RisingIdFilter risingIdFilter;

  private final Long2ObjectHashMap<Search> searchesByHash = new Long2ObjectHashMap<>();
  // A counting filter that stays in the CPU cache, while the map keeps the size of the last storm.
  private final int[] searchCounts = new int[BUCKET_COUNT];
  // Not yet offered to a worker. May hold released searches.
  private final Deque<Search> queuedSearches = new ArrayDeque<>();
  // As queuedSearches, but each holds a stream, so they start first.
  private final Deque<Search> awaitedSearches = new ArrayDeque<>();
  private final RetriedBlocks retriedBlocks = new RetriedBlocks(this::isBlockLoaded);
  private final FirstUse cachedUse = new FirstUse();
  private RetryCache cache;
  private long cacheOwnerId = RetryCache.createOwnerId();
  private DayEnds dayEnds = DayEnds.NONE;
  private Runnable listener = () -> {};
  // The size of searchesByHash, which saves each request a cache line.
  private int hashCount;
  private int workerTaskCount;
  private int loopCredit;
  private long discardCount;

  /** One search, and the next with the same hash. */
  static final class Search {
    private final long hash;
    private final RequestSearch request;
    private final @Nullable Search next;
    private boolean started;
    private boolean awaited;
    private boolean needsWorker;
    private boolean complete;
    // The scope of the search that must follow if this one finds no use.
    private @Nullable DayScope fallbackScope;

    private Search(long hash, RequestSearch request, @Nullable Search next) {
      this.hash = hash;
      this.request = request;
      this.next = next;
    }

    boolean isComplete() {
      return complete;
    }

    /** Returns the use that a complete search found, or null. */
    @Nullable FirstUse getUse() {
      return request.getFirstUse();
    }

    /** Returns the block of {@link #getUse}. */
    long getBlockNumber() {
      return request.getBlockNumber();
    }
  }

  IdSearches(
      HistoryConfig config, Workers workers, EventLog log, HistoryKeys keys, RetryCache cache) {
    this.workers = workers;
    this.log = log;
    this.keys = keys;
    this.cache = cache;
    risingIdFilter = new RisingIdFilter(config, workers, log, keys, cache.getUnusedIdBudget());
  }

  RisingIdFilter getRisingIdFilter() {
    return risingIdFilter;
  }

  RetryCache getCache() {
    return cache;
  }

  void setCache(RetryCache retryCache) {
    cache = retryCache;
  }

  /** Sets what runs after each worker task, when more may be known. */
  void setListener(Runnable value) {
    listener = value;
  }

  /** Forgets every search and cached use, whose day may be closed or archived. */
  void setDayEnds(DayEnds value) {
    dayEnds = value;
    releaseAll();
    cacheOwnerId = RetryCache.createOwnerId();
  }

  /** Lets a share of {@code admittedCount} requests search on the event loop. */
  void addLoopCredit(int admittedCount) {
    loopCredit = Math.min(loopCredit + admittedCount, MAX_LOOP_CREDIT);
  }

  /** Notes that this replica has applied a request with the verdict {@code repeat}. */
  void onRepeat(Verdict repeat) {
    // Accepted requests are a sufficient sample, and only their results locate their blocks.
    if (repeat.resultValue != OrderIds.NONE) {
      log.onRetry(OrderIds.getReportSequence(repeat.resultValue));
    }
  }

  int getCount() {
    return hashCount;
  }

  void releaseHash(long hash) {
    if (hashCount == 0 || searchCounts[getBucket(hash)] == 0) {
      return;
    }
    for (Search search = searchesByHash.remove(hash); search != null; search = search.next) {
      searchCounts[getBucket(hash)]--;
      // Keeps it from starting.
      search.started = true;
    }
    hashCount = searchesByHash.size();
  }

  /** Returns the number of calls of {@link #releaseAll}. */
  long getDiscardCount() {
    return discardCount;
  }

  void releaseAll() {
    discardCount++;
    searchesByHash.clear();
    hashCount = 0;
    Arrays.fill(searchCounts, 0);
    queuedSearches.clear();
    awaitedSearches.clear();
    retriedBlocks.clear();
  }

  /** Returns the selected use if a cache has it, in a holder that the next call overwrites. */
  @Nullable FirstUse findCachedUse(long hash, OrderRequest request, ClientOrderId id) {
    boolean found =
        cache.findUse(cacheOwnerId, hash, cachedUse)
            && cachedUse.matchesKey(request, id)
            && dayEnds.getScope(request, id).isDecidedBy(cachedUse);
    return found ? cachedUse : null;
  }

  /** Runs or queues the search for {@code id}, one of the IDs in {@code request}, if it is new. */
  void queueSearch(long hash, OrderRequest request, ClientOrderId id) {
    Search search = getSearch(hash, request, id);
    trySearchOnLoop(search);
    queueUnlessStarted(search);
  }

  /** Follows a queued search for {@code id} with one in {@code scope} if it finds no use. */
  void queueFallbackSearch(long hash, OrderRequest request, ClientOrderId id, DayScope scope) {
    Search search = getSearch(hash, request, id);
    search.fallbackScope = scope;
    if (search.complete) {
      queueFallbackIfAbsent(search);
    }
  }

  private void queueFallbackIfAbsent(Search search) {
    DayScope scope = search.fallbackScope;
    // Nothing would release the fallback of a released search.
    if (scope != null && search.getUse() == null && !isReleased(search)) {
      RequestSearch request = search.request;
      queueUnlessStarted(
          getSearch(
              search.hash, request.getFirm(), request.getInstrumentId(), request.getId(), scope));
    }
  }

  private void queueUnlessStarted(Search search) {
    if (!search.started) {
      queuedSearches.addLast(search);
    }
  }

  private boolean isReleased(Search search) {
    Search held = searchesByHash.get(search.hash);
    while (held != null && !held.equals(search)) {
      held = held.next;
    }
    return held == null;
  }

  /**
   * Starts the search for {@code id} before all queued ones, unless it has started.
   *
   * @param onLoop whether to start at once, and to decode the blocks in memory without a worker
   */
  Search startSearch(long hash, OrderRequest request, ClientOrderId id, boolean onLoop) {
    Search search = getSearch(hash, request, id);
    if (!onLoop) {
      trySearchOnLoop(search);
    }
    if (!search.started && !onLoop && workerTaskCount >= MAX_SEARCH_TASKS) {
      if (!search.awaited) {
        search.awaited = true;
        awaitedSearches.addLast(search);
      }
    } else if (!search.started) {
      RequestLookup lookup = createLookup(search);
      if (onLoop && lookup.searchMemory()) {
        completeSearch(search, /* onLoop= */ true);
      } else {
        runOnWorker(
            () -> lookup.searchAll(ReadMode.BLOCKING),
            () -> completeSearch(search, /* onLoop= */ false));
      }
    }
    return search;
  }

  private void trySearchOnLoop(Search search) {
    if (search.started || search.needsWorker || loopCredit <= 0) {
      return;
    }
    RequestLookup lookup = createLookup(search);
    loopCredit -= lookup.unindexed() == null ? LOOP_SEARCH_COST : LOOP_RISING_SEARCH_COST;
    try {
      lookup.searchAll(ReadMode.CACHED_ONLY);
    } catch (UncachedDataException | CorruptDataException _) {
      // The worker reports a corrupt file.
      search.request.clearResult();
      search.started = false;
      search.needsWorker = true;
      return;
    }
    completeSearch(search, /* onLoop= */ false);
  }

  private Search getSearch(long hash, OrderRequest request, ClientOrderId id) {
    return getSearch(
        hash, request.getFirm(), request.getInstrumentId(), id, dayEnds.getScope(request, id));
  }

  private Search getSearch(
      long hash, int firm, int instrumentId, ClientOrderId id, DayScope scope) {
    Search first = searchesByHash.get(hash);
    for (Search search = first; search != null; search = search.next) {
      if (search.request.matchesKey(firm, instrumentId, id)
          && search.request.getScope().equals(scope)) {
        return search;
      }
    }
    RequestSearch requestSearch = new RequestSearch(firm, instrumentId, id, scope, dayEnds);
    Search search = new Search(hash, requestSearch, first);
    searchesByHash.put(hash, search);
    hashCount = searchesByHash.size();
    searchCounts[getBucket(hash)]++;
    return search;
  }

  private static int getBucket(long hash) {
    return (int) hash & (BUCKET_COUNT - 1);
  }

  /** Hands the queued searches to workers in groups, as far as those have room. */
  void startQueuedSearches() {
    loadRetriedBlocks();
    while (countWaitingSearches() > 0 && workerTaskCount < MAX_SEARCH_TASKS) {
      List<Search> group = new ArrayList<>();
      List<RequestLookup> lookups = new ArrayList<>();
      while (countWaitingSearches() > 0 && group.size() < MAX_SEARCHES_PER_TASK) {
        Search search =
            (awaitedSearches.isEmpty() ? queuedSearches : awaitedSearches).removeFirst();
        search.awaited = false;
        if (!search.started && !isCached(search)) {
          group.add(search);
          lookups.add(createLookup(search));
        }
      }
      if (!group.isEmpty()) {
        runOnWorker(
            () -> lookups.forEach(lookup -> lookup.searchAll(ReadMode.BLOCKING)),
            () -> group.forEach(search -> completeSearch(search, /* onLoop= */ false)));
      }
    }
  }

  private int countWaitingSearches() {
    return awaitedSearches.size() + queuedSearches.size();
  }

  private void loadRetriedBlocks() {
    while (workerTaskCount < MAX_LOADING_TASKS) {
      long block = retriedBlocks.takeBlock();
      if (block == RetriedBlocks.NONE) {
        return;
      }
      cacheBlock(block, /* onLoop= */ false);
    }
  }

  /** Starts to load a block into the cache, unless it is open or the workers have no room. */
  void loadBlock(long block) {
    if (isCompleteBlock(block) && workerTaskCount < MAX_LOADING_TASKS && !isBlockLoaded(block)) {
      cacheBlock(block, /* onLoop= */ false);
    }
  }

  private boolean isCompleteBlock(long block) {
    return block < log.getOpenBlockNumber() && block >= log.getFirstBlockNumber();
  }

  private boolean isBlockLoaded(long block) {
    return cache.isLoaded(cacheOwnerId, block);
  }

  private boolean isCached(Search search) {
    OrderRequest cached = cachedUse.getRequest();
    return cache.findUse(cacheOwnerId, search.hash, cachedUse)
        && search.request.matchesKey(
            cached.getFirm(), cached.getInstrumentId(), cached.getClientOrderId())
        && search.request.getScope().isDecidedBy(cachedUse);
  }

  private RequestLookup createLookup(Search search) {
    search.started = true;
    RequestSearch request = search.request;
    long firstBlock = dayEnds.getFirstBlock(request.getScope());
    return new RequestLookup(
        request,
        CandidateBlocks.findBlocks(
            log,
            keys.getIndex(),
            hasher ->
                hasher.hashRequestKey(
                    request.getFirm(), request.getInstrumentId(), request.getId()),
            firstBlock),
        risingIdFilter.excludesId(
                request.getFirm(), request.getInstrumentId(), request.getId(), firstBlock)
            ? null
            : keys.getRisingIds()
                .createSearch(request.getFirm(), request.getId(), firstBlock, dayEnds));
  }

  private void completeSearch(Search search, boolean onLoop) {
    search.complete = true;
    queueFallbackIfAbsent(search);
    long blockNumber = search.request.getBlockNumber();
    FirstUse use = search.getUse();
    if (use == null || !search.request.getScope().isDecidedBy(use)) {
      return;
    }
    if (isCompleteBlock(blockNumber)) {
      retriedBlocks.addSearch(blockNumber, countWaitingSearches());
      if (cache.countMiss(cacheOwnerId, blockNumber, log.getOpenBlockNumber())) {
        cacheBlock(blockNumber, onLoop);
      }
    }
  }

  private void cacheBlock(long blockNumber, boolean onLoop) {
    cache.startLoading(cacheOwnerId, blockNumber);
    BlockRange block = log.captureRange(blockNumber, 1);
    DecodedBlock decoded = new DecodedBlock(keys.getHasher().getMemoryHasher());
    int day = dayEnds.getDayOfBlock(blockNumber);
    if (onLoop && block.isCached()) {
      // A worker's result could not arrive before the current entry's other retries.
      decoded.decodeBlock(block, day);
      cache.addBlock(cacheOwnerId, decoded);
    } else {
      long ownerId = cacheOwnerId;
      runOnWorker(() -> decoded.decodeBlock(block, day), () -> cache.addBlock(ownerId, decoded));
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
          startQueuedSearches();
          workers.resumeApply();
          listener.run();
        });
  }
}
