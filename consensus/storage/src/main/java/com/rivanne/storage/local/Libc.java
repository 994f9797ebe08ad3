package com.rivanne.storage.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.ByteArrayOutputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;

/** Links the few C library functions for which the JDK has no API. */
public final class Libc {
  private static final MethodHandle STRERROR =
      linkFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));

  private Libc() {}

  @SuppressWarnings("restricted")
  public static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  /** Returns the text with which the JDK reports {@code errorNumber} in this process's locale. */
  @SuppressWarnings("restricted")
  static String describeError(int errorNumber) {
    MemorySegment text;
    try {
      text = (MemorySegment) STRERROR.invokeExact(errorNumber);
    } catch (Throwable e) {
      throw new IllegalStateException("strerror(" + errorNumber + ") failed", e);
    }
    text = text.reinterpret(Long.MAX_VALUE);
    // MemorySegment.getString supports only the standard charsets.
    var bytes = new ByteArrayOutputStream();
    while (text.get(JAVA_BYTE, bytes.size()) != 0) {
      bytes.write(text.get(JAVA_BYTE, bytes.size()));
    }
    return bytes.toString(Charset.forName(System.getProperty("native.encoding")));
  }
}
