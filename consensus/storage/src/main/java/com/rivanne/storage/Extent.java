package com.rivanne.storage;

import java.util.zip.CRC32;
import java.util.zip.Checksum;

/**
 * A range of a retained file with its checksum: the unit of verification and repair. It starts at a
 * multiple of {@link #MAX_BYTES}, and only a file's last extent is shorter than that.
 */
public record Extent(String fileName, long position, int length, int checksum) {
  public static final int MAX_BYTES = 1 << 20;

  /**
   * Returns whether {@code bytes} are the contents of this extent. May block.
   *
   * @param files must already hold the extents that precede this one in its manifest
   */
  public boolean matchesBytes(byte[] bytes, Directory files) {
    if (bytes.length != length) {
      return false;
    }
    Checksum actual = createChecksum();
    actual.update(bytes);
    return (int) actual.getValue() == checksum || matchesLegacyChecksum(bytes, files);
  }

  /**
   * Returns the checksum of extents, which is CRC-32. Records end with their CRC-32C, so replacing
   * one by another would leave the CRC-32C of the extent unchanged.
   */
  static Checksum createChecksum() {
    return new CRC32();
  }

  /**
   * Earlier releases stored the CRC-32C, and a manifest does not record which of the two it has.
   */
  private boolean matchesLegacyChecksum(byte[] bytes, Directory files) {
    return Checksums.computeChecksum(bytes, 0, length) == checksum
        && LegacyIndexCheck.matchesDataFile(this, bytes, files);
  }
}
