package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.node.NodeSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simultaneous Logons of one credential, whose checkpoint swaps exceed its window. */
class FixLogonStormTest extends FixScenario {
  FixLogonStormTest() {
    cluster.getNodes(Role.GATEWAY).forEach(node -> node.setGatewaySettings(NodeSettings.DEFAULT));
  }

  @ParameterizedTest
  @CsvSource({"100, 80", "300, 40"})
  void shouldAcceptEveryLogonAtTheFirstAttempt(int sessionCount, int oneWayDelayMs) {
    runFor(3);
    Duration delay = Duration.ofMillis(oneWayDelayMs);
    run.simulator().getNetwork().setDelay(delay, delay);
    List<ScriptedInitiator> engines =
        IntStream.range(0, sessionCount)
            .mapToObj(index -> new ScriptedInitiator(run, "ENGINE" + index, 1))
            .toList();
    List<String> answers = new ArrayList<>();

    for (ScriptedInitiator engine : engines) {
      engine.messageObserver = message -> answers.add(selectFields(message, "35="));
      engine.sendLogon(buyer.getGateway());
    }

    waitUntil(() -> answers.size() >= sessionCount);
    assertThat(answers).containsOnly("35=A");
  }
}
