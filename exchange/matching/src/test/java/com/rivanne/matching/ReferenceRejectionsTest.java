package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.numberRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.cluster.control.ShardCommand.ImportRejections;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.Timestamps;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceRejectionsTest {
  private static final int NEW_FIRM = TestShard.FIRM_COUNT + 1;
  private static final int NEW_INSTRUMENT_ID = 3;
  private static final Listing LISTING =
      new Listing(
          NEW_FIRM, List.of(new InstrumentConfig(NEW_INSTRUMENT_ID, "NEW", 10, TestShard.SHARD)));

  private final TestShard shard = new TestShard();

  @ParameterizedTest
  @CsvSource({
    "SESSION,       3, 0,  UNKNOWN_FIRM",
    "UNKNOWN,       0, 0,  UNKNOWN_FIRM",
    "CALLER,        1, 0,  UNKNOWN_FIRM",
    "TRANSACT_TIME, 3, 50, UNKNOWN_FIRM",
    "TRANSACT_TIME, 1, 51, UNKNOWN_FIRM",
    "CALLER,        3, 0,  NONE",
    "TRANSACT_TIME, 3, 51, NONE"
  })
  void shouldLetOnlyARequestOfALaterDayReuseTheIdAfterAnArchiving(
      DaySource source, int day, long transactTimeUs, Reason expectedReason) {
    assertThat(getReason(numberRequest(createOrder("a", DaySource.TRANSACT_TIME, 1, 50), 1, 1)))
        .isEqualTo(Reason.UNKNOWN_FIRM);
    shard.announceDays(1, 0, Timestamps.NONE);
    shard.announceDays(2, 1, Timestamps.NONE);
    shard.restartFromSnapshot();
    openListing();

    Reason reason = getReason(numberRequest(createOrder("a", source, day, transactTimeUs), 2, 2));

    assertThat(reason).isEqualTo(expectedReason);
  }

  @Test
  void shouldKeepARejectionWhoseIdIsBelowThoseOfAnArchivedDay() {
    getReason(createBuy("z", 1, 100).setTradingDay(1));
    shard.announceDays(1, 0, Timestamps.NONE);
    OrderRequest cancel =
        createCancel("a", "b")
            .setInstrumentId(NEW_INSTRUMENT_ID)
            .setTradingDay(2, DaySource.UNKNOWN);
    assertThat(getReason(cancel)).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    openListing();
    shard.announceDays(1, 1, Timestamps.NONE);

    assertThat(getReason(cancel)).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
  }

  @ParameterizedTest
  @CsvSource({"CALLER, TRADING_DAY_ARCHIVED", "UNKNOWN, TRADING_DAY_REQUIRED"})
  void shouldNotRejectAnArchivedOrderForALaterRequestsLetterCase(
      DaySource source, Reason expectedReason) {
    openListing();
    OrderRequest order =
        createBuy("a", 1, 100).setInstrumentId(NEW_INSTRUMENT_ID).setTradingDay(1, source);
    assertThat(getReason(order)).isEqualTo(Reason.NONE);
    shard.announceDays(1, 0, Timestamps.NONE);
    shard.applyEntry(
        ShardEntries.encodeRejection(ReferenceRejection.forUnlistedInstrument(order, "new")));
    shard.announceDays(1, 1, Timestamps.NONE);
    shard.restartFromSnapshot();

    assertThat(getReason(order)).isEqualTo(expectedReason);
    assertThat(getReason(order.setTradingDay(2, DaySource.CALLER)))
        .isEqualTo(Reason.UNKNOWN_INSTRUMENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepARejectionAfterACancelOfItsOrder(boolean hasOtherLetterCase) {
    OrderRequest order = createBuy("a", 1, 100).setInstrumentId(NEW_INSTRUMENT_ID).setTradingDay(1);
    if (hasOtherLetterCase) {
      openListing();
      shard.applyEntry(
          ShardEntries.encodeRejection(ReferenceRejection.forUnlistedInstrument(order, "new")));
    } else {
      var rejection = ReferenceRejection.forRequest(order, Reason.UNKNOWN_INSTRUMENT);
      shard.applyCommand(new ExtendListing(LISTING, false));
      shard.applyCommand(new ImportRejections(List.of(rejection)));
      shard.applyCommand(new ExtendListing(LISTING, true));
    }
    assertThat(getReason(createCancel("b", "a").setInstrumentId(NEW_INSTRUMENT_ID)))
        .isEqualTo(Reason.UNKNOWN_ORDER);

    assertThat(getReason(order)).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
  }

  @Test
  void shouldKeepTheResultOfACancelThatPrecedesARejectionForTheLetterCase() {
    openListing();
    OrderRequest order = createBuy("a", 1, 100).setInstrumentId(NEW_INSTRUMENT_ID).setTradingDay(1);
    getReason(createCancel("b", "a").setInstrumentId(NEW_INSTRUMENT_ID));
    assertThat(getReason(order)).isEqualTo(Reason.CANCELLED_BEFORE_ARRIVAL);
    shard.applyEntry(
        ShardEntries.encodeRejection(ReferenceRejection.forUnlistedInstrument(order, "new")));
    getReason(createCancel("c", "a").setInstrumentId(NEW_INSTRUMENT_ID));

    assertThat(getReason(order)).isEqualTo(Reason.CANCELLED_BEFORE_ARRIVAL);
  }

  @Test
  void shouldNotExecuteARejectedOrderOfAnotherInterfaceThatIsRebuiltForFix() {
    openListing();
    OrderRequest order = createBuy("a", 1, 100).setInstrumentId(NEW_INSTRUMENT_ID);
    shard.applyEntry(
        ShardEntries.encodeRejection(ReferenceRejection.forUnlistedInstrument(order, "new")));
    shard.announceDays(1, 0, Timestamps.NONE);

    order.setTransactTimeUs(100).setTradingDay(2, DaySource.TRANSACT_TIME);

    assertThat(getReason(numberRequest(order, 1, 1))).isEqualTo(Reason.TRADING_DAY_REQUIRED);
  }

  @Test
  void shouldKeepTheTransactTimeOfEveryRejectedRepeat() {
    getReason(createOrder("a", DaySource.TRANSACT_TIME, 1, 50));
    openListing();
    assertThat(getReason(createOrder("a", DaySource.TRANSACT_TIME, 1, 60)))
        .isEqualTo(Reason.UNKNOWN_FIRM);
    shard.announceDays(1, 0, Timestamps.NONE);

    assertThat(getReason(createOrder("a", DaySource.TRANSACT_TIME, 2, 60)))
        .isEqualTo(Reason.UNKNOWN_FIRM);
  }

  @Test
  void shouldAnswerARetryOfAReusedIdWithItsOwnResult() {
    getReason(createOrder("a", DaySource.CALLER, 1, 0));
    openListing();
    shard.announceDays(1, 0, Timestamps.NONE);
    TestShard.Result accepted = shard.submitRequest(createOrder("a", DaySource.CALLER, 2, 0));

    assertThat(accepted.reason()).isEqualTo(Reason.NONE);
    assertThat(shard.submitRequest(createOrder("a", DaySource.SESSION, 2, 0))).isEqualTo(accepted);
    assertThat(getReason(createOrder("a", DaySource.CALLER, 1, 0))).isEqualTo(Reason.UNKNOWN_FIRM);
  }

  @Test
  void shouldRefuseWhatExceedsTheDailyQuotaUntilTheNextDay() {
    for (int id = 1; id <= ReferenceRejections.MAX_DAILY_COUNT_PER_FIRM; id++) {
      assertThat(getReason(createBuy("" + id, 1, 100).setFirm(NEW_FIRM)))
          .isEqualTo(Reason.UNKNOWN_FIRM);
    }
    shard.restartFromSnapshot();
    OrderRequest excess = createBuy("excess", 1, 100).setFirm(NEW_FIRM);

    assertThat(getReason(excess)).isEqualTo(Reason.RATE_LIMITED);
    assertThat(getReason(createBuy("1", 1, 100).setFirm(NEW_FIRM))).isEqualTo(Reason.UNKNOWN_FIRM);
    assertThat(getReason(createBuy("1", 1, 100).setFirm(NEW_FIRM + 1)))
        .isEqualTo(Reason.UNKNOWN_FIRM);
    shard.announceDays(1, 0, Timestamps.NONE);
    assertThat(getReason(excess)).isEqualTo(Reason.UNKNOWN_FIRM);
  }

  @Test
  void shouldNotExecuteACancelThatWasRejectedDuringAnAddition() {
    OrderRequest cancel = createCancel("cancel", "order").setInstrumentId(NEW_INSTRUMENT_ID);
    shard.applyCommand(new ExtendListing(LISTING, false));
    assertThat(getReason(cancel)).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    openListing();

    assertThat(getReason(createBuy("order", 1, 100).setInstrumentId(NEW_INSTRUMENT_ID)))
        .isEqualTo(Reason.NONE);
    assertThat(getReason(cancel)).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
  }

  @Test
  void shouldStoreAnUnlistedInstrumentOnlyBeforeItsAddition() {
    ReferenceRejection early = createSymbolRejection("early");
    ReferenceRejection late = createSymbolRejection("late");
    assertThat(findDecision(early)).isNull();
    shard.applyEntry(ShardEntries.encodeRejection(early));
    shard.restartFromSnapshot();
    assertThat(findDecision(early)).isEqualTo(Reason.UNKNOWN_INSTRUMENT);

    shard.applyCommand(new ExtendListing(LISTING, false));
    shard.applyEntry(ShardEntries.encodeRejection(late));

    assertThat(findDecision(late)).isEqualTo(Reason.NONE);
    assertThat(shard.getState().getReferenceRejections().readPage(0).rejections())
        .containsExactly(early);
  }

  @Test
  void shouldIgnoreAnImportAfterTheInstrumentIsOpen() {
    OrderRequest order = createBuy("a", 1, 100).setInstrumentId(NEW_INSTRUMENT_ID).setTradingDay(1);
    openListing();
    TestShard.Result accepted = shard.submitRequest(order);

    var rejection = ReferenceRejection.forRequest(order, Reason.UNKNOWN_INSTRUMENT);
    shard.applyCommand(new ImportRejections(List.of(rejection)));

    assertThat(accepted.reason()).isEqualTo(Reason.NONE);
    assertThat(shard.submitRequest(order)).isEqualTo(accepted);
  }

  private static OrderRequest createOrder(String id, DaySource source, int day, long timeUs) {
    return createBuy(id, 1, 100)
        .setFirm(NEW_FIRM)
        .setTradingDay(day, source)
        .setTransactTimeUs(timeUs);
  }

  private static ReferenceRejection createSymbolRejection(String id) {
    return ReferenceRejection.forUnlistedInstrument(createBuy(id, 1, 100).setTradingDay(1), "NEW");
  }

  private Reason findDecision(ReferenceRejection rejection) {
    return shard.getState().getUnlistedInstruments().findDecision(rejection);
  }

  private void openListing() {
    shard.applyCommand(new ExtendListing(LISTING, false));
    shard.applyCommand(new ExtendListing(LISTING, true));
  }

  private Reason getReason(OrderRequest request) {
    return shard.submitRequest(request).reason();
  }
}
