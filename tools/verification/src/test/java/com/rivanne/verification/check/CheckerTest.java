package com.rivanne.verification.check;

import static com.rivanne.verification.check.RecordBuilder.QUANTITY;
import static com.rivanne.verification.check.RecordBuilder.SYMBOL;
import static com.rivanne.verification.check.RecordBuilder.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.MassCancel;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.OrderState;
import com.rivanne.client.Request;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import com.rivanne.verification.event.Event;
import com.rivanne.verification.event.RecordFile;
import com.rivanne.verification.event.Restriction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each scripted anomaly must violate exactly the expected promises. */
class CheckerTest {
  private static final Request SELL = createOrder(1, Side.SELL, 10);
  private static final Request LATER_SELL = createOrder(2, Side.SELL, 10);
  private static final Request BUY = createOrder(3, Side.BUY, 11);
  private static final OrderQuery SELL_QUERY = OrderQuery.ofClientOrderId(1, SELL.clientOrderId());
  private static final OrderState SELL_LIVE =
      RecordBuilder.createState(SELL, 1, RecordBuilder.START_TIME, CancelCause.NONE);

  private static final MassCancel MASS_CANCEL = MassCancel.forFirm(1, "all");
  private static final Restriction HALT = new Restriction(Reason.INSTRUMENT_HALTED, SYMBOL, 0, 0);

  private final RecordBuilder record = new RecordBuilder();

  @Test
  void shouldPassCorrectRecordFromFileAndTestEveryPromise(@TempDir Path directory)
      throws IOException {
    record.submitRequest(SELL, Reason.NO_LEADER);
    record.queryOrders(SELL_QUERY);
    record.addEvent(Event.Healed::new);
    record.changeCredential(false, 0, 1);
    record.decideLogon(1, true);
    record.changeCredential(true, 0);
    record.decideLogon(0, false);
    record.decideLogon(1, true);
    record.acceptOrder(SELL);
    record.queryOrders(SELL_QUERY, SELL_LIVE);
    record.tradeOrders(SELL, BUY, 1);
    record.acceptOrder(LATER_SELL);
    record.cancelOrders(MassCancel.forFirm(LATER_SELL.firm(), "all"), 1, LATER_SELL);
    record.settleEpoch();
    record.readLedger(1);
    record.submitRequest(SELL, Reason.NONE);
    record.submitRequest(SELL.toCancel("late"), Reason.ORDER_NOT_LIVE);
    record.epoch = 2;
    record.bustTrade(SELL, BUY, 1);
    record.epoch = 1;
    record.connectClient("reader", ReportTopic.FILLS);
    record.reportFill(SELL, BUY, QUANTITY, 1);
    record.epoch = 2;
    List.of(SELL, BUY).forEach(order -> record.reportBust(SELL, order, 1));
    record.addEvent(Event.Finished::new);
    Path path = directory.resolve("record.jsonl.gz");
    try (var file = new RecordFile(path)) {
      record.events.forEach(file::appendEvent);
    }

    assertThat(RecordFile.readEvents(path)).isEqualTo(record.events);
    assertThat(Checker.checkRecord(record.events).promises())
        .allMatch(result -> result.checkCount() > 0 && result.violationCount() == 0);
  }

  @Test
  void shouldPassExpiryInTheLastEpochOfADay() {
    closeDayWithExpiryIn(5);
    record.addEvent(Event.Finished::new);
    assertThat(Checker.checkRecord(record.events).findViolatedPromises()).isEmpty();
  }

  @Test
  void shouldDetectExpiryInAnotherEpoch() {
    closeDayWithExpiryIn(6);
    assertViolated(Promise.CANCELLATIONS);
  }

  @Test
  void shouldDetectYesterdaysOrderLabelledAsTodays() {
    closeDayWithExpiryIn(5);
    record.queryOrders(
        SELL_QUERY,
        RecordBuilder.createState(SELL, 2, RecordBuilder.START_TIME, CancelCause.DAY_CLOSED));
    assertViolated(Promise.LINEARIZABILITY);
  }

  private void closeDayWithExpiryIn(long epoch) {
    record.acceptOrder(SELL);
    record.epoch = epoch;
    record.reportCancellation(SELL, CancelCause.DAY_CLOSED);
    record.addEvent(now -> new Event.DayClosed(now, /* sentNs= */ now - 2, /* closeEpoch= */ 5));
  }

