package com.rivanne.storage;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import java.util.zip.CRC32C;

/** CRC-32C, the checksum of every file format. Only {@link Extent}s have another. */
public final class Checksums {
  public static final int BYTES = Integer.BYTES;

  private Checksums() {}

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Appends the checksum of everything in {@code writer}. */
  public static void appendChecksum(ByteWriter writer) {
    writer.writeInt(computeChecksum(writer.getArray(), 0, writer.getLength()));
  }

  /** Returns whether the last four bytes of the range are the checksum of the bytes before them. */
  public static boolean endsWithChecksum(byte[] bytes, int offset, int length) {
    int contentLength = length - BYTES;
    return contentLength >= 0
        && computeChecksum(bytes, offset, contentLength)
            == LittleEndian.getInt(bytes, offset + contentLength);
  }
}
