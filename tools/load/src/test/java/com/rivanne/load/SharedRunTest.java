package com.rivanne.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedRunTest {
  private static final int COORDINATOR_ID = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  // Each of three processes gets one connection: firms 1 to 66, 67 to 133, or 134 to 200.
  private static final LoadOptions OPTIONS =
      new LoadOptions(1, 3, Duration.ofMillis(1), TIMEOUT, 0);
  private static final Workload WORKLOAD =
      WorkloadLoader.loadWorkload("open")
          .withRate(10_000)
          .withRestingOrders(4000)
          .withBurstDuration(2);

  private final Simulator simulator = new Simulator(1);
  private final FakeVenue venue = new FakeVenue(simulator.startNode(0, 1));
  private final ClusterAccess cluster =
      new ClusterAccess(List.of(simulator.getClientPort(0)), "token");
  private final List<CompletableFuture<Boolean>> memberResults = new ArrayList<>();

  @Test
  void shouldMergeTheMeasurementsOfProcessesThatStartedEarlier() {
    startMember();
    startMember();
    simulator.runFor(Duration.ofSeconds(1));

    LoadReport report = coordinateRun(2);

    assertThat(report.violations()).isEmpty();
    assertThat(report.burst().requestCount()).isCloseTo(20_000, withinPercentage(3));
    assertThat(report.burst().achievedRate()).isCloseTo(10_000, withinPercentage(3));
    assertThat(report.burst().settleP99Ms()).isBetween(95.0, 120.0);
    assertThat(report.restingOrders()).isCloseTo(4000, withinPercentage(15));
    assertThat(memberResults).extracting(CompletableFuture::join).containsExactly(true, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 200})
  void shouldDetectAFillAndANetThatAnyProcessMisses(int firm) {
    startMember();
    startMember();
    AtomicBoolean isDropped = new AtomicBoolean();
    venue.fillFault =
        sides -> {
          if (sides.getLast().getFirm() == firm && !isDropped.getAndSet(true)) {
            sides.removeLast();
          }
        };
    venue.netsFault = nets -> nets.keySet().removeIf(account -> account.firm() == firm);

    LoadReport report = coordinateRun(2);

    assertThat(String.join("\n", report.violations()))
        .contains("the two sides of a fill", "the ledger's nets");
  }

  @Test
  void shouldFailWhenTooFewProcessesJoin() {
    startMember();

    assertThatThrownBy(() -> coordinateRun(2)).hasMessageContaining("only 1 of 2");
  }

  @Test
  void shouldRefuseASurplusProcess() {
    startMember();
    startMember();

    assertThat(coordinateRun(1).verified()).isTrue();
    assertThat(memberResults)
        .extracting(CompletableFuture::join)
        .containsExactlyInAnyOrder(true, false);
  }

  @Test
  void shouldFailWhenAProcessStopsAnswering() {
    SimulatedHost member = startMember();
    simulator.schedule(Duration.ofSeconds(2), member::pauseProcess);

    assertThatThrownBy(() -> coordinateRun(1)).hasMessageContaining("no reply within 5 s");
  }

  private SimulatedHost startMember() {
    SimulatedHost host = simulator.startClient(2);
    RunMember member = new RunMember(host.getEventLoop(0), cluster, host.getEventLoops(), _ -> {});
    memberResults.add(member.joinRun(COORDINATOR_ID, TIMEOUT));
    return host;
  }

  private LoadReport coordinateRun(int otherCount) {
    SimulatedHost host = simulator.startNode(COORDINATOR_ID, 1);
    LoadRun run = new LoadRun(cluster, WORKLOAD, OPTIONS);
    CompletableFuture<LoadReport> report =
        JoinedProcesses.acceptProcesses(host, otherCount, TIMEOUT)
            .thenCompose(others -> run.start(host.getEventLoops(), others, _ -> {}));
    simulator.runUntil(report::isDone, Duration.ofMinutes(1));
    host.killProcess();
    simulator.runFor(Duration.ofSeconds(1));
    return report.join();
  }
}
