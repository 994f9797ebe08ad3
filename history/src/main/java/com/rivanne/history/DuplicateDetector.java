package com.rivanne.history;

import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides exactly whether a shard has seen a client order ID, without blocking its event loop,
 * which owns it.
 *
 * <p>A search that was started ahead of its request stays valid until its hash is next added to the
 * index, which discards it. So timing decides only when an answer is ready, never what it is.
 */
final class DuplicateDetector {
  private static final long CURRENT_ENTRY = 0;

  private final int shard;
  private final int maxPrefetchCount;
  private final Workers workers;
  private final EventLog log;
  private final KeyIndex index;
  private final KeyHasher hasher;
  private final HighestIds highestIds = new HighestIds();
  private final Long2ObjectHashMap<List<StartedSearch>> searchesByHash = new Long2ObjectHashMap<>();
  // In order of release. May hold searches that were discarded from searchesByHash.
  private final Deque<StartedSearch> searches = new ArrayDeque<>();
  private @Nullable RequestSearch lastSearch;

  DuplicateDetector(
      int shard, HistoryConfig config, Workers workers, EventLog log, KeyIndex index) {
    this.shard = shard;
    this.maxPrefetchCount = config.maxPrefetchCount();
    this.workers = workers;
    this.log = log;
    this.index = index;
    this.hasher = new KeyHasher(config.layout().hashSeed());
  }

  HighestIds getHighestIds() {
    return highestIds;
  }

  /** Returns the search behind the last {@link Lookup#FOUND}. */
  RequestSearch getLastSearch() {
    return Objects.requireNonNull(lastSearch);
  }

  /** Notes that an event in the open block uses {@code id}, one of the IDs in {@code request}. */
  void addId(OrderRequest request, ClientOrderId id) {
    long hash = hashId(request, id);
    highestIds.addId(request.getFirm(), id);
    index.addEntry(hash, log.getOpenBlockNumber());
    if (!searchesByHash.isEmpty()) {
      searchesByHash.remove(hash);
    }
  }

  /**
   * Starts the search, if any, that {@link #findId} will need for the entry at {@code logIndex}.
   */
  void prefetchId(long logIndex, OrderRequest request, ClientOrderId id) {
    if (isSurelyNew(request, id)
        || searches.size() >= maxPrefetchCount
        || getStartedSearch(request, id) != null) {
      return;
    }
    StartedSearch started = registerSearch(logIndex, request, id);
    searches.addLast(started);
    searchOnWorker(started, new CandidateBlocks(log, index, started.hash));
  }

  Lookup findId(OrderRequest request, ClientOrderId id) {
    return isSurelyNew(request, id) ? Lookup.ABSENT : searchForId(request, id);
  }

  /** Forgets the searches for entries through {@code appliedIndex}. */
  void releaseSearches(long appliedIndex) {
    while (!searches.isEmpty() && searches.getFirst().logIndex <= appliedIndex) {
      StartedSearch released = searches.removeFirst();
      List<StartedSearch> sameHash = searchesByHash.get(released.hash);
      if (sameHash != null && sameHash.remove(released) && sameHash.isEmpty()) {
        searchesByHash.remove(released.hash);
      }
    }
  }

  private boolean isSurelyNew(OrderRequest request, ClientOrderId id) {
    return highestIds.isAboveHighest(request.getFirm(), id)
        || !index.mightContain(hashId(request, id));
  }

  private long hashId(OrderRequest request, ClientOrderId id) {
    return hasher.hashRequestKey(request.getFirm(), request.getInstrumentId(), id);
  }

  private Lookup searchForId(OrderRequest request, ClientOrderId id) {
    StartedSearch started = getStartedSearch(request, id);
    if (started == null) {
      started = registerSearch(CURRENT_ENTRY, request, id);
      searches.addFirst(started);
      CandidateBlocks candidates = new CandidateBlocks(log, index, started.hash);
      started.complete = candidates.searchMemory(started.search);
      if (!started.complete) {
        searchOnWorker(started, candidates);
      }
    }
    if (!started.complete) {
      workers.suspendApply();
      return Lookup.PENDING;
    }
    lastSearch = started.search;
    return started.search.getResult() == null ? Lookup.ABSENT : Lookup.FOUND;
  }

  private @Nullable StartedSearch getStartedSearch(OrderRequest request, ClientOrderId id) {
    for (StartedSearch started : searchesByHash.getOrDefault(hashId(request, id), List.of())) {
      if (started.search.matchesKey(request, id)) {
        return started;
      }
    }
    return null;
  }

  private StartedSearch registerSearch(long logIndex, OrderRequest request, ClientOrderId id) {
    RequestSearch search =
        new RequestSearch(shard, request.getFirm(), request.getInstrumentId(), id);
    StartedSearch started = new StartedSearch(logIndex, hashId(request, id), search);
    searchesByHash.computeIfAbsent(started.hash, (long _) -> new ArrayList<>(1)).add(started);
    return started;
  }

  private void searchOnWorker(StartedSearch started, CandidateBlocks candidates) {
    workers.runTask(
        workers.lookupWorker,
        () -> candidates.searchAll(started.search),
        () -> {
          started.complete = true;
          workers.resumeApply();
        });
  }

  private static final class StartedSearch {
    final long logIndex;
    final long hash;
    final RequestSearch search;
    boolean complete;

    StartedSearch(long logIndex, long hash, RequestSearch search) {
      this.logIndex = logIndex;
      this.hash = hash;
      this.search = search;
    }
  }
}
