package com.rivanne.history;

import com.rivanne.history.index.MemoryKeyHasher;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;

/**
 * A leader's two {@link EndedIdCache}s. A late cancel nearly always names an order that its firm
 * expects to rest, so those orders have a cache of their own. The other cache is read, and thus
 * indexed, only after a miss in the first. Owned by the shard's event loop.
 */
final class EndedIds {
  /** The firm knows of the end in advance: the order could not rest, or the firm ended it. */
  static final int EXPECTED_END = 0;

  /** The firm may still take the order for live. */
  static final int UNEXPECTED_END = 1;

  // By the kind of end.
  private final EndedIdCache[] caches;

  /** The parameters are those of each {@link EndedIdCache}. */
  EndedIds(MemoryKeyHasher hasher, MemoryBudget budget, int minCapacity) {
    caches =
        new EndedIdCache[] {
          new EndedIdCache(hasher, budget, minCapacity),
          new EndedIdCache(hasher, budget, minCapacity)
        };
  }

  boolean isEnabled() {
    return caches[UNEXPECTED_END].isEnabled();
  }

  void enable(MemoryKeyHasher hasher) {
    for (EndedIdCache cache : caches) {
      cache.enable(hasher);
    }
  }

  void disable() {
    for (EndedIdCache cache : caches) {
      cache.disable();
    }
  }

  void setBudget(MemoryBudget budget) {
    for (EndedIdCache cache : caches) {
      cache.setBudget(budget);
    }
  }

  void setTime(long timeUs) {
    for (EndedIdCache cache : caches) {
      cache.setTime(timeUs);
    }
  }

  /** Reads the memory of about the next {@code keyCount} keys, and returns an arbitrary value. */
  long preloadEnd(int keyCount) {
    return caches[EXPECTED_END].preloadEnd(keyCount / 2)
        + caches[UNEXPECTED_END].preloadEnd(keyCount / 2);
  }

  void preloadOriginalIds(OrderRequest[] requests, int requestCount) {
    for (EndedIdCache cache : caches) {
      cache.preloadOriginalIds(requests, requestCount);
    }
  }

  /** {@code endKind} affects only the cost of lookups. */
  void addId(int endKind, int firm, int instrumentId, ClientOrderId id) {
    caches[endKind].addId(firm, instrumentId, id);
  }

  /** Returns false if the ID is not cached, which says nothing about it. */
  boolean containsId(int firm, int instrumentId, ClientOrderId id) {
    return caches[UNEXPECTED_END].containsId(firm, instrumentId, id)
        || caches[EXPECTED_END].containsId(firm, instrumentId, id);
  }
}
