package com.rivanne.transport;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Passes frames from one event loop to another, a buffer at a time. Buffers return for reuse. Owned
 * by the sending loop.
 */
final class FramePipe {
  private static final int RETAINED_CAPACITY_BYTES = 1 << 20;
  // A stall of the receiver takes more buffers, which then become garbage.
  private static final int MAX_SPARE_BUFFER_COUNT = 8;

  private final Queue<FrameEncoder> spareBuffers = new ConcurrentLinkedQueue<>();
  private final AtomicLong unreadBytes = new AtomicLong();
  private FrameEncoder openBuffer = new FrameEncoder(RETAINED_CAPACITY_BYTES);

  FrameEncoder getOpenBuffer() {
    return openBuffer;
  }

  /** Returns the size of the frames that the receiver has not finished. */
  long getQueuedBytes() {
    return openBuffer.getLength() + unreadBytes.get();
  }

  static void copyFrame(ByteReader frame, ByteWriter target) {
    target.writeBytes(frame.getArray(), frame.getPosition(), frame.getRemaining());
  }

  /** Lets {@code receiver} take each frame of the open buffer, in one task of {@code executor}. */
  void sendFrames(Executor executor, Consumer<ByteReader> receiver) {
    FrameEncoder buffer = openBuffer;
    if (buffer.getLength() == 0) {
      return;
    }
    FrameEncoder spareBuffer = spareBuffers.poll();
    openBuffer = spareBuffer != null ? spareBuffer : new FrameEncoder(RETAINED_CAPACITY_BYTES);
    unreadBytes.addAndGet(buffer.getLength());
    executor.execute(() -> deliverFrames(buffer, receiver));
  }

  private void deliverFrames(FrameEncoder buffer, Consumer<ByteReader> receiver) {
    ByteReader frame = new ByteReader();
    for (int offset = 0; offset < buffer.getLength(); ) {
      int payloadBytes = LittleEndian.getInt(buffer.getArray(), offset);
      offset += FrameEncoder.HEADER_BYTES;
      receiver.accept(frame.wrap(buffer.getArray(), offset, payloadBytes));
      offset += payloadBytes;
    }
    unreadBytes.addAndGet(-buffer.getLength());
    buffer.clear();
    if (spareBuffers.size() < MAX_SPARE_BUFFER_COUNT) {
      spareBuffers.add(buffer);
    }
  }
}
