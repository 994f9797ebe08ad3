package com.rivanne.replication.host;

/** Limits the heap of the snapshots that a node holds for its peers' downloads. Thread-safe. */
final class UploadBudget {
  private long maxBytes = Long.MAX_VALUE;
  private long reservedBytes;

  synchronized void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Always admits one upload, since a peer cannot catch up without it. */
  synchronized boolean tryReserve(long byteCount) {
    boolean fits = reservedBytes == 0 || byteCount <= maxBytes - reservedBytes;
    reservedBytes += fits ? byteCount : 0;
    return fits;
  }

  synchronized void releaseBytes(long byteCount) {
    reservedBytes -= byteCount;
  }
}
