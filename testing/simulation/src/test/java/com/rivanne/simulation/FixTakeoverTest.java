package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No request of a connection executes after a later one has logged on. */
class FixTakeoverTest extends FixScenario {
  private static final String ORDER = "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=10";

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shouldNotExecuteInputOfPausedGateway(int takeoverCount) {
    List<SimulatedNode> gateways = cluster.getNodes(Role.GATEWAY);
    var first = new ScriptedInitiator(run, "ENGINE", 1);
    first.logOn(gateways.getFirst());
    gateways.getFirst().getHost().pauseProcess();
    first.sendMessage(ORDER);
    var last =
        IntStream.range(0, takeoverCount)
            .mapToObj(_ -> logOn(gateways.getLast()))
            .toList()
            .getLast();

    gateways.getFirst().getHost().resumeProcess();
    runFor(10);

    assertMessages(last.exchangeMessage("35=H|11=a|55=SIM0|54=1"), "39=8|58=unknown_order");
    assertMessages(last.exchangeMessage(ORDER), "150=0");
  }

  @Test
  void shouldNotExecuteRequestOfConnectionThatIsStillOpen() {
    var first = logOn(buyer.getGateway());
    var second = logOn(buyer.getGateway());

    first.exchangeMessage(ORDER);

    assertThat(buyer.received).noneMatch(message -> getField(message, 150).equals("0"));
    assertMessages(second.receiveMessages());
  }

  private ScriptedInitiator logOn(SimulatedNode gateway) {
    var initiator = new ScriptedInitiator(run, "ENGINE", 1);
    assertMessages(initiator.logOn(gateway), "35=A");
    return initiator;
  }
}
