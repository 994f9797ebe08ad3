package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each FIX message and each way to recover a session, against a simulated cluster. */
class FixSessionTest extends FixScenario {
  @Test
  void shouldReportTotalsThroughFillsReplaceAndCancel() {
    var dropCopy = logOn("COPY", "RIVANNE-DROPCOPY", Map.of(7001, "1"));
    submitSell("s1", "10", 10);
    submitSell("s2", "10.5", 20);
    assertAnswers(
        buyer,
        "35=D|11=a|55=SIM0|54=1|40=2|44=11|38=100",
        "150=0|39=0|11=a|1=1|38=100|44=11|14=0|151=100|6=0",
        "150=F|39=1|31=10|32=10|14=10|151=90|6=10|851=2|527=1",
        "150=F|39=1|31=10.5|32=20|14=30|151=70|6=10.33333333|44=11");
    assertAnswers(
        buyer,
        "35=G|11=b|41=a|55=SIM0|54=1|40=2|44=9|38=60",
        "150=5|39=1|11=b|41=a|38=60|44=9|14=30|151=30");
    submitSell("s3", "9", 10);
    assertAnswers(
        buyer, "35=H|11=a|55=SIM0|54=1|790=q", "150=I|17=0|39=1|11=b|790=q|14=40|151=20|6=10");
    assertAnswers(buyer, "35=F|11=c|41=b|55=SIM0|54=1", "150=4|39=4|11=c|41=b|14=40|151=0|6=10");
    assertAnswers(buyer, "35=F|11=d|41=b|55=SIM0|54=1", "35=9|39=4|102=0|434=1|58=order_not_live");

    assertThat(listEventBodies(dropCopy)).hasSize(6).isEqualTo(listEventBodies(buyer));
    assertAnswers(dropCopy, "35=D|11=e|55=SIM0|54=1|40=1|38=1", "35=j|380=6|379=e");
    assertAnswers(
        logOn("LATE", "RIVANNE", Map.of()), "35=H|1=1|11=a|55=SIM0|54=1", "39=4|38=60|14=40|6=10");
  }

  @ParameterizedTest
  @CsvSource({
    "35=D|11=a|55=NONE|54=1|40=2|44=1|38=1,            150=8|39=8|103=1",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1.001|38=1,        150=8|58=price_off_tick",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1.00001|38=1,      150=8|58=invalid_price",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1|38=1.5,          150=8|103=13",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1.000000|38=2.0,   150=0|44=1|38=2",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1|38=1|1=2,        150=8|103=15",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1|38=1|59=1,       150=8|103=11",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1|38=9|111=1,      150=8|103=11",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1|38=1|65=WI,      150=8|103=11",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1|38=1|423=9,      150=8|103=11",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1|38=1|423=2,      150=0",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1|38=1|847=1,      150=8|103=11",
    "35=D|11=a|55=SIM0|54=1|40=2|44=1,                 35=j|380=5",
    "35=D|11=a|55=SIM0|40=2|44=1|38=1,                 35=3|371=54",
    "35=F|11=a|41=b|55=SIM0|54=1,                      35=9|39=8|102=1",
    "35=H|11=a|55=SIM0|54=1,                           150=I|39=8|103=5",
    "35=q|11=a|530=3,                                  35=r|531=0|532=0",
    "35=q|11=a|530=1|55=NONE,                          35=r|531=0|532=1",
    "35=AF|584=a|585=7,                                35=8|150=I|584=a|911=0|912=Y",
    "35=AF|584=a|585=3,                                35=j|380=0",
    "35=x|320=a|559=4,                                 35=j|380=3",
  })
  void shouldAnswerSingleMessage(String request, String expected) {
    assertAnswers(buyer, request, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "554, wrong, token is not valid",
    "7001, 999, only for firms",
    "7003, x, 7003 must be one of"
  })
  void shouldExplainRefusedLogon(int tag, String value, String expected) {
    var initiator = createInitiator("OTHER", "RIVANNE", Map.of(tag, value));
    waitUntil(() -> !initiator.logoutTexts.isEmpty());
    assertThat(initiator.logoutTexts.getFirst()).contains(expected);
  }

  @Test
  void shouldRefuseCancelOnDisconnectWithoutHeartbeats() {
    var initiator = createInitiator("OTHER", "RIVANNE", Map.of(108, "0", 7002, "1000"));
    waitUntil(() -> !initiator.logoutTexts.isEmpty());
    assertThat(initiator.logoutTexts.getFirst()).contains("HeartBtInt");
  }

