package com.rivanne.server;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** What Linux reports about the threads of this process, any of which may end at any time. */
final class ProcessThreads {
  private static final File DIRECTORY = new File("/proc/self/task");

  private ProcessThreads() {}

  static List<Integer> listThreadIds() {
    return Arrays.stream(Objects.requireNonNull(DIRECTORY.list())).map(Integer::valueOf).toList();
  }

  /** Returns an empty name for a thread that has ended. */
  static String readName(int threadId) {
    return readFile(threadId, "comm");
  }

  /** Returns the total time for which a thread has waited for a CPU, or 0 if that is unknown. */
  static long readRunQueueNs(int threadId) {
    String[] fields = readFile(threadId, "schedstat").split(" ", -1);
    return fields.length > 1 ? Long.parseLong(fields[1]) : 0;
  }

  private static String readFile(int threadId, String fileName) {
    try {
      return Files.readString(DIRECTORY.toPath().resolve(Integer.toString(threadId), fileName));
    } catch (IOException _) {
      return "";
    }
  }
}
