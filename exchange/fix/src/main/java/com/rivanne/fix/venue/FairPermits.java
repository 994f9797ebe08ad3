package com.rivanne.fix.venue;

import java.util.HashMap;
import java.util.Map;

/**
 * Grants a permit while its token has fewer than are free, so no token can take them all.
 * Thread-safe.
 */
public final class FairPermits {
  private final int capacity;
  private final Map<String, Integer> countsByToken = new HashMap<>();
  private int totalCount;

  FairPermits(int capacity) {
    this.capacity = capacity;
  }

  public synchronized boolean tryAcquirePermit(String token) {
    if (countsByToken.getOrDefault(token, 0) >= capacity - totalCount) {
      return false;
    }
    countsByToken.merge(token, 1, Integer::sum);
    totalCount++;
    return true;
  }

  public synchronized void releasePermit(String token) {
    countsByToken.merge(token, -1, Integer::sum);
    countsByToken.remove(token, 0);
    totalCount--;
  }

  synchronized boolean isUnused() {
    return totalCount == 0;
  }
}
