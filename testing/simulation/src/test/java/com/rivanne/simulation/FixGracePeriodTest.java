package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The grace period of a FIX session whose engine falls silent, or whose gateway stalls. */
class FixGracePeriodTest extends FixScenario {
  private static final String ORDER = "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=1";

  private final ScriptedInitiator initiator = new ScriptedInitiator(run, "OTHER", 1);

  @Test
  void shouldStartGracePeriodAtHeartbeatTimeout() {
    submitOrderAndFallSilent();

    runFor(20);
    assertThat(isOrderCancelled()).isFalse();
    runFor(10);
    assertThat(isOrderCancelled()).isTrue();
  }

  @Test
  void shouldContinueGracePeriodOfEngineThatVanishedWhileGatewayWasPaused() {
    SimulatedNode gateway = submitOrderAndFallSilent();
    gateway.getHost().pauseProcess();
    runFor(15);

    gateway.getHost().resumeProcess();

    runFor(15);
    assertThat(isOrderCancelled()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 15})
  void shouldKeepOrderOfIdleEngineThatAnswersAfterGatewayWasPaused(int pauseSeconds) {
    SimulatedNode gateway = findOtherGateway();
    initiator.heartbeatSeconds = 60;
    initiator.logOn(gateway, "7002=20000");
    initiator.exchangeMessage(ORDER);
    runFor(3);
    gateway.getHost().pauseProcess();
    runFor(pauseSeconds);

    gateway.getHost().resumeProcess();

    runFor(40);
    assertThat(isOrderCancelled()).isFalse();
    initiator.disconnect();
    runFor(18);
    assertThat(isOrderCancelled()).isFalse();
    runFor(3);
    assertThat(isOrderCancelled()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepGracePeriodOfOrderAfterTakeoverWhenEarlierSessionReconnects(boolean sameGateway) {
    SimulatedNode earlierGateway = findOtherGateway();
    var earlier = new ScriptedInitiator(run, "OTHER", 1);
    earlier.logOn(earlierGateway, "7002=20000");
    earlier.exchangeMessage(ORDER);
    initiator.nextSequence = earlier.nextSequence;
    initiator.logOn(sameGateway ? earlierGateway : buyer.getGateway(), "7002=100");
    initiator.disconnect();

    // The earlier session learns of the takeover only at its next save.
    assertThat(earlier.isClosedByGateway()).isFalse();
    run.simulator().getNetwork().resetConnections(earlierGateway.getId(), earlierGateway.getId());

    runFor(15);
    assertThat(isOrderCancelled()).isFalse();
    runFor(15);
    assertThat(isOrderCancelled()).isTrue();
  }

  @Test
  void shouldKeepOrderWhileGatewayRefusesLogons() {
    SimulatedNode gateway = findOtherGateway();
    initiator.logOn(gateway, "7002=2000");
    initiator.exchangeMessage(ORDER);
    gateway.prepareShutdown();

    for (int count = 0; count < 5; count++) {
      initiator.disconnect();
      assertThat(initiator.logOn(gateway, "7002=2000"))
          .noneMatch(answer -> getField(answer, 35).equals("A"));
    }

    assertThat(isOrderCancelled()).isFalse();
    initiator.disconnect();
    runFor(4);
    assertThat(isOrderCancelled()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A gateway that reaches no shard logs the engine out, though no other can serve it",
      withExceptions = AssertionError.class)
  void shouldKeepOrderWhileMatchingNodesPauseAndTheFailoverGatewayIsSilent() {
    SimulatedNode gateway = findOtherGateway();
    SimulatedNode silentGateway = buyer.getGateway();
    initiator.logOn(gateway, "7002=2000");
    initiator.exchangeMessage(ORDER);
    silentGateway.getHost().pauseProcess();
    cluster.getNodes(Role.MATCHING).forEach(node -> node.getHost().pauseProcess());
    runFor(4);
    cluster.getNodes(Role.MATCHING).forEach(node -> node.getHost().resumeProcess());

    if (initiator.isClosedByGateway()) {
      initiator.disconnect();
      // The engine's connect timeout at silentGateway.
      runFor(10);
      initiator.logOn(gateway, "7002=2000");
    }

    silentGateway.getHost().resumeProcess();
    runFor(20);
    assertThat(isOrderCancelled()).isFalse();
  }

  @Test
  void shouldNotRestartGracePeriodForDelayedLogonThatIsWrong() {
    SimulatedNode gateway = findOtherGateway();
    initiator.logOn(gateway, "7002=8000");
    initiator.exchangeMessage(ORDER);
    initiator.disconnect();
    runFor(3);
    // Each logon at the gateway now takes several slow round trips.
    var network = run.simulator().getNetwork();
    network.setDelay(Duration.ofMillis(60), Duration.ofMillis(61));

    initiator.logOn(gateway, "7002=8000", "789=1000");
    runFor(2);
    initiator.disconnect();

    network.setDelay(Duration.ofNanos(20_000), Duration.ofNanos(300_000));
    runFor(1);
    assertThat(isOrderCancelled()).isTrue();
  }

  /** Returns a gateway other than that of the buyer, who receives the reports. */
  private SimulatedNode findOtherGateway() {
    return cluster.getNodes(Role.GATEWAY).stream()
        .filter(node -> node != buyer.getGateway())
        .findFirst()
        .orElseThrow();
  }

  /** Returns the session's gateway. */
  private SimulatedNode submitOrderAndFallSilent() {
    SimulatedNode gateway = findOtherGateway();
    initiator.heartbeatSeconds = 2;
    initiator.logOn(gateway, "7002=20000");
    initiator.exchangeMessage(ORDER);
    initiator.answersTestRequests = false;
    return gateway;
  }

  private boolean isOrderCancelled() {
    return buyer.received.stream().anyMatch(report -> getField(report, 150).equals("4"));
  }
}
