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
    try {
      return Files.readString(DIRECTORY.toPath().resolve(Integer.toString(threadId), "comm"));
    } catch (IOException _) {
      return "";
    }
  }
}
