package com.rivanne.transport.netty;

import com.rivanne.codec.ByteWriter;
import io.netty.util.Recycler;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive bytes of one {@link LinkStream}, in transit between two event loops. A segment is its
 * own task and returns to the pool of the thread that filled it, so a handoff allocates nothing.
 */
final class StreamSegment implements Runnable {
  static final int MAX_BYTES = 16 << 10;

  private static final int MAX_POOLED_COUNT_PER_THREAD = 1024;
  private static final Recycler<StreamSegment> POOL =
      new Recycler<>(MAX_POOLED_COUNT_PER_THREAD) {
        @Override
        protected StreamSegment newObject(Handle<StreamSegment> handle) {
          return new StreamSegment(handle);
        }
      };

  private final Recycler.Handle<StreamSegment> poolHandle;
  private final ByteWriter bytes = new ByteWriter();
  private @Nullable Consumer<ByteWriter> receiver;
  private @Nullable NettyEventLoop receiverLoop;

  private StreamSegment(Recycler.Handle<StreamSegment> poolHandle) {
    this.poolHandle = poolHandle;
  }

  /** Copies bytes for {@code receiver}, which may use them only during its call. */
  static StreamSegment copyBytes(
      byte[] source, int offset, int byteCount, Consumer<ByteWriter> receiver) {
    StreamSegment segment = POOL.get();
    segment.bytes.writeBytes(source, offset, byteCount);
    segment.receiver = receiver;
    return segment;
  }

  int getLength() {
    return bytes.getLength();
  }

  /** Has {@code loop} call the receiver. The caller must not use this segment afterwards. */
  void submitTo(NettyEventLoop loop) {
    receiverLoop = loop;
    loop.submitUnguardedTask(this);
  }

  @Override
  public void run() {
    try {
      Objects.requireNonNull(receiver).accept(bytes);
    } catch (Throwable failure) {
      Objects.requireNonNull(receiverLoop).reportFailure(failure);
    }
    receiver = null;
    bytes.clear();
    poolHandle.recycle(this);
  }
}
