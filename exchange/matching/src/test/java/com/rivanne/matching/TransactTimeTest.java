package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createMassCancel;
import static com.rivanne.matching.Requests.createReplace;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.Lookup;
import com.rivanne.history.index.HashKey;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.TimeInForce;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The shard's rules for the transact time, the expected order ID and resolve-only requests. */
class TransactTimeTest {
  private static final Answer DAY_REQUIRED = new Answer(Reason.TRADING_DAY_REQUIRED, 0, 0);
  private static final long HOUR_US = TimeUnit.HOURS.toMicros(1);
  private static final long CLOCK_LEAD_US = TimeUnit.SECONDS.toMicros(240);

  private TestShard shard = new TestShard();
  private int openDay = 1;
  private int archivedDay;
  private long shardTimeUs;
  // Of a session that confirms each result before its next request.
  private long requestNumber;

  private record Answer(Reason reason, long value, int day) {}

  @Test
  void repeatGetsItsOwnResultAfterLaterDaysReusedTheId() {
    Answer first = assertAccepted(submitTimed(createOrder("1"), 100));
    closeDay();
    Answer second = assertAccepted(submitTimed(createOrder("1"), 101));
    closeDay();
    Answer third = assertAccepted(submitTimed(createOrder("1"), 102));
    shard.restartFromSnapshot();

    assertThat(submitTimed(createOrder("1"), 100)).isEqualTo(first);
    assertThat(submitTimed(createOrder("1"), 101)).isEqualTo(second);
    assertThat(submitTimed(createOrder("1"), 102)).isEqualTo(third);
    assertThat(submitTimed(createOrder("1"), 103)).isEqualTo(third);
    assertThat(submitTimed(createOrder("1"), 99)).isEqualTo(DAY_REQUIRED);
    assertThat(submitRequest(createOrder("1").setTransactTimeUs(100), DaySource.SESSION, 3))
        .isEqualTo(first);
  }

  @Test
  void requestWithoutAnEventIsNotExecutedOnTheNextDay() {
    submitTimed(createOrder("1"), 100);
    assertThat(submitTimed(createOrder("1").setQuantity(9), 200).reason())
        .isEqualTo(Reason.DUPLICATE_CLIENT_ORDER_ID);
    shard.restartFromSnapshot();
    closeDay();

    assertThat(submitTimed(createOrder("1").setQuantity(9), 200))
        .isEqualTo(new Answer(Reason.DUPLICATE_CLIENT_ORDER_ID, OrderIds.NONE, 1));
  }

  @Test
  void valuesFarInTheFutureCoverOnlyTheirOwnRepeats() {
    shardTimeUs = HOUR_US;
    closeDay();
    long wrongYearUs = TimeUnit.DAYS.toMicros(365);
    long wrongUnitUs = Long.MAX_VALUE / 5;
    Answer first = assertAccepted(submitTimed(createOrder("1"), wrongUnitUs));
    assertThat(submitTimed(createOrder("1").setQuantity(9), wrongYearUs).reason())
        .isEqualTo(Reason.DUPLICATE_CLIENT_ORDER_ID);
    assertAccepted(submitTimed(createOrder("2"), HOUR_US));
    shard.restartFromSnapshot();
    closeDay();
    shard.restartFromSnapshot();

    assertThat(submitTimed(createOrder("1"), wrongUnitUs)).isEqualTo(first);
    assertThat(submitTimed(createOrder("1").setQuantity(9), wrongYearUs).reason())
        .isEqualTo(Reason.DUPLICATE_CLIENT_ORDER_ID);
    assertAccepted(submitTimed(createOrder("2"), HOUR_US + 1));
    archiveThrough(2);
    assertThat(submitTimed(createOrder("1"), wrongUnitUs)).isEqualTo(DAY_REQUIRED);
    assertAccepted(submitTimed(createOrder("1"), HOUR_US + 2));
  }

