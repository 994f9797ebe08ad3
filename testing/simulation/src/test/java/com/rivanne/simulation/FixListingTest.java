package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.Listing;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** FIX sessions on a gateway that has missed the addition of an instrument and a firm. */
class FixListingTest extends FixScenario {
  private static final String ORDER = "35=D|54=1|40=2|44=10|38=1|";

  private final int addedFirm = cluster.getConfig().firmCount() + 1;

  @ParameterizedTest
  @ValueSource(strings = {"NEW", "NA", "NONE"})
  void shouldExecuteRequestsInOrderOnceTheListingArrives(String symbol) {
    missAddition(symbol);

    buyer.sendMessage(ORDER + "11=a|55=" + symbol);
    buyer.sendMessage("35=q|11=m|530=7");
    run.simulator().runFor(Duration.ofMillis(100));
    run.simulator().getNetwork().healPartitions();
    runFor(3);

    assertThat(buyer.received.stream().filter(message -> message.isSetField(150)).toList())
        .map(message -> selectFields(message, "11=|150="))
        .containsExactly("11=a|150=0", "11=a|150=4");
  }

  @Test
  void shouldNotDenyASymbolWhileNoShardConfirmsTheListing() {
    missAddition("NEW");

    buyer.sendMessage("35=H|11=a|54=1|55=NEW");
    buyer.sendMessage(ORDER + "11=b|55=NEW");
    waitUntil(() -> buyer.received.size() == 2);

    assertMessages(buyer.received, "380=4", "11=b|150=8");
    assertThat(buyer.received)
        .allSatisfy(message -> assertThat(message.getString(58)).startsWith("unavailable"));
  }

  @Test
  void shouldExecuteRequestsBehindUnlistedSymbolIfConnectionCloses() throws IOException {
    assertAnswers(buyer, ORDER + "11=a|55=SIM0", "150=0");
    SimulatedInitiator other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    other.setConnecting(false);

    other.sendMessage(ORDER + "11=b|55=UNLISTED");
    other.sendMessage("35=q|11=m|530=7");
    other.session.disconnect("closed by the initiator", false);

    expectMessages(buyer, () -> {}, "11=a|150=4");
  }

  @Test
  void shouldRepeatTheRejectionOfAnUnlistedSymbolAfterItsAddition() {
    assertAnswers(buyer, ORDER + "11=a|55=NEW", "150=8|58=unknown_instrument");
    assertAnswers(buyer, "35=q|11=m|530=1|55=NEW", "35=r|531=0|532=1");
    missAddition("NEW");
    run.simulator().getNetwork().healPartitions();
    runFor(3);

    assertAnswers(buyer, ORDER + "11=b|55=NEW", "150=0");
    assertAnswers(buyer, ORDER + "11=a|55=NEW", "150=8|58=unknown_instrument");
    assertAnswers(buyer, ORDER + "97=Y|11=a|55=NEW", "150=8|58=unknown_instrument");
    assertAnswers(buyer, "35=q|11=m|530=1|55=NEW", "35=r|531=0|532=1");
  }

  @Test
  void shouldRepeatTheRejectionOfAnUnlistedFirmAfterItsAddition() {
    String order = ORDER + "11=a|55=SIM0|1=" + addedFirm;
    String unlistedOrder = ORDER + "11=b|55=NEW|1=" + addedFirm;
    String massCancel = "35=q|11=m|530=7|7001=" + addedFirm;
    SimulatedInitiator early = logOn("EARLY", "RIVANNE", Map.of());
    assertAnswers(early, order, "150=8|58=unknown_firm");
    assertAnswers(early, unlistedOrder, "150=8|58=unknown_instrument");
    assertAnswers(early, massCancel, "35=r|531=0|58=unknown_firm");
    missAddition("NEW");
    run.simulator().getNetwork().healPartitions();
    runFor(3);

    SimulatedInitiator late = logOn("LATE", "RIVANNE", Map.of());
    assertAnswers(late, ORDER + "11=c|55=SIM0|1=" + addedFirm, "150=0");
    assertAnswers(late, order, "150=8|58=unknown_firm");
    assertAnswers(late, unlistedOrder, "150=8|58=unknown_instrument");
    assertAnswers(late, massCancel, "35=r|531=0|58=unknown_firm");
  }

  @Test
  void shouldNotExecuteOrderOfAnAddedFirmThatTheSessionLacks() {
    SimulatedInitiator early = logOn("EARLY", "RIVANNE", Map.of());
    missAddition("NEW");

    early.sendMessage(ORDER + "11=a|55=SIM0|1=" + addedFirm);
    run.simulator().runFor(Duration.ofMillis(100));
    run.simulator().getNetwork().healPartitions();
    runFor(3);

    assertThat(early.received).hasSize(1);
    assertAnswers(
        logOn("LATE", "RIVANNE", Map.of()), "35=H|11=a|54=1|55=SIM0|1=" + addedFirm, "150=I|39=8");
  }

  @Test
  void shouldAcceptTheLogonOfAnAddedFirm() {
    missAddition("NEW");

    SimulatedInitiator added =
        createInitiator("ADDED", "RIVANNE", Map.of(7001, Integer.toString(addedFirm)));
    run.simulator().runFor(Duration.ofMillis(1_500));
    run.simulator().getNetwork().healPartitions();
    waitUntil(added.session::isLoggedOn);

    assertThat(added.logoutTexts).isEmpty();
  }

  private void missAddition(String symbol) {
    for (SimulatedNode node : cluster.getNodes(Role.MATCHING)) {
      for (SimulatedNode gateway : cluster.getNodes(Role.GATEWAY)) {
        run.simulator().getNetwork().blockTraffic(node.getId(), gateway.getId());
      }
    }
    var added = new InstrumentConfig(cluster.getConfig().instruments().size(), symbol, 100, 0);
    var operator =
        new OperatorSession(cluster.getConfig(), cluster.startClientHost().getEventLoop(0));
    var addition =
        new VenueControls(operator, Duration.ofSeconds(10))
            .extendListing(_ -> new Listing(addedFirm, List.of(added)));
    waitUntil(addition::isDone);
    addition.join();
  }
}
