package com.rivanne.simulation;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of FIX sessions. Each test states the right behavior. */
class FixKnownIssuesTest extends FixScenario {
  private static final String BUY = "|55=SIM0|54=1";
  private static final String TERMS = BUY + "|40=2|44=10|38=10";
  private static final String ORDER = "35=D|11=a0" + TERMS;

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
}