  @Test
  void repeatOfAnArchivedDayIsNotExecuted() {
    submitTimed(createOrder("5"), 100);
    submitTimed(createMassCancel("5"), 100);
    closeDay();
    closeDay();
    archiveThrough(2);
    shard.restartFromSnapshot();

    assertThat(submitTimed(createOrder("5"), 100)).isEqualTo(DAY_REQUIRED);
    assertThat(submitTimed(createMassCancel("5"), 100)).isEqualTo(DAY_REQUIRED);
    assertAccepted(submitTimed(createOrder("6"), 100));
    assertAccepted(submitTimed(createOrder("5").setFirm(2), 100));
    assertAccepted(submitTimed(createOrder("5"), 101));
    assertThat(submitTimed(createOrder("5"), 100)).isEqualTo(DAY_REQUIRED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void orderInFlightAtACloseIgnoresTheDaysBefore(int lastArchivedDay) {
    submitTimed(createOrder("2"), 100);
    closeDay();
    archiveThrough(lastArchivedDay);
    submitTimed(createOrder("1"), 200);
    closeDay();

    assertAccepted(
        submitRequest(createOrder("2").setTransactTimeUs(200), DaySource.TRANSACT_TIME, 2));
  }

  @Test
  void delayedOrderIsNotExecutedAfterItsRetryOnAnotherInterface() {
    assertAccepted(submitRequest(createOrder("1"), DaySource.UNKNOWN, 1));
    closeDay();

    assertThat(submitRequest(createOrder("1").setTransactTimeUs(100), DaySource.TRANSACT_TIME, 1))
        .isEqualTo(DAY_REQUIRED);
  }

  @Test
  void retryOfAnArchivedOrderOfAnotherInterfaceIsNotExecuted() {
    assertAccepted(submitRequest(createOrder("1"), DaySource.UNKNOWN, 1));
    closeDay();
    archiveThrough(1);

    assertThat(submitTimed(createOrder("1"), 100)).isEqualTo(DAY_REQUIRED);
  }

  @ParameterizedTest
  @CsvSource({"0, 2, NONE", "0, 1, TRADING_DAY_REQUIRED", "2, 2, TRADING_DAY_REQUIRED"})
  void cancelWithTheIdsOfOneOfVersion5NeedsItsReport(
      long skippedSequence, long confirmedSequence, Reason expectedReason) {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    shard.submitRequest(createOrder("1").setTransactTimeUs(100).setTradingDay(1));
    shard.submitRequest(createCancel("2", "1").setTransactTimeUs(101).setTradingDay(1));
    closeDay();
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V6));
    shard.restartFromSnapshot();
    assertAccepted(submitTimed(createOrder("1").setQuantity(2), 200));

    OrderRequest cancel = setReports(createCancel("2", "1"), skippedSequence, confirmedSequence);

    assertThat(submitTimed(cancel, 201).reason()).isEqualTo(expectedReason);
  }

  @Test
  void newOrderIsExecutedAfterADayOfVersion5IsArchived() {
    archiveOrderOfVersion5("5");

    assertAccepted(submitTimed(createOrder("1"), 100));
  }

  @Test
  @ExpectedToFail(value = "Cluster version 5 keeps no hash", withExceptions = AssertionError.class)
  void retryOfAnArchivedOrderOfVersion5IsNotExecuted() {
    archiveOrderOfVersion5("5");

    assertThat(submitTimed(createOrder("5"), 100)).isEqualTo(DAY_REQUIRED);
  }

  @Test
  void newOrderIsExecutedAfterOrdersBeyondTheHashesAreArchived() {
    int lastId = archiveOrdersBeyondHashes();

    assertThat(submitTimed(createOrder("" + (lastId - 1)), 100)).isEqualTo(DAY_REQUIRED);
    assertAccepted(submitTimed(createOrder("1").setQuantity(2), 101));
  }

  @Test
  @ExpectedToFail(value = "A shard's hashes are limited", withExceptions = AssertionError.class)
  void retryOfAnArchivedOrderBeyondTheHashesIsNotExecuted() {
    int lastId = archiveOrdersBeyondHashes();

    assertThat(submitTimed(createOrder("" + lastId), 100)).isEqualTo(DAY_REQUIRED);
  }

  @Test
  void orderOfAnotherInterfaceIsChangedWhateverTheHighestArchivedId() {
    archiveOrderOfVersion5("5");
    Answer first = submitRequest(createOrder("1"), DaySource.CALLER, 2);
    Answer second = submitRequest(createOrder("2"), DaySource.CALLER, 2);
    submitRequest(createOrder("3"), DaySource.CALLER, 2);

    assertThat(submitTimed(createCancel("6", "1"), HOUR_US + 1)).isEqualTo(first);
    assertThat(submitRequest(createCancel("7", "2"), DaySource.UNKNOWN, 2)).isEqualTo(second);
    assertThat(submitRequest(createReplace("3", createOrder("8")), DaySource.UNKNOWN, 2))
        .isEqualTo(DAY_REQUIRED);
    assertAccepted(submitTimed(createReplace("3", createOrder("9")), HOUR_US + 2));
  }

