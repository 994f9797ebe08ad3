package com.rivanne.storage;

import java.util.List;

/**
 * A directory of regular files. Thread-safe. Every method blocks, so call it on a worker, and
 * reports an I/O error as {@link StorageException}.
 *
 * <p>A power loss may undo any creation, rename or deletion since the last {@link #sync}.
 */
public interface Directory {
  /** Returns the subdirectory {@code name}, which is created durably if it does not exist. */
  Directory openSubdirectory(String name);

  /** Creates an empty file, discarding the contents of an existing one. */
  StorageFile createFile(String name);

  /**
   * Opens an existing file for reading and writing.
   *
   * @throws CorruptDataException if the file does not exist
   */
  StorageFile openFile(String name);

  /**
   * Opens an existing file so that each write is durable when it returns, bypassing the page cache
   * where possible. Only for writes, whose positions and lengths must be multiples of {@link
   * #getBlockBytes}.
   */
  StorageFile openWriteThroughFile(String name);

  /** Returns the alignment of write-through writes. A write never damages another block. */
  int getBlockBytes();

  boolean hasFile(String name);

  /** May return false for a subdirectory that holds no file at any depth. */
  boolean hasSubdirectory(String name);

  /** Returns the names of the regular files, sorted. */
  List<String> listFiles();

  /** Atomically renames a file, replacing {@code targetName} if it exists. */
  void renameFile(String sourceName, String targetName);

  /** Deletes a file if it exists. Open handles stay usable. */
  void deleteFile(String name);

  /** Makes earlier creations, renames and deletions durable, but not the files' contents. */
  void sync();

  /**
   * As {@link #sync}, but also syncs the contents of all files and evicts them from the page cache.
   * Later reads thus show what is durable, even if a sync of an earlier process has failed.
   */
  default void syncWithFiles() {
    for (String name : listFiles()) {
      try (StorageFile file = openFile(name)) {
        file.sync();
        file.evictPrefix(Long.MAX_VALUE);
      }
    }
    sync();
  }

  /** Returns this machine's record for the write-ahead log of the node that owns this root. */
  default SyncRecord openSyncRecord() {
    throw new UnsupportedOperationException("a view of a directory has no sync record");
  }

  /** Returns the free space of the underlying file system. */
  long getUsableBytes();
}
