package com.rivanne.storage;

/**
 * Appends bulk data to a file and syncs after every {@link #SYNC_INTERVAL_BYTES}, so that a sync of
 * the write-ahead log never queues behind one large write-back. Not thread-safe.
 */
public final class PacedAppender implements AutoCloseable {
  static final int SYNC_INTERVAL_BYTES = 2 << 20;

  private final StorageFile file;
  private long length;
  private int unsyncedBytes;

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
      int chunkBytes = Math.min(byteCount - writtenBytes, SYNC_INTERVAL_BYTES - unsyncedBytes);
      file.write(length, source, offset + writtenBytes, chunkBytes);
      length += chunkBytes;
      writtenBytes += chunkBytes;
      unsyncedBytes += chunkBytes;
      if (unsyncedBytes == SYNC_INTERVAL_BYTES) {
        sync();
      }
    }
  }

  public void sync() {
    file.sync();
    unsyncedBytes = 0;
  }

  @Override
  public void close() {
    file.close();
  }
}
