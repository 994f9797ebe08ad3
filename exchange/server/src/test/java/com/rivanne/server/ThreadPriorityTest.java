package com.rivanne.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadPriorityTest {
  // The only value that a process may set whatever its own is.
  private static final int MAX_NICE_VALUE = 19;
  // Counted from the field after the thread's name; see proc_pid_stat(5).
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void shouldChangeTheNiceValueOfOnlyTheGivenThread() throws Exception {
    int initialNiceValue = readNiceValue();
    var task =
        new FutureTask<>(
            () -> {
              String threadId = Path.of("/proc/thread-self").toRealPath().toFile().getName();
              ThreadPriority.setNiceValue(Integer.parseInt(threadId), MAX_NICE_VALUE);
              return readNiceValue();
            });
    Thread.ofPlatform().start(task);

    assertThat(task.get()).isEqualTo(MAX_NICE_VALUE);
    assertThat(readNiceValue()).isEqualTo(initialNiceValue);
  }

  private static int readNiceValue() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    String[] fields = status.substring(status.lastIndexOf(") ") + 2).split(" ", -1);
    return Integer.parseInt(fields[NICE_FIELD_INDEX]);
  }
}
