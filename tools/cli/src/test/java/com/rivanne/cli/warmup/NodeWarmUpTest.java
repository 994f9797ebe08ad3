package com.rivanne.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cli.warmup.NodeWarmUp.Round;
import com.rivanne.cluster.Role;
import com.rivanne.load.LoadReport;
import com.rivanne.load.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NodeWarmUpTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Returns each kind of round once, with a duration in which its workload ends. */
  static Stream<Round> streamRounds() {
    return NodeWarmUp.ROUNDS.stream()
        .map(round -> new Round(round.workloadName(), TIMEOUT, round.hasFaults()))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("streamRounds")
  void shouldAnswerTheWorkloadAndLeaveNoThreads(Round round, @TempDir Path directory)
      throws Exception {
    Workload workload = round.readWorkload().withRate(2_000).withRestingOrders(500);
    var task =
        new FutureTask<>(
            () ->
                new NodeWarmUp(/* sharedLinks= */ true)
                    .runRound(Role.MATCHING, directory, workload, round));
    var threadGroup = new ThreadGroup("round");
    Thread.ofPlatform().group(threadGroup).start(task);

    LoadReport report = task.get().orElseThrow();

    assertThat(report.violations()).isEmpty();
    assertThat(report.burst().fillsPerRequest()).isPositive();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (threadGroup.equals(thread.getThreadGroup())) {
        assertThat(thread.join(Duration.ofSeconds(10))).as(thread.getName()).isTrue();
      }
    }
  }
}
