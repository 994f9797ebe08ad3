package com.rivanne.gateway;

/**
 * The admission rule of every shared limit: a holder may take more only while it holds less than
 * what is still free. So n greedy holders leave 1/(n + 1) of the capacity to those who hold little.
 */
final class FairShare {
  private FairShare() {}

  static boolean canAcquire(int heldCount, int usedCount, int capacity) {
    return heldCount < capacity - usedCount;
  }
}
