package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quickfix.Message;

/** Each report arrives until the initiator has accepted it, and each repeat has its flag. */
class FixDeliveryTest extends FixScenario {
  private static final String TERMS = "|55=SIM0|54=1|40=2|44=10|38=100";

  private ScriptedInitiator engine;
  private SimulatedNode gateway;

  @BeforeEach
  void restOrder() {
    gateway = buyer.getGateway();
    engine = new ScriptedInitiator(run, "ENGINE", 1);
    engine.logOn(gateway);
    assertMessages(engine.exchangeMessage("35=D|11=a" + TERMS), "150=0");
    engine.receiveMessages();
  }

  @Test
  void shouldRepeatFillWhoseSendingTimeWasRejected() {
    int sequence = receiveUnconfirmedFill("s", 40);

    assertMessages(engine.exchangeMessage("35=3|373=10|45=" + sequence), "35=5");

    assertMessages(logOnAgain(engine), "32=40|97=Y");
  }

  @Test
  void shouldRepeatEveryUnconfirmedFillAfterLostReject() {
    receiveUnconfirmedFill("s", 40);
    receiveUnconfirmedFill("t", 10);
    receiveUnconfirmedFill("u", 5);
    // The Reject, and the Logout behind it.
    engine.nextSequence += 2;
    engine.disconnect();

    assertMessages(logOnAgain(engine), "32=40|97=Y", "32=10|97=Y", "32=5|97=Y");
  }

  @Test
  void shouldRepeatFillWhoseContentWasRejectedOnce() {
    int sequence = receiveUnconfirmedFill("s", 40);

    List<Message> repeats = engine.exchangeMessage("35=3|373=5|45=" + sequence);

    assertMessages(repeats, "32=40|97=Y");
    assertMessages(engine.exchangeMessage("35=3|373=5|45=" + getField(repeats.getFirst(), 34)));
  }

  @Test
  void shouldFlagFillThatIsRequestedAgain() {
    int sequence = receiveUnconfirmedFill("s", 40);
    engine.disconnect();
    engine.logOn(gateway);
    engine.answersTestRequests = true;

    assertMessages(selectReports(engine.exchangeMessage("35=2|16=0|7=" + sequence)), "32=40|97=Y");
  }

  @Test
  void shouldCloseConnectionAfterRejectingSendingTime() {
    buyer.clockError = Duration.ofMinutes(10);
    buyer.dropInput();
    buyer.sendMessage("35=D|11=b" + TERMS);
    runFor(1);

    assertThat(buyer.gatewayCloseCount).isPositive();
  }

  @Test
  void shouldSendEveryReportToSessionWithUnknownPast() {
    submitSell("s", "10", 40);
    var rotated = new ScriptedInitiator(run, "ROTATED", 1);
    rotated.nextSequence = 5;

    assertMessages(logOnAgain(rotated), "150=0|97=Y", "32=40|97=Y");
  }

  @Test
  void shouldNotExecuteResentMassCancelOfSessionWithUnknownPast() {
    var rotated = new ScriptedInitiator(run, "ROTATED", 1);
    rotated.nextSequence = 2;
    rotated.answersTestRequests = false;
    rotated.logOn(gateway, "7003=NOW");
    rotated.nextSequence = 1;

    assertMessages(rotated.exchangeMessage("35=q|11=m|530=7"), "35=j|379=m");

    assertMessages(engine.exchangeMessage("35=H|11=a|55=SIM0|54=1"), "39=0");
  }

  @Test
  void shouldAnswerRepeatsForFutureDayBeyondTheShardsCapacity() {
    int orderCount = 300;
    buyer.received.clear();
    for (int index = 0; index < orderCount; index++) {
      buyer.sendMessage("35=D|97=Y|7005=2|11=f" + index + TERMS);
    }
    runFor(1);
    buyer.sendMessage("35=F|11=c|41=a|55=SIM0|54=1");

    runFor(8);

    assertThat(buyer.received)
        .hasSize(orderCount + 1)
        .map(message -> selectFields(message, "11=|150="))
        .contains("11=c|150=4");
  }

  /** Returns the fill's MsgSeqNum. */
  private int receiveUnconfirmedFill(String clientOrderId, int quantity) {
    engine.answersTestRequests = false;
    submitSell(clientOrderId, "10", quantity);
    List<Message> messages = engine.receiveMessages();
    assertMessages(messages, "150=F|97=");
    return Integer.parseInt(getField(messages.getFirst(), 34));
  }

  /** Fills any gap before the Logon, and returns the reports that follow. */
  private List<Message> logOnAgain(ScriptedInitiator initiator) {
    initiator.answersTestRequests = true;
    initiator.messageObserver =
        message -> {
          if (getField(message, 35).equals("2")) {
            int nextSequence = initiator.nextSequence;
            initiator.nextSequence = Integer.parseInt(getField(message, 7));
            initiator.sendMessage("35=4|123=Y|36=" + nextSequence);
            initiator.nextSequence = nextSequence;
          }
        };
    return selectReports(initiator.logOn(gateway));
  }

  private static List<Message> selectReports(List<Message> messages) {
    return messages.stream().filter(message -> getField(message, 35).equals("8")).toList();
  }
}
