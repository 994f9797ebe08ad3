package com.rivanne.transport;

import com.rivanne.codec.LittleEndian;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Passes frames, and tasks in their order, from one event loop to another, a buffer at a time.
 * Buffers return for reuse. Owned by the sending loop.
 */
final class FramePipe {
  private static final int RETAINED_CAPACITY_BYTES = 1 << 20;
  // A stall of the receiver takes more buffers, which then become garbage.
  private static final int MAX_SPARE_BUFFER_COUNT = 8;

  /** A task that follows the frames before {@code offset}. */
  private record Task(int offset, Consumer<Connection> write) {}

  private static final class Buffer {
    private final FrameEncoder frames = new FrameEncoder(RETAINED_CAPACITY_BYTES);
    private final Queue<Task> tasks = new ArrayDeque<>();
    private long taskBytes;

    long getByteCount() {
      return frames.getLength() + taskBytes;
    }
  }

  private final Queue<Buffer> submittedBuffers = new ConcurrentLinkedQueue<>();
  private final Queue<Buffer> spareBuffers = new ConcurrentLinkedQueue<>();
  private final AtomicLong unreadBytes = new AtomicLong();
  private Buffer openBuffer = new Buffer();

  FrameEncoder getEncoder() {
    return openBuffer.frames;
  }

  /** Returns the size of the frames and tasks that the receiver has not finished. */
  long getQueuedBytes() {
    return openBuffer.getByteCount() + unreadBytes.get();
  }

  /** As {@link #getQueuedBytes}, without the open buffer. Thread-safe. */
  long getSubmittedBytes() {
    return unreadBytes.get();
  }

  void addTask(int byteCount, Consumer<Connection> write) {
    openBuffer.tasks.add(new Task(openBuffer.frames.getLength(), write));
    openBuffer.taskBytes += byteCount;
  }

  /** Passes the open buffer to {@link #writeBuffers}. Returns false if it is empty. */
  boolean submitBuffer() {
    Buffer buffer = openBuffer;
    if (buffer.frames.getLength() == 0 && buffer.tasks.isEmpty()) {
      return false;
    }
    Buffer spareBuffer = spareBuffers.poll();
    openBuffer = spareBuffer != null ? spareBuffer : new Buffer();
    unreadBytes.addAndGet(buffer.getByteCount());
    submittedBuffers.add(buffer);
    return true;
  }

  /** Writes the submitted buffers to {@code connection}. Any one thread at a time may call it. */
  void writeBuffers(Connection connection) {
    while (!submittedBuffers.isEmpty()) {
      writeBuffer(submittedBuffers.remove(), connection);
    }
  }

  private void writeBuffer(Buffer buffer, Connection connection) {
    byte[] bytes = buffer.frames.getArray();
    for (int offset = 0; offset < buffer.frames.getLength() || !buffer.tasks.isEmpty(); ) {
      if (!buffer.tasks.isEmpty() && buffer.tasks.element().offset() == offset) {
        buffer.tasks.remove().write().accept(connection);
      } else {
        int payloadBytes = LittleEndian.getInt(bytes, offset);
        offset += FrameEncoder.HEADER_BYTES;
        connection.beginFrame().writeBytes(bytes, offset, payloadBytes);
        connection.endFrame();
        offset += payloadBytes;
      }
    }
    unreadBytes.addAndGet(-buffer.getByteCount());
    buffer.frames.clear();
    buffer.taskBytes = 0;
    if (spareBuffers.size() < MAX_SPARE_BUFFER_COUNT) {
      spareBuffers.add(buffer);
    }
  }
}