  @Test
  void shouldAcceptLogonWithDelimiterInRawData() {
    var initiator = logOn("OTHER", "RIVANNE", Map.of(95, "3", 96, "a\u0001b", 7001, "1"));
    assertAnswers(initiator, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5", "150=0|1=1");
  }

  @Test
  void shouldTakeFirmOfMassCancelFromAccount() {
    var bureau = logOn("BUREAU", "RIVANNE", Map.of());
    submitSell("s1", "10", 10);
    assertAnswers(bureau, "35=q|11=a|530=7|1=1", "35=r|531=7|533=0");
    expectMessages(seller, () -> bureau.sendMessage("35=q|11=b|530=7|1=2"), "150=4|58=mass_cancel");
  }

  @Test
  void shouldHonorUserDefinedFieldAfterRepeatingGroup() throws IOException {
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5", "150=0");
    buyer.sendVerbatim(
        "D",
        "11=b|55=SIM0|54=2|40=2|44=10|38=5|60=20270101-00:00:00|453=1|448=T|447=D|452=11|7004=CANCEL_INCOMING");
    expectMessages(buyer, () -> {}, "150=0", "150=4|11=b|58=self_trade");
  }

  @Test
  void shouldRecoverSessionThatUsesNextExpectedMsgSeqNum() {
    var initiator =
        new SimulatedInitiator(run, cluster, "OTHER", "RIVANNE", "EnableNextExpectedMsgSeqNum");
    initiators.add(initiator);
    initiator.logonFields.put(7001, "1");
    waitUntil(initiator.session::isLoggedOn);
    assertAnswers(initiator, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=50", "150=0");

    initiator.dropInput();
    submitSell("s1", "10", 5);
    expectMessages(initiator, () -> initiator.dropConnection(true), "150=F|14=5|97=Y");

    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::restartProcess);
    runFor(3);
    assertAnswers(initiator, "35=F|11=b|41=a|55=SIM0|54=1", "150=4|11=b|14=5");
  }

  @Test
  void shouldNotResendWhileOutputIsFull() throws IOException {
    int sequence = buyer.session.getExpectedTargetNum();
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5", "150=0");
    buyer.session.setNextTargetMsgSeqNum(sequence);
    buyer.setWritable(false);
    assertAnswers(buyer, "35=2|16=0|7=" + sequence);
    expectMessages(buyer, () -> buyer.setWritable(true), "150=0|43=Y");
  }

  @Test
  void shouldNameAcceptedOneOfPipelinedCancels() {
    buyer.sendMessage("35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5");
    buyer.sendMessage("35=F|11=b|41=a|55=SIM0|54=1");
    assertAnswers(
        buyer, "35=F|11=c|41=a|55=SIM0|54=1", "150=0|11=a", "150=4|11=b|41=a", "35=9|11=c|39=4");
  }

  @Test
  void shouldAnswerDuplicateWithStatus() {
    String order = "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=";
    assertAnswers(buyer, order + 5, "150=0");
    assertAnswers(buyer, order + "5|97=Y", "150=I|39=0|151=5");
    assertAnswers(buyer, order + 6, "150=8|103=6|39=0|38=5");
  }

  @Test
  void shouldExposeMassCancelAndSelfTradePrevention() {
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5", "150=0");
    assertAnswers(
        buyer,
        "35=D|11=b|55=SIM0|54=2|40=2|44=10|38=5|7004=cancel_incoming",
        "150=0",
        "150=4|11=b|58=self_trade");
    assertAnswers(buyer, "35=q|11=c|530=7|54=2", "35=r|531=7|533=0");
    buyer.received.clear();
    buyer.sendMessage("35=q|11=d|530=1|55=SIM0");
    runFor(1);
    assertThat(
            buyer.received.stream().map(message -> getField(message, 533) + getField(message, 58)))
        .containsExactlyInAnyOrder("1", "mass_cancel");
  }

  @Test
  void shouldCancelOnDisconnectOnlyAfterGracePeriod() {
    var quoter = logOn("QUOTER", "RIVANNE", Map.of(7001, "1", 7002, "3000"));
    assertAnswers(quoter, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5", "150=0");
    quoter.dropConnection(true);
    runFor(8);
    assertThat(quoter.received).hasSize(1);

    quoter.setConnecting(false);
    quoter.dropConnection(true);
    runFor(8);
    expectMessages(quoter, () -> quoter.setConnecting(true), "150=4|11=a|58=disconnect");
  }

  @Test
  void shouldDeliverEachReportOnceAfterConnectionLoss() {
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=50", "150=0");
    submitSell("s0", "10", 5);
    seller.sendMessage("35=D|11=s1|55=SIM0|54=2|40=1|38=5");
    waitUntil(() -> buyer.received.size() == 3);
    buyer.dropInput();
    submitSell("s2", "10", 15);

    expectMessages(buyer, () -> buyer.dropConnection(true), "150=F|32=15|14=25|151=25|97=Y");
  }

  @Test
  void shouldRecoverTotalsOfOrderThatReplaceEnds() {
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=50", "150=0");
    submitSell("s1", "10", 20);
    expectMessages(buyer, () -> buyer.dropConnection(true));

    assertAnswers(
        buyer,
        "35=G|11=b|41=a|55=SIM0|54=1|40=2|44=9|38=5",
        "150=5|39=4|41=a|38=20|14=20|151=0|6=10");
  }

  @Test
  void shouldDeliverMissedFillAfterSequenceResetAndGatewayRestart() {
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=50", "150=0");
    buyer.setConnecting(false);
    buyer.dropConnection(true);
    buyer.session.reset();
    submitSell("s1", "10", 50);
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::restartProcess);

    expectMessages(buyer, () -> buyer.setConnecting(true), "34=2|150=F|39=2|14=50|6=10|97=");
  }

  @Test
  void shouldResolveResentOrdersWithoutExecutingThem() {
    buyer.dropInput();
    assertAnswers(buyer, "35=D|11=applied|55=SIM0|54=1|40=2|44=10|38=5");
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::killProcess);
    assertAnswers(buyer, "35=D|11=lost|55=SIM0|54=1|40=2|44=10|38=5");
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::restartProcess);
    runFor(3);

