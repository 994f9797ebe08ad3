package com.rivanne.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * The extent checksums of one append-only file. They are computed from the bytes as they are
 * written, because reading them back could certify corrupt data. Thread-safe.
 */
final class AppendChecksums {
  private final String fileName;
  private final List<Integer> checksums;
  private long length;
  // The running checksum of the last extent; null until the first append.
  private @Nullable Checksum tailChecksum;

  AppendChecksums(ManifestEntry existing) {
    fileName = existing.name();
    checksums = new ArrayList<>(existing.checksums());
    length = existing.length();
  }

  /** Accounts for a write to {@code file}, which must start at the end of the previous one. */
  synchronized void recordAppend(
      Directory files, StorageFile file, long position, byte[] source, int offset, int byteCount) {
    if (position != length) {
      throw new CorruptDataException(
          fileName, "an append starts at position " + position + ", expected " + length);
    }
    if (tailChecksum == null) {
      tailChecksum = resumeTailChecksum(files, file);
    }
    while (length < position + byteCount) {
      int tailBytes = getTailBytes();
      if (tailBytes == 0) {
        tailChecksum.reset();
      } else {
        checksums.removeLast();
      }
      int recordedBytes = (int) (length - position);
      int chunkBytes = Math.min(byteCount - recordedBytes, Extent.MAX_BYTES - tailBytes);
      tailChecksum.update(source, offset + recordedBytes, chunkBytes);
      checksums.add((int) tailChecksum.getValue());
      length += chunkBytes;
    }
  }

  synchronized ManifestEntry createManifestEntry(long retainedLength) {
    if (retainedLength != length) {
      throw new IllegalStateException(
          "a snapshot retains %d bytes of %s, but %d were written"
              .formatted(retainedLength, fileName, length));
    }
    return new ManifestEntry(fileName, length, checksums);
  }

  /** A {@link Checksum} cannot start from a stored value, so it is given the stored bytes again. */
  private Checksum resumeTailChecksum(Directory files, StorageFile file) {
    Checksum checksum = Extent.createChecksum();
    int tailBytes = getTailBytes();
    if (tailBytes > 0) {
      Extent tail = new Extent(fileName, length - tailBytes, tailBytes, checksums.getLast());
      byte[] bytes = file.readBytes(tail.position(), tailBytes);
      if (!tail.matchesBytes(bytes, files)) {
        throw new CorruptDataException(
            fileName, "checksum mismatch in the last extent, at offset " + tail.position());
      }
      checksum.update(bytes);
    }
    return checksum;
  }

  private int getTailBytes() {
    return (int) (length % Extent.MAX_BYTES);
  }
}
