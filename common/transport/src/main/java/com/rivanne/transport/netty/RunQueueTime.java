package com.rivanne.transport.netty;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The total time for which a thread of this process has waited for a CPU, or 0 if unknown. */
public final class RunQueueTime {
  private RunQueueTime() {}

  public static long readThreadNs(int threadId) {
    return readNs(Path.of("/proc/self/task", Integer.toString(threadId)));
  }

  static long readCurrentThreadNs() {
    return readNs(Path.of("/proc/thread-self"));
  }

  private static long readNs(Path threadDirectory) {
    try {
      String[] fields = Files.readString(threadDirectory.resolve("schedstat")).split(" ", -1);
      return fields.length > 1 ? Long.parseLong(fields[1]) : 0;
    } catch (IOException e) {
      // The thread has ended, or the kernel keeps no such statistics.
      return 0;
    }
  }
}
