package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reuses the buffers of the blocks that leave an {@link EventLog}'s cache. With new arrays, every
 * garbage collection would copy the whole cache. Owned by the shard's event loop.
 */
final class BlockBufferPool {
  // Consecutive blocks differ little in length.
  private static final int SLACK_DIVISOR = 8;
  // The cache shrinks again after a period of large blocks.
  private static final int MAX_SLACK_DIVISOR = 2;

  private final Deque<ByteWriter> spareBuffers = new ArrayDeque<>();
  private final int maxSpareCount;

  BlockBufferPool(int maxSpareCount) {
    this.maxSpareCount = maxSpareCount;
  }

  /** Returns a block with a copy of {@code payload}. */
  CompleteBlock createBlock(ByteWriter payload) {
    int length = payload.getLength();
    ByteWriter buffer = spareBuffers.pollLast();
    if (buffer == null
        || buffer.getArray().length < length
        || buffer.getArray().length > length + length / MAX_SLACK_DIVISOR) {
      buffer = new ByteWriter(length + length / SLACK_DIVISOR);
    }
    buffer.clear();
    buffer.writeBytes(payload);
    return new CompleteBlock(buffer);
  }

  /** Takes a block that the log's writer has finished with, and that no new view will get. */
  void releaseBlock(CompleteBlock block) {
    ByteWriter buffer = block.getUnsharedBuffer();
    if (buffer != null && spareBuffers.size() < maxSpareCount) {
      spareBuffers.addLast(buffer);
    }
  }

  long estimateHeapBytes() {
    return spareBuffers.isEmpty()
        ? 0
        : (long) spareBuffers.size() * spareBuffers.getLast().getArray().length;
  }
}
