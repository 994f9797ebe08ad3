package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpareCapacityExecutorTest {
  private static final int THREAD_COUNT = 8;
  private static final int READER_COUNT = 64;
  private static final long TASK_NS = SpareCapacityExecutor.WINDOW_NS / 2;

  // The tasks that have a thread.
  private final Queue<Runnable> runningTasks = new ArrayDeque<>();
  private long timeNs;
  private long runQueueNs;
  private int idleCpuCount;
  private final SpareCapacityExecutor executor =
      new SpareCapacityExecutor(runningTasks::add, THREAD_COUNT, () -> timeNs, () -> runQueueNs);

  @Test
  void shouldUseEveryThreadWhileCpusAreIdle() {
    startReaders();

    assertThat(sampleConcurrency(2 * THREAD_COUNT)).containsOnly(THREAD_COUNT);
  }

  @Test
  void shouldFollowTheNumberOfIdleCpus() {
    startReaders();
    var _ = sampleConcurrency(THREAD_COUNT);

    assertThat(sampleConcurrency(0)).containsOnly(1);
    assertThat(sampleConcurrency(3)).contains(3).allMatch(count -> count >= 2 && count <= 5);
    assertThat(sampleConcurrency(THREAD_COUNT)).containsOnly(THREAD_COUNT);
  }

  @Test
  void shouldStartTasksInOrderAlsoAfterOneFails() {
    List<Integer> indexes = new ArrayList<>();
    executor.execute(
        () -> {
          throw new IllegalStateException();
        });
    IntStream.range(0, 3).forEach(index -> executor.execute(() -> indexes.add(index)));

    assertThatIllegalStateException().isThrownBy(() -> runningTasks.remove().run());
    while (!runningTasks.isEmpty()) {
      runningTasks.remove().run();
    }

    assertThat(indexes).containsExactly(0, 1, 2);
  }

  private void startReaders() {
    IntStream.range(0, READER_COUNT).forEach(_ -> executor.execute(this::runScan));
  }

  /** The running tasks share the idle CPUs, and wait in a run queue for the rest of their time. */
  private void runScan() {
    int taskCount = runningTasks.size() + 1;
    timeNs += TASK_NS;
    runQueueNs += TASK_NS * Math.max(0, taskCount - idleCpuCount) / taskCount;
    executor.execute(this::runScan);
  }

  /** Returns the number of running tasks at each of 200 tasks, after 200 for the transition. */
  private List<Integer> sampleConcurrency(int cpuCount) {
    idleCpuCount = cpuCount;
    List<Integer> counts = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      runningTasks.remove().run();
      counts.add(runningTasks.size());
    }
    return counts.subList(200, 400);
  }
}
