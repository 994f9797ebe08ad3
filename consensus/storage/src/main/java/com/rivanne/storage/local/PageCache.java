package com.rivanne.storage.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Advice to Linux about cached file data. The kernel may ignore it. */
public final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int POSIX_FADV_WILLNEED = 3;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;
  private static final MethodHandle OPEN =
      Libc.linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle ADVISE =
      Libc.linkFunction(
          "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle SYNC_RANGE =
      Libc.linkFunction(
          "sync_file_range", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      Libc.linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

  // With one write-back for each worker, a slow device has a long queue, in which the log's writes
  // wait or starve. See journal/decisions/performance/stalls.md.
  private static final Lock WRITE_BACK_LOCK = new ReentrantLock(/* fair= */ true);

  private PageCache() {}

  /** Evicts all synced pages of the file. */
  public static void evictFile(Path path) {
    evictPrefix(path, 0);
  }

  /** Evicts the synced pages before {@code endPosition}, for which 0 means the end of the file. */
  static void evictPrefix(Path path, long endPosition) {
    callOnRange(ADVISE, path, 0, endPosition, POSIX_FADV_DONTNEED);
  }

  /** Starts to read the range, and no more. Reading these pages later starts no read-ahead. */
  static void prefetchRange(Path path, long position, long length) {
    callOnRange(ADVISE, path, position, length, POSIX_FADV_WILLNEED);
  }

  static void disableReadAhead(int descriptor) {
    callOnDescriptor(ADVISE, descriptor, 0, 0, POSIX_FADV_RANDOM);
  }

  /**
   * Writes the file's dirty pages to the device, without its metadata or a flush. Linux reports a
   * failure to the next sync of every descriptor that is open meanwhile.
   */
  static void writeBack(Path path) {
    WRITE_BACK_LOCK.lock();
    try {
      callOnRange(SYNC_RANGE, path, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
    } finally {
      WRITE_BACK_LOCK.unlock();
    }
  }

  /** Returns a descriptor for reading, or -1. A FileChannel does not reveal its own. */
  static int openDescriptor(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      return (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
    } catch (Throwable e) {
      throw new LinkageError("cannot call open on " + path, e);
    }
  }

  static void closeDescriptor(int descriptor) {
    try {
      CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw new LinkageError("cannot call close on descriptor " + descriptor, e);
    }
  }

  private static void callOnRange(
      MethodHandle function, Path path, long position, long length, int flags) {
    int descriptor = openDescriptor(path);
    if (descriptor < 0) {
      return;
    }
    try {
      callOnDescriptor(function, descriptor, position, length, flags);
    } finally {
      closeDescriptor(descriptor);
    }
  }

  private static void callOnDescriptor(
      MethodHandle function, int descriptor, long position, long length, int flags) {
    try {
      function.invokeExact(descriptor, position, length, flags);
    } catch (Throwable e) {
      throw new LinkageError("cannot advise the page cache about descriptor " + descriptor, e);
    }
  }
}
