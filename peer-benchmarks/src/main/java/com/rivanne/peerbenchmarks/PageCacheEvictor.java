package com.rivanne.peerbenchmarks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Drops recently written files from the page cache, on its own thread. A log that keeps taking new
 * pages is slow on a virtual machine whose host backs memory at its first use. Linux only.
 */
final class PageCacheEvictor implements Runnable {
  private static final long INTERVAL_NS = 100_000_000;
  private static final long MAX_FILE_AGE_MS = 1000;
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private final MethodHandle open = findFunction("open", ADDRESS, JAVA_INT);
  private final MethodHandle close = findFunction("close", JAVA_INT);
  private final MethodHandle fadvise =
      findFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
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
      evictFile(file);
    }
  }

  /** Matches Aeron's recordings and RocksDB's write-ahead logs. */
  private static boolean isLogSegment(File file) {
    return file.getName().endsWith(".rec") || file.getName().endsWith(".log");
  }

  private void evictFile(File file) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) open.invoke(arena.allocateFrom(file.getPath()), O_RDONLY);
      if (descriptor >= 0) {
        fadvise.invoke(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        close.invoke(descriptor);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot evict " + file + " from the page cache", failure);
    }
  }

  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
