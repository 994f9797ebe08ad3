package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.fix.venue.SharedLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests under the previous day's IDs directly after a Logon or an expiry. */
class FixNewDayLogonTest extends FixScenario {
  private static final String ORDER = "35=D|55=SIM0|54=1|40=2|44=10|38=1|11=";
  private static final String MASS_CANCEL = "35=q|11=m|530=7";

  private SimulatedInitiator observer;
  private String firstOrder;

  @BeforeEach
  void useIdsOnFirstDay() {
    buyer.sendsBeforeLogonAnswer = true;
    assertAnswers(buyer, MASS_CANCEL, "35=r");
    firstOrder = buyer.addTransactTime(ORDER + "a");
    assertAnswers(buyer, firstOrder, "150=0");
    observer = logOn("OBSERVER", "RIVANNE", Map.of(7001, "1"));
  }

  @ParameterizedTest
  @CsvSource({"false, true", "false, false", "true, true"})
  void shouldExecuteMassCancelThatEndsConnection(boolean pipelined, boolean sendsLogout) {
    closeDayWhileDisconnected();
    assertAnswers(observer, ORDER + "b", "150=0");
    logOnWithReset(pipelined);
    buyer.sendMessage(MASS_CANCEL);

    expectMessages(observer, () -> buyer.endConnection(sendsLogout), "11=b|150=4");

    assertThat(countMessages("35=r|533=1")).isEqualTo(sendsLogout ? 1 : 0);
  }

  @Test
  void shouldExecuteOrderBetweenExpiryAndDisconnect() {
    proposeDayCommand(DayCommand.Type.CLOSE);
    waitUntil(() -> countMessages("150=C") == 1);
    buyer.sendMessage(ORDER + "b");

    buyer.endConnection(false);
    runFor(3);

    assertMessages(observer.received, "11=a|150=C", "11=b|150=0");
  }

