package com.rivanne.storage;

/** Says whether a read may wait for the device. */
public enum ReadMode {
  BLOCKING,
  /**
   * For event loops. A read throws {@link UncachedDataException} unless the page cache has its
   * bytes.
   */
  CACHED_ONLY;

  /** Reads exactly {@code length} bytes, and fails as {@link StorageFile#read} does. */
  public void read(StorageFile file, long position, byte[] target, int offset, int length) {
    if (this == BLOCKING) {
      file.read(position, target, offset, length);
    } else if (!file.readIfCached(position, target, offset, length)) {
      throw UncachedDataException.INSTANCE;
    }
  }

  /** As {@link #read}, into a new array. */
  public byte[] readBytes(StorageFile file, long position, int length) {
    byte[] bytes = new byte[length];
    read(file, position, bytes, 0, length);
    return bytes;
  }
}
