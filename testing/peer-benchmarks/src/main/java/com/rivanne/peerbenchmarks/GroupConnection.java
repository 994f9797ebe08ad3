package com.rivanne.peerbenchmarks;

/** A client's connection to the leader of one group. One sender thread owns it. */
interface GroupConnection {
  /** Sends a copy of the first {@code length} bytes, or returns false under backpressure. */
  boolean trySendBatch(byte[] payload, int length);

  /** Returns the highest count of applied bytes that the leader has acknowledged. */
  long pollAppliedByteCount();
}
