package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.OrderQuery;
import com.rivanne.cluster.Role;
import com.rivanne.protocol.OrderStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The status that each FIX answer gives an order, and the fields that a request may carry. */
class FixOrderTest extends FixScenario {
  private static final String BUY = "55=SIM0|54=1";
  private static final String TERMS = BUY + "|40=2|44=10|38=10";
  private static final String ORDER = "35=D|11=a|" + TERMS;
  private static final String OFF_TICK = "44=10.005";
  private static final List<String> UNSUPPORTED_FIELDS =
      List.of(
          "167=OPT",
          "65=WI",
          "200=202703",
          "201=1",
          "202=10",
          "231=100",
          "460=2",
          "461=OCXXXX",
          "541=20270319",
          "762=X",
          "916=20270101",
          "48=SIM1",
          "48=OTHER|22=8");
  private static final List<String> UNSUPPORTED_TERMS =
      List.of(
          "15=EUR",
          "120=EUR",
          "121=Y",
          "63=3",
          "64=20270301",
          "75=20270301",
          "386=1|336=CLOSE",
          "78=1|79=X",
          "232=1|233=MINQTY",
          "12=1",
          "18=G",
          "81=1",
          "100=XLON",
          "114=Y",
          "117=Q",
          "152=5",
          "192=5",
          "218=1",
          "236=1",
          "544=2",
          "775=1",
          "835=1",
          "848=X",
          "854=1",
          "7001=2");

  @ParameterizedTest
  @ValueSource(strings = {OFF_TICK, "44=10|111=1"})
  void shouldStateLiveOrderInRejectionsBehindRejectedReplace(String invalidFields) {
    String live = "|39=0|37=" + enterOrder();
    expectMessages(
        buyer,
        () -> {
          buyer.sendMessage("35=G|11=b|41=a|" + TERMS + "|" + invalidFields);
          buyer.sendMessage("35=G|11=c|41=b|" + TERMS);
          buyer.sendMessage("35=F|11=d|41=c|" + BUY);
        },
        "35=9|11=b|434=2" + live,
        "35=9|11=c|434=2|102=99" + live,
        "35=9|11=d|434=1|102=99" + live);
    assertStatus("0", OrderStatus.LIVE);
  }

  @Test
  void shouldNotFollowARejectedReplaceOfAnEarlierDay() {
    enterOrder();
    assertAnswers(buyer, "35=G|11=b|41=a|" + TERMS + "|111=1", "35=9|39=0");
    closeFirstDay(/* archives= */ false);
    enterOrder();

    assertAnswers(buyer, "35=F|11=c|41=b|" + BUY, "35=9|37=NONE");
  }

