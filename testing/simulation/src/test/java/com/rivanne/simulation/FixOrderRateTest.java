package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Repeats get their first outcome beyond the order rate, and no other request passes with them. */
class FixOrderRateTest extends FixScenario {
  private static final long SEED_WITH_DEFAULT_ORDER_LIMITS = 2;
  private static final String TERMS = "|55=SIM0|54=1|40=2|44=10|38=10";
  private static final int ORDER_COUNT = 20;

  FixOrderRateTest() {
    super(SEED_WITH_DEFAULT_ORDER_LIMITS);
  }

  @Test
  void shouldAnswerRepeatsButRefuseNewOrdersBeyondOrderRate() {
    enterOrdersAndLimitRate();

    buyer.sendMessage("35=D|11=first" + TERMS);
    for (int index = 0; index < ORDER_COUNT; index++) {
      buyer.sendMessage("35=D|97=Y|11=a" + index + TERMS);
      buyer.sendMessage("35=D|11=new" + index + TERMS);
      buyer.sendMessage("35=D|97=Y|11=stale" + index + TERMS);
    }
    buyer.sendMessage("35=D|97=Y|11=a1|55=SIM0|54=1|40=2|44=10|38=11");
    buyer.sendMessage("35=F|11=c|41=a0|55=SIM0|54=1");
    runFor(3);

    assertThat(countMessages("c", 150, "4")).isEqualTo(1);
    assertThat(countMessages("a", 150, "I")).isEqualTo(ORDER_COUNT);
    assertThat(countMessages("a1", 103, "6")).isEqualTo(1);
    assertThat(countMessages("stale", 103, "8")).isEqualTo(ORDER_COUNT);
    assertThat(countMessages("new", 58, "busy: rate_limited")).isEqualTo(ORDER_COUNT);
    assertThat(countMessages("", 150, "0")).isEqualTo(1);
  }

  @Test
  void shouldExemptOnlyFlaggedRepeatsFromOrderRate() {
    enterOrdersAndLimitRate();
    assertAnswers(buyer, "35=D|97=Y|11=a0" + TERMS, "150=I");
    runFor(2);
    buyer.received.clear();

    buyer.sendMessage("35=D|11=first" + TERMS);
    buyer.sendMessage("35=D|11=a0" + TERMS);
    runFor(2);

    assertThat(buyer.received).map(message -> getField(message, 58)).contains("busy: rate_limited");
  }

  private long countMessages(String idPrefix, int tag, String value) {
    return buyer.received.stream()
        .filter(message -> getField(message, 11).startsWith(idPrefix))
        .filter(message -> getField(message, tag).equals(value))
        .count();
  }

  private void enterOrdersAndLimitRate() {
    for (int index = 0; index < ORDER_COUNT; index++) {
      assertAnswers(buyer, "35=D|11=a" + index + TERMS, "150=0");
    }
    var operator =
        new OperatorSession(cluster.getConfig(), cluster.startClientHost().getEventLoop(0));
    var command = new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_RATE, 1);
    waitUntil(new VenueControls(operator, Duration.ofSeconds(10)).submitCommand(command)::isDone);
    runFor(2);
    buyer.received.clear();
  }
}
