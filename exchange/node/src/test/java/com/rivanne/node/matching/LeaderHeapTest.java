package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeaderHeapTest extends MatchingRoleFixture {
  private static final int BATCH_SIZE = 250;
  private static final int BATCH_COUNT = 20;

  @Test
  void shouldCountTheTablesOfABacklogAndReleaseThemWhenIdle() {
    commitEntries();
    long idleBytes = machine.estimateHeapUsage().cacheBytes();
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      long lastId = (long) batch * BATCH_SIZE;
      long[] ids = LongStream.rangeClosed(lastId + 1, lastId + BATCH_SIZE).toArray();
      sendBatch(gateway, 1, batch + 1, 1, ids);
    }
    long backlogBytes = machine.estimateHeapUsage().cacheBytes() - idleBytes;
    assertThat(backlogBytes).isGreaterThan(50L * BATCH_SIZE * BATCH_COUNT);
    commitEntries();

    simulator.runFor(Duration.ofSeconds(3));

    assertThat(machine.estimateHeapUsage().cacheBytes() - idleBytes).isLessThan(backlogBytes / 4);
    sendBatch(gateway, 1, BATCH_COUNT + 1, 2, 1);
    commitEntries();
    assertThat(gateway.replies).endsWith(createAcceptance(1, BATCH_COUNT + 1));
  }
}