  /** The delays put the other session's order before, within and after the cancel's lookup. */
  @Test
  void shouldNotCancelLaterDaysOrderUnderEarlierOrderId() {
    List<String> orderIds = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      buyer.sendMessage("35=D|11=a" + index + "|59=3|" + TERMS);
    }
    runFor(1);
    buyer.received.stream()
        .map(report -> SimulatedInitiator.getField(report, 37))
        .distinct()
        .forEach(orderIds::add);
    closeFirstDay(/* archives= */ false);
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));

    for (int index = 0; index < orderIds.size(); index++) {
      buyer.sendMessage(
          "35=F|97=Y|11=c%d|41=a%d|37=%s|%s".formatted(index, index, orderIds.get(index), BUY));
      run.simulator().runFor(Duration.ofNanos(25_000L * index));
      other.sendMessage("35=D|11=a" + index + "|" + TERMS);
      run.simulator().runFor(Duration.ofMillis(200));
      assertAnswers(other, "35=F|11=d%d|41=a%d|%s".formatted(index, index, BUY), "150=4");
    }

    assertThat(orderIds).hasSize(60);
  }

  @Test
  void shouldListLiveOrdersToAnotherSession() {
    submitSell("s", "9", 4);
    assertAnswers(buyer, ORDER, "150=0", "150=F");
    assertAnswers(buyer, "35=D|11=b|" + TERMS, "150=0");
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));

    assertAnswers(
        other,
        "35=AF|584=m|585=1|55=SIM0",
        "150=I|584=m|11=a|39=1|14=4|151=6|6=9|911=2|912=N",
        "150=I|584=m|11=b|39=0|14=0|151=10|44=10|911=2|912=Y");
    assertThat(listTransactTimes(other, "I"))
        .hasSize(2)
        .doesNotContain("")
        .isEqualTo(listTransactTimes(buyer, "0"));
    assertAnswers(buyer, "35=AF|584=o|585=7", "150=I|11=a", "150=I|11=b");
    assertThat(listTransactTimes(buyer, "I")).isEqualTo(listTransactTimes(buyer, "0"));
    assertAnswers(other, "35=AF|584=n|585=7|54=2", "584=n|911=0|912=Y");
  }

  @Test
  void shouldListOrderThatPrecedesMassStatusRequest() {
    buyer.sendMessage(ORDER);

    assertAnswers(buyer, "35=AF|584=m|585=7", "150=0", "150=I|11=a|911=1");
  }

  @Test
  void shouldFindOrderBehindReplaceThatAnotherSessionHadRejected() {
    String orderId = enterOrder();
    assertAnswers(buyer, "35=G|11=b|41=a|" + TERMS + "|" + OFF_TICK, "35=9");
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));

    assertAnswers(other, "35=F|11=c|41=b|" + BUY, "35=9|39=0|102=99|37=" + orderId);
    assertAnswers(other, "35=F|11=d|41=c|" + BUY, "35=9|39=0|102=99|37=" + orderId);
    assertAnswers(other, "35=F|11=e|41=x|37=" + orderId + "|" + BUY, "35=9|39=0|37=" + orderId);
    assertAnswers(other, "35=H|11=b|" + BUY, "150=I|39=8|58=price_off_tick");
  }

  @ParameterizedTest
  @CsvSource({
    OFF_TICK + ", F, 150=4|39=4",
    OFF_TICK + ", G, 150=5|39=0",
    "111=1,       F, 150=4|39=4"
  })
  void shouldSendRejectionBetweenEarlierAndLaterReport(
      String invalidFields, String type, String expected) {
    expectMessages(
        buyer,
        () -> {
          buyer.sendMessage(ORDER);
          buyer.sendMessage("35=G|11=b|41=a|" + TERMS + "|" + invalidFields);
          buyer.sendMessage("35=" + type + "|11=c|41=a|" + (type.equals("F") ? BUY : TERMS));
        },
        "150=0|11=a",
        "35=9|11=b|39=0",
        expected + "|11=c");
  }

  /** The rejection's query runs after all three requests, so it reflects the last. */
  @ParameterizedTest
  @CsvSource({
    "35=F|11=d|41=a|" + BUY + ", 150=4|11=d",
    "35=D|11=d|" + TERMS + "|54=2, 150=0|11=d 150=F|39=2 150=F|39=2",
    "35=D|11=d|" + TERMS + ", 150=0|11=d"
  })
  void shouldStateNoUnreportedStatusOfOrderFromBeforeLogon(String lastRequest, String lastAnswers) {
    enterOrder();
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    assertAnswers(other, "35=D|11=z|" + TERMS, "150=0");

    expectMessages(
        other,
        () -> {
          other.sendMessage("35=F|11=b|41=a|55=SIM0|54=2");
          other.sendMessage("35=F|11=c|41=z|" + BUY);
          other.sendMessage(lastRequest);
        },
        ("35=9|11=b|39=0 150=4|11=c " + lastAnswers).split(" ", -1));
  }

  @Test
  void shouldSayTooLateOnlyOfEndedOrder() {
    enterOrder();
    assertAnswers(buyer, "35=G|11=b|41=a|" + TERMS, "150=5");
    assertAnswers(buyer, "35=F|11=c|41=a|" + BUY, "35=9|39=0|102=99");
    assertAnswers(buyer, "35=D|11=d|" + TERMS + "|" + OFF_TICK, "150=8");
    assertAnswers(buyer, "35=F|11=e|41=d|" + BUY, "35=9|37=NONE|39=8|102=1");
  }

  @Test
  void shouldSendStatusAfterReportsThatItReflects() {
    enterOrder();
    buyer.setConnecting(false);
    buyer.dropConnection(true);
    submitSell("s1", "10", 4);
    submitSell("s2", "10", 6);
    buyer.sendMessage("35=F|11=b|41=a|" + BUY);

    expectMessages(
        buyer, () -> buyer.setConnecting(true), "150=F|39=1", "150=F|39=2", "35=9|39=2|102=0");
    assertStatus("2", OrderStatus.FILLED);
  }

  @Test
  void shouldKeepExpiredStatus() {
    enterOrder();
    expectMessages(buyer, () -> closeFirstDay(false), "150=C|39=C");
    assertStatus("C", OrderStatus.CANCELLED);
    assertAnswers(buyer, "35=F|11=b|41=a|" + BUY, "35=9|39=C|102=0");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void shouldReportOrderThatReplaceEndsAsCancelled(int quantity) {
    enterOrder();
    submitSell("s1", "10", 4);
    assertAnswers(buyer, "35=G|11=b|41=a|" + TERMS + "|38=" + quantity, "150=5|39=4|14=4|151=0");
    assertStatus("4", OrderStatus.CANCELLED);
  }

  @Test
  void shouldNotReportLiveOrderAsRejectedWhenItsIdIsReused() {
    String orderId = enterOrder();
    assertAnswers(buyer, ORDER + "|111=1", "150=8|103=6|39=0|37=" + orderId);

    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::killProcess);
    runFor(3);
    buyer.received.clear();
    buyer.sendMessage(ORDER);
    waitUntil(() -> !buyer.received.isEmpty());
    assertThat(selectFields(buyer.received.getFirst(), "35=|380=")).isEqualTo("35=j|380=4");
  }

  @Test
  void shouldAcceptCorrectedOrderBehindInvalidOne() {
    buyer.sendMessage(ORDER + "|111=1");
    assertAnswers(buyer, ORDER, "150=8|39=8|37=NONE|103=11", "150=0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRejectCancelOrReplaceThatContradictsItsOrder(boolean fromOtherSession) {
    String orderId = enterOrder();
    var sender = fromOtherSession ? logOn("OTHER", "RIVANNE", Map.of(7001, "1")) : buyer;
    String rejection = "35=9|39=0|102=99|37=" + orderId;

    assertAnswers(sender, "35=F|11=b|41=a|55=SIM0|54=2", rejection + "|58=side_mismatch");
    assertAnswers(sender, "35=F|11=c|41=a|55=SIM0|54=5", rejection);
    assertAnswers(sender, "35=F|11=d|41=a|37=7|" + BUY, rejection);
    assertAnswers(sender, "35=F|11=e|41=a|37=x|" + BUY, rejection);
    assertAnswers(sender, "35=G|11=f|41=a|37=7|" + TERMS, rejection);
    assertAnswers(sender, "35=G|11=g|41=a|37=" + orderId + "|" + TERMS, "150=5");
    assertAnswers(sender, "35=F|11=h|41=g|37=" + orderId + "|" + BUY, "150=4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"55=SIM0|54=2", BUY + "|37=7"})
  void shouldRejectPipelinedCancelThatContradictsItsOrder(String fields) {
    buyer.sendMessage(ORDER);
    assertAnswers(buyer, "35=F|11=b|41=a|" + fields, "150=0", "35=9|39=0");
  }

  @Test
  void shouldRejectCancelBehindOrderThatReusesUnseenIdWithOtherSide() {
    String orderId = enterOrder();
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    other.sendMessage(ORDER + "|54=2");
    assertAnswers(
        other,
        "35=F|11=b|41=a|55=SIM0|54=2",
        "150=8|103=6",
        "35=9|39=0|58=side_mismatch|37=" + orderId);
    assertAnswers(other, "35=F|11=b|41=a|" + BUY, "35=9|39=0|102=6");
    assertStatus("0", OrderStatus.LIVE);
  }

  @Test
  void shouldRejectCancelBehindReplaceThatReusesUnseenId() {
    enterOrder();
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    assertAnswers(other, "35=D|11=b|" + TERMS, "150=0");
    String fields = "|37=" + getField(other.received.getLast(), 37) + "|";
    other.sendMessage("35=G|11=a|41=b" + fields + TERMS);
    assertAnswers(other, "35=F|11=c|41=a" + fields + BUY, "35=9|11=a|102=6", "35=9|11=c");
    assertStatus("0", OrderStatus.LIVE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"55=SIM0|54=2", BUY + "|37=7"})
  void shouldNotExecuteContradictingCancelThatRacesWithOrderOfOtherSession(String fields) {
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    for (int index = 0; index < 60; index++) {
      other.sendMessage("35=F|11=c" + index + "|41=a" + index + "|" + fields);
      run.simulator().runFor(Duration.ofNanos(index * 20_000L));
      buyer.sendMessage("35=D|11=a" + index + "|" + TERMS);
      run.simulator().runFor(Duration.ofMillis(100));
    }
    assertThat(other.received).filteredOn(message -> getField(message, 35).equals("9")).hasSize(60);
    assertThat(buyer.received).hasSize(60).noneMatch(message -> getField(message, 150).equals("4"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldFindOrderBehindInvalidReplaceAfterReconnect(boolean gatewaysFail) {
    String orderId = enterOrder();
    assertAnswers(buyer, "35=G|11=b|41=a|" + TERMS + "|111=1", "35=9");
    if (gatewaysFail) {
      cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::killProcess);
      cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::restartProcess);
    }
    buyer.dropConnection(true);
    runFor(10);

    assertAnswers(buyer, "35=F|11=c|41=b|" + BUY, "35=9|39=0|102=99|37=" + orderId);
  }

  @Test
  void shouldKeepSendOrderBehindCancelThatNeedsLookup() {
    String orderId = enterOrder();
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    expectMessages(
        buyer,
        () -> {
          other.sendMessage("35=F|11=b|41=a|37=" + orderId + "|" + BUY);
          other.sendMessage("35=D|11=c|" + TERMS + "|54=2");
          other.sendMessage("35=q|11=d|530=7");
        },
        "150=4|14=0|58=requested",
        "150=0|11=c",
        "150=4|11=c|58=mass_cancel");
  }

  @Test
  void shouldExecuteCancelThatPrecedesLogout() {
    String orderId = enterOrder();
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    other.setConnecting(false);
    other.sendMessage("35=F|11=b|41=a|37=" + orderId + "|" + BUY);
    expectMessages(buyer, other.session::generateLogout, "150=4");
  }

  @Test
  void shouldRejectFieldsThatChangeMeaningOfRequest() throws IOException {
    enterOrder();
    for (String field : UNSUPPORTED_FIELDS) {
      assertRejection("F", "41=a|" + BUY + "|" + field, "35=9|39=0");
      assertRejection("q", "530=1|" + BUY + "|" + field.replace("916=", "541="), "35=r|531=0");
    }
    for (List<String> fields : List.of(UNSUPPORTED_FIELDS, UNSUPPORTED_TERMS)) {
      for (String field : fields) {
        assertRejection("D", TERMS + "|" + field, "150=8|103=11");
        if (!field.matches("(81|117|232)=.*")) {
          assertRejection("G", "41=a|" + TERMS + "|" + field, "35=9|39=0");
        }
      }
    }
    for (String field : List.of("55=SIM1", "336=CLOSE", "311=SIM1", "55=[N/A]|48=US1|22=4")) {
      assertRejection("q", "530=7|" + field, "35=r|531=0");
    }
    assertRejection("F", "41=a|" + BUY + "|586=20270101-00:00:00", "35=9|39=0");
    assertStatus("0", OrderStatus.LIVE);
  }

  @Test
  void shouldAcceptFieldsThatInstructNothing() {
    String instrument = "|167=CS|460=5|461=ESVUFR|207=XNYS|48=US0000000001|22=4|107=Share|231=1.0";
    String terms = "|15=USD|21=1|63=0|75=20250601|100=RIVANNE|528=A|854=0|58=note|5001=x";
    assertAnswers(buyer, ORDER + instrument + terms, "150=0");
    assertAnswers(buyer, "35=G|11=b|41=a|" + TERMS + instrument + terms, "150=5");
    assertAnswers(buyer, "35=F|11=c|41=b|37=NONE|38=7|" + BUY + instrument, "150=4");
    assertAnswers(buyer, "35=q|11=d|530=7|55=[N/A]", "35=r|531=7");
  }

  /** Enters the order {@code a} and returns its OrderID. */
  private String enterOrder() {
    assertAnswers(buyer, ORDER, "150=0");
    return getField(buyer.received.getLast(), 37);
  }

  private void assertRejection(String type, String fields, String expected) throws IOException {
    int count = buyer.received.size();
    buyer.sendVerbatim(type, "11=r" + count + "|60=20270101-00:00:00|" + fields);
    waitUntil(() -> buyer.received.size() > count);
    assertThat(selectFields(buyer.received.get(count), expected))
        .as("answer to 35=%s|%s: %s", type, fields, buyer.received.get(count))
        .isEqualTo(expected);
  }

  /** Checks the order {@code a} in its own session, in a new one, and with the Java client. */
  private void assertStatus(String ordStatus, OrderStatus status) {
    for (var session : List.of(buyer, logOn("LATE", "RIVANNE-DROPCOPY", Map.of(7001, "1")))) {
      assertAnswers(session, "35=H|11=a|" + BUY, "150=I|39=" + ordStatus);
    }
    var matches = connectJavaClient().queryOrders(OrderQuery.ofClientOrderId(1, "a"));
    waitUntil(matches::isDone);
    assertThat(matches.join()).singleElement().returns(status, match -> match.status());
  }

  private static List<String> listTransactTimes(SimulatedInitiator initiator, String execType) {
    return initiator.received.stream()
        .filter(message -> getField(message, 150).equals(execType))
        .map(message -> getField(message, 60))
        .toList();
  }
}
