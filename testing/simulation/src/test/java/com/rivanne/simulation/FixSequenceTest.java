package com.rivanne.simulation;

import static com.rivanne.simulation.FixScenario.assertMessages;
import static com.rivanne.simulation.FixScenario.selectFields;
import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.simulation.history.History;
import com.rivanne.testkit.FixText;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;

/** Resends, gap fills and resets, with an initiator that answers a TestRequest across a gap. */
class FixSequenceTest {
  private static final String ORDER = "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=10000";

  private final RunContext run =
      new RunContext(new Simulator(1), new History(), new Coverage(), _ -> {});
  private final SimulatedCluster cluster = new SimulatedCluster(run);
  private final SimulatedNode gateway = cluster.getNodes(Role.GATEWAY).getFirst();
  private final ScriptedInitiator buyer = new ScriptedInitiator(run, "BUYER", 1);
  private final ScriptedInitiator seller = new ScriptedInitiator(run, "SELLER", 2);

  @BeforeEach
  void enterOrder() {
    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    run.simulator()
        .runUntil(
            () -> cluster.getNodes().stream().allMatch(SimulatedNode::isUp),
            Duration.ofSeconds(30));
    run.simulator().runFor(Duration.ofSeconds(5));
    assertMessages(seller.logOn(gateway), "35=A");
    assertMessages(buyer.logOn(gateway), "35=A");
    assertMessages(buyer.exchangeMessage(ORDER), "150=0");
  }

