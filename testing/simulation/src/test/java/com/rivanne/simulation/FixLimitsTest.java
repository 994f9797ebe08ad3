package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import quickfix.SystemTime;
import quickfix.SystemTimeSource;

/** What a FIX session can make its gateway retain, and what happens at those limits. */
@Isolated("replaces the global clock of QuickFIX/J")
class FixLimitsTest extends FixScenario {
  @Test
  void shouldPauseInputBySizeOfPendingRequests() {
    var initiator = logOnAndStopShards();
    for (int index = 0; index < 200; index++) {
      initiator.sendMessage("35=H|11=a|55=SIM0|54=1|790=" + "x".repeat(3900));
    }

    assertThat(initiator.exchangeMessage("35=1|112=behind")).isEmpty();
  }

  @Test
  void shouldNotTimeOutSessionWhoseInputIsPaused() {
    var initiator = logOnAndStopShards();
    for (int index = 0; index < 4000; index++) {
      initiator.sendMessage("35=H|11=a|55=SIM0|54=1");
    }
    initiator.receiveMessages();

    SystemTime.setTimeSource(new ShiftedClock(Duration.ofHours(1)));
    try {
      initiator.receiveMessages();
    } finally {
      SystemTime.setTimeSource(null);
    }

    assertThat(initiator.isClosedByGateway()).isFalse();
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
    var initiator = logOnAndStopShards();
    for (int index = 0; index < 4000; index++) {
      initiator.sendMessage("35=D|97=Y|55=SIM0|54=1|40=2|44=10|38=10|11=a" + index);
    }

    initiator.sendMessage("35=5");
    runFor(5);

    assertThat(initiator.isClosedByGateway()).isTrue();
  }

  private ScriptedInitiator logOnAndStopShards() {
    var initiator = new ScriptedInitiator(run, "OTHER", 1);
    assertMessages(initiator.logOn(buyer.getGateway()), "35=A");
    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::killProcess);
    return initiator;
  }

  private record ShiftedClock(Duration offset) implements SystemTimeSource {
    @Override
    public long getTime() {
      return System.currentTimeMillis() + offset.toMillis();
    }

    @Override
    public long getTimeFromNanos() {
      return offset.plusNanos(System.nanoTime()).toMillis();
    }

    @Override
    public LocalDateTime getNow() {
      return LocalDateTime.now(ZoneOffset.UTC).plus(offset);
    }
  }
}
