package com.rivanne.storage.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Reads a file with {@code preadv2} and {@code RWF_NOWAIT}, which fails instead of waiting for the
 * device. On a file system without that flag, every read fails. Thread-safe.
 *
 * <p>Recent kernels start readahead for such a failed read, which can wait for a full device queue.
 * They also have {@code cachestat}, so that is asked first.
 */
final class CachedFileReader {
  private static final int RWF_NOWAIT = 8;
  private static final int UNOPENED = -2;
  private static final int UNAVAILABLE = -1;
  // On every architecture but Alpha and MIPS.
  private static final long SYS_CACHESTAT = 451;
  // The buffer starts with the two words of an iovec or a cachestat_range, and then a cachestat.
  private static final int CACHED_PAGE_COUNT_OFFSET = 2 * Long.BYTES;
  private static final int DATA_OFFSET = 64;
  private static final int PAGE_BYTES = readPageBytes();
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final ThreadLocal<MemorySegment> BUFFERS =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(DATA_OFFSET + MAX_CHUNK_BYTES, DATA_OFFSET));
  private static final MethodHandle READ_VECTOR =
      Libc.linkFunction(
          "preadv2",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));
  private static final MethodHandle SYSTEM_CALL =
      Libc.linkFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private final Path path;
  private int descriptor = UNOPENED;

  /** The caller keeps the file open, so that opening it again needs no device access. */
  CachedFileReader(Path path) {
    this.path = path;
  }

  /** Returns whether all {@code length} bytes were read. */
  synchronized boolean readIfCached(long position, byte[] target, int offset, int length) {
    if (descriptor == UNOPENED) {
      descriptor = PageCache.openDescriptor(path);
      // A read that fails still starts to load its pages.
      PageCache.disableReadAhead(descriptor);
    }
    if (descriptor == UNAVAILABLE) {
      return false;
    }
    MemorySegment buffer = BUFFERS.get();
    if (length > 0 && hasUncachedPage(buffer, position, length)) {
      return false;
    }
    for (int start = 0; start < length; start += MAX_CHUNK_BYTES) {
      int chunkBytes = Math.min(length - start, MAX_CHUNK_BYTES);
      if (readChunk(buffer, position + start, chunkBytes) != chunkBytes) {
        return false;
      }
      MemorySegment.copy(buffer, JAVA_BYTE, DATA_OFFSET, target, offset + start, chunkBytes);
    }
    return true;
  }

  synchronized void close() {
    if (descriptor >= 0) {
      PageCache.closeDescriptor(descriptor);
    }
    descriptor = UNAVAILABLE;
  }

  /** Returns false if the kernel does not tell. */
  private boolean hasUncachedPage(MemorySegment buffer, long position, int length) {
    buffer.set(JAVA_LONG, 0, position);
    buffer.set(JAVA_LONG, Long.BYTES, length);
    long address = buffer.address();
    long status;
    try {
      status =
          (long)
              SYSTEM_CALL.invokeExact(
                  SYS_CACHESTAT,
                  (long) descriptor,
                  address,
                  address + CACHED_PAGE_COUNT_OFFSET,
                  0L);
    } catch (Throwable e) {
      throw new LinkageError("cannot call cachestat on " + path, e);
    }
    long pageCount = (position + length - 1) / PAGE_BYTES - position / PAGE_BYTES + 1;
    return status == 0 && buffer.get(JAVA_LONG, CACHED_PAGE_COUNT_OFFSET) < pageCount;
  }

  private static int readPageBytes() {
    try {
      return (int) Libc.linkFunction("getpagesize", FunctionDescriptor.of(JAVA_INT)).invokeExact();
    } catch (Throwable e) {
      throw new LinkageError("cannot call getpagesize", e);
    }
  }

  private long readChunk(MemorySegment buffer, long position, int byteCount) {
    buffer.set(JAVA_LONG, 0, buffer.address() + DATA_OFFSET);
    buffer.set(JAVA_LONG, Long.BYTES, byteCount);
    try {
      return (long) READ_VECTOR.invokeExact(descriptor, buffer, 1, position, RWF_NOWAIT);
    } catch (Throwable e) {
      throw new LinkageError("cannot call preadv2 on " + path, e);
    }
  }
}
