package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cancels that were answered as having done nothing, and that a later Logon asks for again. */
class FixRefusalTest extends FixScenario {
  private static final String BUY = "|55=SIM0|54=1";
  private static final String ORDER = "35=D|11=a" + BUY + "|40=2|44=10|38=10";
  private static final String MASS_CANCEL = "35=q|11=m|530=7";
  private static final String CANCEL = "35=F|11=c|41=a" + BUY;

  @ParameterizedTest
  @CsvSource({
    MASS_CANCEL + ", false",
    MASS_CANCEL + ", true",
    CANCEL + ", false",
    CANCEL + ", true"
  })
  void shouldNotExecuteRefusedCancelAtNextLogon(String request, boolean gatewayFails) {
    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::killProcess);
    runFor(3);
    buyer.sendMessage(request);
    waitUntil(() -> !buyer.received.isEmpty());
    assertThat(getField(buyer.received.getLast(), 58)).startsWith("unavailable");
    runFor(3);
    if (gatewayFails) {
      restartBuyersGateway();
    }
    disconnectBuyer();
    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::restartProcess);
    runFor(10);
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    assertAnswers(other, ORDER, "150=0");

    expectMessages(other, () -> buyer.setConnecting(true));

    assertThat(buyer.session.isLoggedOn()).isTrue();
    expectMessages(other, () -> buyer.sendMessage(request), "150=4");
  }

  @Test
  void shouldExecuteStoredCancelAfterGatewayFailureWithoutRefusal() {
    assertAnswers(buyer, ORDER, "150=0");
    restartBuyersGateway();
    disconnectBuyer();
    buyer.sendMessage(CANCEL);

    expectMessages(buyer, () -> buyer.setConnecting(true), "150=4|11=c");
  }

  private void restartBuyersGateway() {
    buyer.setConnecting(false);
    SimulatedNode gateway = buyer.getGateway();
    gateway.killProcess();
    runFor(1);
    gateway.restartProcess();
  }
}