  @Test
  void shouldDetectLostOrder() {
    record.submitRequest(SELL, Reason.NONE);
    assertViolated(Promise.DURABILITY, Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectRetryWithAnotherOrderId() {
    record.acceptOrder(SELL);
    record.answerRequest(record.sendRequest(SELL), Reason.NONE, 99);
    assertViolated(Promise.IDEMPOTENCE);
  }

  @Test
  void shouldDetectOrderAppliedTwice() {
    record.acceptOrder(SELL);
    record.acceptOrder(SELL);
    assertViolated(Promise.IDEMPOTENCE);
  }

  @Test
  void shouldDetectAcceptedIdReuse() {
    record.acceptOrder(SELL);
    record.acceptOrder(SELL.withPostOnly(true));
    assertViolated(Promise.IDEMPOTENCE);
  }

  @Test
  void shouldDetectOrderAcceptedAfterItsIdWasCancelled() {
    record.submitRequest(SELL.toCancel("early"), Reason.UNKNOWN_ORDER);
    record.acceptOrder(SELL);
    assertViolated(Promise.MATCHING);
  }

  @Test
  void shouldDetectWrongTimePriority() {
    record.acceptOrder(SELL);
    record.acceptOrder(LATER_SELL);
    record.tradeOrders(LATER_SELL, BUY, 1);
    assertViolated(Promise.MATCHING);
  }

  @Test
  void shouldDetectWrongPricePriority() {
    record.acceptOrder(SELL);
    record.acceptOrder(createOrder(2, Side.SELL, 9));
    record.tradeOrders(SELL, BUY, 1);
    assertViolated(Promise.MATCHING);
  }

  @Test
  void shouldDetectOverfill() {
    record.acceptOrder(SELL);
    record.acceptOrder(BUY);
    record.reportFill(SELL, BUY, QUANTITY + 1, 1);
    record.netFill(SELL, BUY, QUANTITY + 1);
    assertViolated(Promise.MATCHING);
  }

  @Test
  void shouldDetectFillAfterCancellation() {
    record.acceptOrder(SELL);
    record.submitRequest(SELL.toCancel("cancel"), Reason.NONE);
    record.addReport(ReportKind.CANCELLED, SELL, QUANTITY, 0);
    record.tradeOrders(SELL, BUY, 1);
    assertViolated(Promise.MATCHING);
  }

  @Test
  void shouldDetectGapInFillSequence() {
    record.acceptOrder(SELL);
    record.acceptOrder(LATER_SELL);
    record.tradeOrders(SELL, BUY, 1);
    record.tradeOrders(LATER_SELL, createOrder(4, Side.BUY, 10), 3);
    assertViolated(Promise.MATCHING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1", "10", "001", "011"})
  void shouldDetectGapRepeatOrReorderingAcrossReconnects(String receivedIndexes) {
    List<Request> orders = List.of(SELL, LATER_SELL);
    orders.forEach(record::acceptOrder);
    for (int digit : receivedIndexes.chars().toArray()) {
      record.connectClient("reader", ReportTopic.ORDER_EVENTS);
      record.reportAcceptance(orders.get(digit - '0'));
    }
    assertViolated(Promise.STREAMS);
  }

  @Test
  void shouldDetectRevisedEpoch() {
    record.acceptOrder(SELL);
    record.tradeOrders(SELL, BUY, 1);
    record.connectClient("reader", ReportTopic.NETS);
    record.netFill(SELL, BUY, QUANTITY - 1);
    assertViolated(Promise.STREAMS);
  }

  @Test
  void shouldDetectFillThatIsNeverNetted() {
    reportUnsettledFill();
    assertViolated(Promise.SETTLEMENT);
  }

  @Test
  void shouldDetectFillNettedTwice() {
    reportUnsettledFill();
    record.netFill(SELL, BUY, 2 * QUANTITY);
    assertViolated(Promise.SETTLEMENT);
  }

  @Test
  void shouldDetectFillNettedInAnotherEpoch() {
    reportUnsettledFill();
    record.epoch++;
    record.netFill(SELL, BUY, QUANTITY);
    assertViolated(Promise.SETTLEMENT);
  }

  @Test
  void shouldDetectNetsAfterTheirEpochSettled() {
    reportUnsettledFill();
    record.settleEpoch();
    record.netFill(SELL, BUY, QUANTITY);
    assertViolated(Promise.SETTLEMENT);
  }

  @Test
  void shouldDetectLedgerThatLostSettledEpoch() {
    record.settleEpoch();
    record.readLedger(0);
    assertViolated(Promise.SETTLEMENT);
  }

  @Test
  void shouldPermitOrderAtTheEndOfTheWindow() {
    record.epoch = 101;
    record.acceptOrder(SELL);
    record.readLedger(1);
    assertViolated();
  }

  @Test
  void shouldDetectOrderBeyondTheWindow() {
    record.epoch = 102;
    record.acceptOrder(SELL);
    record.readLedger(1);
    assertViolated(Promise.SETTLEMENT_WINDOW);
  }

  @ParameterizedTest
  @EnumSource(names = {"SETTLEMENT_LAG", "NO_LEADER", "INVALID_PRICE"})
  void shouldDetectEffectOfRefusedRequest(Reason reason) {
    record.submitRequest(SELL, reason);
    record.reportAcceptance(SELL);
    assertViolated(Promise.REFUSALS);
  }

  @Test
  void shouldPermitEffectOfUnknownRequest() {
    record.submitRequest(SELL, Reason.TIMEOUT);
    record.queryOrders(SELL_QUERY);
    record.reportAcceptance(SELL);
    record.submitRequest(SELL, Reason.NONE);
    assertViolated();
  }

  @Test
  void shouldDetectRefusalAfterUnknownResult() {
    record.submitRequest(SELL, Reason.TIMEOUT);
    record.submitRequest(SELL, Reason.NO_LEADER);
    assertViolated(Promise.REFUSALS);
  }

  @Test
  void shouldDetectShardThatRefusesDecidedRequest() {
    record.acceptOrder(SELL);
    record.submitRequest(SELL, Reason.SETTLEMENT_LAG);
    assertViolated(Promise.REFUSALS);
  }

  @Test
  void shouldDetectCancelRefusedForSettlementLag() {
    record.submitRequest(SELL.toCancel("cancel"), Reason.SETTLEMENT_LAG);
    assertViolated(Promise.REFUSALS);
  }

  @Test
  void shouldDetectQueryThatMissesAcknowledgedOrder() {
    record.acceptOrder(SELL);
    record.queryOrders(OrderQuery.ofOrderId(1, 1));
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectQueryThatMissesReportedOrder() {
    long sentNs = record.sendRequest(SELL);
    record.reportAcceptance(SELL);
    record.queryOrders(SELL_QUERY);
    record.answerRequest(sentNs, Reason.NONE, 1);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectQueryThatMissesRejection() {
    record.submitRequest(createOrder(1, Side.SELL, 0), Reason.INVALID_PRICE);
    record.queryOrders(SELL_QUERY);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectQueryThatMissesRejectionFoundByEarlierQuery() {
    long sentNs = record.sendRequest(createOrder(1, Side.SELL, 0));
    record.queryOrders(
        SELL_QUERY,
        new OrderState(
            SYMBOL,
            0,
            OrderStatus.REJECTED,
            Reason.INVALID_PRICE,
            0,
            1,
            null,
            null,
            0,
            null,
            CancelCause.NONE));
    record.queryOrders(SELL_QUERY);
    record.answerRequest(sentNs, Reason.INVALID_PRICE, 0);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectQueryThatMissesIdReportedAsDuplicate() {
    long sentNs = record.sendRequest(createOrder(1, Side.SELL, 0));
    record.submitRequest(SELL, Reason.DUPLICATE_CLIENT_ORDER_ID);
    record.queryOrders(SELL_QUERY);
    record.answerRequest(sentNs, Reason.INVALID_PRICE, 0);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectConcurrentCancelsThatBothUseUpOneId() {
    long sentNs = record.sendRequest(SELL.toCancel("first"));
    record.submitRequest(SELL.toCancel("second"), Reason.UNKNOWN_ORDER);
    record.answerRequest(sentNs, Reason.UNKNOWN_ORDER, 0);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectCancellationWithoutCancel() {
    record.acceptOrder(SELL);
    record.addReport(ReportKind.CANCELLED, SELL, QUANTITY, 0);
    assertViolated(Promise.REFUSALS);
  }

  @Test
  void shouldDetectAcceptedPostOnlyReplaceThatCrosses() {
    Request bid = createOrder(3, Side.BUY, 9);
    record.acceptOrder(SELL);
    record.acceptOrder(bid);
    Request replace = bid.toReplace("replace", SELL.price(), QUANTITY).withPostOnly(true);
    record.submitRequest(replace, Reason.NONE);
    record.addReport(ReportKind.REPLACED, replace, QUANTITY, QUANTITY);
    record.reportFill(SELL, replace, QUANTITY, 1);
    record.netFill(SELL, replace, QUANTITY);
    assertViolated(Promise.MATCHING);
  }

  @Test
  void shouldDetectQueryThatMissesFill() {
    record.acceptOrder(SELL);
    record.tradeOrders(SELL, BUY, 1);
    record.queryOrders(SELL_QUERY.withInstrument(SYMBOL), SELL_LIVE);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectQueryOlderThanEarlierQuery() {
    long sentNs = record.sendRequest(SELL);
    record.queryOrders(SELL_QUERY, SELL_LIVE);
    record.queryOrders(SELL_QUERY);
    record.answerRequest(sentNs, Reason.NONE, 1);
    record.reportAcceptance(SELL);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "UNKNOWN_ORDER",
        "ORDER_NOT_LIVE",
        "DUPLICATE_CLIENT_ORDER_ID",
        "CANCELLED_BEFORE_ARRIVAL"
      })
  void shouldDetectRejectionWithoutCause(Reason reason) {
    record.acceptOrder(SELL);
    record.submitRequest(SELL.toReplace("replace", SELL.price(), 1), reason);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectReorderedRequestsOfOneClient() {
    reportInReverseOrder(record.sendRequest(SELL));
    assertViolated(Promise.SEND_ORDER);
  }

  @Test
  void shouldPermitAnyOrderOfConcurrentClients() {
    record.connectClient("trader", ReportTopic.FILLS);
    long sentNs = record.sendRequest(SELL);
    record.clientId = 1;
    reportInReverseOrder(sentNs);
    assertViolated();
  }

  @Test
  void shouldDetectResponseToFillInEarlierEpoch() {
    record.epoch = 2;
    record.acceptOrder(SELL);
    record.tradeOrders(SELL, BUY, 1);
    record.epoch = 1;
    record.acceptOrder(LATER_SELL);
    assertViolated(Promise.SETTLEMENT, Promise.CAUSAL_EPOCHS);
  }

  @Test
  void shouldDetectSettlementStallAfterHealing() {
    record.addEvent(Event.Healed::new);
    record.acceptOrder(SELL);
    assertViolated(Promise.PROGRESS);
  }

  @Test
  void shouldDetectTradingStallAfterHealing() {
    record.addEvent(Event.Healed::new);
    record.settleEpoch();
    record.advanceTime(Duration.ofSeconds(31));
    record.acceptOrder(SELL);
    assertViolated(Promise.PROGRESS);
  }

  @Test
  void shouldDetectShardThatDecidesOnlyCancelsAfterHealing() {
    record.addEvent(Event.Healed::new);
    record.settleEpoch();
    record.submitRequest(SELL, Reason.SETTLEMENT_LAG);
    record.submitRequest(SELL.toCancel("cancel"), Reason.UNKNOWN_ORDER);
    assertViolated(Promise.PROGRESS);
  }

  @Test
  void shouldDetectRequestWithoutResult() {
    record.sendRequest(SELL);
    record.advanceTime(Duration.ofSeconds(21));
    assertViolated(Promise.PROGRESS);
  }

  @Test
  void shouldDetectTerminatedClient() {
    record.addEvent(now -> new Event.Terminated(now, 1, "INVALID_CURSOR"));
    assertViolated(Promise.PROGRESS);
  }

  @Test
  void shouldReportUnfinishedRecordOnlyAsMissingProgress() {
    reportUnsettledFill();
    record.submitRequest(LATER_SELL, Reason.NONE);
    assertThat(Checker.checkRecord(record.events).findViolatedPromises())
        .containsExactly(Promise.PROGRESS);
  }

  @Test
  void shouldPassCancellationsAndRejectionsThatHaveACause() {
    record.connectClient(RecordBuilder.MONITORED_NAME);
    record.submitRequest(SELL, Reason.NONE);
    record.submitRequest(LATER_SELL, Reason.NONE);
    record.clientId--;
    record.reportAcceptance(SELL);
    record.reportAcceptance(LATER_SELL);
    record.changeRestriction(HALT, true);
    record.submitRequest(BUY, Reason.INSTRUMENT_HALTED);
    record.cancelOrders(MASS_CANCEL, 1, SELL);
    record.reportCancellation(LATER_SELL, CancelCause.DISCONNECT);
    assertViolated();
  }

  @Test
  void shouldDetectOrderThatOutlivesMassCancel() {
    record.acceptOrder(SELL);
    record.cancelOrders(MASS_CANCEL, 0);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectRetriedMassCancelThatCancelsLaterOrder() {
    record.cancelOrders(MASS_CANCEL, 0);
    record.acceptOrder(SELL);
    record.cancelOrders(MASS_CANCEL, 1, SELL);
    assertViolated(Promise.IDEMPOTENCE, Promise.CANCELLATIONS);
  }

  @Test
  void shouldDetectDisconnectThatCancelsUnmonitoredOrder() {
    record.acceptOrder(SELL);
    record.reportCancellation(SELL, CancelCause.DISCONNECT);
    assertViolated(Promise.CANCELLATIONS);
  }

  @Test
  void shouldDetectOrderAcceptedDuringHalt() {
    record.changeRestriction(HALT, true);
    record.acceptOrder(SELL);
    assertViolated(Promise.MATCHING);
  }

  @Test
  void shouldDetectOrderAcceptedThroughBand() {
    record.changeRestriction(new Restriction(Reason.PRICE_BAND, SYMBOL, 0, Limits.MAX_PRICE), true);
    record.acceptOrder(SELL);
    assertViolated(Promise.MATCHING);
  }

  @Test
  void shouldDetectRejectionOfOrderWithinBand() {
    record.changeRestriction(
        new Restriction(Reason.PRICE_BAND, SYMBOL, 0, Prices.toUnits(SELL.price())), true);
    record.submitRequest(SELL, Reason.PRICE_BAND);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectHaltThatOutlivesItsResume() {
    record.changeRestriction(HALT, true);
    record.changeRestriction(HALT, false);
    record.submitRequest(SELL, Reason.INSTRUMENT_HALTED);
    assertViolated(Promise.LINEARIZABILITY);
  }

  @Test
  void shouldDetectLogonAfterRevocation() {
    record.changeCredential(false, 0);
    record.changeCredential(true, 0);
    record.decideLogon(0, true);
    assertViolated(Promise.CREDENTIALS);
  }

  @Test
  void shouldDetectLostCredential() {
    record.changeCredential(false, 0);
    record.decideLogon(0, false);
    record.changeCredential(true, 0);
    assertViolated(Promise.CREDENTIALS);
  }

  @Test
  void shouldDetectForgottenAddition() {
    record.addEvent(now -> new Event.AdditionUsed(now, 10, Reason.NONE, 7));
    record.addEvent(now -> new Event.AdditionUsed(now, 10, Reason.UNKNOWN_INSTRUMENT, 0));
    assertViolated(Promise.DURABILITY);
  }

  @Test
  void shouldDetectExecutionOfARequestThatWasRejectedBeforeAnAddition() {
    record.addEvent(now -> new Event.AdditionRaced(now, SELL, Reason.UNKNOWN_INSTRUMENT, 0));
    record.addEvent(now -> new Event.AdditionRaced(now, SELL, Reason.NONE, 7));
    assertViolated(Promise.IDEMPOTENCE);
  }

  private void reportUnsettledFill() {
    record.acceptOrder(SELL);
    record.acceptOrder(BUY);
    record.reportFill(SELL, BUY, QUANTITY, 1);
  }

  private void reportInReverseOrder(long firstSentNs) {
    record.acceptOrder(LATER_SELL);
    record.reportAcceptance(SELL);
    record.answerRequest(firstSentNs, Reason.NONE, 1);
  }

  private void assertViolated(Promise... expectedPromises) {
    record.addEvent(Event.Finished::new);
    assertThat(Checker.checkRecord(record.events).findViolatedPromises())
        .containsExactly(expectedPromises);
  }
}
