package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createMarketBuy;
import static com.rivanne.matching.Requests.createMassCancel;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand.ExpireSessions;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.cluster.control.ShardCommand.ImportRejections;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.TestShard.Result;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.protocol.wire.QueryResult.Match;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The cases of docs/firms/matching.md and docs/operators/controls.md that the comparison with a
 * model omits.
 */
class ControlsTest {
  private TestShard shard = new TestShard();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NONE            | accepted in, fill ahead, fill own, fill behind
          CANCEL_INCOMING | accepted in, fill ahead, cancelled in
          CANCEL_RESTING  | cancelled own, accepted in, fill ahead, fill behind
          CANCEL_BOTH     | cancelled own, accepted in, fill ahead, cancelled in
          """)
  void shouldPreventSelfTrade(SelfTradePrevention mode, String expectedReports) {
    shard.submitRequests(
        List.of(
            createSell("ahead", 5, 100).setFirm(2),
            createSell("own", 5, 101),
            createSell("behind", 5, 101).setFirm(2)));
    shard.takeReports();

    shard.submitRequest(createBuy("in", 20, 101).setSelfTradePrevention(mode));

    assertThat(shard.takeReports())
        .filteredOn(report -> !report.isAggressor())
        .map(report -> report.getKind().getLabel() + " " + report.getClientOrderId())
        .containsExactly(expectedReports.split(", "));
  }

  @Test
  void shouldFillProtectedFillOrKillOrderOfAnyDepth() {
    submitOrders(1025, index -> createSell("s" + index, 1, 100 + index).setFirm(2));

    shard.submitRequest(createProtectedFillOrKill("fok", 1025));

    assertThat(shard.queryOrder(1, 0, "fok").getFirst().filledQuantity()).isEqualTo(1025);
  }

  @Test
  void shouldRefuseSecondLongScanOfAFirmUntilTheNextEpoch() {
    submitOrders(1025, index -> createSell("s" + index, 1, 100).setFirm(2));
    shard.submitRequest(createSell("own", 1, 100));
    assertThat(getReason(createProtectedFillOrKill("killed", 1026))).isEqualTo(Reason.NONE);
    shard.restartFromSnapshot();

    assertThat(getReason(createProtectedFillOrKill("next", 1026))).isEqualTo(Reason.RATE_LIMITED);
    assertThat(getReason(createProtectedFillOrKill("other", 1).setFirm(3))).isEqualTo(Reason.NONE);
    shard.sealEpochs(1, 0);
    assertThat(getReason(createProtectedFillOrKill("next", 1026))).isEqualTo(Reason.NONE);
  }

  @ParameterizedTest
  @CsvSource({"3, NONE, FIRM_VALUE_LIMIT, NONE", "4, FIRM_VALUE_LIMIT, NONE, FIRM_VALUE_LIMIT"})
  void shouldValueOrderAtThePricesAtWhichItWouldTrade(
      int clusterVersion, Reason marketBuyReason, Reason marketSellReason, Reason limitSellReason) {
    shard = new TestShard(1, ShardLimits.DEFAULT, clusterVersion);
    shard.submitRequests(
        List.of(
            createSell("own ask", 100, 1),
            createSell("ask", 100, 5000).setFirm(2),
            createBuy("own bid", 100, 5000).setInstrumentId(2),
            createBuy("bid", 100, 5).setFirm(2).setInstrumentId(2)));
    shard.applyCommand(new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_VALUE, 1000));
    OrderRequest market =
        createMarketBuy("market", 100).setSelfTradePrevention(SelfTradePrevention.CANCEL_RESTING);

    assertThat(getReason(market)).isEqualTo(marketBuyReason);
    assertThat(getReason(market.setSide(Side.SELL).setInstrumentId(2))).isEqualTo(marketSellReason);
    shard.submitRequest(createBuy("high bid", 100, 6000).setFirm(2).setInstrumentId(2));
    assertThat(getReason(createSell("limit", 100, 5).setInstrumentId(2)))
        .isEqualTo(limitSellReason);
  }

  @Test
  void shouldYieldDuringLargeMassCancelAndReportOldestFirst() {
    List<Result> orders = submitOrders(20_000, index -> createBuy("b" + index, 1, 100 + index % 7));
    shard.takeReports();
    int suspensionCount = shard.getSuspensionCount();

    List<Result> results =
        shard.submitRequests(
            List.of(createMassCancel("mass-cancel"), createBuy("submitted later", 1, 100)));

    assertThat(results.getFirst()).isEqualTo(new Result(Reason.NONE, 20_000));
    assertThat(shard.getSuspensionCount()).isGreaterThan(suspensionCount + 9);
    assertThat(shard.takeReports())
        .filteredOn(report -> report.getCancelCause() == CancelCause.MASS_CANCEL)
        .map(ExecutionReport::getOrderId)
        .isEqualTo(orders.stream().map(Result::orderId).toList());
  }

  /** The four mass cancels scan, build the index by firm, abandon it, and scan again. */
  @Test
  void shouldCancelExactlyTheFirmsOrdersWithAndWithoutTheIndex() {
    int[] firms = {2, 3, 1, 4};
    submitOrders(
        3000, index -> createBuy("b" + index, 1, 100).setFirm(index < 30 ? 2 + index % 3 : 1));

    for (int firm : firms) {
      shard.takeReports();
      int expectedCount = firm == 1 ? 2970 : 10;

      assertThat(shard.submitRequests(List.of(createMassCancel("all").setFirm(firm))))
          .containsExactly(new Result(Reason.NONE, expectedCount));
      assertThat(shard.takeReports())
          .filteredOn(report -> report.getCancelCause() == CancelCause.MASS_CANCEL)
          .hasSize(expectedCount)
          .allMatch(report -> report.getFirm() == firm)
          .map(ExecutionReport::getOrderId)
          .isSorted();
    }
  }

  @Test
  void shouldReportAWholeMassCancelBeforeTheShardsNextRequestAndYieldMeanwhile() {
    submitOrders(20_000, index -> createBuy("b" + index, 1, 100));
    OrderRequest otherOrder = createBuy("other", 1, 100).setFirm(2).setInstrumentId(2);
    shard.takeReports();
    int suspensionCount = shard.getSuspensionCount();

    shard.submitRequests(List.of(createMassCancel("mass").setInstrumentId(0), otherOrder));

    List<ExecutionReport> reports = shard.takeReports();
    assertThat(reports).hasSize(20_001);
    assertThat(reports.getLast().getFirm()).as("firm of the last report").isEqualTo(2);
    assertThat(shard.getSuspensionCount() - suspensionCount).isGreaterThanOrEqualTo(20_000 / 512);
  }

  @Test
  @ExpectedToFail(
      value = "A mass cancel suspends its shard's log entry until it is complete",
      withExceptions = AssertionError.class)
  void shouldDecideAnotherInstrumentDuringALargeMassCancel() {
    submitOrders(20_000, index -> createBuy("b" + index, 1, 100));
    OrderRequest otherOrder = createBuy("other", 1, 100).setFirm(2).setInstrumentId(2);

    shard.submitRequests(List.of(createMassCancel("mass").setInstrumentId(0), otherOrder));

    assertThat(shard.takeReports().getLast().getFirm()).as("firm of the last report").isOne();
  }

  @Test
  void shouldYieldDuringTheFillsOfOneOrder() {
    submitOrders(20_000, index -> createBuy("b" + index, 1, 100));
    shard.awaitWorkers();
    int suspensionCount = shard.getSuspensionCount();

    shard.submitRequest(createSell("sweep", 20_000, 100).setFirm(2));

    assertThat(shard.takeReports().getLast().getFillSequence()).isEqualTo(20_000);
    assertThat(shard.getSuspensionCount() - suspensionCount).isGreaterThanOrEqualTo(20_000 / 512);
  }

  @Test
  void shouldYieldWhileACausalCutClosesTheDay() {
    submitOrders(5000, index -> createBuy("b" + index, 1, 100));
    long closeEpoch = 5;
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, closeEpoch, 0)));
    shard.takeReports();
    int suspensionCount = shard.getSuspensionCount();

    var records = shard.encodeRecords(List.of(createBuy("next day", 1, 100)));
    List<Result> results =
        shard.applyEntry(ShardEntries.encodeRequests(records, closeEpoch + 1, false));

    assertThat(results).map(Result::reason).containsExactly(Reason.NONE);
    assertThat(shard.getSuspensionCount()).isGreaterThan(suspensionCount);
    assertThat(shard.takeReports())
        .filteredOn(report -> report.getCancelCause() == CancelCause.DAY_CLOSED)
        .hasSize(5000)
        .allMatch(report -> report.getEpoch() == closeEpoch);
  }

  @Test
  void shouldCancelNoLaterOrderWhenMassCancelIsRetried() {
    // This count is also the ID of the shard's first order.
    int count = (int) OrderIds.createOrderId(TestShard.SHARD, 1);
    submitOrders(count, index -> createBuy("early" + index, 1, 100));
    shard.submitRequest(createMassCancel("all"));
    submitOrders(3000, index -> createBuy("late" + index, 1, 100));
    shard.restartFromSnapshot();

    assertThat(submitOrders(4, _ -> createMassCancel("all")))
        .containsOnly(new Result(Reason.NONE, count));
    assertThat(getReason(createMassCancel("all").setCancelSide(Side.BUY)))
        .isEqualTo(Reason.DUPLICATE_CLIENT_ORDER_ID);
    assertThat(shard.submitRequest(createMassCancel("again")).orderId()).isEqualTo(3000);
    submitOrders(count, index -> createBuy("last" + index, 1, 100));
    shard.submitRequest(createMassCancel("one instrument").setInstrumentId(0));
    assertThat(shard.queryOrder(1, 0, "one instrument"))
        .containsExactly(new Match(0, OrderIds.NONE, OrderStatus.CANCELLED, Reason.NONE, 0, 1));
  }

  @Test
  void shouldFindOrdersThatRestedAfterTheFirmIndexWasDropped() {
    shard.submitRequest(createMassCancel("first"));
    submitOrders(3000, index -> createBuy("b" + index, 1, 100).setFirm(1 + index % 2));

    assertThat(shard.submitRequest(createMassCancel("second")).orderId()).isEqualTo(1500);
  }

  @Test
  void shouldCancelWhileHaltedAndWhileSettlementTrails() {
    submitOrders(3, index -> createBuy("b" + index, 1, 100));
    shard.applyCommand(new SetHalted(List.of(0), true));
    shard.sealEpochs(100, 0);

    assertThat(getReason(createBuy("new", 1, 100))).isEqualTo(Reason.SETTLEMENT_LAG);
    assertThat(getReason(createCancel("one", "b0"))).isEqualTo(Reason.NONE);
    assertThat(shard.submitRequest(createMassCancel("all"))).isEqualTo(new Result(Reason.NONE, 2));
  }

  @Test
  void shouldIgnoreDelayedCopyOfEarlierCommand() {
    byte[] halt = ShardEntries.encodeCommand(0, new SetHalted(List.of(0), true));
    shard.applyEntry(halt);
    assertThat(getReason(createBuy("halted", 1, 100))).isEqualTo(Reason.INSTRUMENT_HALTED);
    shard.applyCommand(new SetHalted(List.of(0), false));

    shard.applyEntry(halt);

    assertThat(shard.getState().getCommands().getLastOutcome().applied()).isFalse();
    assertThat(getReason(createBuy("resumed", 1, 100))).isEqualTo(Reason.NONE);
    assertThat(getReason(createBuy("halted", 1, 100))).isEqualTo(Reason.INSTRUMENT_HALTED);
  }

  @Test
  void shouldTradeOwnListedInstrumentsOnlyOnceTheyAreOpened() {
    var listing =
        new Listing(
            6,
            List.of(
                new InstrumentConfig(3, "OWN", 10, TestShard.SHARD),
                new InstrumentConfig(4, "OTHER", 10, 0)));
    OrderRequest order = createBuy("first", 1, 100).setFirm(6).setInstrumentId(3);

    shard.applyCommand(new ExtendListing(listing, false));
    shard.applyCommand(
        new ExtendListing(
            new Listing(6, List.of(new InstrumentConfig(3, "RIVAL", 1, TestShard.SHARD))), true));
    assertThat(getReason(order)).isEqualTo(Reason.NO_LEADER);
    shard.applyCommand(new ExtendListing(listing, true));
    assertThat(getReason(order)).isEqualTo(Reason.NONE);
    shard.applyCommand(new ExtendListing(listing, true));
    shard.restartFromSnapshot();

    assertThat(shard.getState().getCommands().getControls().listing()).isEqualTo(listing);
    assertThat(shard.queryOrder(6, 3, "first").getFirst().status()).isEqualTo(OrderStatus.LIVE);
    assertThat(getReason(createBuy("tick", 1, 101).setInstrumentId(3)))
        .isEqualTo(Reason.PRICE_OFF_TICK);
    assertThat(getReason(order.setInstrumentId(4))).isEqualTo(Reason.NO_LEADER);
  }

  @Test
  void shouldNotRejectARequestThatExecutesOnceAnAdditionFinishes() {
    var listing = new Listing(6, List.of(new InstrumentConfig(3, "NEW", 10, TestShard.SHARD)));
    OrderRequest instrumentOrder = createBuy("instrument", 1, 100).setInstrumentId(3);
    OrderRequest firmOrder = createBuy("firm", 1, 100).setFirm(6);

    assertThat(getReason(instrumentOrder)).isEqualTo(Reason.NO_LEADER);
    shard.applyCommand(new ExtendListing(listing, false));
    assertThat(getReason(instrumentOrder)).isEqualTo(Reason.NO_LEADER);
    assertThat(getReason(firmOrder)).isEqualTo(Reason.NO_LEADER);
    assertThat(getReason(Requests.createCancel("cancel", "resent").setInstrumentId(3)))
        .isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    shard.applyCommand(new ExtendListing(listing, true));

    assertThat(getReason(instrumentOrder)).isEqualTo(Reason.NONE);
    assertThat(getReason(firmOrder)).isEqualTo(Reason.NONE);
  }

  @Test
  void shouldNotDecideACancelBeforeItsRefusedOrderDuringAnAddition() {
    var listing = new Listing(5, List.of(new InstrumentConfig(3, "NEW", 10, TestShard.SHARD)));
    var order = TestShard.createRecord(createBuy("order", 1, 100).setInstrumentId(3), 77, 1, false);
    var cancel =
        TestShard.createRecord(
            Requests.createCancel("cancel", "order").setInstrumentId(3), 77, 2, true);
    shard.applyCommand(new ExtendListing(listing, false));

    assertThat(shard.submitRecord(order).reason()).isEqualTo(Reason.NO_LEADER);
    assertThat(shard.submitRecord(cancel).reason()).isEqualTo(Reason.NO_LEADER);
    shard.applyCommand(new ExtendListing(listing, true));

    assertThat(shard.submitRecord(order).reason()).isEqualTo(Reason.NONE);
    assertThat(shard.submitRecord(cancel).reason()).isEqualTo(Reason.NONE);
  }

  @Test
  void shouldRejectAnUnknownFirmInSendOrder() {
    var first = TestShard.createRecord(createBuy("first", 1, 100), 77, 1, false);
    var unlisted = TestShard.createRecord(createBuy("unlisted", 1, 100).setFirm(6), 77, 2, true);

    assertThat(shard.submitRecord(unlisted).reason()).isEqualTo(Reason.OUT_OF_ORDER);
    assertThat(shard.submitRecord(first).reason()).isEqualTo(Reason.NONE);
    assertThat(shard.submitRecord(unlisted).reason()).isEqualTo(Reason.UNKNOWN_FIRM);
    assertThat(shard.submitRecord(unlisted).reason()).isEqualTo(Reason.UNKNOWN_FIRM);
    shard.applyCommand(new ExtendListing(new Listing(6, List.of()), true));

    assertThat(shard.submitRecord(unlisted).reason()).isEqualTo(Reason.UNKNOWN_FIRM);
  }

  @Test
  void shouldReplayTheRejectionOfAnUnopenedInstrumentInAnEntryWithoutFlags() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V4);
    OrderRequest order = createBuy("order", 1, 100).setInstrumentId(3);
    byte[] entry = ShardEntries.encodeRequests(shard.encodeRecords(List.of(order)), 0, false);

    assertThat(shard.applyEntry(entry))
        .map(Result::reason)
        .containsExactly(Reason.UNKNOWN_INSTRUMENT);
  }

  @Test
  void shouldNotExecuteARejectedRequestAfterItsFirmIsAdded() {
    assertRejectionSurvivesListingExtension(
        createBuy("order", 1, 100).setFirm(6), Reason.UNKNOWN_FIRM);
  }

  @Test
  void shouldNotExecuteARejectedRequestAfterItsInstrumentIsAdded() {
    OrderRequest order = createBuy("order", 1, 100).setInstrumentId(3);
    var rejection = ReferenceRejection.forRequest(order, Reason.UNKNOWN_INSTRUMENT);
    shard.applyCommand(new ImportRejections(List.of(rejection)));

    assertRejectionSurvivesListingExtension(order, Reason.UNKNOWN_INSTRUMENT);
  }

  @Test
  void shouldApplyCommandsWithExtremeValues() {
    FirmSet allFirms = FirmSet.ofRange(1, ClusterConfig.MAX_FIRM_COUNT);
    shard.submitRequests(List.of(createSell("ask", 5, Limits.MAX_PRICE), createBuy("bid", 5, 1)));

    shard.applyCommand(new SetHalted(List.of(1, Integer.MAX_VALUE), true));
    shard.applyCommand(new SetFirmControl(allFirms, FirmControl.MAX_ORDER_VALUE, Long.MAX_VALUE));
    var expiry = new ExpireSessions(List.of(0L, -1L, Long.MIN_VALUE));

    assertThat(shard.applyCommand(expiry).cancelledOrderCount()).isZero();
    assertThat(getReason(createMarketBuy("buy", 1))).isEqualTo(Reason.NONE);
    assertThat(getReason(createMarketBuy("sell", 1).setSide(Side.SELL))).isEqualTo(Reason.NONE);
    assertThat(getReason(createBuy("order", 1, 1).setInstrumentId(TestShard.ALL_INSTRUMENTS)))
        .isEqualTo(Reason.UNKNOWN_INSTRUMENT);
  }

  private void assertRejectionSurvivesListingExtension(OrderRequest order, Reason expectedReason) {
    var listing = new Listing(6, List.of(new InstrumentConfig(3, "NEW", 10, TestShard.SHARD)));
    assertThat(getReason(order)).isEqualTo(expectedReason);

    shard.applyCommand(new ExtendListing(listing, false));
    shard.applyCommand(new ExtendListing(listing, true));

    assertThat(getReason(order)).as("reason of the resent request").isEqualTo(expectedReason);
  }

  private static OrderRequest createProtectedFillOrKill(String id, long quantity) {
    return createBuy(id, quantity, 5000)
        .setTimeInForce(TimeInForce.FOK)
        .setSelfTradePrevention(SelfTradePrevention.CANCEL_INCOMING);
  }

  private List<Result> submitOrders(int count, IntFunction<OrderRequest> factory) {
    return shard.submitRequests(IntStream.range(0, count).mapToObj(factory).toList());
  }

  private Reason getReason(OrderRequest request) {
    return shard.submitRequest(request).reason();
  }
}
