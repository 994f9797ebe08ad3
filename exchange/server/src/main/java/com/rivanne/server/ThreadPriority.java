package com.rivanne.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.rivanne.storage.local.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/** The nice value of a Linux thread. A call that the kernel refuses changes nothing. */
final class ThreadPriority {
  private static final int PRIO_PROCESS = 0;
  private static final MethodHandle SET_PRIORITY =
      Libc.linkFunction("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));

  private ThreadPriority() {}

  static void setNiceValue(int threadId, int niceValue) {
    try {
      SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue);
    } catch (Throwable e) {
      throw new LinkageError("cannot set the nice value of thread " + threadId, e);
    }
  }
}
