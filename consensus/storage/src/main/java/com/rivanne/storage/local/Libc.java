package com.rivanne.storage.local;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Links the few C library functions for which the JDK has no API. */
public final class Libc {
  private Libc() {}

  @SuppressWarnings("restricted")
  public static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }
}
