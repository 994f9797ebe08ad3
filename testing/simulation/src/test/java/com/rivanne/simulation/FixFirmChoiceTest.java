package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** The firm that tag 7001 chooses for a session or a mass cancel. */
class FixFirmChoiceTest extends FixScenario {
  private static final String ORDER = "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=10";

  @Test
  void shouldNotSkipReportsAfterLogonWithAnotherFirm() {
    assertAnswers(buyer, ORDER, "150=0");
    disconnectBuyer();
    submitSell("s", "10", 3);
    buyer.logonFields.put(7001, "2");
    buyer.setConnecting(true);
    runFor(3);
    disconnectBuyer();
    buyer.logonFields.put(7001, "1");

    expectMessages(buyer, () -> buyer.setConnecting(true), "150=F|1=1");
    assertThat(buyer.logoutTexts.getFirst()).startsWith("the session's last Logon had 7001=1");
  }

  @Test
  void shouldChangeFirmWithResetAndReportStart() {
    disconnectBuyer();
    buyer.session.reset();
    buyer.logonFields.putAll(Map.of(7001, "2", 7003, "NOW"));
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLoggedOn);

    assertAnswers(buyer, ORDER, "150=0|1=2");
  }

  @Test
  void shouldNotAnswerTheRequestsOfTheEarlierFirmAfterAChange() {
    assertAnswers(buyer, ORDER, "150=0|1=1");
    buyer.dropInput();
    buyer.sendMessage(ORDER);
    runFor(1);
    disconnectBuyer();
    buyer.received.clear();
    buyer.resetSequences();
    buyer.logonFields.putAll(Map.of(7001, "2", 7003, "OLDEST"));
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLoggedOn);
    runFor(3);

    assertThat(buyer.received).isEmpty();
    assertAnswers(buyer, ORDER, "150=0|1=2");
  }

  @Test
  void shouldRejectMassCancelThatNamesTwoFirms() {
    var broker = logOn("BROKER", "RIVANNE", Map.of());
    assertAnswers(broker, ORDER + "|1=1", "150=0");

    assertAnswers(broker, "35=q|11=m|530=7|1=1|7001=2", "35=3|371=7001");
    assertAnswers(broker, "35=q|11=m|530=7|1=2|7001=2", "35=r|533=0");
  }
}
