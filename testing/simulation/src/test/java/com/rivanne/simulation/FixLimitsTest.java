package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import org.junit.jupiter.api.Test;

/** What a FIX session can make its gateway retain, and what happens at those limits. */
class FixLimitsTest extends FixScenario {
  @Test
  void shouldPauseInputBySizeOfPendingRequests() {
    var initiator = logOnAndStopShards(600);
    for (int index = 0; index < 200; index++) {
      initiator.sendMessage("35=H|11=a|55=SIM0|54=1|790=" + "x".repeat(3900));
    }

    assertThat(initiator.exchangeMessage("35=1|112=behind")).isEmpty();
  }

  @Test
  void shouldNotTimeOutSessionWhoseInputIsPaused() {
    var initiator = logOnAndStopShards(2);
    initiator.answersTestRequests = false;
    // The reset waits for a request that cannot finish, and so pauses the input beyond the timeout.
    initiator.sendMessage("35=D|97=Y|55=SIM0|54=1|40=2|44=10|38=10|11=a");
    initiator.nextSequence = 1;
    initiator.sendMessage("35=A|98=0|108=2|141=Y");
    for (int index = 0; index < 4000; index++) {
      initiator.sendMessage("35=H|11=a|55=SIM0|54=1");
    }

    runFor(10);

    assertThat(initiator.receiveMessages())
        .map(message -> selectFields(message, "35="))
        .as("neither the reset nor a request is answered")
        .isSubsetOf("35=0");
    assertThat(initiator.isGatewayReading()).isFalse();
    assertThat(initiator.isClosedByGateway()).isFalse();
  }

  @Test
  void shouldTimeOutASlowReaderOnlyOnceItIsSilent() {
    var initiator = new ScriptedInitiator(run, "OTHER", 1);
    initiator.heartbeatSeconds = 2;
    assertMessages(initiator.logOn(buyer.getGateway()), "35=A");
    initiator.stopReading();

    for (int count = 0; count < 8; count++) {
      assertThat(initiator.isGatewayReading()).isTrue();
      initiator.exchangeMessage("35=0");
    }
    assertThat(initiator.isClosedByGateway()).isFalse();

    runFor(4);
    assertThat(initiator.isClosedByGateway()).isTrue();
  }

  @Test
  void shouldTimeOutSlowReaderWithFullInputOnlyOnceItsSocketIsIdle() {
    var initiator = new ScriptedInitiator(run, "OTHER", 1);
    initiator.heartbeatSeconds = 2;
    assertMessages(initiator.logOn(buyer.getGateway()), "35=A");
    initiator.stopReading();
    initiator.socketActive = true;
    for (int index = 0; index < 1000; index++) {
      initiator.sendMessage("35=H|11=a|55=SIM0|54=1");
    }

    runFor(12);
    assertThat(initiator.isGatewayReading()).isFalse();
    assertThat(initiator.isClosedByGateway()).isFalse();

    initiator.socketActive = false;
    runFor(6);
    assertThat(initiator.isClosedByGateway()).isTrue();
  }

  @Test
  void shouldNotRetainInvalidIdsOfRejectedRequests() {
    String terms = "|55=SIM0|54=1|40=2|44=10|38=10";
    assertAnswers(buyer, "35=D|11=a" + terms, "150=0");
    assertAnswers(buyer, "35=G|11=b|41=a" + terms + "|59=1", "35=9|39=0");
    // If these were kept, they would evict b, of which only the gateway knows.
    for (int index = 0; index < 2100; index++) {
      buyer.sendMessage("35=F|41=a|55=SIM0|54=1|11=" + "x".repeat(41) + index);
    }
    waitUntil(() -> buyer.received.size() == 2102);

    assertAnswers(buyer, "35=F|11=c|41=b|55=SIM0|54=1", "35=9|39=0");
  }

  @Test
  void shouldReadLogoutBehindRequestsThatCannotFinish() {
    var initiator = logOnAndStopShards(600);
    for (int index = 0; index < 4000; index++) {
      initiator.sendMessage("35=D|97=Y|55=SIM0|54=1|40=2|44=10|38=10|11=a" + index);
    }

    initiator.sendMessage("35=5");
    runFor(5);

    assertThat(initiator.isClosedByGateway()).isTrue();
  }

  private ScriptedInitiator logOnAndStopShards(int heartbeatSeconds) {
    var initiator = new ScriptedInitiator(run, "OTHER", 1);
    initiator.heartbeatSeconds = heartbeatSeconds;
    assertMessages(initiator.logOn(buyer.getGateway()), "35=A");
    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::killProcess);
    return initiator;
  }
}
