package com.rivanne.web.server;

import com.rivanne.codec.ByteWriter;

/** A response body that is produced as fast as the client reads it. Used by one thread. */
public interface BodyStream {
  /** Returns the memory that the stream holds, which counts as an unsent response. */
  int getRetainedBytes();

  /** Appends the next piece to {@code out}, and returns whether another follows. */
  boolean writePiece(ByteWriter out);
}
