package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Submission;
import com.rivanne.transport.WorkerKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single faults under load. The limits are in virtual time, so no machine's speed affects them. */
class FailoverTest {
  private static final Duration OUTAGE = Duration.ofSeconds(5);
  private static final Duration MAX_LATENCY = Duration.ofSeconds(2);
  private static final Duration MAX_CATCH_UP_TIME = Duration.ofSeconds(3);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_LAG_EPOCHS = 20;

  private final Scenario scenario = new Scenario(1);

  @ParameterizedTest
  @EnumSource
  void shouldBoundLatencyLagAndCatchUpWhenANodeIsKilledAndRestored(Role role) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes(role);
    SimulatedNode node =
        nodes.stream().filter(SimulatedNode::isLeading).findFirst().orElse(nodes.getFirst());

    node.killProcess();
    assertLagIsBoundedFor(OUTAGE);
    node.restartProcess();
    long restartEpoch = getSealedEpoch();
    assertLagIsBoundedFor(MAX_CATCH_UP_TIME);

    assertThat(node.hasPassedEpoch(restartEpoch)).as("%s has caught up", node).isTrue();
    assertNothingIsLostOrLate();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldBoundLatencyWhileTheDiskOfALeaderIsStalled(boolean isolated) {
    SimulatedNode leader = scenario.getMembers(0).getFirst();

    leader.getHost().stallWorkers(WorkerKind.DEDICATED);
    if (isolated) {
      scenario.run.simulator().getNetwork().isolateHost(leader.getId());
    }
    assertLagIsBoundedFor(OUTAGE);

    assertThat(leader.isLeading()).isFalse();
    scenario.run.simulator().getNetwork().healPartitions();
    leader.getHost().resumeWorkers();
    assertNothingIsLostOrLate();
  }

  @Test
  void shouldNotExportASealThatOnlyARestartedMinorityHolds() {
    SimulatedNode leader = scenario.getMembers(0).getFirst();
    List<SimulatedNode> followers = scenario.getMembers(0).subList(1, 3);
    followers.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofMillis(20));
    long sealedEpoch = getSealedEpoch();

    // The leader appends further seals until it notices that it has no quorum.
    scenario.runFor(Duration.ofSeconds(1));
    leader.restartProcess();
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(scenario.cluster.getSettledEpoch()).isLessThanOrEqualTo(sealedEpoch);

    followers.forEach(SimulatedNode::restartProcess);
    assertNothingIsLost();
  }

  private long getSealedEpoch() {
    return scenario.cluster.getNodes(Role.MATCHING).stream()
        .mapToLong(SimulatedNode::sampleHighestEpoch)
        .max()
        .orElseThrow();
  }

  private void assertLagIsBoundedFor(Duration duration) {
    for (long remaining = duration.dividedBy(SAMPLE_INTERVAL); remaining > 0; remaining--) {
      scenario.runFor(SAMPLE_INTERVAL);
      assertThat(getSealedEpoch() - scenario.cluster.getSettledEpoch())
          .as("settlement lag in epochs")
          .isLessThanOrEqualTo(MAX_LAG_EPOCHS);
    }
  }

  private void assertNothingIsLost() {
    assertThat(scenario.finishRun().reports())
        .containsExactlyInAnyOrderElementsOf(scenario.liveStream.reports());
  }

  private void assertNothingIsLostOrLate() {
    assertNothingIsLost();
    History history = scenario.run.history();
    List<Submission> submissions =
        history.getKeys().stream().map(history::getSubmissions).flatMap(List::stream).toList();
    assertThat(submissions)
        .filteredOn(result -> result.endTimeNs() - result.startTimeNs() > MAX_LATENCY.toNanos())
        .isEmpty();
  }
}
