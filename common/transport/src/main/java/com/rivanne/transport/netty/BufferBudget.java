package com.rivanne.transport.netty;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the memory that the client connections of one event loop keep between reads and writes.
 * Above the limit, spare capacity is released, and then the connections with the longest incomplete
 * frames are closed. That frees half of the limit, so the cost is amortized. Owned by the loop.
 */
final class BufferBudget {
  private final long maxBytes;
  private final Map<Holder, Integer> bytesByHolder = new LinkedHashMap<>();
  private long totalBytes;

  /** The owner of buffers. */
  interface Holder {
    /** Releases spare capacity, and returns the bytes that are still held. */
    int trimBuffers();

    void closeWithReason(String reason);
  }

  BufferBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Records what {@code holder} keeps now. No holder may be delivering a frame. */
  void setHeldBytes(Holder holder, int byteCount) {
    removeHolder(holder);
    bytesByHolder.put(holder, byteCount);
    totalBytes += byteCount;
    if (totalBytes > maxBytes) {
      reclaimMemory();
    }
  }

  void removeHolder(Holder holder) {
    Integer byteCount = bytesByHolder.remove(holder);
    totalBytes -= byteCount == null ? 0 : byteCount;
  }

  private void reclaimMemory() {
    bytesByHolder.replaceAll((holder, byteCount) -> holder.trimBuffers());
    totalBytes = bytesByHolder.values().stream().mapToLong(Integer::longValue).sum();
    Iterator<Holder> largestFirst =
        bytesByHolder.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(Map.Entry::getKey)
            .toList()
            .iterator();
    while (totalBytes > maxBytes / 2) {
      Holder holder = largestFirst.next();
      removeHolder(holder);
      holder.closeWithReason("incomplete frames of all clients exceed " + maxBytes / 2 + " bytes");
    }
  }
}
