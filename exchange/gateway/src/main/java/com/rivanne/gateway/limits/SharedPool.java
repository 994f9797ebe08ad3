package com.rivanne.gateway.limits;

import java.util.HashMap;
import java.util.Map;

/** Counts what each owner holds of a capacity that {@link FairShare} divides. Thread-safe. */
public final class SharedPool<T> {
  private final int capacity;
  private final Map<T, Integer> amountsByOwner = new HashMap<>();
  private int usedAmount;

  public SharedPool(int capacity) {
    this.capacity = capacity;
  }

  /** Returns whether {@code owner} holds anything, and may not acquire more. */
  public synchronized boolean isShareExhausted(T owner) {
    return amountsByOwner.containsKey(owner) && !canAcquire(owner);
  }

  /** The last successful call can exceed the share of {@code owner} by {@code amount}. */
  public synchronized boolean tryAcquire(T owner, int amount) {
    if (amount > 0 && !canAcquire(owner)) {
      return false;
    }
    addAmount(owner, amount);
    return true;
  }

  /** Acquires {@code change} unconditionally, or releases it if it is negative. */
  public synchronized void addAmount(T owner, int change) {
    usedAmount += change;
    if (amountsByOwner.merge(owner, change, Integer::sum) == 0) {
      amountsByOwner.remove(owner);
    }
  }

  private boolean canAcquire(T owner) {
    return FairShare.canAcquire(amountsByOwner.getOrDefault(owner, 0), usedAmount, capacity);
  }
}
