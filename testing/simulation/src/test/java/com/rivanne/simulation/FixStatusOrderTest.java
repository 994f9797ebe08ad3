package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order that an answer states, behind queued reports and behind chains of rejections. */
class FixStatusOrderTest extends FixScenario {
  private static final String BUY = "|55=SIM0|54=1";
  private static final String TERMS = BUY + "|40=2|44=10|38=10";
  private static final String CANCEL = "35=F|11=c|41=a" + BUY;

  @ParameterizedTest
  @CsvSource({"20, 35=9|39=0", "300, 35=j|58=unknown: timeout"})
  void shouldNotDenyLiveOrderBehindChainOfAnotherSession(int replaceCount, String expected) {
    assertAnswers(buyer, "35=D|11=a0" + TERMS, "150=0");
    for (int index = 0; index < replaceCount; index++) {
      String replaceId = "a" + (index + 1);
      buyer.sendMessage("35=G|11=%s|41=a%d%s|44=10.005".formatted(replaceId, index, TERMS));
      waitUntil(() -> getField(buyer.received.getLast(), 11).equals(replaceId));
    }
    assertThat(buyer.received.subList(1, replaceCount + 1))
        .allMatch(answer -> selectFields(answer, "35=|39=").equals("35=9|39=0"));
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));

    assertAnswers(other, "35=F|11=c|41=a" + replaceCount + BUY, expected);
  }

  @ParameterizedTest
  @CsvSource({"'', 1", "|97=Y, 1", "|97=Y, 3"})
  void shouldRejectReplaceAfterReportOfRepeatedCancel(String flag, int repeatCount) {
    assertAnswers(buyer, "35=D|11=a" + TERMS, "150=0");
    buyer.sendMessage(CANCEL);
    buyer.sendMessage("35=G|11=r|41=a" + TERMS);
    for (int index = 0; index < repeatCount; index++) {
      buyer.sendMessage(CANCEL + flag);
    }

    expectMessages(buyer, () -> {}, "11=c|150=4", "35=9|11=r|39=4|102=0");
  }

  @Test
  void shouldRejectReplaceBeforeReportOfCancelWhoseIdIsDuplicated() {
    assertAnswers(buyer, "35=D|11=a" + TERMS, "150=0");
    buyer.sendMessage("35=G|11=r|41=a" + TERMS + "|44=10.005");
    buyer.sendMessage(CANCEL);
    buyer.sendMessage("35=G|11=c|41=a" + TERMS);

    expectMessages(buyer, () -> {}, "35=9|11=r|39=0", "11=c|150=4", "35=9|11=c|39=4|102=6");
  }

  @Test
  void shouldStateNoOrderWhoseAcceptanceFollowsALaterCancel() {
    assertAnswers(buyer, "35=D|11=a" + TERMS, "150=0");
    buyer.sendMessage("35=G|11=r|41=b" + TERMS + "|44=10.005");
    buyer.sendMessage(CANCEL);
    buyer.sendMessage("35=D|11=b" + TERMS);

    expectMessages(buyer, () -> {}, "35=j|379=r", "11=c|150=4", "11=b|150=0");
  }

  @Test
  void shouldRejectCancelBehindReplacesThatNameEachOther() {
    assertAnswers(buyer, "35=G|11=a|41=b" + TERMS + "|44=10.005", "35=9|39=8");
    assertAnswers(buyer, "35=G|11=b|41=a" + TERMS + "|44=10.005", "35=9|39=8");

    assertAnswers(buyer, "35=F|11=c|41=b" + BUY, "35=9|39=8");
  }
}
