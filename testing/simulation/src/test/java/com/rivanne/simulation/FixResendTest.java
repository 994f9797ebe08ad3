package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Resent orders whose resolution must neither go on forever nor use up the firm's rate. */
class FixResendTest extends FixScenario {
  private static final String TERMS = "|54=1|40=2|44=10|38=10";
  private static final int ORDER_COUNT = 20;

  @Test
  void shouldRejectOrderAgainIfItIsSentAgainAfterReset() {
    String order = loseRejectionAndResetSequences();

    assertAnswers(buyer, order, "11=a|150=8|58=invalid_quantity");
  }

  @Test
  void shouldAnswerRejectedOrderAfterReset() {
    loseRejectionAndResetSequences();

    assertMessages(buyer.received, "11=a|150=8|58=invalid_quantity");
  }

  @Test
  @ExpectedToFail(
      value = "No gateway has stored it; see journal/bugs/fix/answers-lost-at-a-reset.md",
      withExceptions = AssertionError.class)
  void shouldAnswerOrderThatWasLostInTransitAfterReset() {
    buyer.sendMessage("35=D|11=a|55=SIM0" + TERMS);
    disconnectBuyer();

    expectMessages(buyer, this::logOnWithReset, "11=a|150=8");
  }

  @Test
  void shouldRepeatEachUnconfirmedAnswerAfterResetsUntilItIsConfirmed() {
    assertAnswers(buyer, "35=D|11=confirmed|55=SIM0|54=1|40=2|44=10|38=0", "150=8");
    int sequence = buyer.session.getExpectedSenderNum();
    buyer.dropInput();
    buyer.sendMessage("35=D|11=a|55=SIM0|54=1|40=2|44=10.001|38=10");
    buyer.sendMessage("35=D|11=b|55=UNLISTED" + TERMS);
    buyer.sendMessage("35=F|11=c|41=none|55=SIM0|54=1");
    buyer.sendMessage("35=D|11=d|55=SIM0" + TERMS);
    runFor(1);
    disconnectBuyer();
    // The answers are lost once more, and the next Logon continues the new numbers.
    logOnWithReset();
    buyer.dropInput();
    runFor(1);
    disconnectBuyer();
    buyer.received.clear();

    buyer.setConnecting(true);
    runFor(5);

    assertThat(buyer.received)
        .map(message -> selectFields(message, "35=|11=|379=|45=|97=|150=|58="))
        .containsExactlyInAnyOrder(
            "35=8|11=a|379=|45=|97=Y|150=8|58=price_off_tick",
            "35=8|11=b|379=|45=|97=Y|150=8|58=unknown_instrument",
            "35=j|11=|379=c|45=|97=Y|150=|58=unknown: not repeated, because it may have been"
                + " answered before; send it again",
            "35=8|11=d|379=|45=|97=Y|150=0|58=");
    assertThat(buyer.received)
        .map(message -> selectFields(message, "17="))
        .contains("17=R" + sequence + "-a");
    disconnectBuyer();
    expectMessages(buyer, this::logOnWithReset);
  }

  @Test
  void shouldExecuteNoRefusedRequestAfterReset() {
    submitCommand(new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_RATE, 10));
    buyer.dropInput();
    for (int index = 0; index < 30; index++) {
      buyer.sendMessage("35=D|55=SIM0|11=o" + index + TERMS);
    }
    runFor(1);
    disconnectBuyer();
    buyer.received.clear();

    logOnWithReset();
    runFor(5);

