package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.simulation.history.History;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@link PresenceChecks} on new clusters, whose hot shards offload their sockets. */
class StalledLoopTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldCancelOnlyTheOrdersOfClosedSessions(long seed) {
    var run = new RunContext(new Simulator(seed), new History(), new Coverage(), _ -> {});
    var cluster = new SimulatedCluster(run, /* maxMatchingLoopCount= */ 4);
    cluster.getNodes().forEach(SimulatedNode::enableLoadBalancing);
    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    run.simulator().runFor(Duration.ofSeconds(4));

    new PresenceChecks(run, cluster).checkPresence();

    assertThat(run.coverage().getCounts().get("orders kept through stalled loops")).isPositive();
  }
}
