package com.rivanne.storage.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Advice to Linux about cached file data. The kernel may ignore it. */
public final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MethodHandle OPEN =
      Libc.linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle ADVISE =
      Libc.linkFunction(
          "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      Libc.linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private PageCache() {}

  /** Evicts all synced pages of the file. */
  public static void evictFile(Path path) {
    evictPrefix(path, 0);
  }

  /** Evicts the synced pages before {@code endPosition}, for which 0 means the end of the file. */
  static void evictPrefix(Path path, long endPosition) {
    try (Arena arena = Arena.ofConfined()) {
      // A FileChannel does not reveal its descriptor.
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
      if (descriptor >= 0) {
        ADVISE.invokeExact(descriptor, 0L, endPosition, POSIX_FADV_DONTNEED);
        CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new LinkageError("cannot call posix_fadvise for " + path, e);
    }
  }
}
