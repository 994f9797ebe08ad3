package com.rivanne.transport.netty;

import com.rivanne.transport.Connection;
import com.rivanne.transport.FrameDecoder;

/** What is at the other end of a connection, which decides the connection's limits. */
enum PeerKind {
  /** A node or an operator, on the node port. */
  NODE(Connection.MAX_FRAME_BYTES, 4 << 20, 32),
  /** A gateway's client port, as a client sees it. */
  GATEWAY(Connection.MAX_FRAME_BYTES, 1 << 20, 16),
  /** One of tens of thousands of untrusted clients, as a gateway sees it. */
  CLIENT(1 << 20, 256 << 10, 4);

  private final int maxFrameBytes;
  private final int retainedBufferBytes;
  private final int maxReadsPerIteration;

  PeerKind(int maxFrameBytes, int retainedBufferBytes, int maxReadsPerIteration) {
    this.maxFrameBytes = maxFrameBytes;
    this.retainedBufferBytes = retainedBufferBytes;
    this.maxReadsPerIteration = maxReadsPerIteration;
  }

  /** Returns the largest frame that this peer may send. */
  int getMaxFrameBytes() {
    return maxFrameBytes;
  }

  FrameDecoder createDecoder() {
    return new FrameDecoder(maxFrameBytes, retainedBufferBytes);
  }

  int getMaxReadsPerIteration() {
    return maxReadsPerIteration;
  }
}
