package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.ChangeCommand.SubmitChange;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.Prices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Auctions, phases and official prices as a FIX engine sees them. */
class FixAuctionTest extends FixScenario {
  private static final String BUY = "35=D|55=SIM0|54=1|";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Test
  void shouldKeepSubscriptionThroughSequenceReset() {
    var watcher = new ScriptedInitiator(run, "WATCHER", 1);
    watcher.logOn(buyer.getGateway());
    assertMessages(watcher.exchangeMessage("35=e|324=s|55=SIM0|263=1"), "35=f|326=17");
    watcher.nextSequence = 1;
    assertMessages(watcher.exchangeMessage("35=A|98=0|108=600|141=Y"), "35=A|34=1");

    submitCommand(new SetHalted(List.of(0), true));

    assertMessages(watcher.receiveMessages(), "324=s|326=2");
  }

  @Test
  void shouldPublishPhasesAndIndicationsThroughADay() {
    SimulatedInitiator watcher = logOn("WATCHER", "RIVANNE-DROPCOPY", Map.of(7001, "1"));
    assertAnswers(watcher, "35=e|324=s|55=SIM0|263=1", "35=f|324=s|55=SIM0|326=17|325=N");
    expectMessages(
        watcher,
        () -> startAuction(AuctionType.OPENING),
        "326=21|625=opening|325=Y",
        "326=5|330=0|331=0");
    expectMessages(watcher, () -> submitSell("s1", "20.02", 90), "326=5|332=20.02|330=0|331=90");
    expectMessages(
        watcher,
        () -> seller.sendMessage("35=D|55=SIM0|54=1|11=b1|40=2|44=20.08|38=35"),
        "326=5|625=opening|31=20.02|330=35|331=90");
    assertPriceAnswer(watcher, "262=m|263=0|264=0|267=1|269=A|146=1|55=SIM0", "35=W|262=m|268=1");
    assertThat(watcher.received.getLast().toString())
        .contains("269=A\u0001270=20.02\u0001271=55\u0001277=Q");
    expectMessages(watcher, this::endAuction, "326=17|31=20.02");
    expectMessages(watcher, () -> submitCommand(new SetHalted(List.of(0), true)), "326=2");
    expectMessages(
        watcher, () -> startAuction(AuctionType.CLOSING), "326=21|625=closing", "326=5|331=55");
    expectMessages(watcher, this::endAuction, "326=18|31=20.02");

    assertPriceAnswer(watcher, "262=n|263=0|264=0|267=2|269=4|269=5|146=1|55=SIM0", "35=W|268=2");
    assertAnswers(watcher, "35=e|324=s|55=SIM0|263=2");
    expectMessages(watcher, () -> startAuction(AuctionType.OPENING));
  }

  @Test
  void shouldFillAtTheAuctionPriceAndRejectWhatThePhaseForbids() {
    assertAnswers(
        buyer, BUY + "11=early|40=2|44=20|38=5|59=2", "150=8|103=11|58=not_allowed_in_phase");
    startAuction(AuctionType.CLOSING);
    assertAnswers(
        buyer, BUY + "11=ioc|40=2|44=20|38=5|59=3", "150=8|103=11|58=not_allowed_in_phase");
    assertAnswers(buyer, BUY + "11=market|40=1|38=20|59=7", "150=0");
    assertAnswers(buyer, BUY + "11=limit|40=2|44=20.08|38=15|59=7", "150=0");
    assertAnswers(buyer, BUY + "11=low|40=2|44=19|38=5|59=7", "150=0");
    submitSell("s", "20.02", 90);

    expectMessages(
        buyer,
        this::endAuction,
        "11=market|150=F|39=2|31=20.02|32=20|6=20.02",
        "11=limit|150=F|39=2|31=20.02|32=15|6=20.02",
        "11=low|150=4|58=unfilled");
    assertThat(buyer.received).noneMatch(message -> message.isSetField(851));
    assertAnswers(buyer, BUY + "11=late|40=2|44=20|38=5", "150=8|103=2|58=market_closed");
    // A new connection has no cached totals, and reads the average price from the history.
    SimulatedInitiator other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    assertAnswers(other, "35=H|11=limit|55=SIM0|54=1", "150=I|14=15|6=20.02");
  }

  @Test
  void shouldCancelTheOrdersOfADelistedInstrumentAndRejectNewOnes() {
    SimulatedInitiator watcher = logOn("WATCHER", "RIVANNE-DROPCOPY", Map.of(7001, "2"));
    assertAnswers(watcher, "35=e|324=s|55=SIM0|263=1", "35=f|324=s|55=SIM0|326=17");
    assertAnswers(buyer, BUY + "11=resting|40=2|44=20|38=5", "150=0");
    var delisting = new InstrumentChange("d", 1, new InstrumentChange.Delisting());

    expectMessages(
        watcher,
        () ->
            expectMessages(
                buyer,
                () -> submitCommand(new SubmitChange(List.of(0), delisting)),
                "11=resting|150=4|39=4|58=instrument_changed"),
        "35=f|324=s|55=SIM0|326=18");

    assertAnswers(buyer, BUY + "11=late|40=2|44=20|38=5", "150=8|103=2|58=instrument_delisted");
    assertAnswers(buyer, "35=e|324=t|55=SIM0|263=0", "35=f|324=t|55=SIM0|326=18");
  }

  @Test
  void shouldContinueASubscriptionUnderNewLeaders() {
    int instrumentCount = cluster.getConfig().instruments().size();
    buyer.sendMessage("35=e|324=all|55=[N/A]|263=1");
    waitUntil(() -> buyer.received.size() == instrumentCount);
    expectMessages(
        buyer,
        () -> {
          cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::restartProcess);
          waitUntil(() -> cluster.getNodes().stream().allMatch(SimulatedNode::isUp));
          submitCommand(new SetHalted(List.of(0), true));
        },
        "324=all|55=SIM0|326=2");
  }

  @Test
  void shouldRefuseBadRequests() {
    assertAnswers(buyer, "35=e|324=s|55=NOPE|263=0", "35=f|326=20|58=unknown_instrument: NOPE");
    assertPriceAnswer(buyer, "262=m|263=0|264=0|267=1|269=0|146=1|55=SIM0", "35=Y|262=m|281=8");
    for (int index = 0; index < 8; index++) {
      assertAnswers(buyer, "35=e|55=SIM0|263=1|324=s" + index, "326=17");
    }
    assertAnswers(buyer, "35=e|55=SIM0|263=1|324=s8", "326=20|58=SIM0 has 8 open requests already");
  }

  private void assertPriceAnswer(SimulatedInitiator initiator, String body, String expected) {
    expectMessages(
        initiator,
        () -> {
          try {
            initiator.sendVerbatim("V", body);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        },
        expected);
  }

  private void startAuction(AuctionType type) {
    submitCommand(new StartAuctions(List.of(0), type, Prices.NONE));
  }

  private void endAuction() {
    runOperator(venue -> venue.endAuctions(null, TIMEOUT));
  }

  private void submitCommand(ShardCommand command) {
    runOperator(venue -> venue.submitCommand(command));
  }

  private void runOperator(Function<VenueControls, CompletableFuture<?>> action) {
    var session =
        new OperatorSession(cluster.getConfig(), cluster.startClientHost().getEventLoop(0));
    waitUntil(action.apply(new VenueControls(session, TIMEOUT))::isDone);
  }
}
