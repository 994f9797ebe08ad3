package com.rivanne.gateway.limits;

/**
 * The admission rule of every shared limit: a holder may take more only while it holds less than
 * what is still free. So no holder takes more than half of what the others leave, and the largest
 * holders are refused first.
 */
public final class FairShare {
  private FairShare() {}

  public static boolean canAcquire(int heldCount, int usedCount, int capacity) {
    return heldCount < capacity - usedCount;
  }
}
