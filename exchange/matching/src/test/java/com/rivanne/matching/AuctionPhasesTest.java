package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createMarketBuy;
import static com.rivanne.matching.Requests.createReplace;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.AuctionCommand;
import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ScheduleAction;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardCommand.SetBand;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.index.HashKey;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.ClosingPriceSource;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.protocol.TradingPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AuctionPhasesTest {
  private static final List<Integer> IDS = List.of(0);
  private static final int DURATION_EPOCHS = 200;
  private static final int CLOSE_EPOCH_COUNT = 100;

  private TestShard shard = new TestShard();

  @Test
  void shouldInterruptADayOrderAtTheRangeAndUncrossAfterTheDuration() {
    offerAcrossTheRange();

    shard.submitRequest(createBuy("b", 80, 4120));

    assertThat(takeEvents()).containsExactly("b FILL 30@4050", "s1 FILL 30@4050");
    assertThat(getAuction().type()).isEqualTo(AuctionType.VOLATILITY);
    assertThat(countEpochsToEnd()).isEqualTo(DURATION_EPOCHS + 1);
    assertThat(takeEvents()).containsExactly("b FILL 30@4120", "s2 FILL 30@4120");
    assertThat(shard.getStatus(0).staticReferencePrice()).isEqualTo(4120);
    assertThat(shard.getState().findBook(0).sumTradableQuantity(Side.SELL, 1)).isEqualTo(20);
  }

  @Test
  void shouldInterruptForAnImmediateOrderButNotForAKilledOne() {
    offerAcrossTheRange();

    shard.submitRequest(createBuy("k", 60, 4120).setTimeInForce(TimeInForce.FOK));
    assertThat(getAuction()).isNull();
    shard.submitRequest(createBuy("i", 80, 4120).setTimeInForce(TimeInForce.IOC));

    assertThat(takeEvents())
        .containsExactly(
            "k UNFILLED 60@4120", "i FILL 30@4050", "s1 FILL 30@4050", "i UNFILLED 50@4120");
    assertThat(getAuction().type()).isEqualTo(AuctionType.VOLATILITY);
  }

  @Test
  void shouldStopAWalkOfSmallStepsAtTheStaticRange() {
    shard.applyCommand(new SetRanges(IDS, new VolatilityRanges(500, 1000), 10_000));

    for (long price = 9600; getAuction() == null; price -= 300) {
      shard.submitRequests(
          List.of(createBuy("b" + price, 1, price), createSell("s" + price, 1, price)));
    }

    assertThat(shard.getStatus(0).referencePrice()).isEqualTo(9000);
  }

  @Test
  void shouldExtendOnceForAPriceBeyondTwiceTheDynamicRange() {
    offerAcrossTheRange();

    shard.submitRequest(createBuy("b", 80, 4213));

    assertThat(countEpochsToEnd()).isEqualTo(2 * (DURATION_EPOCHS + 1));
    assertThat(takeEvents()).endsWith("b FILL 30@4213", "s2 FILL 30@4213");
  }

  @Test
  void shouldDrawTheSameRandomEndOnEveryReplicaWithTheSecret() {
    Set<Integer> durations = new TreeSet<>();
    for (int key = 0; key < 40; key++) {
      int duration = measureRandomDuration(key, false);
      assertThat(measureRandomDuration(key, true)).isEqualTo(duration);
      durations.add(duration);
    }
    assertThat(durations).containsExactly(11, 12, 13, 14);
  }

  @Test
  void shouldNotCountTheEpochsOfADayClose() {
    offerAcrossTheRange();
    shard.submitRequest(createBuy("b", 80, 4120));
    shard.advanceEpochs(150);
    takeEvents();

    shard.closeDay(1, CLOSE_EPOCH_COUNT);

    assertThat(takeEvents()).containsExactly("s2 DAY_CLOSED 30@4100", "b DAY_CLOSED 50@4120");
    assertThat(countEpochsToEnd()).isEqualTo(DURATION_EPOCHS + 1 - 150);
  }

  @Test
  void shouldSuspendAnAuctionDuringAHalt() {
    offerAcrossTheRange();
    shard.submitRequest(createBuy("b", 80, 4120));
    shard.advanceEpochs(190);

    shard.applyCommand(new SetHalted(IDS, true));
    shard.advanceEpochs(500);
    shard.restartFromSnapshot();
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.HALTED);
    shard.applyCommand(new SetHalted(IDS, false));

    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.AUCTION);
    assertThat(countEpochsToEnd()).isEqualTo(51);
    assertThat(takeEvents()).endsWith("b FILL 30@4120", "s2 FILL 30@4120");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldPostponeAnUncrossAfterARefusal(boolean diskFull) {
    startCrossedAuction(AuctionType.OPENING);
    if (diskFull) {
      shard.applyEntry(
          ShardEntries.encodeRequests(shard.encodeRecords(List.of(createBuy("x", 1, 1))), 0, true));
    } else {
      shard.sealEpochs(Limits.MAX_LAG_EPOCHS, 0);
    }

    endAuction();

    assertThat(getAuction().ending()).isTrue();
    assertThat(countEpochsToEnd()).isEqualTo(51);
    assertThat(takeEvents()).containsExactly("b FILL 5@100", "s FILL 5@100");
  }

  @Test
  void shouldNotEndALaterAuctionByARetry() {
    startCrossedAuction(AuctionType.OPENING);
    EndAuctions command = new EndAuctions(List.of(getAuction().id()));
    shard.applyCommand(command);
    shard.applyCommand(new StartAuctions(IDS, AuctionType.REOPENING, Prices.NONE));

    shard.applyCommand(command);

    assertThat(getAuction().id().number()).isEqualTo(2);
    assertThat(getAuction().ending()).isFalse();
  }

  @Test
  void shouldKeepEachDaysClosingPriceUntilItIsArchived() {
    startCrossedAuction(AuctionType.CLOSING);
    endAuction();
    shard.closeDay(1, CLOSE_EPOCH_COUNT);
    assertThat(shard.submitRequest(createBuy("late", 1, 90)).reason())
        .isEqualTo(Reason.MARKET_CLOSED);
    shard.applyCommand(new AuctionCommand.SetClosed(IDS, false));
    shard.submitRequests(List.of(createBuy("b2", 1, 90), createSell("s2", 1, 90)));
    shard.closeDay(2, CLOSE_EPOCH_COUNT);
    shard.applyCommand(new SetRanges(IDS, null, 70));
    shard.restartFromSnapshot();
    shard.closeDay(3, CLOSE_EPOCH_COUNT);

    assertThat(listCloses(1)).containsExactly(new ClosingPrice(100, ClosingPriceSource.AUCTION));
    assertThat(listCloses(2)).containsExactly(new ClosingPrice(90, ClosingPriceSource.LAST_TRADE));
    assertThat(listCloses(3))
        .containsExactly(new ClosingPrice(90, ClosingPriceSource.PREVIOUS_CLOSE));
    assertThat(shard.getStatus(0).referencePrice()).isEqualTo(90);
    shard.setDays(3, 2);
    shard.advanceEpochs(1);
    assertThat(listCloses(2)).isEmpty();
    assertThat(listCloses(3)).hasSize(1);
  }

  @Test
  void shouldRunEachScheduleStepOnce() {
    shard.applyCommand(new RunScheduleStep(10, ScheduleAction.START_OPENING_AUCTION, 0));
    shard.submitRequests(
        List.of(
            createBuy("b", 9, 100).setTimeInForce(TimeInForce.AT_OPEN), createSell("s", 5, 100)));
    shard.applyCommand(new RunScheduleStep(20, ScheduleAction.START_TRADING, 0));
    assertThat(shard.getState().getAuctions().hasUnfinishedStep()).isTrue();
    shard.advanceEpochs(1);
    shard.restartFromSnapshot();

    shard.applyCommand(new RunScheduleStep(10, ScheduleAction.START_OPENING_AUCTION, 0));

    assertThat(takeEvents()).containsExactly("b FILL 5@100", "s FILL 5@100", "b UNFILLED 4@100");
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.TRADING);
    assertThat(shard.getStatus(0).openingPrice()).isEqualTo(100);
    assertThat(shard.getState().getAuctions().hasUnfinishedStep()).isFalse();
  }

  /** A shard gets only the latest step, so it can miss any number of them. */
  @ParameterizedTest
  @CsvSource({
    "START_OPENING_AUCTION, AUCTION",
    "START_TRADING, TRADING",
    "START_CLOSING_AUCTION, AUCTION",
    "CLOSE, CLOSED",
    "SUSPEND, CLOSED"
  })
  void shouldEnterThePhaseOfAStepAfterAnyEarlierStep(ScheduleAction action, TradingPhase phase) {
    for (ScheduleAction earlierAction : ScheduleAction.values()) {
      shard = new TestShard();
      shard.applyCommand(new RunScheduleStep(1, earlierAction, 0));
      shard.applyCommand(new RunScheduleStep(2, action, 0));
      shard.advanceEpochs(1);

      assertThat(shard.getStatus(0).phase()).as("after %s", earlierAction).isEqualTo(phase);
    }
  }

  @Test
  void shouldCloseThroughARunningAuctionAndListNewInstrumentsClosed() {
    offerAcrossTheRange();
    shard.submitRequest(createBuy("b", 80, 4120));

    shard.applyCommand(new RunScheduleStep(1, ScheduleAction.CLOSE, 0));
    assertThat(countEpochsToEnd()).isEqualTo(DURATION_EPOCHS + 1);
    var added = new InstrumentConfig(3, "ADDED", 1, TestShard.SHARD);
    shard.applyCommand(
        new ShardCommand.ExtendListing(new Listing(TestShard.FIRM_COUNT, List.of(added)), true));

    assertThat(List.of(0, 2, 3)).allMatch(id -> shard.getStatus(id).phase() == TradingPhase.CLOSED);
    assertThat(shard.getStatus(0).closingPrice())
        .isEqualTo(new ClosingPrice(4120, ClosingPriceSource.LAST_TRADE));
  }

  @Test
  void shouldUncrossALargeBookInStepsWithinOneEpoch() {
    int pairCount = 5000;
    shard.applyCommand(new RunScheduleStep(1, ScheduleAction.START_OPENING_AUCTION, 0));
    shard.submitRequests(
        IntStream.range(0, 2 * pairCount)
            .mapToObj(index -> createBuy("o" + index, 1, 100).setSide(Side.fromCode(index % 2)))
            .toList());
    shard.applyCommand(new RunScheduleStep(2, ScheduleAction.START_TRADING, 0));
    List<Long> fillCounts = new ArrayList<>(List.of(0L));
    shard.setSuspensionListener(() -> fillCounts.add(shard.getState().getEpochs().getFillCount()));

    shard.sealEpochs(1, 0);

    fillCounts.add((long) pairCount);
    for (int index = 1; index < fillCounts.size(); index++) {
      assertThat(fillCounts.get(index) - fillCounts.get(index - 1)).isLessThanOrEqualTo(1024);
    }
    assertThat(shard.takeReports())
        .filteredOn(ExecutionReport::isPrimaryFill)
        .hasSize(pairCount)
        .allMatch(fill -> fill.getEpoch() == 2);
  }

  @Test
  void shouldCancelAMarketBuyWhoseValueExceedsTheLimit() {
    shard.applyCommand(new StartAuctions(IDS, AuctionType.OPENING, Prices.NONE));
    shard.submitRequests(
        List.of(
            createMarketBuy("huge", Limits.MAX_QUANTITY),
            createMarketBuy("small", 3),
            createSell("cheap", Limits.MAX_QUANTITY - 1, 1),
            createSell("dear", 1, Limits.MAX_PRICE)));

    endAuction();

    assertThat(takeEvents())
        .containsExactly("huge UNFILLED 1000000000000@0", "small FILL 3@1", "cheap FILL 3@1");
  }

  @Test
  void shouldValueAMarketOrderAtTheReferencePrice() {
    shard.applyCommand(
        new ShardCommand.SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_VALUE, 1000));
    shard.applyCommand(new StartAuctions(IDS, AuctionType.OPENING, Prices.NONE));
    assertThat(shard.submitRequest(createMarketBuy("a", 1)).reason())
        .isEqualTo(Reason.NO_REFERENCE_PRICE);

    shard.applyCommand(new StartAuctions(IDS, AuctionType.OPENING, 100));

    assertThat(shard.submitRequests(List.of(createMarketBuy("b", 10), createMarketBuy("c", 11))))
        .map(TestShard.Result::reason)
        .containsExactly(Reason.NONE, Reason.FIRM_VALUE_LIMIT);
  }

  @ParameterizedTest
  @CsvSource({"4, PRICE_BAND, 0", "5, NONE, 3"})
  void shouldCancelAStaleOrderOutsideAMovedBand(
      int clusterVersion, Reason expected, int expectedEventCount) {
    shard = new TestShard(1, ShardLimits.DEFAULT, clusterVersion);
    shard.submitRequest(createBuy("k1", 1, 100));
    shard.applyCommand(new SetBand(IDS, new PriceBand(80, 500, false)));
    shard.submitRequest(createBuy("k2", 100, 80));

    assertThat(shard.submitRequest(createSell("k3", 100, 80)).reason()).isEqualTo(expected);

    assertThat(takeEvents())
        .isEqualTo(
            List.of("k1 PRICE_BAND 1@100", "k3 FILL 100@80", "k2 FILL 100@80")
                .subList(0, expectedEventCount));
  }

  @ParameterizedTest
  @CsvSource({
    "4, 10, 50, INSTRUMENT_HALTED",
    "5, 10, 50, NONE",
    "5, 1001, 50, INSTRUMENT_HALTED",
    "5, 10, 51, INSTRUMENT_HALTED"
  })
  void shouldPassOnlyAReductionDuringAHalt(
      int clusterVersion, long quantity, long price, Reason expected) {
    shard = new TestShard(1, ShardLimits.DEFAULT, clusterVersion);
    shard.submitRequest(createSell("h1", 1000, 50));
    shard.applyCommand(new SetHalted(IDS, true));

    assertThat(shard.submitRequest(createReplace("h1", createSell("h2", quantity, price))).reason())
        .isEqualTo(expected);

    assertThat(shard.getState().findBook(0).sumTradableQuantity(Side.BUY, 99))
        .isEqualTo(expected == Reason.NONE ? quantity : 1000);
  }

  @Test
  void shouldNameAnInvalidValue() {
    assertThatThrownBy(() -> new VolatilityRanges(0, 0))
        .hasMessage("dynamicBasisPoints 0 is outside 1..100000");
    assertThatThrownBy(() -> new SetRanges(IDS, null, -5))
        .hasMessageContaining("referencePrice -5");
  }

  private int measureRandomDuration(int key, boolean restarts) {
    shard = new TestShard(restarts ? 1 : 2, ShardLimits.DEFAULT);
    shard.applyEntry(
        ShardEntries.encodeRaiseVersion(
            ClusterVersions.LATEST, new HashKey(key, 1), shard.getState().getDays()));
    shard.applyCommand(new SetRanges(IDS, new VolatilityRanges(100, 0, 10, 3), 1000));
    if (restarts) {
      shard.restartFromSnapshot();
    }
    shard.submitRequests(List.of(createSell("s", 1, 1011), createBuy("b", 1, 1011)));
    return countEpochsToEnd();
  }

  /** The reference price is 4,000, and the dynamic range 2%. */
  private void offerAcrossTheRange() {
    shard.applyCommand(new SetRanges(IDS, new VolatilityRanges(200, 0, DURATION_EPOCHS, 0), 4000));
    shard.submitRequests(List.of(createSell("s1", 30, 4050), createSell("s2", 30, 4100)));
  }

  private void startCrossedAuction(AuctionType type) {
    shard.applyCommand(new StartAuctions(IDS, type, Prices.NONE));
    shard.submitRequests(List.of(createBuy("b", 5, 100), createSell("s", 5, 100)));
  }

  private InstrumentStatus.Auction getAuction() {
    return shard.getStatus(0).auction();
  }

  private void endAuction() {
    shard.applyCommand(new EndAuctions(List.of(getAuction().id())));
  }

  private int countEpochsToEnd() {
    int epochCount = 0;
    for (; getAuction() != null && epochCount < 10_000; epochCount++) {
      shard.advanceEpochs(1);
    }
    return epochCount;
  }

  private List<ClosingPrice> listCloses(int day) {
    return shard.getState().getAuctions().getClosingPrices().listCloses(day).stream()
        .map(InstrumentClose::close)
        .toList();
  }

  /** Describes the fills and cancellations since the last call. */
  private List<String> takeEvents() {
    return shard.takeReports().stream()
        .filter(
            report ->
                report.getKind() == ReportKind.FILL || report.getKind() == ReportKind.CANCELLED)
        .map(
            report ->
                "%s %s %d@%d"
                    .formatted(
                        report.getClientOrderId(),
                        report.getKind() == ReportKind.FILL ? "FILL" : report.getCancelCause(),
                        report.getQuantity(),
                        report.getPrice()))
        .toList();
  }
}
