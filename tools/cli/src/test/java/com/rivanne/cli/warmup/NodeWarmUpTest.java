package com.rivanne.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.load.LoadReport;
import com.rivanne.load.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeWarmUpTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void shouldAnswerTheWorkloadAndLeaveNoThreads(@TempDir Path directory) throws Exception {
    Workload workload = NodeWarmUp.readWorkload().withRate(2_000).withRestingOrders(500);
    var round =
        new FutureTask<>(
            () ->
                new NodeWarmUp(/* sharedLinks= */ true)
                    .runRound(Role.MATCHING, directory, workload, TIMEOUT));
    var threadGroup = new ThreadGroup("round");
    Thread.ofPlatform().group(threadGroup).start(round);

    LoadReport report = round.get().orElseThrow();

    assertThat(report.violations()).isEmpty();
    assertThat(report.burst().fillsPerRequest()).isPositive();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (threadGroup.equals(thread.getThreadGroup())) {
        assertThat(thread.join(Duration.ofSeconds(10))).as(thread.getName()).isTrue();
      }
    }
  }
}
