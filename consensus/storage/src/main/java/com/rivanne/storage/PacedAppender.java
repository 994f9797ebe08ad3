package com.rivanne.storage;

/**
 * Appends bulk data to a file and writes it back at each multiple of {@link #WRITE_BACK_BYTES}, so
 * that a sync of the write-ahead log never queues behind one large write. Only {@link #sync} makes
 * the data durable, and reports a failed write-back. Not thread-safe.
 *
 * <p>Block logs and snapshots are written back in chunks of 256 KiB, one at a time in each process.
 */
public final class PacedAppender implements AutoCloseable {
  // The replicas of a group fill their files in step, so on a shared disk they all write at once.
  static final int WRITE_BACK_BYTES = 256 << 10;
  private static final int EVICTION_INTERVAL_BYTES = 2 << 20;
  // A page that the kernel reuses is much cheaper than one that a virtual machine never touched.
  private static final int CACHED_TAIL_BYTES = 2 * EVICTION_INTERVAL_BYTES;

  private final StorageFile file;
  private long length;

  /** Takes ownership of {@code file} and appends at its end. */
  public PacedAppender(StorageFile file) {
    this.file = file;
    this.length = file.getLength();
  }

  public long getLength() {
    return length;
  }

  public void appendBytes(byte[] source, int offset, int byteCount) {
    int writtenBytes = 0;
    while (writtenBytes < byteCount) {
      // An aligned write-back leaves no partial page, which the next one would write again.
      int bytesToWriteBack = WRITE_BACK_BYTES - (int) (length % WRITE_BACK_BYTES);
      int chunkBytes = Math.min(byteCount - writtenBytes, bytesToWriteBack);
      file.write(length, source, offset + writtenBytes, chunkBytes);
      length += chunkBytes;
      writtenBytes += chunkBytes;
      if (chunkBytes == bytesToWriteBack) {
        file.writeBack();
      }
    }
  }

  public void sync() {
    file.sync();
  }

  /** Call after an append of {@code appendedBytes}, to keep only the file's tail in memory. */
  void evictOldBytes(int appendedBytes) {
    if (length > CACHED_TAIL_BYTES && length % EVICTION_INTERVAL_BYTES < appendedBytes) {
      file.evictPrefix(length - CACHED_TAIL_BYTES);
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