  @Test
  @ExpectedToFail(
      value = "It has the bytes of a new cancel, and only the highest archived ID is known",
      withExceptions = AssertionError.class)
  void lostCancelWithoutADayDoesNotHitALaterOrderAfterAnArchiving() {
    archiveOrderOfVersion5("5");
    submitRequest(createOrder("5"), DaySource.CALLER, 2);

    assertThat(submitRequest(createCancel("6", "5"), DaySource.UNKNOWN, 2)).isEqualTo(DAY_REQUIRED);
  }

  @Test
  void dailyMassCancelIsExecutedAfterAnUpgrade() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    shard.submitRequest(createMassCancel("1").setTransactTimeUs(100).setTradingDay(1));
    closeDay();
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V6));

    assertAccepted(submitTimed(createMassCancel("1"), 200));
  }

  @Test
  void unknownIdOfACancelOfVersion5IsFreeForALaterOrder() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    shard.submitRequest(createCancel("2", "1").setTransactTimeUs(100).setTradingDay(1));
    closeDay();
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V6));

    assertAccepted(submitTimed(createOrder("1"), 200));
  }

  @Test
  void refusalOfACancelEndsAtTheClose() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    submitRequest(createMassCancel("1"), DaySource.CALLER, 1);
    closeDay();
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V6));
    assertThat(submitTimed(createMassCancel("1"), 200)).isEqualTo(DAY_REQUIRED);
    archiveThrough(1);
    assertThat(submitTimed(createMassCancel("1"), 201)).isEqualTo(DAY_REQUIRED);
    shard.restartFromSnapshot();
    closeDay();

    assertAccepted(submitTimed(createMassCancel("1"), 300));
  }

  @Test
  @ExpectedToFail(
      value = "The refusal of a cancel ends at the close",
      withExceptions = AssertionError.class)
  void refusedRetryOfACancelIsNotExecutedOnALaterDay() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    submitRequest(createCancel("2", "1"), DaySource.CALLER, 1);
    closeDay();
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V6));
    submitTimed(createCancel("2", "1"), 200);
    closeDay();
    archiveThrough(1);
    submitTimed(createOrder("1"), 300);

    assertThat(submitTimed(createCancel("2", "1"), 301)).isEqualTo(DAY_REQUIRED);
  }

  @Test
  @ExpectedToFail(
      value = "A mass cancel of cluster version 5 counts as confirmed",
      withExceptions = AssertionError.class)
  void retryOfAMassCancelOfVersion5IsNotExecutedAfterAClose() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    shard.submitRequest(createMassCancel("1").setTransactTimeUs(100).setTradingDay(1));
    closeDay();
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V6));
    submitTimed(createOrder("2"), 200);

    assertThat(submitTimed(createMassCancel("1"), 201)).isEqualTo(DAY_REQUIRED);
  }

  @Test
  void retryOfAnOrderOfVersion5IsRefusedAfterAReuseOfItsId() {
    assertThat(retryOrderOfVersion5AfterAReuse()).isEqualTo(DAY_REQUIRED);
  }

  @Test
  @ExpectedToFail(
      value = "A refusal for the later use of an ID is not recorded",
      withExceptions = AssertionError.class)
  void retryOfAnOrderOfVersion5ThatWasRefusedAfterAReuseStaysRefused() {
    retryOrderOfVersion5AfterAReuse();
    closeDay();
    archiveThrough(1);

    assertThat(submitTimed(createOrder("1"), 400)).isEqualTo(DAY_REQUIRED);
  }

  @Test
  void duplicateBeyondTheRecordsIsNotExecutedUntilItsDayIsArchived() {
    int count = UnnumberedRequests.MAX_COUNT_PER_SPACE + 2;
    for (int quantity = 1; quantity <= count; quantity++) {
      submitRequest(createOrder("1").setQuantity(quantity), DaySource.CALLER, 1);
    }
    closeDay();
    shard.restartFromSnapshot();

    assertThat(submitTimed(createOrder("1").setQuantity(count), 100)).isEqualTo(DAY_REQUIRED);
    assertAccepted(submitTimed(createOrder("2"), 101));
  }

  @ParameterizedTest
  @CsvSource({
    "0, NONE",
    "500000, NONE",
    "499000, TRADING_DAY_REQUIRED",
    "-1000000, TRADING_DAY_REQUIRED"
  })
  void truncatedTimeOfACancelStandsForItsInterval(long offsetUs, Reason expectedReason) {
    submitTimed(createOrder("1"), HOUR_US);
    shardTimeUs = HOUR_US;
    closeDay();
    assertAccepted(submitTimed(createOrder("1"), 2 * HOUR_US + 500_500));

    assertThat(submitTimed(createCancel("2", "1"), 2 * HOUR_US + offsetUs).reason())
        .isEqualTo(expectedReason);
  }

  @Test
  void cancelOfAnOrderOfAnotherInterfaceNeedsTheOrderIdOnlyIfAnEarlierDayHadItsId() {
    submitRequest(createOrder("5"), DaySource.CALLER, 1);
    shardTimeUs = HOUR_US;
    closeDay();
    Answer reused = submitRequest(createOrder("5"), DaySource.CALLER, 2);
    Answer unused = submitRequest(createOrder("1"), DaySource.CALLER, 2);

    assertThat(submitTimed(createCancel("2", "1"), HOUR_US + 1)).isEqualTo(unused);
    assertThat(submitTimed(createCancel("3", "5"), HOUR_US + 2)).isEqualTo(DAY_REQUIRED);
    assertThat(submitRequest(createCancel("4", "5"), DaySource.UNKNOWN, 2)).isEqualTo(DAY_REQUIRED);
    assertThat(submitTimed(createCancel("3", "5").setExpectedOrderId(reused.value()), HOUR_US + 3))
        .isEqualTo(reused);
  }

  @Test
  void dayAboveTheOpenOneIsClamped() {
    assertAccepted(
        submitRequest(createOrder("1").setTransactTimeUs(1), DaySource.TRANSACT_TIME, 9));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lateCancelNeedsTheOrderIdIfItMayMeanTwoOrders(int lastArchivedDay) {
    long oldOrderId = submitTimed(createOrder("1"), 100).value();
    closeDay();
    archiveThrough(lastArchivedDay);
    Answer order = submitTimed(createOrder("1"), 200);

    assertThat(submitTimed(createCancel("2", "1"), 100)).isEqualTo(DAY_REQUIRED);
    assertThat(submitTimed(createCancel("3", "1").setExpectedOrderId(oldOrderId), 100).reason())
        .isEqualTo(lastArchivedDay == 0 ? Reason.ORDER_NOT_LIVE : Reason.ORDER_ID_MISMATCH);
    assertThat(submitTimed(createCancel("2", "1").setExpectedOrderId(order.value()), 100))
        .isEqualTo(order);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lostCancelOfAClockThatIsAheadDoesNotHitALaterOrder(int lastArchivedDay) {
    shardTimeUs = HOUR_US;
    closeDay();
    submitTimed(createOrder("1"), 2 * HOUR_US);
    closeDay();
    archiveThrough(2 * lastArchivedDay);
    Answer order = assertAccepted(submitTimed(createOrder("1"), 2 * HOUR_US + 2));

    assertThat(submitTimed(createCancel("2", "1"), 2 * HOUR_US + 1)).isEqualTo(DAY_REQUIRED);
    assertThat(submitTimed(createCancel("2", "1"), 2 * HOUR_US + 3)).isEqualTo(order);
  }

  @Test
  void marketOrderWithTheDefaultTimeInForceOfAnotherInterfaceIsARetry() {
    OrderRequest order = createOrder("1").setOrderType(OrderType.MARKET).setPrice(0);
    assertAccepted(submitRequest(order.setTimeInForce(TimeInForce.IOC), DaySource.UNKNOWN, 1));
    closeDay();

    assertThat(submitTimed(order.setTimeInForce(TimeInForce.DAY), 100)).isEqualTo(DAY_REQUIRED);
  }

  @Test
  void lostCancelOfAFastClockDoesNotHitALaterOrderOfAnotherInterface() {
    shardTimeUs = HOUR_US;
    closeDay();
    submitTimed(createOrder("1"), 2 * HOUR_US);
    closeDay();
    assertAccepted(submitRequest(createOrder("1").setQuantity(7), DaySource.CALLER, 3));

    assertThat(submitTimed(createCancel("2", "1"), 2 * HOUR_US + 1)).isEqualTo(DAY_REQUIRED);
  }

  @Test
  void cancelThatIsOlderThanTheOrderNeedsItsOrderId() {
    submitTimed(createOrder("1"), 100);
    closeDay();
    Answer order = submitTimed(createOrder("2"), 200);

    assertThat(submitTimed(createCancel("3", "2"), 50)).isEqualTo(DAY_REQUIRED);
    assertThat(submitTimed(createCancel("3", "2").setExpectedOrderId(order.value()), 50))
        .isEqualTo(order);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRANSACT_TIME", "SESSION"})
  void rejectionForTheOrderIdOutlastsTheOrdersDayAndAReuse(DaySource repeatSource) {
    long oldOrderId = submitTimed(createOrder("1"), 100).value();
    closeDay();
    submitTimed(createOrder("1"), 200);
    OrderRequest replace = createReplace("1", createOrder("2")).setExpectedOrderId(oldOrderId);
    Answer rejection = submitTimed(replace, 201);
    closeDay();
    archiveThrough(1);
    submitTimed(createOrder("1"), 300);
    submitTimed(createOrder("2"), 301);
    shard.restartFromSnapshot();

    assertThat(rejection).isEqualTo(new Answer(Reason.ORDER_ID_MISMATCH, OrderIds.NONE, 2));
    assertThat(submitRequest(replace, repeatSource, openDay)).isEqualTo(rejection);
  }

  @Test
  void cancelWithAnOrderIdDoesNotUseUpItsOriginalId() {
    OrderRequest cancel = createCancel("2", "1").setExpectedOrderId(Long.MAX_VALUE);
    Answer rejection = submitTimed(cancel, 100);

    assertThat(rejection.reason()).isEqualTo(Reason.UNKNOWN_ORDER);
    Answer order = assertAccepted(submitTimed(createOrder("1"), 101));
    assertThat(submitTimed(createOrder("1"), 101)).isEqualTo(order);
    assertThat(submitTimed(cancel, 100)).isEqualTo(rejection);
    assertThat(submitTimed(cancel.setExpectedOrderId(order.value()), 100).reason())
        .isEqualTo(Reason.DUPLICATE_CLIENT_ORDER_ID);
  }

  @Test
  void resolveOnlyRequestGetsItsFirstResultOrUsesItsIdUp() {
    Answer order = submitTimed(createOrder("1"), 100);
    OrderRequest lost = createOrder("2").setTransactTimeUs(101).setResolveOnly(true);
    byte[] entry = ShardEntries.encodeRequests(shard.encodeRecords(List.of(lost)), 0, true);
    Answer stale = new Answer(Reason.CANCELLED_BEFORE_ARRIVAL, OrderIds.NONE, 1);

    assertThat(shard.applyEntry(entry).getFirst().reason()).isEqualTo(stale.reason());
    assertThat(submitTimed(createOrder("1").setResolveOnly(true), 100)).isEqualTo(order);
    closeDay();
    assertThat(submitTimed(createOrder("2"), 101)).isEqualTo(stale);
  }

  @Test
  void duplicateWithAHigherTimeIsAnsweredOnlyByTheLog() {
    OrderRequest order = createOrder("1");
    submitTimed(order, 100);

    assertThat(findRecordedResult(order)).isEqualTo(Lookup.FOUND);
    assertThat(findRecordedResult(order.setTransactTimeUs(101))).isEqualTo(Lookup.ABSENT);
    assertThat(shard.getState().needsLogEntry(order)).isTrue();
    assertThat(shard.getState().needsLogEntry(createOrder("2").setTransactTimeUs(101))).isFalse();
  }

  @Test
  void daysOfAnEarlierReleaseAreBoundedByTheShardsTime() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V4);
    submitRequest(createOrder("1"), DaySource.CALLER, 1);
    shardTimeUs = HOUR_US;
    closeDay();
    submitRequest(createOrder("2"), DaySource.CALLER, 2);
    shardTimeUs = 2 * HOUR_US;
    archiveThrough(0);
    HashKey key = HashKey.generateKey(new SplittableRandom(1));
    shard.applyEntry(
        ShardEntries.encodeRaiseVersion(ClusterVersions.V5, key, shard.getState().getDays()));
    shard.restartFromSnapshot();

    assertThat(submitTimed(createOrder("1"), HOUR_US + CLOCK_LEAD_US)).isEqualTo(DAY_REQUIRED);
    assertAccepted(submitTimed(createOrder("1"), HOUR_US + CLOCK_LEAD_US + 1));
    closeDay();
    assertThat(submitTimed(createOrder("2"), 2 * HOUR_US + CLOCK_LEAD_US)).isEqualTo(DAY_REQUIRED);
    assertAccepted(submitTimed(createOrder("2"), 2 * HOUR_US + CLOCK_LEAD_US + 1));
  }

  @Test
  void upgradeWithoutATimeIsBoundedByTheNextEntry() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V4);
    submitRequest(createOrder("1"), DaySource.CALLER, 1);
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V5));
    shardTimeUs = HOUR_US;
    closeDay();
    archiveThrough(1);
    shard.restartFromSnapshot();

    assertThat(submitTimed(createOrder("1"), HOUR_US + CLOCK_LEAD_US)).isEqualTo(DAY_REQUIRED);
    assertAccepted(submitTimed(createOrder("1"), HOUR_US + CLOCK_LEAD_US + 1));
  }

  private void archiveOrderOfVersion5(String id) {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    submitRequest(createOrder(id), DaySource.UNKNOWN, 1);
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V6));
    shardTimeUs = HOUR_US;
    closeDay();
    archiveThrough(1);
    shard.restartFromSnapshot();
  }

  /** The retry arrives on day 3, on a connection that has not confirmed the close of day 2. */
  private Answer retryOrderOfVersion5AfterAReuse() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    shard.submitRequest(createOrder("1").setTransactTimeUs(100).setTradingDay(1));
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V6));
    closeDay();
    assertAccepted(submitTimed(createOrder("1").setQuantity(2), 200));
    closeDay();
    return submitRequest(createOrder("1").setTransactTimeUs(300), DaySource.TRANSACT_TIME, 2);
  }

  /** Returns the ID of the only order without a hash. */
  private int archiveOrdersBeyondHashes() {
    int lastId = UnnumberedRequests.MAX_COUNT_PER_SPACE + 1;
    for (int id = 1; id <= lastId; id++) {
      submitRequest(createOrder(Integer.toString(id)), DaySource.UNKNOWN, 1);
    }
    closeDay();
    archiveThrough(1);
    shard.restartFromSnapshot();
    return lastId;
  }

  private static OrderRequest createOrder(String id) {
    return createBuy(id, 1, 100);
  }

  private static OrderRequest setReports(
      OrderRequest request, long skippedSequence, long confirmedSequence) {
    return request
        .setExtensionValue(ExtensionField.SKIPPED_SEQUENCE, skippedSequence)
        .setExtensionValue(ExtensionField.CONFIRMED_SEQUENCE, confirmedSequence);
  }

  private Answer assertAccepted(Answer answer) {
    assertThat(answer).isEqualTo(new Answer(Reason.NONE, answer.value(), openDay));
    return answer;
  }

  private Lookup findRecordedResult(OrderRequest request) {
    Lookup lookup;
    do {
      shard.runSearches();
      lookup = shard.getState().reportRecordedResult(request, ResultListener.DISCARD);
    } while (lookup == Lookup.PENDING);
    return lookup;
  }

  private Answer submitTimed(OrderRequest request, long transactTimeUs) {
    return submitRequest(
        request.setTransactTimeUs(transactTimeUs), DaySource.TRANSACT_TIME, openDay);
  }

  private Answer submitRequest(OrderRequest request, DaySource source, int day) {
    if (source == DaySource.TRANSACT_TIME) {
      Requests.numberRequest(request, ++requestNumber, requestNumber);
    }
    TestShard.Result result = shard.submitRequest(request.setTradingDay(day, source));
    return new Answer(result.reason(), result.orderId(), shard.getLastResultDay());
  }

  private void closeDay() {
    openDay++;
    archiveThrough(archivedDay);
  }

  private void archiveThrough(int day) {
    archivedDay = day;
    shard.announceDays(openDay - 1, archivedDay, shardTimeUs);
  }
}
