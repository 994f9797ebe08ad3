package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.simulation.history.History;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes that are slow but alive. The limits are in virtual time. */
class SlowNodeTest {
  private static final long SEED = 1;
  private static final Duration DETECTION_TIME = Duration.ofSeconds(2);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(15);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private final Scenario scenario = new Scenario(SEED);

  enum Slowdown {
    SYNC_OF_50_MS,
    SYNC_OF_500_MS,
    TENTH_OF_CPU,
    PACKET_LOSS
  }

  @ParameterizedTest
  @CsvSource({
    "MATCHING, SYNC_OF_50_MS",
    "MATCHING, SYNC_OF_500_MS",
    "MATCHING, TENTH_OF_CPU",
    "MATCHING, PACKET_LOSS",
    "LEDGER, SYNC_OF_50_MS",
    "LEDGER, SYNC_OF_500_MS",
    "LEDGER, TENTH_OF_CPU",
    "LEDGER, PACKET_LOSS"
  })
  void shouldLeadNothingUntilItRecovers(Role role, Slowdown slowdown) {
    var control = new Scenario(SEED);
    control.runFor(DETECTION_TIME.plus(FAULT_DURATION));
    SimulatedNode node = findLeader(role);

    Runnable repair = slowDown(node, slowdown);
    scenario.runFor(DETECTION_TIME);

    long detectionTimeNs = scenario.run.getTimeNs();
    for (long count = FAULT_DURATION.dividedBy(SAMPLE_INTERVAL); count > 0; count--) {
      assertThat(node.isLeading()).as("%s leads", node).isFalse();
      scenario.runFor(SAMPLE_INTERVAL);
    }
    assertThat(computeP99Ns(scenario, detectionTimeNs))
        .isLessThan(2 * computeP99Ns(control, detectionTimeNs));
    repair.run();
    if (role == Role.MATCHING) {
      scenario.waitUntil(node::isLeading);
    }
    scenario.finishRun();
  }

  @Test
  void shouldLeaveAThrottledNodeWithinHalfASecond() {
    scenario.runFor(DETECTION_TIME);
    SimulatedNode node = findLeader(Role.MATCHING);

    Runnable repair = node.getHost().throttleCpu();
    scenario.runFor(Duration.ofMillis(500));

    assertThat(node.getLatestGroups()).isNotEmpty().noneMatch(GroupStatus::leading);
    repair.run();
    scenario.finishRun();
  }

  /** The other slowdowns exceed the election timeout. The onset may move a leader and return it. */
  @ParameterizedTest
  @EnumSource(names = {"SYNC_OF_50_MS", "TENTH_OF_CPU"})
  void shouldKeepItsLeadersWhileAllNodesAreSlow(Slowdown slowdown) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);
    List<Runnable> repairs = nodes.stream().map(node -> slowDown(node, slowdown)).toList();
    scenario.runFor(FAULT_DURATION.multipliedBy(2));
    long termSum = sumTerms(nodes);

    scenario.runFor(FAULT_DURATION);

    assertThat(sumTerms(nodes)).isEqualTo(termSum);
    repairs.forEach(Runnable::run);
    scenario.finishRun();
  }

  @ParameterizedTest
  @EnumSource
  void shouldKeepSettlingWithOneNodeDeadAndAnotherSlow(Slowdown slowdown) {
    List<SimulatedNode> members = scenario.getMembers(0);
    members.getLast().killProcess();

    Runnable repair = slowDown(members.getFirst(), slowdown);
    long startEpoch = scenario.cluster.getSettledEpoch();
    scenario.runFor(FAULT_DURATION);

    long epochCount = FAULT_DURATION.dividedBy(SAMPLE_INTERVAL);
    assertThat(scenario.cluster.getSettledEpoch() - startEpoch).isGreaterThan(epochCount - 30);
    repair.run();
    members.getLast().restartProcess();
    scenario.finishRun();
  }

  @Test
  void shouldMoveTheSessionsOfASlowGateway() {
    List<RivanneClient> clients =
        Stream.generate(() -> scenario.connectClient(ClientOptions.DEFAULT)).limit(8).toList();
    int gatewayId = scenario.cluster.getNodes(Role.GATEWAY).getFirst().getId();
    Duration delay = Duration.ofMillis(150);
    SimulatedNetwork network = scenario.run.simulator().getNetwork();

    network.setAddedDelay(gatewayId, delay);
    assertThat(timeQueries(clients)).isGreaterThan(delay);

    long deadlineNs = scenario.run.getTimeNs() + FAULT_DURATION.toNanos();
    while (timeQueries(clients).compareTo(delay) >= 0) {
      assertThat(scenario.run.getTimeNs()).isLessThan(deadlineNs);
    }
    network.setAddedDelay(gatewayId, Duration.ZERO);
    scenario.finishRun();
  }

  /** Returns the time until each client has the answer to one query. */
  private Duration timeQueries(List<RivanneClient> clients) {
    long startTimeNs = scenario.run.getTimeNs();
    clients.stream()
        .map(client -> client.queryOrders(OrderQuery.ofClientOrderId(1, "unused")))
        .toList()
        .forEach(scenario::awaitResult);
    return Duration.ofNanos(scenario.run.getTimeNs() - startTimeNs);
  }

  private SimulatedNode findLeader(Role role) {
    return scenario.cluster.getNodes(role).stream()
        .filter(SimulatedNode::isLeading)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the repair. */
  private Runnable slowDown(SimulatedNode node, Slowdown slowdown) {
    SimulatedHost host = node.getHost();
    return switch (slowdown) {
      case SYNC_OF_50_MS, SYNC_OF_500_MS -> {
        host.setSyncDelay(Duration.ofMillis(slowdown == Slowdown.SYNC_OF_50_MS ? 50 : 500));
        yield () -> host.setSyncDelay(Duration.ZERO);
      }
      case TENTH_OF_CPU -> host.throttleCpu();
      case PACKET_LOSS -> {
        scenario.run.simulator().getNetwork().setLossy(node.getId(), true);
        yield () -> scenario.run.simulator().getNetwork().setLossy(node.getId(), false);
      }
    };
  }

  private static long computeP99Ns(Scenario measured, long startTimeNs) {
    History history = measured.run.history();
    long[] latenciesNs =
        history.getKeys().stream()
            .map(history::getSubmissions)
            .flatMap(List::stream)
            .filter(submission -> submission.startTimeNs() >= startTimeNs)
            .mapToLong(submission -> submission.endTimeNs() - submission.startTimeNs())
            .sorted()
            .toArray();
    return latenciesNs[latenciesNs.length * 99 / 100];
  }

  private static long sumTerms(List<SimulatedNode> nodes) {
    return nodes.stream()
        .flatMap(node -> node.getLatestGroups().stream())
        .mapToLong(GroupStatus::term)
        .sum();
  }
}
