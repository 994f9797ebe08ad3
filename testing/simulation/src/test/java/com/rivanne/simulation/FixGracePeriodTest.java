package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.fix.venue.SharedLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void shouldKeepOrderWhileMatchingNodesRestartAndTheFailoverGatewayIsSilent() {
    SimulatedNode gateway = findOtherGateway();
    initiator.logOn(gateway, "7002=2000");
    initiator.exchangeMessage(ORDER);
    buyer.getGateway().getHost().pauseProcess();
    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::killProcess);
    runFor(10);
    assertThat(initiator.isClosedByGateway()).isTrue();
    initiator.disconnect();

    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::restartProcess);

    runFor(20);
    assertThat(queryOrderStatus(gateway)).isEqualTo("0");
  }

  @Test
  void shouldWaitAMinuteForEngineOfStoppedGatewayWhileAnotherIsSilent() {
    SimulatedNode gateway = findOtherGateway();
    buyer.getGateway().getHost().pauseProcess();

    submitOrderAndStopFixServer(gateway);

    runFor(55);
    assertThat(queryOrderStatus(gateway)).isEqualTo("0");
    runFor(4);
    assertThat(queryOrderStatus(gateway)).isEqualTo("4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldWait3SecondsForEngineOfStoppedGatewayWhileNoneIsSilent(boolean otherGatewayExits) {
    SimulatedNode gateway = findOtherGateway();
    if (otherGatewayExits) {
      buyer.getGateway().killProcess();
    }

    submitOrderAndStopFixServer(gateway);

    assertThat(queryOrderStatus(gateway)).isEqualTo("0");
    assertThat(queryOrderStatus(gateway)).isEqualTo("4");
  }

  @Test
  void shouldStartGracePeriodAtOnceIfDismissedEngineClosesAfterItsReturn() {
    SimulatedNode gateway = findOtherGateway();
    buyer.getGateway().getHost().pauseProcess();
    submitOrderAndStopFixServer(gateway);
    runFor(10);
    initiator.limits = null;
    initiator.logOn(gateway, "7002=1");

    initiator.closeSocket();

    assertThat(queryOrderStatus(gateway)).isEqualTo("4");
  }

  @Test
  void shouldNotRestartGracePeriodForDelayedLogonThatIsWrong() {
    SimulatedNode gateway = findOtherGateway();
    initiator.logOn(gateway, "7002=8000");
    initiator.exchangeMessage(ORDER);
    initiator.disconnect();
    runFor(3);

    sendDelayedWrongLogon(gateway, "7002=8000");

    runFor(1);
    assertThat(isOrderCancelled()).isTrue();
  }

  @Test
  void shouldNotShortenGracePeriodForDelayedWrongLogonAfterRestart() {
    SimulatedNode gateway = findOtherGateway();
    initiator.logOn(gateway, "7002=60000");
    initiator.exchangeMessage(ORDER);
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    runFor(1);
    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    runFor(10);

    sendDelayedWrongLogon(gateway, "7002=60000");

    runFor(35);
    assertThat(queryOrderStatus(gateway)).isEqualTo("0");
    runFor(15);
    assertThat(queryOrderStatus(gateway)).isEqualTo("4");
  }

  @Test
  void shouldNotEndDismissalForDelayedWrongLogon() {
    SimulatedNode gateway = findOtherGateway();
    buyer.getGateway().getHost().pauseProcess();
    submitOrderAndStopFixServer(gateway);
    initiator.limits = null;

    sendDelayedWrongLogon(gateway, "7002=1");

    assertThat(queryOrderStatus(gateway)).isEqualTo("0");
  }

  @Test
  void shouldRestartGracePeriodForDelayedLogonThatTheGatewayDismisses() {
    SimulatedNode gateway = findOtherGateway();
    initiator.logOn(gateway, "7002=8000");
    initiator.exchangeMessage(ORDER);
    initiator.disconnect();
    runFor(3);
    var network = run.simulator().getNetwork();
    network.setDelay(Duration.ofMillis(150), Duration.ofMillis(151));
    assertThat(initiator.logOn(gateway, "7002=8000")).isEmpty();

    gateway.prepareShutdown();

    network.setDelay(Duration.ofNanos(20_000), Duration.ofNanos(300_000));
    assertMessages(initiator.receiveMessages(), "35=5");
    runFor(8);
    assertThat(isOrderCancelled()).isFalse();
    runFor(6);
    assertThat(isOrderCancelled()).isTrue();
  }

  /** Takes 5 s. */
  private void sendDelayedWrongLogon(SimulatedNode gateway, String gracePeriodField) {
    // Each logon at the gateway now takes several slow round trips.
    var network = run.simulator().getNetwork();
    network.setDelay(Duration.ofMillis(60), Duration.ofMillis(61));
    initiator.logOn(gateway, gracePeriodField, "789=100000000");
    runFor(2);
    assertThat(initiator.isClosedByGateway()).isTrue();
    initiator.disconnect();
    network.setDelay(Duration.ofNanos(20_000), Duration.ofNanos(300_000));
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

  private void submitOrderAndStopFixServer(SimulatedNode gateway) {
    initiator.limits = new SharedLimits(4 << 20);
    initiator.logOn(gateway, "7002=1");
    initiator.exchangeMessage(ORDER);
    var _ = initiator.limits.startStopping();
    waitUntil(initiator::isClosedByGateway);
  }

  /** Takes 3 s, and returns the OrdStatus after 1.5 s. */
  private String queryOrderStatus(SimulatedNode gateway) {
    var observer = new ScriptedInitiator(run, "OBSERVER", 1);
    observer.logOn(gateway);
    return getField(observer.exchangeMessage("35=H|11=a|55=SIM0|54=1").getLast(), 39);
  }

  private boolean isOrderCancelled() {
    return buyer.received.stream().anyMatch(report -> getField(report, 150).equals("4"));
  }
}
