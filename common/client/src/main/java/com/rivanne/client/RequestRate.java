package com.rivanne.client;

/** The requests that a session submitted in the last whole second. Owned by its event loop. */
final class RequestRate {
  private int tickCount;
  private long currentCount;
  private long requestsPerSecond;

  void countRequest() {
    currentCount++;
  }

  void countTick() {
    if (++tickCount == SessionGroup.TICKS_PER_SECOND) {
      requestsPerSecond = currentCount;
      currentCount = 0;
      tickCount = 0;
    }
  }

  long getRequestsPerSecond() {
    return requestsPerSecond;
  }
}
