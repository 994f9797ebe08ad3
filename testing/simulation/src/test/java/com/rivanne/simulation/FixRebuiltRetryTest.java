package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.Request;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests with the ID and the terms of a closed day's request, and a new TransactTime. */
class FixRebuiltRetryTest extends FixScenario {
  private static final String ORDER = "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=10";
  private static final String MASS_CANCEL = "35=q|11=m|530=1|55=SIM0";
  private static final String UNKNOWN = "unknown: trading_day_required";

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void shouldNotExecuteRetryOfOrderWhoseReportWasLost(boolean archives, boolean gatewayFails) {
    buyer.dropInput();
    buyer.sendMessage(ORDER);
    runFor(1);
    if (gatewayFails) {
      buyer.getGateway().killProcess();
    }
    disconnectBuyer();
    closeFirstDay(archives);
    if (archives) {
      buyer.logonFields.put(7003, "OLDEST");
    }
    logOnWithReset();

    buyer.sendMessage(ORDER);
    runFor(3);

    assertThat(countAnswers(58, UNKNOWN)).isOne();
    assertThat(countAnswers(150, "0")).isEqualTo(archives ? 0 : 1);
    assertAnswers(buyer, ORDER.replace("11=a", "11=0"), "150=0");
    assertAnswers(buyer, ORDER, "58=" + UNKNOWN);
    proposeDayCommand(DayCommand.Type.CLOSE, 2);
    runFor(10);
    buyer.received.clear();
    assertAnswers(buyer, ORDER, "58=" + UNKNOWN);
    assertAnswers(buyer, ORDER + "|7005=3", "150=0");
    proposeDayCommand(DayCommand.Type.CLOSE, 3);
    runFor(10);
    // After an archiving, the report that would confirm the order is gone.
    boolean isConfirmed = !archives && !gatewayFails;
    assertAnswers(buyer, ORDER, isConfirmed ? "150=0" : "58=" + UNKNOWN);
  }

  @Test
  void shouldNotExecuteSecondRetryAfterRefusalForAnotherSessionsClock() {
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    other.clockError = Duration.ofSeconds(40);
    buyer.dropInput();
    buyer.sendMessage(ORDER);
    other.sendMessage(ORDER.replace("11=a", "11=b"));
    runFor(1);
    disconnectBuyer();
    closeFirstDay(false);
    logOnWithReset();
    buyer.sendMessage(ORDER);
    runFor(40);

    assertThat(countAnswers(58, UNKNOWN)).isOne();
    assertAnswers(buyer, ORDER, "58=" + UNKNOWN);
  }

