package com.rivanne.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.rivanne.storage.local.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** The CPUs on which Linux may run a thread. A call that the kernel refuses changes nothing. */
final class CpuAffinity {
  static final int CURRENT_THREAD_ID = 0;

  private static final int MASK_WORD_COUNT = 128;
  private static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity");

  private CpuAffinity() {}

  static BitSet getCpus(int threadId) {
    long[] mask = new long[MASK_WORD_COUNT];
    callFunction(GET_AFFINITY, threadId, mask);
    return BitSet.valueOf(mask);
  }

  static void setCpus(int threadId, BitSet cpus) {
    callFunction(SET_AFFINITY, threadId, cpus.toLongArray());
  }

  private static MethodHandle linkFunction(String name) {
    return Libc.linkFunction(
        name,
        FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, ADDRESS),
        Linker.Option.critical(/* allowHeapAccess= */ true));
  }

  private static void callFunction(MethodHandle function, int threadId, long[] mask) {
    MemorySegment segment = MemorySegment.ofArray(mask);
    try {
      function.invokeExact(threadId, segment.byteSize(), segment);
    } catch (Throwable e) {
      throw new LinkageError("cannot access the CPU affinity of thread " + threadId, e);
    }
  }
}
