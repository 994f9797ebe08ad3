package com.rivanne.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Replaces a missing, corrupt or unreadable extent of a file with verified bytes. Blocks. */
final class ExtentWriter {
  // Shorter runs of equal bytes also occur inside a damaged range.
  private static final int MIN_EQUAL_BYTES = 8;
  // Each candidate can pass the checksum by chance, with a probability of 2^-31.
  private static final int MAX_CANDIDATES = 64;

  private ExtentWriter() {}

  /** Implements {@link SnapshotStore#writeExtent} for a peer's {@code prefix} of the extent. */
  static boolean writeExtent(StorageFile file, Extent extent, byte[] prefix, Directory files) {
    byte[] expected = combineCopies(file, extent, prefix, files);
    if (expected == null) {
      return false;
    }
    int storedLength = Math.clamp(file.getLength() - extent.position(), 0, extent.length());
    byte[] stored;
    try {
      verifyBlockIsReadable(file, extent.position() + storedLength, files.getBlockBytes());
      stored = storedLength == 0 ? new byte[0] : file.readBytes(extent.position(), storedLength);
    } catch (CorruptDataException e) {
      return overwriteUnreadableExtent(file, extent, expected, files.getBlockBytes());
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

  /** Returns the bytes of {@code extent}, or null if the two copies do not yield them. */
  private static byte @Nullable [] combineCopies(
      StorageFile file, Extent extent, byte[] prefix, Directory files) {
    if (extent.matchesBytes(prefix, files)) {
      return prefix;
    }
    if (prefix.length > extent.length()) {
      return null;
    }
    byte[] bytes = Arrays.copyOf(prefix, extent.length());
    if (!readLocalSuffix(file, extent, bytes, prefix.length)) {
      return null;
    }
    if (extent.matchesBytes(bytes, files)) {
      return bytes;
    }
    // The prefix may end in torn trailing bytes, so the peer's differences are adopted in order.
    return readLocalSuffix(file, extent, bytes, 0) && patchDifferences(bytes, prefix, extent, files)
        ? bytes
        : null;
  }

  /**
   * Copies each differing range of {@code prefix} to {@code bytes}, until they match the extent.
   */
  private static boolean patchDifferences(
      byte[] bytes, byte[] prefix, Extent extent, Directory files) {
    int offset = 0;
    for (int count = 0; count < MAX_CANDIDATES && offset < prefix.length; count++) {
      int equalCount = 0;
      boolean isChanged = false;
      for (; offset < prefix.length && !(isChanged && equalCount >= MIN_EQUAL_BYTES); offset++) {
        equalCount = bytes[offset] == prefix[offset] ? equalCount + 1 : 0;
        isChanged |= equalCount == 0;
        bytes[offset] = prefix[offset];
      }
      if (extent.matchesBytes(bytes, files)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reads {@code bytes} from {@code offset} on. Returns false if they are missing or unreadable.
   */
  private static boolean readLocalSuffix(
      StorageFile file, Extent extent, byte[] bytes, int offset) {
    try {
      if (offset < bytes.length) {
        file.read(extent.position() + offset, bytes, offset, bytes.length - offset);
      }
      return true;
    } catch (CorruptDataException e) {
      return false;
    }
  }

  /**
   * A device remaps an unreadable sector when it is written, but a file system reads a block before
   * it changes a part of it. So the write includes the trailing bytes of the extent's last block,
   * and a partial block at the end of the file is freed first.
   */
  private static boolean overwriteUnreadableExtent(
      StorageFile file, Extent extent, byte[] expected, int blockBytes) {
    int blockAlignedLength = Math.ceilDiv(expected.length, blockBytes) * blockBytes;
    int length =
        Math.clamp(file.getLength() - extent.position(), expected.length, blockAlignedLength);
    byte[] bytes = Arrays.copyOf(expected, length);
    // Trailing bytes that are unreadable too stay arbitrary.
    readLocalSuffix(file, extent, bytes, expected.length);
    if (length < blockAlignedLength) {
      file.truncate(extent.position());
    }
    file.write(extent.position(), bytes, 0, length);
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
