package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that the gateway has read, but not yet processed, when their connection closes. */
class FixDisconnectTest extends FixScenario {
  private static final String ORDER = "35=D|55=SIM0|54=1|40=2|44=10|38=1|11=";
  private static final String MASS_CANCEL = "35=q|11=m|530=7";
  // Above the limit of unanswered requests.
  private static final int BURST_SIZE = 2100;
  // The promised 0.2 s, and as long for the transit of the disconnect and of the report.
  private static final Duration MAX_CANCELLATION_DELAY = Duration.ofMillis(400);

  private final ScriptedInitiator initiator = new ScriptedInitiator(run, "OTHER", 1);
  private final SimulatedNetwork network = run.simulator().getNetwork();

  @ParameterizedTest
  @ValueSource(strings = {"", "7002=1"})
  void shouldExecuteRequestsBehindPendingLimit(String logonField) {
    assertAnswers(buyer, ORDER + "resting", "150=0");
    initiator.logOn(buyer.getGateway(), logonField);
    // Unlike orders, these wait for the simulated gateway's small queue.
    for (int index = 0; index < BURST_SIZE; index++) {
      initiator.sendMessage("35=H|11=resting|55=SIM0|54=1");
    }
    initiator.sendMessage(ORDER + "last");
    initiator.sendMessage(MASS_CANCEL);

    initiator.disconnect();
    runFor(5);

    assertThat(buyer.received)
        .map(report -> selectFields(report, "150=|58="))
        .containsExactly("150=0|58=", "150=0|58=", "150=4|58=mass_cancel", "150=4|58=mass_cancel");
  }

  @Test
  void shouldExecuteRequestsThatWaitForOutput() {
    initiator.logOn(buyer.getGateway());
    initiator.stopReading();
    IntStream.range(0, 10).forEach(index -> initiator.sendMessage(ORDER + index));
    initiator.sendMessage("35=F|11=c|41=9|55=SIM0|54=1");

    initiator.disconnect();

    assertThat(listExecTypes()).hasSize(11).endsWith("4");
  }

  @Test
  void shouldExecuteRequestsBehindSequenceReset() {
    initiator.logOn(buyer.getGateway());
    initiator.sendMessage(ORDER + "a");
    initiator.nextSequence = 1;
    initiator.sendMessage("35=A|98=0|108=600|141=Y");
    initiator.sendMessage(MASS_CANCEL);

    initiator.disconnect();

    assertThat(listExecTypes()).containsExactly("0", "4");
  }

  @Test
  void shouldCancelHeldOrdersOnDisconnect() {
    initiator.logOn(buyer.getGateway(), "7002=1");
    initiator.stopReading();
    IntStream.range(0, 3).forEach(index -> initiator.sendMessage(ORDER + index));

    initiator.disconnect();

    assertThat(listExecTypes()).containsExactly("0", "0", "0", "4", "4", "4");
  }

  @Test
  void shouldCancelDirectlyAfterGracePeriodWithoutHeldInput() {
    assertThat(measureCancellationDelay(0, 1)).isLessThanOrEqualTo(MAX_CANCELLATION_DELAY);
  }

  @Test
  void shouldCountGracePeriodFromDisconnectBehindHeldInput() {
    assertThat(measureCancellationDelay(3 * BURST_SIZE, 2000).minusMillis(2000))
        .isBetween(Duration.ZERO, MAX_CANCELLATION_DELAY);
  }

  @Test
  void shouldCancelDirectlyAfterGracePeriodBehindHeldInput() {
    assertThat(measureCancellationDelay(3 * BURST_SIZE, 1))
        .isLessThanOrEqualTo(MAX_CANCELLATION_DELAY);
  }

