package com.rivanne.simulation;

import com.rivanne.cluster.Role;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of FIX sessions. Each test states the right behavior. */
class FixKnownIssuesTest extends FixScenario {
  private static final String BUY = "|55=SIM0|54=1";
  private static final String TERMS = BUY + "|40=2|44=10|38=10";
  private static final String ORDER = "35=D|11=a0" + TERMS;

  @Test
  @ExpectedToFail("a refusal is stored only with the session, whose shard may be down")
  void shouldNotExecuteRefusedMassCancelAtNextLogon() {
    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::killProcess);
    runFor(3);
    buyer.sendMessage("35=q|11=m|530=7");
    waitUntil(() -> !buyer.received.isEmpty());
    runFor(3);
    disconnectBuyer();
    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::restartProcess);
    runFor(10);
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    assertAnswers(other, ORDER, "150=0");

    expectMessages(other, () -> buyer.setConnecting(true));
  }

  @Test
  @ExpectedToFail("a resent request has the day of the session's last connection")
  void shouldRejectStoredOrderOfNewDayAsStale() {
    assertAnswers(buyer, ORDER, "150=0");
    disconnectBuyer();
    closeFirstDay(false);
    buyer.sendMessage(ORDER);

    expectMessages(buyer, () -> buyer.setConnecting(true), "150=C", "150=8|103=8");
  }

  @Test
  @ExpectedToFail("the gateway's own cancel becomes the firm's highest archived ID")
  void shouldAcceptUndatedRisingIdAfterStaleRejectionIsArchived() {
    assertAnswers(buyer, ORDER + "|97=Y", "150=8|103=8");
    closeFirstDay(true);

    assertAnswers(buyer, "35=D|11=a1|60=20200101-00:00:00" + TERMS, "150=0");
  }

  @Test
  @ExpectedToFail("a shard follows at most 16 rejected requests")
  void shouldStateLiveOrderBehindLongChainOfAnotherSession() {
    assertAnswers(buyer, ORDER, "150=0");
    for (int index = 0; index < 20; index++) {
      buyer.sendMessage("35=G|11=a%d|41=a%d%s|44=10.005".formatted(index + 1, index, TERMS));
    }
    runFor(3);
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));

    assertAnswers(other, "35=F|11=c|41=a20" + BUY, "35=9|39=0");
  }

  private void disconnectBuyer() {
    buyer.setConnecting(false);
    buyer.dropConnection(true);
    runFor(3);
  }
}
