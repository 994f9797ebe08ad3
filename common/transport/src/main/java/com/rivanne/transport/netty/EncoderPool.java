package com.rivanne.transport.netty;

import com.rivanne.transport.FrameEncoder;
import java.util.ArrayDeque;

/**
 * The output buffers of one event loop, which owns them. A connection holds one only while it has
 * unwritten frames.
 */
final class EncoderPool {
  private static final int MAX_ENCODER_BYTES = 4 << 20;
  private static final int MAX_POOLED_BYTES = 32 << 20;

  // A stack, so that the next buffer is the one most likely to be in the CPU cache.
  private final ArrayDeque<FrameEncoder> encoders = new ArrayDeque<>();
  private int pooledBytes;

  FrameEncoder acquireEncoder() {
    FrameEncoder encoder = encoders.pollLast();
    if (encoder == null) {
      return new FrameEncoder(MAX_ENCODER_BYTES);
    }
    pooledBytes -= encoder.getArray().length;
    return encoder;
  }

  void releaseEncoder(FrameEncoder encoder) {
    encoder.clear();
    encoders.addLast(encoder);
    pooledBytes += encoder.getArray().length;
    while (pooledBytes > MAX_POOLED_BYTES) {
      pooledBytes -= encoders.removeFirst().getArray().length;
    }
  }
}