  @Test
  void shouldNotExecuteSecondRetryAfterFirstHasReachedNoShard() {
    buyer.dropInput();
    buyer.sendMessage(ORDER);
    runFor(1);
    disconnectBuyer();
    closeFirstDay(false);
    // The first retry must precede the Heartbeat that confirms the replayed reports.
    buyer.testRequestDelay = Duration.ofSeconds(4);
    logOnWithReset();
    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::killProcess);
    runFor(3);
    buyer.sendMessage(ORDER);
    waitUntil(() -> countAnswers(58, "unavailable: no_leader") > 0);
    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::restartProcess);
    runFor(20);
    buyer.received.clear();

    buyer.sendMessage(ORDER);
    runFor(7);

    assertMessages(buyer.received, "58=" + UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESUME", "OLDEST", "NOW"})
  void shouldRestartIdsBesideManyOfAnotherInterface(String reportStart) {
    String order = ORDER + "|59=3";
    assertAnswers(buyer, order, "150=0", "150=4");
    disconnectBuyer();
    var client = connectJavaClient();
    for (int index = 0; index < 1100; index++) {
      var request =
          Request.createLimitOrder(1, "java" + index, "SIM0", Side.BUY, BigDecimal.TEN, 1);
      waitUntil(client.submitRequest(request)::isDone);
    }
    buyer.logonFields.put(7003, reportStart);
    logOnWithReset();
    runFor(5);
    closeFirstDay(true);

    buyer.received.clear();
    buyer.sendMessage(order);
    runFor(3);

    assertThat(getField(buyer.received.getFirst(), 150)).isEqualTo("0");
  }

  @Test
  void shouldNotExecuteRetryOfMassCancelWhoseAnswerWasLost() {
    assertAnswers(buyer, ORDER.replace("11=a", "11=b") + "|59=3", "150=0", "150=4");
    buyer.dropInput();
    assertAnswers(buyer, MASS_CANCEL);
    disconnectBuyer();
    closeFirstDay(false);
    logOnWithReset();
    assertAnswers(buyer, ORDER.replace("11=a", "11=b") + "|59=3", "150=0", "150=4");
    assertAnswers(buyer, ORDER, "150=0");

    assertAnswers(buyer, MASS_CANCEL, "58=" + UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldExecuteSameRequestsEachDayOnceTheirResultsAreConfirmed(boolean archives) {
    assertAnswers(buyer, MASS_CANCEL, "35=r");
    assertAnswers(buyer, ORDER, "150=0");
    disconnectBuyer();
    closeFirstDay(archives);
    buyer.logonFields.put(7003, "NOW");
    logOnWithReset();

    assertAnswers(buyer, MASS_CANCEL, "35=r|58=");
    assertAnswers(buyer, ORDER, "150=0");
  }

  @Test
  void shouldConfirmDirectAnswerBeforeAnsweringLogout() {
    buyer.sendMessage(MASS_CANCEL);
    buyer.endConnection(true);
    runFor(3);
    closeFirstDay(false);
    logOnWithReset();

    assertAnswers(buyer, MASS_CANCEL, "35=r|58=");
  }

  @Test
  void shouldKeepConfirmationAfterLostStatusAnswers() {
    assertConfirmationOutlastsLostAnswers("35=H|11=a%d|55=SIM0|54=1");
  }

  @Test
  void shouldKeepConfirmationAfterLostAnswersOfAnotherShard() {
    assertConfirmationOutlastsLostAnswers("35=F|11=c%d|41=x|55=SIM1|54=1");
  }

  @Test
  void shouldReuseIdOfEndedOrderWhoseCancelRejectWasLost() {
    assertAnswers(buyer, ORDER + "|59=3", "150=0", "150=4");
    buyer.dropInput();
    assertAnswers(buyer, "35=F|11=c|41=a|55=SIM0|54=1");
    disconnectBuyer();
    closeFirstDay(false);
    logOnWithReset();

    assertAnswers(buyer, ORDER, "150=0");
  }

  @Test
  void shouldExecuteOrderOfAnotherSessionOnlyIfItsTermsDiffer() {
    assertAnswers(buyer, ORDER, "150=0");
    assertAnswers(buyer, ORDER.replace("11=a", "11=b"), "150=0");
    closeFirstDay(false);
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));

    assertAnswers(other, ORDER, "58=" + UNKNOWN);
    assertAnswers(other, ORDER.replace("38=10", "38=20"), "150=0");
  }

  @Test
  void shouldNotApplyLostCancelToNextDaysOrder() {
    assertAnswers(buyer, ORDER, "150=0");
    String cancel = buyer.addTransactTime("35=F|11=c|41=a|55=SIM0|54=1");
    closeFirstDay(false);
    assertAnswers(buyer, ORDER, "150=0");

    assertAnswers(buyer, cancel, "58=" + UNKNOWN);
    assertAnswers(buyer, cancel + "|97=Y", "58=" + UNKNOWN);
    assertAnswers(buyer, "35=F|11=c|41=a|55=SIM0|54=1", "150=4");
  }

  /** Two connections each confirm one answer to {@code requestFormat}, and lose the next one. */
  private void assertConfirmationOutlastsLostAnswers(String requestFormat) {
    assertAnswers(buyer, ORDER + "|59=3", "150=0", "150=4");
    for (int index = 0; index < 2; index++) {
      buyer.sendMessage(requestFormat.formatted(2 * index));
      runFor(3);
      buyer.dropInput();
      buyer.sendMessage(requestFormat.formatted(2 * index + 1));
      runFor(1);
      disconnectBuyer();
      logOnWithReset();
    }
    closeFirstDay(false);
    buyer.received.clear();

    assertAnswers(buyer, ORDER + "|59=3", "150=0", "150=4");
  }

  private void logOnWithReset() {
    buyer.received.clear();
    buyer.resetSequences();
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLoggedOn);
  }

  private long countAnswers(int tag, String value) {
    return buyer.received.stream().filter(message -> getField(message, tag).equals(value)).count();
  }
}
