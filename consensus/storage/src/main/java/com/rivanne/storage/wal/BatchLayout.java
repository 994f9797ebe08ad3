package com.rivanne.storage.wal;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The division of a batch into blocks. The first block starts with the header, and each further one
 * with a marker, so no byte of a payload is ever where recovery looks for a header.
 *
 * <p>A marker has 4 bytes, and is not a part of the body: a zero, and the low 3 bytes of the
 * sequence number.
 */
record BatchLayout(int blockBytes, int markerBytes) {
  static BatchLayout forSegment(Segment segment, int blockBytes) {
    return new BatchLayout(blockBytes, segment.isLegacy() ? 0 : Integer.BYTES);
  }

  /** Returns the length of a batch with its header, markers and padding. */
  long computeBatchBytes(int bodyLength) {
    long contentBytes = (long) BatchHeader.BYTES - markerBytes + bodyLength;
    return Math.ceilDiv(contentBytes, blockBytes - markerBytes) * blockBytes;
  }

  /** Appends {@code body} and the padding to {@code batch}, which holds the header. */
  void writeBody(ByteWriter batch, ByteWriter body, long sequence) {
    int bodyOffset = 0;
    while (bodyOffset < body.getLength()) {
      if (markerBytes > 0 && batch.getLength() % blockBytes == 0) {
        batch.writeInt(computeMarker(sequence));
      }
      int length =
          Math.min(body.getLength() - bodyOffset, blockBytes - batch.getLength() % blockBytes);
      batch.writeBytes(body.getArray(), bodyOffset, length);
      bodyOffset += length;
    }
    int paddingOffset = batch.reserveBytes(Math.floorMod(-batch.getLength(), blockBytes));
    Arrays.fill(batch.getArray(), paddingOffset, batch.getLength(), (byte) 0);
  }

  /** Returns the body of {@code batch}, or null if one of its blocks is from another batch. */
  byte @Nullable [] readBody(byte[] batch, BatchHeader header) {
    byte[] body = new byte[header.bodyLength()];
    int batchOffset = BatchHeader.BYTES;
    int bodyOffset = 0;
    while (bodyOffset < body.length) {
      if (markerBytes > 0 && batchOffset % blockBytes == 0) {
        if (LittleEndian.getInt(batch, batchOffset) != computeMarker(header.sequence())) {
          return null;
        }
        batchOffset += markerBytes;
      }
      int length = Math.min(body.length - bodyOffset, blockBytes - batchOffset % blockBytes);
      System.arraycopy(batch, batchOffset, body, bodyOffset, length);
      batchOffset += length;
      bodyOffset += length;
    }
    return body;
  }

  /** The first byte of a marker is zero, unlike that of a header. */
  private static int computeMarker(long sequence) {
    return (int) (sequence << Byte.SIZE);
  }
}