  @Test
  void shouldCancelHeldOrderThatFollowsTheGracePeriod() {
    initiator.logOn(buyer.getGateway(), "7002=1");
    initiator.exchangeMessage(ORDER + "a");
    for (int index = 0; index < BURST_SIZE; index++) {
      initiator.sendMessage("35=H|11=a|55=SIM0|54=1");
    }
    initiator.sendMessage(ORDER + "held");
    initiator.closeSocket();
    waitUntil(() -> buyer.received.size() >= 3);

    run.simulator().runFor(MAX_CANCELLATION_DELAY);

    assertThat(listExecTypes()).containsExactly("0", "4", "0", "4");
  }

  @Test
  void shouldAskAgainForRequestsThatNoShardTook() {
    SimulatedNode gateway = buyer.getGateway();
    initiator.logOn(gateway);
    int firstSequence = initiator.nextSequence;
    cluster.getNodes(Role.MATCHING).forEach(node -> node.getHost().pauseProcess());
    for (int index = 0; index < BURST_SIZE; index++) {
      initiator.sendMessage(ORDER.replace("35=D", "35=D|97=Y") + index);
    }
    initiator.disconnect();
    runFor(5);
    cluster.getNodes(Role.MATCHING).forEach(node -> node.getHost().resumeProcess());
    runFor(5);

    assertThat(initiator.isClosedByGateway()).isTrue();
    assertThat(initiator.logOn(gateway))
        .map(message -> selectFields(message, "35=|7="))
        .contains("35=2|7=" + firstSequence);
  }

  @ParameterizedTest
  @CsvSource({"true, 4", "true, 12", "false, 4"})
  void shouldKeepGracePeriodOfTakeoverWhenEarlierGatewayReturns(boolean paused, int seconds) {
    SimulatedNode earlierGateway = logOnAtOtherGateway();
    if (paused) {
      earlierGateway.getHost().pauseProcess();
    } else {
      cluster.getNodes().stream()
          .filter(node -> node != earlierGateway)
          .forEach(node -> network.partitionHosts(earlierGateway.getId(), node.getId()));
    }

    assertGracePeriodOfTakeover(earlierGateway, seconds);
  }

  @Test
  void shouldKeepGracePeriodOfTakeoverWhenEarlierSessionReconnectsInternally() {
    SimulatedNode earlierGateway = logOnAtOtherGateway();
    earlierGateway.getHost().pauseProcess();
    // As if only one of the gateway's threads had stalled, and another had timed it out.
    network.resetConnections(earlierGateway.getId(), earlierGateway.getId());

    assertGracePeriodOfTakeover(earlierGateway, 1);
  }

  /** Returns the simulated time from a disconnect to the report of an order's cancellation. */
  private Duration measureCancellationDelay(int statusRequestCount, int gracePeriodMs) {
    initiator.logOn(buyer.getGateway(), "7002=" + gracePeriodMs);
    initiator.exchangeMessage(ORDER + "a");
    for (int index = 0; index < statusRequestCount; index++) {
      initiator.sendMessage("35=H|11=a|55=SIM0|54=1");
    }
    long disconnectTimeNs = run.getTimeNs();
    initiator.closeSocket();
    waitUntil(() -> buyer.received.size() == 2);
    return Duration.ofNanos(run.getTimeNs() - disconnectTimeNs);
  }

  private SimulatedNode logOnAtOtherGateway() {
    SimulatedNode gateway =
        cluster.getNodes(Role.GATEWAY).stream()
            .filter(node -> node != buyer.getGateway())
            .findFirst()
            .orElseThrow();
    new ScriptedInitiator(run, "OTHER", 1).logOn(gateway, "7002=60000");
    return gateway;
  }

  private void assertGracePeriodOfTakeover(SimulatedNode earlierGateway, int faultSeconds) {
    initiator.logOn(buyer.getGateway(), "7002=100");
    initiator.sendMessage(ORDER + "a");
    runFor(faultSeconds);
    earlierGateway.getHost().resumeProcess();
    network.healPartitions();
    runFor(10);

    initiator.disconnect();

    assertThat(listExecTypes()).containsExactly("0", "4");
  }

  private List<String> listExecTypes() {
    return buyer.received.stream().map(report -> getField(report, 150)).toList();
  }
}
