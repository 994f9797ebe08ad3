package com.rivanne.load.traffic;

import com.rivanne.protocol.OrderIds;

/**
 * A pooled record of one request and of the order that its ID names. {@link RequestPool} reuses it
 * after its last reference is released, so it is valid only until the next request is generated.
 */
public final class TrackedRequest {
  static final int NOT_RESTING = -1;
  static final byte UNDECIDED = -1;

  final int poolIndex;
  int referenceCount;

  long key;
  long originalKey;
  int instrumentId;
  byte attributes;
  long price;
  int quantity;
  long scheduledNs;
  byte phaseIndex;

  int pendingAttemptCount;
  byte reasonCode;
  long orderId;
  boolean isImmediate;
  // Includes fills under the order's earlier IDs.
  int filledQuantity;
  // The key of the replace that names this request.
  long successorKey;
  int restingIndex = NOT_RESTING;
  int nextInBucket;

  private boolean wasRefused;
  private boolean wasUnknown;

  TrackedRequest(int poolIndex) {
    this.poolIndex = poolIndex;
  }

  public long getScheduledNs() {
    return scheduledNs;
  }

  public int getPhaseIndex() {
    return phaseIndex;
  }

  public int getInstrumentId() {
    return instrumentId;
  }

  /** Notes a refused attempt, and returns whether it is the request's first. */
  public boolean markRefused() {
    boolean isFirst = !wasRefused;
    wasRefused = true;
    return isFirst;
  }

  /** Notes an attempt with an unknown outcome, and returns whether it is the request's first. */
  public boolean markUnknown() {
    boolean isFirst = !wasUnknown;
    wasUnknown = true;
    return isFirst;
  }

  void resetOutcome() {
    reasonCode = UNDECIDED;
    orderId = OrderIds.NONE;
    filledQuantity = 0;
    successorKey = RequestKeys.NONE;
    wasRefused = false;
    wasUnknown = false;
  }
}