  @Test
  void shouldAnswerDelayedRepeatBeforeLogout() {
    disconnectBuyer();
    proposeDayCommand(DayCommand.Type.CLOSE);
    buyer.setOutputDelay(Duration.ofSeconds(4));
    logOnWithReset(true);
    buyer.sendMessage(firstOrder.replace("38=1", "38=2"));

    buyer.endConnection(true);
    runFor(8);

    assertThat(countMessages("11=a|103=6")).isOne();
    assertMessages(observer.received, "11=a|150=C");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldExecuteBurstAfterReset(boolean pipelined) {
    closeDayWhileDisconnected();
    logOnWithReset(pipelined);

    buyer.sendMessage(ORDER + "a");
    sendBurst(1100);
    runFor(5);

    assertThat(countMessages("11=a|150=0")).isOne();
    assertThat(countMessages("379=a|58=unknown: trading_day_required")).isZero();
  }

  @Test
  void shouldExecuteReusedIdBeforeLongBurst() {
    closeDayWhileDisconnected();
    logOnWithReset(true);

    buyer.sendMessage(ORDER + "a");
    sendBurst(5000);
    runFor(5);

    assertThat(countMessages("11=a|150=0")).isOne();
  }

  @Test
  void shouldExecuteMassCancelWithinBurstWithoutHeartbeat() {
    buyer.limits = new SharedLimits(1 << 30);
    closeDayWhileDisconnected();
    assertAnswers(observer, "35=D|55=SIM0|54=2|40=2|44=20|11=b|38=1", "150=0");
    logOnWithReset(true);
    buyer.dropInput();

    sendBurst(10);
    buyer.sendMessage(MASS_CANCEL);
    for (int index = 0; index < 1100; index++) {
      buyer.sendMessage(ORDER + "later" + index);
    }
    runFor(5);

    assertThat(observer.received)
        .map(message -> selectFields(message, "11=|150="))
        .contains("11=b|150=4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotExecuteFlaggedRepeatAfterGap(boolean gapPrecedesLogon) throws IOException {
    closeDayWhileDisconnected();
    if (gapPrecedesLogon) {
      buyer.sendMessage(ORDER + "stored");
    }
    buyer.setConnecting(true);
    runFor(3);
    if (!gapPrecedesLogon) {
      buyer.session.setNextSenderMsgSeqNum(buyer.session.getExpectedSenderNum() + 1);
      buyer.sendMessage(ORDER + "queued");
      runFor(3);
    }

    assertFlaggedRepeatIsNotExecuted();
  }

  @Test
  void shouldNotExecuteFlaggedRepeatThatIsLostInGap() throws IOException {
    closeDayWhileDisconnected();
    buyer.setConnecting(true);
    runFor(3);
    buyer.storeWithPossDup(firstOrder);
    buyer.sendMessage(ORDER + "b");
    runFor(3);

    assertThat(countMessages("11=a|150=0")).isZero();
    assertThat(countMessages("11=a|150=I|39=C")).isOne();
  }

  /** It has the bytes of a new order under a reused ID, which the engine's resend has flagged. */
  @Test
  void shouldTakeFlaggedOrderWithNewTransactTimeThatIsLostInGapAsNew() throws IOException {
    closeDayWhileDisconnected();
    buyer.setConnecting(true);
    runFor(3);
    buyer.storeWithPossDup(ORDER + "a");
    buyer.sendMessage(ORDER + "b");
    runFor(3);

    assertThat(countMessages("11=a|150=0")).isOne();
  }

  @Test
  void shouldNotExecuteFlaggedRepeatThatFollowsResendOfLogon() throws IOException {
    createGapBeforeLogon();
    // A Heartbeat has no PossDupFlag, and would end the resend.
    buyer.testRequestDelay = Duration.ofMillis(300);
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLoggedOn);
    run.simulator().runFor(Duration.ofMillis(100));
    buyer.sendWithPossDup(ORDER + "a");
    runFor(10);

    assertMessages(observer.received, "11=a|150=C");
    assertThat(countMessages("11=a|150=I|39=C")).isOne();
  }

  @Test
  void shouldNotExecuteFlaggedRepeatThatRevealsGap() throws IOException {
    closeDayWhileDisconnected();
    buyer.setConnecting(true);
    runFor(3);
    buyer.session.setNextSenderMsgSeqNum(buyer.session.getExpectedSenderNum() + 1);

    assertFlaggedRepeatIsNotExecuted();
  }

  @Test
  void shouldNotTakeResendForClockStep() {
    closeDayWhileDisconnected();
    buyer.sendMessage(ORDER + "stored");
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLogonSent);
    // The gateway processes this after the resend, which has a later SendingTime.
    buyer.sendMessage(ORDER + "queued");
    runFor(3);
    buyer.requestAge = Duration.ofMillis(50);

    assertAnswers(buyer, ORDER + "a", "150=0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldExecuteStoredRequestsBehindGapFill(boolean gapFillHasPossDup) throws IOException {
    // Other terms, because another session has used these IDs.
    sendBehindGapFill(
        gapFillHasPossDup, MASS_CANCEL + "|54=1", ORDER.replace("38=1", "38=2") + "a");

    assertThat(countMessages("35=r|533=1|58=")).isOne();
    assertThat(countMessages("11=a|150=0")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRefuseOtherSessionsRequestsWithEqualTermsBehindGapFill(boolean gapFillHasPossDup)
      throws IOException {
    sendBehindGapFill(gapFillHasPossDup, MASS_CANCEL, ORDER + "a");

    assertThat(countMessages("35=j|379=m|58=unknown: trading_day_required")).isOne();
    assertThat(countMessages("35=j|379=a|58=unknown: trading_day_required")).isOne();
    assertThat(countMessages("11=b|150=4")).isZero();
    assertThat(countMessages("11=a|150=0")).isZero();
  }

  @Test
  void shouldExecuteRequestsStoredBetweenLogonAndItsAnswer() {
    closeDayWhileDisconnected();
    assertAnswers(observer, ORDER + "b", "150=0");
    buyer.sendsBeforeLogonAnswer = false;
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLogonSent);

    // The engine sends them with PossDupFlag when the gateway finds the gap.
    buyer.sendMessage(MASS_CANCEL);
    buyer.sendMessage(ORDER + "a");

    expectMessages(observer, () -> {}, "11=b|150=4", "11=a|150=0");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1100})
  void shouldNotExecuteRepeatBehindDelayedLogon(int burstSize) {
    assertDelayedRepeatIsNotExecuted(Duration.ZERO, burstSize, true);
    // The repeat of an accepted order is neither refused nor rejected.
    assertThat(countMessages("379=b") + countMessages("11=b|150=8")).isZero();
  }

  @Test
  void shouldNotExecuteRepeatSentAfterPauseBehindDelayedLogon() {
    assertDelayedRepeatIsNotExecuted(Duration.ofMillis(500), 0, false);
  }

  @Test
  void shouldNotRepeatMassCancelSentAfterPauseBehindDelayedLogon() {
    disconnectBuyer();

    assertDelayedMassCancelIsNotRepeated(buyer);
  }

  @Test
  void shouldNotRepeatMassCancelBehindDelayedFirstLogon() {
    var other = createInitiator("OTHER", "RIVANNE", Map.of(7001, "1"));

    other.sendsBeforeLogonAnswer = true;

    assertDelayedMassCancelIsNotRepeated(other);
  }

  @Test
  void shouldExecuteRequestOnceIfItIsSentAgainAfterReset() {
    closeDayWhileDisconnected();
    logOnWithReset(true);
    String order = buyer.addTransactTime(ORDER + "a");
    buyer.sendMessage(order);
    buyer.endConnection(false);
    runFor(3);
    logOnWithReset(false);

    buyer.sendMessage(order);
    runFor(3);

    assertMessages(observer.received, "11=a|150=C", "11=a|150=0");
  }

  @Test
  void shouldSubmitRequestBetweenExpiryAndDisconnectWithoutAnnouncementOfDay() {
    var dropCopy = logOn("COPY", "RIVANNE-DROPCOPY", Map.of(7001, "1"));
    proposeDayCommand(DayCommand.Type.CLOSE);
    waitUntil(() -> !dropCopy.received.isEmpty());
    // The announcement needs the settlement of the day's last epoch.
    cluster.getNodes(Role.LEDGER).forEach(node -> node.getHost().pauseProcess());
    waitUntil(() -> countMessages("150=C") == 1);

    buyer.sendMessage("35=F|11=c|41=unseen|55=SIM0|54=1");
    buyer.endConnection(false);
    runFor(2);
    assertThat(buyer.getGateway().getGateway().getLatestTradingDay()).isOne();
    cluster.getNodes(Role.LEDGER).forEach(node -> node.getHost().resumeProcess());
    runFor(5);

    assertAnswers(observer, ORDER + "unseen", "150=8|58=cancelled_before_arrival");
  }

  /** A mass cancel executes on another session, and its copy arrives after the close. */
  private void assertDelayedMassCancelIsNotRepeated(SimulatedInitiator initiator) {
    initiator.setOutputDelay(Duration.ofSeconds(6));
    initiator.resetSequences();
    initiator.setConnecting(true);
    waitUntil(initiator.session::isLogonSent);
    run.simulator().runFor(Duration.ofMillis(500));
    initiator.sendMessage("35=q|11=n|530=7");
    initiator.endConnection(false);
    observer.sendMessage("35=q|11=n|530=7");
    waitUntil(() -> observer.received.size() == 2);
    proposeDayCommand(DayCommand.Type.CLOSE);
    runFor(4);
    observer.received.clear();
    observer.sendMessage(ORDER + "b");
    runFor(6);

    assertMessages(observer.received, "11=b|150=0");
  }

  /** An order executes on another session, and its copy arrives after the close. */
  private void assertDelayedRepeatIsNotExecuted(
      Duration pauseAfterLogon, int burstSize, boolean sendsLogout) {
    disconnectBuyer();
    buyer.setOutputDelay(Duration.ofSeconds(4));
    logOnWithReset(true);
    run.simulator().runFor(pauseAfterLogon);
    buyer.sendMessage(ORDER + "b");
    sendBurst(burstSize);
    buyer.endConnection(sendsLogout);
    observer.sendMessage(ORDER + "b");
    waitUntil(() -> !observer.received.isEmpty());
    closeFirstDay(false);

    assertThat(observer.received)
        .map(message -> selectFields(message, "11=|150="))
        .filteredOn(fields -> fields.startsWith("11=b|"))
        .containsExactly("11=b|150=0", "11=b|150=C");
  }

  private void assertFlaggedRepeatIsNotExecuted() throws IOException {
    buyer.sendWithPossDup(ORDER + "a");
    runFor(3);

    assertThat(countMessages("11=a|150=0")).isZero();
    assertThat(countMessages("11=a|150=I|39=C")).isOne();
  }

  private void sendBehindGapFill(boolean gapFillHasPossDup, String massCancel, String order)
      throws IOException {
    createGapBeforeLogon();
    buyer.gapFillHasPossDup = gapFillHasPossDup;
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLogonSent);

    buyer.sendMessage(ORDER + "b");
    buyer.session.setNextSenderMsgSeqNum(buyer.session.getExpectedSenderNum() + 1);
    buyer.sendMessage(massCancel);
    buyer.sendMessage(order);
    runFor(3);
  }