  @Test
  void shouldRefuseOtherFixVersionInLogonAndInSession() {
    var other = new ScriptedInitiator(run, "OTHER", 1);
    other.beginString = "FIX.4.2";
    buyer.beginString = "FIX.4.2";

    assertMessages(other.logOn(gateway), "35=5|58=BeginString (8) must be FIX.4.4");
    assertMessages(buyer.exchangeMessage(ORDER.replace("11=a", "11=b")), "35=5");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shouldDeliverFillThatIsRequestedAfterHeartbeat(int logonCount) {
    int missedSequence = missFill();
    for (int count = 0; count < logonCount; count++) {
      buyer.disconnect();
      assertMessages(buyer.logOn(gateway), "35=A");
    }

    assertMessages(requestResend(missedSequence, 0), "35=4|123=Y", "150=F|14=3|151=9997|97=Y");
    buyer.receiveMessages();
    buyer.disconnect();
    assertMessages(buyer.logOn(gateway), "35=A");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotExecuteMessageWithinGarbledOne(boolean endsAtEmbeddedTrailer) {
    int sequence = buyer.nextSequence;
    // The frame decoder emits an empty frame for bytes that it has skipped.
    buyer.sendText(
        endsAtEmbeddedTrailer ? FixText.encodeMessage("35=D|58=x|").replace('x', 'y') : "");

    assertMessages(
        buyer.exchangeMessage("35=F|11=embedded|41=a|55=SIM0|54=1"), "35=2|7=" + sequence);
  }

  @Test
  void shouldNotCountResendRequestWithinGarbledMessage() {
    int sequence = buyer.nextSequence;
    buyer.sendText("");

    assertThat(requestResend(1, 1))
        .map(message -> selectFields(message, "35=|7="))
        .contains("35=2|7=" + sequence);
  }

  @Test
  void shouldConfirmReportsAfterLostHeartbeat() {
    missFill();
    run.simulator().runFor(Duration.ofSeconds(10));
    buyer.disconnect();
    buyer.nextSequence = 1;

    assertMessages(buyer.logOn(gateway), "35=A");
  }

  @Test
  void shouldKeepRequestedFillIfGatewayFailsAfterGapFill() {
    int missedSequence = missFill();
    buyer.disconnect();
    buyer.logOn(gateway);
    buyer.messageObserver = _ -> gateway.killProcess();
    assertMessages(requestResend(missedSequence, 0), "35=4");
    buyer.messageObserver = _ -> {};
    gateway.restartProcess();
    run.simulator().runFor(Duration.ofSeconds(5));

    assertThat(listFillTotals(buyer.logOn(gateway))).containsExactly("3");
  }

  @Test
  void shouldFlagRepeatedFillAgainIfItsRepeatIsLost() {
    buyer.answersTestRequests = false;
    assertMessages(sellShares(3), "150=F|97=");
    gateway.killProcess();
    gateway.restartProcess();
    run.simulator().runFor(Duration.ofSeconds(5));
    buyer.logOn(gateway);
    List<Message> repeats = buyer.receiveMessages();
    assertMessages(repeats, "150=F|97=Y");
    buyer.disconnect();

    buyer.answersTestRequests = true;
    List<Message> messages = buyer.logOn(gateway, "789=" + getField(repeats.getFirst(), 34));

    assertThat(messages)
        .filteredOn(message -> getField(message, 150).equals("F"))
        .map(message -> getField(message, 97))
        .containsExactly("Y");
  }

  @Test
  void shouldDeliverConfirmedFillThatNextExpectedMsgSeqNumRequests() {
    int missedSequence = buyer.nextExpectedSequence;
    sellShares(3);
    buyer.disconnect();

    assertMessages(buyer.logOn(gateway, "789=" + missedSequence), "35=A", "35=4", "150=F|97=Y");
  }

  @Test
  void shouldKeepResentFillUntilItIsConfirmedAgain() {
    int missedSequence = buyer.nextExpectedSequence;
    sellShares(3);
    buyer.answersTestRequests = false;
    assertMessages(requestResend(missedSequence, missedSequence), "150=F|43=Y");
    buyer.disconnect();
    buyer.nextSequence = 1;

    assertThat(listFillTotals(buyer.logOn(gateway))).containsExactly("3");
  }

  @Test
  void shouldDeliverConfirmedFillsThatAreNoLongerBuffered() {
    int missedSequence = buyer.nextExpectedSequence;
    sellShares(3);
    // The answers exceed the buffer's 1 MiB.
    for (int count = 0; count < 300; count++) {
      buyer.sendMessage("35=1|112=" + "x".repeat(4000));
    }
    buyer.receiveMessages();
    sellShares(4);

    assertMessages(
        requestResend(missedSequence, missedSequence),
        "35=4",
        "150=F|14=3|97=Y",
        "150=F|14=7|97=Y");
  }

  @Test
  void shouldRepeatFillOnceForConsecutiveClosedRanges() {
    int missedSequence = missFill();
    buyer.disconnect();
    buyer.logOn(gateway);

    assertMessages(
        requestResend(missedSequence, missedSequence), "36=" + (missedSequence + 1), "150=F");
    assertMessages(
        requestResend(missedSequence + 1, missedSequence + 1), "36=" + (missedSequence + 2));
  }

  @Test
  void shouldFillWholeJumpForFirstChunk() {
    int missedSequence = missFill();
    // A takeover makes the numbers jump.
    String logonSequence = getField(buyer.logOn(gateway).getFirst(), 34);

    assertThat(requestResend(missedSequence, missedSequence + 99))
        .map(message -> selectFields(message, "35=|36="))
        .contains("35=4|36=" + logonSequence);
  }

  @Test
  void shouldRejectResendRangeWithoutSentMessage() {
    assertMessages(requestResend(0, 0), "35=3|371=7|373=5");
    assertMessages(requestResend(buyer.nextExpectedSequence, 0), "35=3|371=7|373=5");
    assertMessages(requestResend(2, 1), "35=3|371=16|373=5");
    assertMessages(buyer.exchangeMessage("35=2|16=0"), "35=3|371=7|373=1");
    int endSequence = buyer.nextExpectedSequence;
    assertMessages(requestResend(2, 999), "150=0|43=Y", "35=4|36=" + endSequence);
  }

  @Test
  void shouldRejectGapFillThatFillsNothing() {
    int sequence = buyer.nextSequence;
    assertMessages(buyer.exchangeMessage("35=4|123=Y|36=" + sequence), "35=3|371=36|373=5");
  }

  @Test
  void shouldRequestMessageThatIsLostAfterGapFill() {
    int sequence = buyer.nextSequence++;
    assertMessages(buyer.exchangeMessage("35=0"), "35=2|7=" + sequence);
    buyer.nextSequence = sequence;
    buyer.sendMessage("35=4|123=Y|36=" + (sequence + 2));
    buyer.nextSequence = sequence + 3;
    buyer.exchangeMessage("35=0");
    buyer.receiveMessages();

    assertMessages(buyer.exchangeMessage("35=0"), "35=2|7=" + (sequence + 2));
  }

  @Test
  void shouldResetSequencesWithinSession() {
    missFill();
    buyer.sendMessage("35=F|11=b|41=none|55=SIM0|54=1");
    buyer.nextSequence = 1;

    assertMessages(
        buyer.exchangeMessage("35=A|98=0|108=600|141=Y"),
        "35=9|11=b",
        "35=A|34=1|141=Y",
        "150=F|34=2|14=3|97=Y");
    assertMessages(sellShares(4), "150=F|14=7|97=");
    int expectedSequence = buyer.nextExpectedSequence;
    buyer.disconnect();
    assertMessages(buyer.logOn(gateway), "35=A|34=" + expectedSequence);
  }

  @Test
  void shouldKeepOrdersOfCancelOnDisconnectThroughReset() {
    var quoter = new ScriptedInitiator(run, "QUOTER", 1);
    quoter.logOn(gateway, "7002=1");
    assertMessages(quoter.exchangeMessage(ORDER.replace("11=a", "11=b")), "150=0");
    quoter.nextSequence = 1;

    assertMessages(quoter.exchangeMessage("35=A|98=0|108=600|141=Y"), "35=A|34=1");
    assertMessages(quoter.exchangeMessage("35=H|11=b|55=SIM0|54=1"), "150=I|39=0");
    assertMessages(quoter.exchangeMessage("35=A|98=0|108=600"), "35=5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "789=2"})
  void shouldNotReuseSequenceOfRefusal(String logonField) {
    var initiator = new ScriptedInitiator(run, "OTHER", 1);
    assertMessages(initiator.logOn(gateway, "7003=invalid"), "35=5|34=1");

    assertMessages(initiator.logOn(gateway, logonField).subList(0, 1), "35=A|34=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeliverFillWhoseSequenceCountedRefusalSkips(boolean usesNextExpected) {
    int expectedSequence = missFill() + 1;
    buyer.exchangeMessage("35=1|112=lost");
    buyer.disconnect();
    assertMessages(buyer.logOn(gateway, "7003=invalid"), "35=5");
    buyer.messageObserver =
        message -> {
          if (!usesNextExpected && getField(message, 35).equals("A")) {
            buyer.sendMessage("35=2|16=0|7=" + expectedSequence);
          }
        };

    assertThat(buyer.logOn(gateway, usesNextExpected ? "789=" + expectedSequence : ""))
        .map(message -> FixScenario.selectFields(message, "150=|97="))
        .contains("150=F|97=Y");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "354=5|355=note|59=3",
        "355=note",
        "453=x",
        "354=999|355=note",
        "58=a|b",
        "99999999999=1"
      })
  void shouldRejectIntactMessageWithUnparsableField(String fields) {
    int sequence = buyer.nextSequence;

    assertMessages(
        buyer.exchangeMessage(ORDER.replace("11=a", "11=b") + "|" + fields), "35=3|45=" + sequence);
    assertMessages(buyer.exchangeMessage("35=F|11=c|41=a|55=SIM0|54=1"), "150=4");
  }

  @Test
  void shouldLogOutIfGapIsNeverFilled() {
    buyer.nextSequence++;
    for (int count = 0; count < 30; count++) {
      buyer.exchangeMessage("35=0");
    }

    assertThat(buyer.isClosedByGateway()).isTrue();
  }

  @Test
  void shouldCancelOnDisconnectDespiteRefusedLogons() {
    var quoter = new ScriptedInitiator(run, "QUOTER", 1);
    quoter.logOn(gateway, "7002=3000");
    assertMessages(quoter.exchangeMessage(ORDER.replace("11=a", "11=b")), "150=0");
    quoter.disconnect();

    for (int count = 0; count < 6; count++) {
      quoter.nextSequence = 2;
      assertMessages(quoter.logOn(gateway, "7002=3000"), "35=5");
    }

    assertMessages(
        buyer.exchangeMessage("35=H|11=b|55=SIM0|54=1"),
        "150=0",
        "150=4|58=disconnect",
        "150=I|39=4");
  }

  /** Returns the MsgSeqNum of a fill that the buyer has neither processed nor confirmed. */
  private int missFill() {
    int sequence = buyer.nextExpectedSequence;
    buyer.answersTestRequests = false;
    assertMessages(sellShares(3), "150=F|34=" + sequence);
    buyer.answersTestRequests = true;
    return sequence;
  }

  /** Returns what the buyer receives. */
  private List<Message> sellShares(int quantity) {
    seller.sendMessage(
        "35=D|11=s%d|55=SIM0|54=2|40=1|38=%d".formatted(seller.nextSequence, quantity));
    return buyer.receiveMessages();
  }

  private List<Message> requestResend(int begin, int end) {
    return buyer.exchangeMessage("35=2|7=%d|16=%d".formatted(begin, end));
  }

  private static List<String> listFillTotals(List<Message> messages) {
    return messages.stream()
        .filter(message -> getField(message, 150).equals("F"))
        .map(message -> getField(message, 14))
        .toList();
  }
}
