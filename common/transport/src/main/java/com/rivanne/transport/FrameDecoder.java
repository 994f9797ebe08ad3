package com.rivanne.transport;

import static com.rivanne.transport.FrameEncoder.HEADER_BYTES;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into the frames of {@link FrameEncoder}. The buffer grows only with bytes
 * that have arrived, never with a length that the peer claims.
 */
public final class FrameDecoder {
  private final int maxFrameBytes;
  private final int retainedCapacityBytes;
  private final ByteReader frame = new ByteReader();
  private ByteWriter buffer = new ByteWriter();
  private int frameOffset;

  /** A buffer that has grown beyond {@code retainedCapacityBytes} is released once it is empty. */
  public FrameDecoder(int maxFrameBytes, int retainedCapacityBytes) {
    this.maxFrameBytes = maxFrameBytes;
    this.retainedCapacityBytes = retainedCapacityBytes;
  }

  /** Returns the buffer to which the caller appends received bytes. */
  public ByteWriter getBuffer() {
    return buffer;
  }

  /** Returns the next complete frame, valid until the next call, or null if there is none. */
  public @Nullable ByteReader pollFrame() {
    int payloadOffset = frameOffset + HEADER_BYTES;
    if (payloadOffset <= buffer.getLength()) {
      int payloadBytes = LittleEndian.getInt(buffer.getArray(), frameOffset);
      if (Integer.compareUnsigned(payloadBytes, maxFrameBytes) > 0) {
        throw new MalformedDataException(
            "frame length " + Integer.toUnsignedString(payloadBytes) + " exceeds " + maxFrameBytes);
      }
      if (payloadBytes <= buffer.getLength() - payloadOffset) {
        frameOffset = payloadOffset + payloadBytes;
        return frame.wrap(buffer.getArray(), payloadOffset, payloadBytes);
      }
    }
    discardConsumedBytes();
    return null;
  }

  /** Shrinks the buffer to the incomplete frame. Call after {@link #pollFrame} returned null. */
  public void trimBuffer() {
    ByteWriter trimmed = new ByteWriter(buffer.getLength());
    trimmed.writeBytes(buffer);
    buffer = trimmed;
    frame.wrap(buffer.getArray());
  }

  /** Discards all received bytes. */
  public void clear() {
    buffer.clear();
    frameOffset = 0;
  }

  private void discardConsumedBytes() {
    byte[] bytes = buffer.getArray();
    int remainingBytes = buffer.getLength() - frameOffset;
    if (remainingBytes == 0 && bytes.length > retainedCapacityBytes) {
      buffer = new ByteWriter();
      frame.wrap(buffer.getArray());
    } else if (frameOffset > 0) {
      System.arraycopy(bytes, frameOffset, bytes, 0, remainingBytes);
      buffer.truncate(remainingBytes);
    }
    frameOffset = 0;
  }
}
