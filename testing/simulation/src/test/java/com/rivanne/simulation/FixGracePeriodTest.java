package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The grace period of a FIX engine that falls silent without closing its connection. */
class FixGracePeriodTest extends FixScenario {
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
  @ExpectedToFail(
      value = "the heartbeats of the session's internal connection stop the period",
      withExceptions = AssertionError.class)
  void shouldContinueGracePeriodOfEngineThatVanishedWhileGatewayWasPaused() {
    SimulatedNode gateway = submitOrderAndFallSilent();
    gateway.getHost().pauseProcess();
    runFor(15);

    gateway.getHost().resumeProcess();

    runFor(15);
    assertThat(isOrderCancelled()).isTrue();
  }

  /** Returns the session's gateway, which is not that of the buyer, who receives the reports. */
  private SimulatedNode submitOrderAndFallSilent() {
    SimulatedNode gateway =
        cluster.getNodes(Role.GATEWAY).stream()
            .filter(node -> node != buyer.getGateway())
            .findFirst()
            .orElseThrow();
    initiator.heartbeatSeconds = 2;
    initiator.logOn(gateway, "7002=20000");
    initiator.exchangeMessage("35=D|11=a|55=SIM0|54=1|40=2|44=10|38=1");
    initiator.answersTestRequests = false;
    return gateway;
  }

  private boolean isOrderCancelled() {
    return buyer.received.stream().anyMatch(report -> getField(report, 150).equals("4"));
  }
}