    assertThat(buyer.received).map(message -> selectFields(message, "11=")).doesNotHaveDuplicates();
    assertThat(buyer.received)
        .map(message -> selectFields(message, "150=|58=|97="))
        .hasSize(30)
        .containsOnly("150=0|58=|97=Y", "150=8|58=cancelled_before_arrival|97=Y");
  }

  @Test
  void shouldNotRepeatAnswerOfClosedDayAfterReset() {
    buyer.dropInput();
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=0");
    disconnectBuyer();
    closeFirstDay(false);

    expectMessages(buyer, this::logOnWithReset);
  }

  @Test
  void shouldNotCountStaleOrdersAgainstOrderRate() {
    submitCommand(new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_RATE, 10));
    disconnectBuyer();
    for (int index = 0; index < 300; index++) {
      buyer.sendMessage("35=D|55=SIM0|11=s" + index + TERMS);
    }

    expectMessages(
        buyer,
        () -> buyer.setConnecting(true),
        Collections.nCopies(300, "150=8|103=8").toArray(String[]::new));
    assertAnswers(buyer, "35=D|55=SIM0|11=a" + TERMS, "150=0");
  }

  @Test
  void shouldReportCancelOfFirmWithOrderRate() {
    assertCancelIsReportedBehindRepeats(0);
  }

  @Test
  void shouldReportCancelBehindRepeatsThatExceedOrderRate() {
    assertCancelIsReportedBehindRepeats(ORDER_COUNT);
  }

  @Test
  void shouldReportCancelBehindResentOrderOfUnopenedInstrument() {
    int instrumentId = cluster.getConfig().instruments().size();
    var listing = new Listing(0, List.of(new InstrumentConfig(instrumentId, "NEW", 100, 0)));
    submitCommand(new ExtendListing(listing, /* open= */ false));
    assertAnswers(buyer, "35=D|55=SIM0|11=a" + TERMS, "150=0");

    buyer.sendMessage("35=D|97=Y|55=NEW|11=b" + TERMS);
    buyer.sendMessage("35=F|11=c|41=a|55=SIM0|54=1");
    runFor(10);

    assertMessages(buyer.received, "150=0", "150=8|58=unknown_instrument", "150=4");
  }

  @Test
  void shouldAnswerOrderWhoseSessionRejectWasLost() {
    runFor(2);
    buyer.dropInput();
    buyer.clockError = Duration.ofMinutes(10);
    buyer.sendMessage("35=D|55=SIM0|11=a" + TERMS);
    buyer.clockError = Duration.ZERO;
    runFor(3);

    buyer.dropConnection(true);
    waitUntil(buyer.session::isLoggedOn);
    runFor(5);

    assertThat(buyer.received).as("answers to the order").isNotEmpty();
    assertMessages(buyer.received, "35=3|372=D|373=10|97=Y");
    expectMessages(buyer, () -> buyer.dropConnection(true));
  }

  @Test
  void shouldRepeatMoreLostRejectsThanSessionStores() {
    runFor(2);
    buyer.dropInput();
    int firstSequence = buyer.session.getExpectedSenderNum();
    for (int index = 0; index < ORDER_COUNT; index++) {
      // The first lacks Side, and the second OrderQty.
      buyer.sendMessage("35=D|55=SIM0|40=2|44=10|11=a" + (index % 2 == 0 ? "|38=1" : "|54=1"));
    }
    runFor(6);

    buyer.dropConnection(true);
    runFor(5);

    assertThat(buyer.received)
        .map(message -> Integer.parseInt(getField(message, 45)) - firstSequence)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, ORDER_COUNT).boxed().toList());
  }

  @Test
  void shouldNotExecuteResendOfCancelThatSessionRejected() {
    assertAnswers(buyer, "35=D|55=SIM0|11=a" + TERMS, "150=0");
    buyer.dropInput();
    // Its unconfirmed answer makes the next Logon ask for the cancel too.
    buyer.sendMessage("35=H|11=a|55=SIM0|54=1");
    buyer.clockError = Duration.ofMinutes(-10);
    buyer.sendMessage("35=F|11=c|41=a|55=SIM0|54=1");
    buyer.clockError = Duration.ZERO;
    runFor(3);

    buyer.dropConnection(true);
    runFor(5);

    assertThat(buyer.received)
        .map(message -> selectFields(message, "35=|372="))
        .contains("35=3|372=F");
    assertAnswers(buyer, "35=H|11=a|55=SIM0|54=1", "150=I|39=0");
  }

  private void assertCancelIsReportedBehindRepeats(int repeatCount) {
    for (int index = 0; index < ORDER_COUNT; index++) {
      buyer.sendMessage("35=D|55=SIM0|11=a" + index + TERMS);
    }
    waitUntil(() -> buyer.received.size() == ORDER_COUNT);
    submitCommand(new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_RATE, 1));
    runFor(2);
    for (int index = 0; index < repeatCount; index++) {
      buyer.sendMessage("35=D|97=Y|55=SIM0|11=a" + index + TERMS);
    }

    buyer.sendMessage("35=F|11=c|41=a0|55=SIM0|54=1");
    runFor(5);

    assertThat(buyer.received)
        .map(message -> selectFields(message, "11=|150="))
        .contains("11=c|150=4");
  }

  private void submitCommand(ShardCommand command) {
    var operator =
        new OperatorSession(cluster.getConfig(), cluster.startClientHost().getEventLoop(0));
    waitUntil(new VenueControls(operator, Duration.ofSeconds(10)).submitCommand(command)::isDone);
  }

  /** Returns the order whose rejection is lost. */
  private String loseRejectionAndResetSequences() {
    String order = buyer.addTransactTime("35=D|11=a|55=SIM0|54=1|40=2|44=10|38=0");
    buyer.sendMessage(order);
    buyer.endConnection(false);
    runFor(3);
    logOnWithReset();
    runFor(3);
    return order;
  }

  private void logOnWithReset() {
    buyer.resetSequences();
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLoggedOn);
  }
}
