package com.rivanne.storage;

/**
 * A range of a retained file with its checksum: the unit of verification and repair. It starts at a
 * multiple of {@link #MAX_BYTES}, and only a file's last extent is shorter than that.
 */
public record Extent(String fileName, long position, int length, int checksum) {
  public static final int MAX_BYTES = 1 << 20;

  /** Returns whether {@code bytes} are the contents of this extent. */
  public boolean matchesBytes(byte[] bytes) {
    // Replacing a record that ends with its own CRC by another leaves the CRC of a range unchanged.
    return bytes.length == length
        && Checksums.computeChecksum(bytes, 0, length) == checksum
        && (!BlockSegment.isIndexFileName(fileName)
            || BlockSegment.areEntriesAdjacent(position, bytes));
  }
}
