package com.rivanne.transport;

import com.rivanne.codec.ByteWriter;

/** Collects a connection's outgoing frames, each behind its 32-bit little-endian length. */
public final class FrameEncoder {
  public static final int HEADER_BYTES = Integer.BYTES;

  private static final int NO_FRAME = -1;
  private static final int PREFETCH_BYTES = 1024;
  private static final int MAX_EXTENSIBLE_FRAME_BYTES = 1024;

  private final int retainedCapacityBytes;
  private ByteWriter writer = new ByteWriter();
  private int headerOffset = NO_FRAME;
  // The previous frame, if beginOrExtendFrame started it.
  private int extensibleOffset = NO_FRAME;
  private long extensibleHeader;
  private int prefetchedBytes;

  /** A buffer that has grown beyond {@code retainedCapacityBytes} is released once it is sent. */
  public FrameEncoder(int retainedCapacityBytes) {
    this.retainedCapacityBytes = retainedCapacityBytes;
  }

  public ByteWriter beginFrame() {
    requireNoOpenFrame();
    if (writer.getLength() >= prefetchedBytes) {
      // A buffer with a single frame should not load much more than that.
      int byteCount = prefetchedBytes == 0 ? PREFETCH_BYTES / 4 : PREFETCH_BYTES;
      writer.prefetchSpace(byteCount);
      prefetchedBytes = writer.getLength() + byteCount;
    }
    headerOffset = writer.reserveBytes(HEADER_BYTES);
    extensibleOffset = NO_FRAME;
    return writer;
  }

  /** See {@link Connection#beginOrExtendFrame}. */
  public ByteWriter beginOrExtendFrame(long header) {
    if (extensibleOffset != NO_FRAME
        && extensibleHeader == header
        && writer.getLength() - extensibleOffset < MAX_EXTENSIBLE_FRAME_BYTES) {
      requireNoOpenFrame();
      headerOffset = extensibleOffset;
    } else {
      beginFrame().writeLong(header);
      extensibleOffset = headerOffset;
      extensibleHeader = header;
    }
    return writer;
  }

  public void endFrame() {
    if (headerOffset == NO_FRAME) {
      throw new IllegalStateException("endFrame was called without beginFrame");
    }
    int payloadBytes = writer.getLength() - headerOffset - HEADER_BYTES;
    if (payloadBytes < 0 || payloadBytes > Connection.MAX_FRAME_BYTES) {
      throw new IllegalStateException(
          "frame length " + payloadBytes + " is outside 0.." + Connection.MAX_FRAME_BYTES);
    }
    writer.setInt(headerOffset, payloadBytes);
    headerOffset = NO_FRAME;
  }

  /** Ends the open frame of {@code connection}, which fails instead if that frame is too long. */
  public void endFrame(Connection connection) {
    try {
      endFrame();
    } catch (IllegalStateException failure) {
      if (headerOffset == NO_FRAME) {
        throw failure;
      }
      connection.failFrame(failure);
    }
  }

  /** Removes a frame that was begun but not ended, if there is one. */
  public void discardOpenFrame() {
    if (headerOffset != NO_FRAME) {
      writer.truncate(headerOffset);
      extensibleOffset = NO_FRAME;
      headerOffset = NO_FRAME;
    }
  }

  public byte[] getArray() {
    return writer.getArray();
  }

  public int getLength() {
    return writer.getLength();
  }

  public void clear() {
    requireNoOpenFrame();
    if (writer.getArray().length > retainedCapacityBytes) {
      writer = new ByteWriter();
    }
    writer.clear();
    prefetchedBytes = 0;
    extensibleOffset = NO_FRAME;
  }

  private void requireNoOpenFrame() {
    if (headerOffset != NO_FRAME) {
      throw new IllegalStateException("beginFrame was not followed by endFrame");
    }
  }
}
