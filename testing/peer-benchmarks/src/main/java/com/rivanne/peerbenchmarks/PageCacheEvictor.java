package com.rivanne.peerbenchmarks;

import com.rivanne.storage.local.PageCache;
import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Drops recently written files from the page cache, on its own thread. A log that keeps taking new
 * pages is slow on a virtual machine whose host backs memory at its first use. Linux only.
 */
final class PageCacheEvictor implements Runnable {
  private static final long INTERVAL_NS = 100_000_000;
  private static final long MAX_FILE_AGE_MS = 1000;

  private final File rootDirectory;

  PageCacheEvictor(Path rootDirectory) {
    this.rootDirectory = rootDirectory.toFile();
  }

  @Override
  public void run() {
    while (true) {
      LockSupport.parkNanos(INTERVAL_NS);
      evictRecursively(rootDirectory);
    }
  }

  private void evictRecursively(File file) {
    File[] children = file.listFiles();
    if (children != null) {
      for (File child : children) {
        evictRecursively(child);
      }
    } else if (isLogSegment(file)
        && System.currentTimeMillis() - file.lastModified() < MAX_FILE_AGE_MS) {
      PageCache.evictFile(file.toPath());
    }
  }

  /** Matches Aeron's recordings and RocksDB's write-ahead logs. */
  private static boolean isLogSegment(File file) {
    return file.getName().endsWith(".rec") || file.getName().endsWith(".log");
  }
}