  private void sendBurst(int orderCount) {
    for (int index = 0; index < orderCount; index++) {
      buyer.sendMessage(ORDER + index);
    }
  }

  /** Replaces the buyer with an engine that has tag 789, and so sends no ResendRequest. */
  private void createGapBeforeLogon() {
    buyer = new SimulatedInitiator(run, cluster, "OTHER", "RIVANNE", "EnableNextExpectedMsgSeqNum");
    initiators.add(buyer);
    buyer.logonFields.put(7001, "1");
    buyer.transactTimeEqualsSendingTime = true;
    waitUntil(buyer.session::isLoggedOn);
    closeFirstDay(false);
    disconnectBuyer();
    buyer.received.clear();
    buyer.sendMessage(ORDER + "stored");
  }

  private void closeDayWhileDisconnected() {
    disconnectBuyer();
    closeFirstDay(false);
    buyer.received.clear();
  }

  /** If {@code pipelined}, returns before the Logon is answered. */
  private void logOnWithReset(boolean pipelined) {
    buyer.resetSequences();
    buyer.setConnecting(true);
    waitUntil(pipelined ? buyer.session::isLogonSent : buyer.session::isLoggedOn);
  }

  private long countMessages(String fields) {
    return buyer.received.stream()
        .filter(message -> !getField(message, 97).equals("Y"))
        .filter(message -> selectFields(message, fields).equals(fields))
        .count();
  }
}