    assertThat(buyer.received.stream().map(message -> selectFields(message, "11=|150=|103=|97=")))
        .containsExactlyInAnyOrder("11=applied|150=0|103=|97=Y", "11=lost|150=8|103=8|97=Y");
  }

  @ParameterizedTest
  @CsvSource({"false, 150=I|39=2|14=5", "true, 35=j|379=a|58=unknown: trading_day_required"})
  void shouldNotExecutePossResendOfEarlierDay(boolean archives, String expected) {
    String order = "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5";
    submitSell("s1", "10", 5);
    assertAnswers(buyer, order, "150=0", "150=F");
    closeFirstDay(archives);
    submitSell("s2", "10", 5);

    assertAnswers(buyer, order + "|97=Y", expected);
    // With a TransactTime after the open, only the flag identifies a repeat.
    buyer.requestAge = Duration.ZERO;
    assertAnswers(buyer, order + "|97=Y", expected);
  }

  @Test
  void shouldExecuteYesterdaysIdsUnlessFlaggedAsResent() {
    String order = "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5";
    String massCancel = "35=q|11=b|530=7";
    assertAnswers(buyer, order, "150=0");
    assertMassCancelAnswers(massCancel, "533=1", "150=4");
    closeFirstDay(false);

    assertAnswers(buyer, order + "|97=Y", "150=I|39=4|58=trading_day 1");
    assertAnswers(buyer, order, "150=0");
    assertAnswers(buyer, order.replace("11=a", "11=c"), "150=0");
    assertAnswers(buyer, massCancel + "|97=Y", "35=r|533=1|58=trading_day 1");
    assertMassCancelAnswers(massCancel, "533=2|58=", "150=4", "150=4");
  }

  /** The OrderMassCancelReport has no fixed position among the ExecutionReports. */
  private void assertMassCancelAnswers(String request, String summary, String... executionReports) {
    int start = buyer.received.size();
    buyer.sendMessage(request);
    runFor(3);
    var answers =
        buyer.received.stream()
            .skip(start)
            .collect(
                Collectors.partitioningBy(message -> selectFields(message, "35=").equals("35=r")));
    assertMessages(Objects.requireNonNull(answers.get(true)), summary);
    assertMessages(Objects.requireNonNull(answers.get(false)), executionReports);
  }

  @Test
  void shouldNotExecuteLostOrderWhoseIdYesterdayUsed() {
    String order = "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5";
    assertAnswers(buyer, order, "150=0");
    assertAnswers(buyer, "35=F|11=b|41=a|55=SIM0|54=1", "150=4");
    closeFirstDay(false);
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::killProcess);
    assertAnswers(buyer, order);

    expectMessages(
        buyer,
        () -> cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::restartProcess),
        "11=a|150=8|103=8");
  }

  @Test
  void shouldSayThatStatusRequestDidNotSearchArchivedDays() {
    closeFirstDay(true);

    assertAnswers(
        buyer,
        "35=H|11=a|55=SIM0|54=1",
        "150=I|58=unknown_order; archived days through 1 were not searched");
  }

  @ParameterizedTest
  @ValueSource(strings = {"35=F|11=a|41=today|55=SIM0|54=1", "35=q|11=a|530=7"})
  void shouldRefuseResendFromArchivedDay(String request) {
    buyer.dropInput();
    assertAnswers(buyer, request);
    buyer.setConnecting(false);
    buyer.dropConnection(true);
    closeFirstDay(true);
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    // Without its day, it could be the order that the unanswered cancel has preceded.
    assertAnswers(other, "35=D|11=today|7005=2|55=SIM0|54=1|40=2|44=10|38=5", "150=0");
    buyer.logonFields.put(7003, "NOW");

    expectMessages(
        buyer, () -> buyer.setConnecting(true), "35=j|379=a|58=unknown: trading_day_required");
    assertAnswers(other, "35=H|11=today|55=SIM0|54=1", "150=I|39=0");
  }

  @Test
  void shouldExecuteResentCancelOfSessionThatSpansAnArchivedDay() {
    closeFirstDay(true);
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5", "150=0");
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::killProcess);
    assertAnswers(buyer, "35=F|11=b|41=a|55=SIM0|54=1");

    expectMessages(
        buyer,
        () -> cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::restartProcess),
        "150=4");
  }

  @Test
  void shouldResendMessagesOfCurrentConnection() throws IOException {
    int sequence = buyer.session.getExpectedTargetNum();
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5", "150=0");
    buyer.session.setNextTargetMsgSeqNum(sequence);

    assertAnswers(buyer, "35=H|11=a|55=SIM0|54=1", "150=0|43=Y|34=" + sequence, "150=I");
  }

  @Test
  void shouldHoldReportsForSlowReader() {
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=50", "150=0");
    buyer.setWritable(false);
    expectMessages(buyer, () -> submitSell("s1", "10", 1));
    runFor(20);

    expectMessages(buyer, () -> buyer.setWritable(true), "150=F|14=1");
  }

  @Test
  void shouldLogOutEarlierConnectionOfSession() {
    buyer.setConnecting(false);
    logOn("BUYER", "RIVANNE", Map.of(7001, "1"));
    waitUntil(() -> !buyer.logoutTexts.isEmpty());
    assertThat(buyer.logoutTexts)
        .containsExactly("another connection has logged on to this session");
  }

  @ParameterizedTest
  @CsvSource({
    "2, 7001, 1, MsgSeqNum too low",
    "1, 52, 20200101-00:00:00, SendingTime",
    "1, 789, 5, NextExpectedMsgSeqNum",
    "1, 108, -1, HeartBtInt",
    "1, 98, 99, invalid Logon"
  })
  void shouldKeepSessionAfterInvalidSecondLogon(
      int sequence, int tag, String value, String expected) throws IOException {
    assertAnswers(buyer, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5", "150=0");
    runFor(6);
    var second = createInitiator("BUYER", "RIVANNE", Map.of(tag, value));
    second.session.setNextSenderMsgSeqNum(sequence);
    waitUntil(second.session::hasResponder);
    second.setConnecting(false);
    runFor(8);

    assertThat(buyer.logoutTexts).isEmpty();
    assertThat(second.logoutTexts).singleElement().asString().contains(expected);
    assertAnswers(buyer, "35=F|11=b|41=a|55=SIM0|54=1", "150=4");
  }

  @Test
  void shouldNotCancelOnDisconnectOfRefusedSecondLogon() throws IOException {
    Map<Integer, String> fields = Map.of(7001, "1", 7002, "1000");
    var quoter = logOn("QUOTER", "RIVANNE", fields);
    assertAnswers(quoter, "35=D|11=a|55=SIM0|54=1|40=2|44=10|38=5", "150=0");
    runFor(6);
    for (int attempt = 0; attempt < 4; attempt++) {
      var second = createInitiator("QUOTER", "RIVANNE", fields);
      second.session.setNextSenderMsgSeqNum(2);
      waitUntil(second.session::hasResponder);
      expectMessages(quoter, () -> second.setConnecting(false));
    }
    assertAnswers(quoter, "35=F|11=b|41=a|55=SIM0|54=1", "150=4|11=b");
    assertThat(quoter.logoutTexts).isEmpty();
  }

  private static List<String> listEventBodies(SimulatedInitiator initiator) {
    return initiator.received.stream()
        .filter(message -> getField(message, 150).matches("[045F]"))
        .map(message -> selectFields(message, "17=|37=|150=|39=|38=|44=|14=|151=|6=|31=|32="))
        .toList();
  }
}
