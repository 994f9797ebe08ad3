package com.rivanne.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Replaces a missing, corrupt or unreadable extent of a file with verified bytes. Blocks. */
final class ExtentWriter {
  private ExtentWriter() {}

  /** Implements {@link SnapshotStore#writeExtent} for a peer's {@code prefix} of the extent. */
  static boolean writeExtent(StorageFile file, Extent extent, byte[] prefix, Directory files) {
    byte[] expected = appendLocalSuffix(file, extent, prefix);
    if (expected == null || !extent.matchesBytes(expected, files)) {
      return false;
    }
    int storedLength = Math.clamp(file.getLength() - extent.position(), 0, extent.length());
    byte[] stored;
    try {
      verifyBlockIsReadable(file, extent.position() + storedLength, files.getBlockBytes());
      stored = storedLength == 0 ? new byte[0] : file.readBytes(extent.position(), storedLength);
    } catch (CorruptDataException e) {
      return overwriteUnreadableExtent(file, extent, expected);
    }
    // The matching prefix is not rewritten, because a torn write could damage the stored snapshot.
    int offset = Arrays.mismatch(stored, expected);
    if (offset >= 0) {
      file.write(extent.position() + offset, expected, offset, expected.length - offset);
    }
    file.sync();
    return true;
  }

  /**
   * Reads the block that {@code position} splits, if any. A truncation or a write at {@code
   * position} makes the file system read that block, and would stop the node if it were unreadable.
   *
   * @throws CorruptDataException if the block is unreadable
   */
  static void verifyBlockIsReadable(StorageFile file, long position, int blockBytes) {
    long blockPosition = position - position % blockBytes;
    if (blockPosition < position) {
      file.readBytes(blockPosition, Math.clamp(file.getLength() - blockPosition, 0, blockBytes));
    }
  }

  /** Returns null if the rest of the extent is missing or unreadable in {@code file}. */
  private static byte @Nullable [] appendLocalSuffix(
      StorageFile file, Extent extent, byte[] prefix) {
    if (prefix.length >= extent.length()) {
      return prefix;
    }
    byte[] bytes = Arrays.copyOf(prefix, extent.length());
    try {
      file.read(
          extent.position() + prefix.length, bytes, prefix.length, bytes.length - prefix.length);
      return bytes;
    } catch (CorruptDataException e) {
      return null;
    }
  }

  /**
   * A device remaps an unreadable sector when it is written, but a file system reads a block before
   * it changes a part of it. A full extent consists of whole blocks. A shorter one is the last of
   * its file, so its blocks are freed first.
   */
  private static boolean overwriteUnreadableExtent(
      StorageFile file, Extent extent, byte[] expected) {
    if (extent.length() < Extent.MAX_BYTES) {
      file.truncate(extent.position());
    }
    file.write(extent.position(), expected, 0, expected.length);
    file.sync();
    // Without the eviction, the page cache would answer instead of the device.
    file.evictPrefix(extent.position() + Extent.MAX_BYTES);
    try {
      return Arrays.equals(expected, file.readBytes(extent.position(), extent.length()));
    } catch (CorruptDataException e) {
      return false;
    }
  }
}
