package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.day.DayCommand;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resent and repeated FIX requests: across connections, and across the close of a day. */
class FixRepeatTest extends FixScenario {
  private static final String BUY = "|55=SIM0|54=1";
  private static final String TERMS = BUY + "|40=2|44=10|38=10";
  private static final String ORDER = "35=D|11=a" + TERMS;
  private static final String UNKNOWN = "35=j|58=unknown: trading_day_required";
  private static final String OLD_TIME = "|60=20200101-00:00:00";

  @ParameterizedTest
  @ValueSource(strings = {"35=G" + TERMS, "35=F" + BUY})
  void shouldNotExecuteOriginalOfRejectedResendWithOrderId(String fields) {
    String request = fields + "|11=c|41=b|37=" + enterOrder();
    assertAnswers(buyer, request + "|97=Y", "35=9|11=c");
    assertAnswers(buyer, "35=G|11=b|41=a" + TERMS, "150=5");

    assertAnswers(buyer, request, "35=9|11=c|39=0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"35=G|41=a" + TERMS, "35=F|41=a" + BUY, "35=G|41=x" + TERMS, "35=F|41=x" + BUY})
  void shouldRepeatRejectionOfWrongOrderId(String fields) {
    String request = fields + "|11=c|37=" + (Long.parseLong(enterOrder()) << 1);
    assertAnswers(buyer, request, "35=9|11=c");
    String rejection = selectFields(buyer.received.getLast(), "35=|11=|37=|39=|102=|58=");
    assertThat(rejection).containsAnyOf("58=OrderID (37) must be", "58=unknown_order");

    assertAnswers(buyer, request, rejection);
    assertAnswers(buyer, request + "|97=Y", rejection);
    assertAnswers(logOn("OTHER", "RIVANNE", Map.of(7001, "1")), request, rejection);
  }

  @ParameterizedTest
  @ValueSource(strings = {"35=G" + TERMS, "35=F" + BUY})
  void shouldRepeatRejectionOfOrderIdOfClosedDay(String fields) {
    String request = fields + "|11=c|41=a|37=" + enterOrder();
    closeFirstDay(false);
    String rejection = "35=9|11=c|39=C|102=0|58=order_not_live";
    assertAnswers(buyer, request, rejection);

    assertAnswers(buyer, request, rejection);
    assertAnswers(buyer, request + "|97=Y", rejection);
    proposeDayCommand(DayCommand.Type.CLOSE, 2);
    runFor(10);
    assertAnswers(buyer, request + "|97=Y", rejection);
  }

  @ParameterizedTest
  @ValueSource(strings = {"35=G" + TERMS, "35=F" + BUY})
  void shouldRepeatRejectionOfOrderIdAfterReuseOfOriginalId(String fields) {
    String orderId = enterOrder();
    String request = fields.replace("54=1", "54=2") + "|11=c|41=a|37=" + orderId;
    String rejection = "35=9|11=c|58=side_mismatch|37=" + orderId;
    assertAnswers(buyer, request, rejection);
    closeFirstDay(false);
    String laterOrderId = enterOrder();

    assertAnswers(buyer, request + "|97=Y", rejection + "|39=C");
    // A flagged request that names the later order gets that order's status.
    assertAnswers(
        buyer,
        fields + "|97=Y|11=c|41=a|37=" + laterOrderId,
        "35=9|58=duplicate_client_order_id|39=0|37=" + laterOrderId);
  }

  @ParameterizedTest
  @CsvSource({
    "35=F" + BUY + "|41=a, true, 39=4|102=0|58=order_not_live",
    "35=G" + TERMS + "|41=a, true, 39=4|102=0|58=order_not_live",
    "35=F" + BUY + "|41=a, false, 39=4|102=0|58=order_not_live",
    "35=G" + TERMS + "|41=a, false, 39=4|102=0|58=order_not_live",
    "35=F" + BUY + "|41=x, true, 39=4|102=0|58=unknown_order",
    "35=G" + TERMS + "|41=x, true, 39=4|102=0|58=unknown_order"
  })
  void shouldNotStateLaterDaysOrderInRepeatedRejection(
      String fields, boolean hasOrderId, String expectedFields) {
    String orderIdField = "|37=" + enterOrder();
    assertAnswers(buyer, "35=F|11=b|41=a" + BUY, "150=4");
    String request = buyer.addTransactTime(fields + "|11=c" + (hasOrderId ? orderIdField : ""));
    String rejection = "35=9|11=c|" + expectedFields + orderIdField;
    assertAnswers(buyer, request, rejection);
    closeFirstDay(false);
    enterOrder();
    assertAnswers(buyer, "35=D|11=x" + TERMS, "150=0");

    assertAnswers(buyer, request + "|97=Y", rejection);
    assertAnswers(buyer, request, rejection);
  }

  @Test
  void shouldStateFirstDaysOrderInFlaggedRepeatWithoutOrderId() {
    String rejection = "35=9|11=c|39=4|102=0|58=order_not_live|37=" + enterOrder();
    assertAnswers(buyer, "35=F|11=b|41=a" + BUY, "150=4");
    String request = buyer.addTransactTime("35=F|11=c|41=a" + BUY);
    assertAnswers(buyer, request, rejection);
    closeFirstDay(false);
    enterOrder();

    assertAnswers(buyer, request + "|97=Y", rejection);
  }

  @ParameterizedTest
  @CsvSource({
    "35=F" + BUY + ", 35=D|97=Y|11=c" + TERMS + ", 150=8",
    "35=G" + TERMS + ", 35=D|97=Y|11=c" + TERMS + ", 150=8",
    "35=F" + BUY + ", 35=F|11=b|41=c" + BUY + ", 35=9",
    "35=G" + TERMS + ", 35=F|11=b|41=c" + BUY + ", 35=9"
  })
  void shouldAnswerUnknownIfClosedDayUsedUpTheIdOfRequestForLiveOrder(
      String fields, String earlierRequest, String earlierAnswer) {
    enterOrder();
    assertAnswers(buyer, earlierRequest, earlierAnswer);
    closeFirstDay(false);
    enterOrder();

    assertAnswers(buyer, fields + "|97=Y|11=c|41=a", UNKNOWN);
    assertAnswers(buyer, fields + "|11=c|41=a" + OLD_TIME, UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"35=G" + TERMS, "35=F" + BUY})
  void shouldAnswerUnknownIfClosedDayRejectedEqualRequestWithOtherTransactTime(String fields) {
    enterOrder();
    assertAnswers(buyer, "35=F|11=b|41=a" + BUY, "150=4");
    String request = fields + "|11=c|41=a";
    assertAnswers(buyer, request, "35=9|39=4");
    closeFirstDay(false);
    enterOrder();

    assertAnswers(buyer, request + "|97=Y", UNKNOWN);
  }

  @Test
  void shouldStateLiveOrderIfAnotherRequestOfClosedDayHasTheId() {
    assertAnswers(buyer, "35=D|11=c" + TERMS, "150=0");
    enterOrder();
    closeFirstDay(false);
    String laterOrderId = enterOrder();

    assertAnswers(buyer, "35=F|97=Y|11=c|41=a" + BUY, "35=9|102=6|39=0|37=" + laterOrderId);
  }

  @Test
  void shouldRepeatRejectionAfterReuseOfIdOfRejectedOrder() {
    assertAnswers(buyer, ORDER + "|97=Y", "150=8|103=8");
    String request = buyer.addTransactTime("35=F|11=c|41=a" + BUY);
    String rejection = "35=9|11=c|37=NONE";
    assertAnswers(buyer, request, rejection);
    closeFirstDay(false);
    enterOrder();

    assertAnswers(buyer, request + "|97=Y", rejection);
  }

  @Test
  void shouldRepeatRejectionOfCancelOfUsedUpIdAfterClose() {
    String request = "35=F|11=c|41=x|37=" + enterOrder() + BUY;
    assertAnswers(buyer, "35=D|97=Y|11=x" + TERMS, "150=8|103=8");
    String rejection = "35=9|11=c|58=order_not_live";
    assertAnswers(buyer, request, rejection);
    closeFirstDay(false);

    assertAnswers(buyer, request + "|97=Y", rejection);
  }

  @Test
  void shouldRepeatRejectionOfOrderIdAfterItsDayIsArchived() {
    String request = "35=F|11=c|41=a|37=" + enterOrder() + BUY;
    closeFirstDay(false);
    String rejection = "35=9|11=c|58=order_not_live";
    assertAnswers(buyer, request, rejection);
    proposeDayCommand(DayCommand.Type.ARCHIVE);
    runFor(2);

    assertAnswers(buyer, request, rejection);
  }

  @Test
  void shouldRepeatStaleRejectionOfReplaceWithOrderIdAfterClose() {
    String request = "35=G|97=Y|11=c|41=a|37=" + enterOrder() + TERMS;
    String rejection = "35=9|11=c|58=cancelled_before_arrival";
    assertAnswers(buyer, request, rejection);
    closeFirstDay(false);

    assertAnswers(buyer, request, rejection);
  }

  @Test
  void shouldNotRejectResendOfFirmThatSessionNoLongerHas() {
    enterOrder();

    assertAnswers(seller, ORDER + "|1=1|97=Y", "35=j");
    assertThat(getField(seller.received.getLast(), 58)).startsWith("unknown");
  }

  @Test
  void shouldStateLiveOrderBehindResentReplace() {
    String live = "|39=0|37=" + enterOrder();
    buyer.setConnecting(false);
    buyer.dropConnection(true);
    buyer.sendMessage("35=G|11=b|41=a" + TERMS);
    buyer.sendMessage("35=F|11=c|41=b" + BUY);

    expectMessages(buyer, () -> buyer.setConnecting(true), "35=9|11=b" + live, "35=9|11=c" + live);
  }

  @Test
  void shouldStateLiveOrderBehindReplaceWithoutQuantity() {
    String live = "|39=0|37=" + enterOrder();
    assertAnswers(buyer, "35=G|11=b|41=a|40=2|44=10" + BUY, "35=j");

    assertAnswers(buyer, "35=F|11=c|41=b" + BUY, "35=9" + live);
  }

  @Test
  void shouldNotExecuteRepeatWithTransactTimeOfClosedDay() {
    assertAnswers(buyer, "35=q|11=m|530=7" + OLD_TIME, "35=r|533=0");
    assertAnswers(buyer, ORDER + OLD_TIME, "150=0");
    closeFirstDay(false);

    assertAnswers(buyer, ORDER + OLD_TIME, "150=I|39=C|58=trading_day 1");
    assertAnswers(buyer, "35=D|11=z" + TERMS + OLD_TIME, "150=0");
    assertAnswers(buyer, "35=q|11=m|530=7" + OLD_TIME, "35=r|533=0|58=trading_day 1");
    assertAnswers(buyer, ORDER, "150=0");
  }

  @Test
  void shouldExecuteYesterdaysOrderIdDirectlyAfterExpiry() {
    enterOrder();
    awaitExpiry();

    assertAnswers(buyer, ORDER, "150=0");
  }

  @Test
  void shouldExecuteYesterdaysMassCancelIdDirectlyAfterExpiry() {
    assertAnswers(buyer, "35=q|11=m|530=7", "35=r|58=");
    enterOrder();
    awaitExpiry();

    assertAnswers(buyer, "35=q|11=m|530=7", "35=r|58=");
  }

  @Test
  void shouldNotNameYesterdaysRepeatedCancelInCancellation() {
    enterOrder();
    assertAnswers(buyer, "35=F|11=b|41=a" + BUY, "150=4");
    assertAnswers(buyer, "35=F|97=Y|11=b|41=a" + BUY, "150=I");
    closeFirstDay(false);
    enterOrder();
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));

    expectMessages(buyer, () -> other.sendMessage("35=F|11=c|41=a" + BUY), "150=4|11=a|41=");
  }

  @Test
  void shouldResolveOrderThatDirectlyFollowsFirstLogonOfDay() {
    buyer.setConnecting(false);
    buyer.dropConnection(true);
    closeFirstDay(true);
    buyer.logonFields.put(7003, "NOW");
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLoggedOn);
    buyer.logonFields.remove(7003);
    buyer.sendMessage("35=H|11=x" + BUY);
    buyer.sendMessage(ORDER);
    run.simulator().runFor(Duration.ofMillis(400));
    buyer.dropConnection(true);

    buyer.sendMessage("35=F|11=b|41=a" + BUY);
    runFor(3);

    assertThat(buyer.received)
        .map(message -> selectFields(message, "35=|150="))
        .contains("35=8|150=4")
        .doesNotContain("35=j|150=", "35=8|150=8");
  }

  private void awaitExpiry() {
    proposeDayCommand(DayCommand.Type.CLOSE);
    waitUntil(() -> getField(buyer.received.getLast(), 150).equals("C"));
  }

  private String enterOrder() {
    assertAnswers(buyer, ORDER, "150=0");
    return getField(buyer.received.getLast(), 37);
  }
}
