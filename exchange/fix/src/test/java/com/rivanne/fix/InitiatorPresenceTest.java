package com.rivanne.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.wire.Presence;
import com.rivanne.protocol.wire.Presence.State;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InitiatorPresenceTest {
  private final Simulator simulator = new Simulator(1);
  private final List<Presence> reports = new ArrayList<>();
  private final InitiatorPresence presence =
      new InitiatorPresence(simulator.startClient(1).getEventLoop(0), reports::add, () -> {});

  @Test
  void shouldReportTheDisconnectAgainWithItsTimeBehindHeldInput() {
    presence.onDisconnect();
    presence.reportDisconnectEarly();
    simulator.runFor(Duration.ofMillis(700));

    presence.reportDisconnect();
    presence.reportDisconnect();

    assertThat(reports)
        .containsExactly(
            new Presence(State.ABSENT, 0),
            new Presence(State.PRESENT, 0),
            new Presence(State.ABSENT, 700));
  }

  @Test
  void shouldNotReportTheDismissalOfAnInitiatorThatHadDisconnected() {
    presence.onDisconnect();
    presence.onDismissal();

    presence.reportDisconnect();

    assertThat(reports).containsExactly(new Presence(State.ABSENT, 0));
  }
}
