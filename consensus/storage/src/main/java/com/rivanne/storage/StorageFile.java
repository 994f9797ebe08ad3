package com.rivanne.storage;

/**
 * An open file with positional access. Thread-safe. Every method blocks, and all but the reads
 * report an I/O error as {@link StorageException}.
 *
 * <p>A power loss may lose or tear any write or truncation since the last {@link #sync}.
 */
public interface StorageFile extends AutoCloseable {
  /** Returns the name under which the file was opened. */
  String getName();

  long getLength();

  /**
   * Reads exactly {@code length} bytes.
   *
   * @throws CorruptDataException if the file ends before {@code position + length}, or the device
   *     cannot read the range
   */
  void read(long position, byte[] target, int offset, int length);

  /**
   * As {@link #read}, but never waits for the device, so an event loop may call it.
   *
   * @return false if that or an error prevented the read; {@code target} is then unspecified
   */
  default boolean readIfCached(long position, byte[] target, int offset, int length) {
    return false;
  }

  /** Reads exactly {@code length} bytes into a new array. */
  default byte[] readBytes(long position, int length) {
    byte[] bytes = new byte[length];
    read(position, bytes, 0, length);
    return bytes;
  }

  /** Writes all {@code length} bytes. A gap before {@code position} reads as zeros. */
  void write(long position, byte[] source, int offset, int length);

  /** Shortens the file to {@code length} bytes. Does nothing to a file that is not longer. */
  void truncate(long length);

  /** Makes the contents and length durable, whichever handle wrote them. Never retry a failure. */
  void sync();

  /** Hints that the written bytes should go to the device now, and waits. This is not a sync. */
  default void writeBack() {}

  /**
   * Hints that exactly this range is about to be read. Linux otherwise reads up to several MiB
   * ahead, and a sync of the write-ahead log waits behind that request.
   */
  default void prefetchRange(long position, long length) {}

  /** Hints that the synced bytes before a positive {@code endPosition} need not stay cached. */
  default void evictPrefix(long endPosition) {}

  /** Releases the handle without syncing. Idempotent. */
  @Override
  void close();
}
