package com.rivanne.matching;

import static com.rivanne.cluster.control.ShardCommand.SetCreditLimits.UNCHANGED;
import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createMarketBuy;
import static com.rivanne.matching.Requests.createMassCancel;
import static com.rivanne.matching.Requests.createReplace;
import static com.rivanne.matching.Requests.createSell;
import static com.rivanne.protocol.Reason.CREDIT_LIMIT;
import static com.rivanne.protocol.Reason.CREDIT_PENDING;
import static com.rivanne.protocol.Reason.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.TimeInForce;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code expectedCounts} lists after how many counts each {@link #decideRequest} is final. */
class CreditLimitTest {
  private static final FirmSet FIRM = FirmSet.of(1);
  private static final long DEFAULT_CAP = 0;
  // A cap counts as at most the limit.
  private static final long FULL_CAP = CreditLimits.MAX_LIMIT;

  private final CreditVenue venue = new CreditVenue(3);
  private final TestShard shard = venue.getShard(0);
  private final StringJoiner decisionCounts = new StringJoiner(" ");

  @Test
  void shouldAcceptUpToTheLimitOnOneShardWithoutACount() {
    venue.setGrossLimit(1000, FULL_CAP);

    assertThat(submitAll(createBuy("a", 6, 100), createSell("b", 2, 200), createBuy("c", 1, 1)))
        .containsExactly(NONE, NONE, CREDIT_LIMIT);
    assertThat(venue.sumExposure(1)).isEqualTo(new FirmExposure(1000, 600, 400, 1000, 0));
  }

  @Test
  void shouldAcceptUpToTheLimitOnOneShardWithTheDefaultCap() {
    venue.setGrossLimit(1000, DEFAULT_CAP);

    assertThat(decideAll(createBuy("a", 6, 100), createSell("b", 2, 200), createBuy("c", 1, 1)))
        .containsExactly(NONE, NONE, CREDIT_LIMIT);
    assertThat(venue.sumExposure(1)).isEqualTo(new FirmExposure(1000, 600, 400, 1000, 0));
    assertThat(decisionCounts).hasToString("3 3 0");
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 3 2 3 0 3", FULL_CAP + ", 0 2 3 0 3"})
  void shouldRejectExactlyAtTheLimitOnAnotherShard(long shardCap, String expectedCounts) {
    venue.setGrossLimit(1000, shardCap);
    decideRequest(1, createBuy("a", 6, 100));
    venue.runCounts(2);

    assertThat(decideAll(createBuy("b", 401, 1), createBuy("c", 400, 1)))
        .containsExactly(CREDIT_LIMIT, NONE);
    venue.submitRequest(1, createCancel("x", "a"));
    venue.runCounts(2);
    assertThat(decideAll(createBuy("b", 401, 1), createBuy("d", 600, 1)))
        .containsExactly(CREDIT_LIMIT, NONE);
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @Test
  void shouldRefuseBeyondTheCapWithoutUsingTheIdAndLetCancelsPass() {
    venue.setGrossLimit(1000, 100);

    assertThat(submitAll(createBuy("a", 100, 1), createBuy("b", 1, 1), createCancel("x", "a")))
        .containsExactly(NONE, CREDIT_PENDING, NONE);
    assertThat(submitAll(createBuy("b", 1, 1))).containsExactly(NONE);
  }

  @Test
  void shouldNotAdvanceTheStreamPastAPendingOrder() {
    venue.setGrossLimit(1000, 100);
    shard.submitRecord(TestShard.createRecord(createBuy("a", 1, 1), 7, 1, false));

    assertThat(
            shard.submitRecord(TestShard.createRecord(createBuy("b", 500, 1), 7, 2, true)).reason())
        .isEqualTo(CREDIT_PENDING);
    assertThat(
            shard.submitRecord(TestShard.createRecord(createBuy("c", 1, 1), 7, 3, true)).reason())
        .isEqualTo(Reason.OUT_OF_ORDER);
  }

  @Test
  void shouldReserveTheWholeLimitForOneOrderAboveTheCap() {
    venue.setGrossLimit(1000, 10);

    assertThat(venue.submitUntilFinal(0, createBuy("a", 1000, 1))).isEqualTo(NONE);
    assertThat(venue.submitUntilFinal(1, createBuy("b", 1, 1))).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  void shouldGrantOnlyTheSimultaneousOrdersThatFit() {
    venue.setGrossLimit(1000, 10);
    List<Integer> shards = List.of(0, 1, 2);
    shards.forEach(index -> venue.submitRequest(index, createBuy("a", 400, 1)));
    venue.runCounts(2);

    assertThat(shards.stream().map(index -> decideRequest(index, createBuy("a", 400, 1))))
        .containsExactly(NONE, NONE, CREDIT_LIMIT);
    assertThat(decisionCounts).hasToString("0 0 2");
  }

  @Test
  void shouldReleaseAReservationThatIsNotUsed() {
    venue.setGrossLimit(1000, 10);
    venue.submitRequest(0, createBuy("a", 900, 1));
    venue.runCounts(3);
    assertThat(venue.submitUntilFinal(1, createBuy("b", 1000, 1))).isEqualTo(CREDIT_PENDING);

    venue.runCounts(20);

    assertThat(venue.submitUntilFinal(1, createBuy("b", 1000, 1))).isEqualTo(NONE);
  }

  @Test
  void shouldAcceptABuyAndASellAboveTheCapWhoseRetriesAlternate() {
    venue.setLimits(FIRM, UNCHANGED, 1000, 10);
    OrderRequest buy = createBuy("buy", 500, 1);
    OrderRequest sell = createSell("sell", 250, 2);
    assertThat(submitAll(buy)).containsExactly(CREDIT_PENDING);
    venue.runCounts(2);
    assertThat(submitAll(sell)).containsExactly(CREDIT_PENDING);
    venue.runCounts(2);

    assertThat(submitAll(buy, sell)).containsExactly(NONE, NONE);
  }

  @Test
  void shouldReserveForTheOppositeSideOnceAnUnusedGrantExpires() {
    venue.setLimits(FIRM, UNCHANGED, 1000, 10);
    submitAll(createBuy("abandoned", 500, 1));
    venue.runCounts(21);

    assertThat(venue.submitUntilFinal(0, createSell("sell", 250, 2))).isEqualTo(NONE);
  }

  @Test
  void shouldReplaceAnUnusedGrantForALargerOrderOfTheSameSide() {
    venue.setLimits(FIRM, UNCHANGED, 1000, 10);
    submitAll(createBuy("abandoned", 500, 1));
    venue.runCounts(2);

    assertThat(venue.submitUntilFinal(0, createBuy("larger", 900, 1))).isEqualTo(NONE);
  }

  @Test
  void shouldUseTheWholeLimitInOrdersThatKeepReachingTheCap() {
    venue.setGrossLimit(1000, 70);

    for (int index = 0; index < 20; index++) {
      assertThat(venue.submitUntilFinal(0, createBuy("b" + index, 50, 1))).isEqualTo(NONE);
    }
    assertThat(venue.submitUntilFinal(0, createBuy("last", 1, 1))).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  void shouldReportASmallChangeOnlyWhenACountNamesTheFirm() {
    venue.setGrossLimit(1_000_000, 100_000);
    submitAll(createBuy("a", 5, 1));
    venue.runCounts(2);

    assertThat(venue.getCounter().describeFirm(1).gross()).isZero();
    assertThat(venue.readFromLedger(1).gross()).isEqualTo(5);
  }

  @Test
  void shouldDecideALargeOrderAtTheLimitWithTheUnreportedChanges() {
    venue.setGrossLimit(1_000_000, 100_000);
    venue.submitRequest(1, createBuy("small", 5, 1));
    venue.runCounts(2);

    assertThat(venue.submitUntilFinal(0, createBuy("a", 999_996, 1))).isEqualTo(CREDIT_LIMIT);
    assertThat(venue.submitUntilFinal(0, createBuy("b", 999_995, 1))).isEqualTo(NONE);
  }

  @Test
  void shouldPublishAnExactFirstTotal() {
    venue.setGrossLimit(1_000_000, 300_000);
    venue.submitRequest(1, createBuy("small", 5, 1));
    venue.runCounts(2);
    venue.readFromLedger(1);
    venue.submitRequest(1, createCancel("x", "small"));
    venue.submitRequest(2, createBuy("first", 250_000, 1));
    venue.runCounts(2);
    venue.submitRequest(2, createBuy("second", 250_000, 1));
    venue.runCounts(2);

    assertThat(venue.submitUntilFinal(0, createBuy("rest", 500_000, 1))).isEqualTo(NONE);
  }

  @Test
  void shouldReportWhatARestingOrderHasSoldInEpochsThatSettledBeforeTheCount() {
    venue.setLimits(FIRM, UNCHANGED, 1_000_000, 300_000);
    submitAll(createSell("s", 2000, 100));
    venue.runCounts(2);
    submitAll(createBuy("o", 2000, 100).setFirm(2));
    for (long epoch = 1; epoch <= 3; epoch++) {
      shard.applyEntry(ShardEntries.encodeSealEpoch(epoch, epoch - 1));
    }
    venue.runCounts(2);

    assertThat(venue.submitUntilFinal(1, createBuy("b", 12_000, 100))).isEqualTo(NONE);
  }

  @ParameterizedTest
  @CsvSource({"" + DEFAULT_CAP, "" + FULL_CAP})
  void shouldTrackEachFirmOfSeveralPagesSeparately(long shardCap) {
    int firmCount = 25_000;
    shard.applyCommand(new ExtendListing(new Listing(firmCount, List.of()), true));
    venue.setLimits(ClusterConfig.ALL_FIRMS, 1_000_000, 2_000_000, shardCap);
    submitAll(
        IntStream.rangeClosed(1, firmCount)
            .mapToObj(firm -> createBuy("a", firm, 1).setFirm(firm))
            .toArray(OrderRequest[]::new));
    venue.runCounts(1);
    shard.restartFromSnapshot();

    for (int firm = 1; firm <= firmCount; firm++) {
      assertThat(venue.sumExposure(firm))
          .isEqualTo(new FirmExposure(firm, firm, 0, 1_000_000, 2_000_000));
    }
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 3 0 2 3", FULL_CAP + ", 0 0 2 3"})
  void shouldOffsetPurchasesBySalesOnAnotherShardButNotByOpenSells(
      long shardCap, String expectedCounts) {
    venue.setLimits(FIRM, UNCHANGED, 1000, shardCap);
    decideRequest(1, createSell("s", 9, 100));
    decideRequest(1, createBuy("other", 4, 100).setFirm(2));
    venue.runCounts(2);

    assertThat(decideRequest(0, createBuy("a", 1401, 1))).isEqualTo(CREDIT_LIMIT);
    assertThat(decideRequest(0, createBuy("b", 1400, 1))).isEqualTo(NONE);
    assertThat(venue.sumExposure(1)).isEqualTo(new FirmExposure(2300, 1000, 900, 0, 1000));
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 0 0 0 2", FULL_CAP + ", 0 0 0 2"})
  void shouldCountWhatAFirmTradedAndHoldsBeforeItsLimitIsSet(long shardCap, String expectedCounts) {
    decideAll(createSell("o", 3, 100).setFirm(2), createBuy("a", 8, 100), createSell("b", 1, 200));
    shard.restartFromSnapshot();

    venue.setGrossLimit(1100, shardCap);

    assertThat(venue.getCounter().describeFirm(1))
        .isEqualTo(new FirmExposure(1000, 800, -100, 1100, 0));
    assertThat(decideRequest(1, createBuy("c", 101, 1))).isEqualTo(CREDIT_LIMIT);
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 3 2 0 0 0 0 0 0 2", FULL_CAP + ", 0 2 0 0 0 0 0 0 2"})
  void shouldLetAFirmOverALoweredLimitOnlyReduce(long shardCap, String expectedCounts) {
    venue.setGrossLimit(1000, shardCap);
    decideAll(createBuy("a", 9, 100));
    venue.setGrossLimit(300, UNCHANGED);

    assertThat(decideRequest(1, createBuy("b", 1, 1))).isEqualTo(CREDIT_LIMIT);
    assertThat(
            decideAll(
                createReplace("a", createBuy("up", 9, 101)),
                createReplace("a", createBuy("fewer", 8, 100)),
                createReplace("fewer", createBuy("lower", 8, 90)),
                createSell("fill", 1, 90).setFirm(2),
                createBuy("new", 1, 1),
                createMassCancel("all"),
                createBuy("again", 210, 1)))
        .containsExactly(CREDIT_LIMIT, NONE, NONE, NONE, CREDIT_LIMIT, NONE, NONE);
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 3 0", FULL_CAP + ", 0 0"})
  void shouldAcceptAnythingOnceTheLimitIsLifted(long shardCap, String expectedCounts) {
    venue.setLimits(FirmSet.of(1, 2), 100, UNCHANGED, shardCap);
    decideAll(createBuy("a", 100, 1));

    venue.storeLimits(FIRM, 0, UNCHANGED, UNCHANGED);

    assertThat(decideAll(createBuy("b", 1000, 1))).containsExactly(NONE);
    assertThat(venue.sumExposure(1)).isEqualTo(FirmExposure.UNLIMITED);
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 2 0 3 0 0", FULL_CAP + ", 0 0 0 0 0"})
  void shouldKeepTheTradedValuesWhileTheLimitIsLifted(long shardCap, String expectedCounts) {
    venue.setGrossLimit(1000, shardCap);
    decideAll(createBuy("a", 3, 100), createSell("o", 2, 100).setFirm(2), createSell("b", 4, 150));
    venue.storeLimits(FIRM, 0, UNCHANGED, UNCHANGED);
    decideAll(createBuy("p", 1, 150).setFirm(2), createCancel("x", "a"));

    venue.setGrossLimit(2000, shardCap);

    assertThat(venue.getCounter().describeFirm(1))
        .isEqualTo(new FirmExposure(800, 50, 400, 2000, 0));
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 0 0 0 0 0 2", FULL_CAP + ", 0 0 0 0 0 0"})
  void shouldValueMarketOrdersAndCrossingSellsAtTheirHighestFillPrice(
      long shardCap, String expectedCounts) {
    venue.setGrossLimit(1000, shardCap);
    decideAll(
        createSell("o1", 5, 100).setFirm(2),
        createSell("o2", 50, 200).setFirm(2),
        createBuy("o3", 50, 90).setFirm(2));

    assertThat(decideAll(createMarketBuy("a", 6), createSell("b", 12, 1), createMarketBuy("c", 5)))
        .containsExactly(CREDIT_LIMIT, CREDIT_LIMIT, NONE);
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 2 0 3", FULL_CAP + ", 0 0 3"})
  void shouldValueAMarketBuyBeyondTheOwnOffersThatItCancels(long shardCap, String expectedCounts) {
    venue.setLimits(FIRM, UNCHANGED, 1000, shardCap);
    decideAll(createSell("own", 5, 100), createSell("o", 50, 300).setFirm(2));
    OrderRequest buy =
        createMarketBuy("a", 5).setSelfTradePrevention(SelfTradePrevention.CANCEL_RESTING);

    assertThat(decideRequest(0, buy)).isEqualTo(CREDIT_LIMIT);
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 0 3 3 0", FULL_CAP + ", 0 0 0 0"})
  void shouldValueAuctionOrdersAtTheReferencePriceUntilTheUncross(
      long shardCap, String expectedCounts) {
    venue.setGrossLimit(1000, shardCap);
    shard.applyCommand(new StartAuctions(List.of(0), AuctionType.OPENING, 100));

    assertThat(
            decideAll(
                createSell("low", 11, 1),
                createSell("s", 8, 50),
                createMarketBuy("m", 2).setTimeInForce(TimeInForce.DAY),
                createBuy("o", 3, 60).setFirm(2)))
        .containsExactly(CREDIT_LIMIT, NONE, NONE, NONE);
    shard.restartFromSnapshot();
    assertThat(venue.sumExposure(1).gross()).isEqualTo(1000);
    shard.applyCommand(new EndAuctions(List.of(shard.getStatus(0).auction().id())));

    // It has bought 2 and sold 5 at 50, and still offers 3.
    assertThat(venue.sumExposure(1)).isEqualTo(new FirmExposure(500, -150, 300, 1000, 0));
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 0", FULL_CAP + ", 0"})
  void shouldRejectAMarketOrderInAnAuctionWithoutAReferencePrice(
      long shardCap, String expectedCounts) {
    venue.setGrossLimit(1000, shardCap);
    shard.applyCommand(new StartAuctions(List.of(0), AuctionType.OPENING, Prices.NONE));

    assertThat(decideAll(createMarketBuy("m", 2).setTimeInForce(TimeInForce.DAY)))
        .containsExactly(Reason.NO_REFERENCE_PRICE);
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @Test
  void shouldStartEachDayAtZeroAndIgnoreTheEarlierDayOfOtherShards() {
    venue.setLimits(FIRM, UNCHANGED, 1000, 500);
    venue.submitUntilFinal(1, createSell("s", 10, 100));
    venue.submitRequest(1, createBuy("o", 10, 100).setFirm(2));
    venue.runCounts(2);

    shard.announceDays(1, 0, 1);

    assertThat(venue.submitUntilFinal(0, createBuy("a", 1500, 1))).isEqualTo(CREDIT_PENDING);
    venue.getShard(1).announceDays(1, 0, 1);
    venue.getShard(2).announceDays(1, 0, 1);
    venue.runCounts(2);
    assertThat(venue.submitUntilFinal(0, createBuy("a", 1500, 1))).isEqualTo(CREDIT_LIMIT);
    assertThat(venue.submitUntilFinal(1, createSell("t", 10, 100))).isEqualTo(NONE);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 0", FULL_CAP + ", 0"})
  void shouldLimitAFirmThatIsAddedLater(long shardCap, String expectedCounts) {
    venue.setLimits(ClusterConfig.ALL_FIRMS, 100, UNCHANGED, shardCap);

    shard.applyCommand(new ExtendListing(new Listing(TestShard.FIRM_COUNT + 1, List.of()), true));

    assertThat(decideAll(createBuy("a", 101, 1).setFirm(TestShard.FIRM_COUNT + 1)))
        .containsExactly(CREDIT_LIMIT);
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 3 3", FULL_CAP + ", 3 0"})
  void shouldNetEarlierSelfTradesWhoseSumsExceedALong(long shardCap, String expectedCounts) {
    tradeBeyondLongRange(1);

    venue.setLimits(FIRM, UNCHANGED, 1000, shardCap);

    assertThat(venue.getCounter().describeFirm(1).getNet()).isZero();
    assertThat(decideAll(createBuy("a", 1001, 1), createBuy("b", 1000, 1)))
        .containsExactly(CREDIT_LIMIT, NONE);
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({DEFAULT_CAP + ", 0 2", FULL_CAP + ", 0 2"})
  void shouldBlockAFirmWhoseEarlierPurchasesExceedALong(long shardCap, String expectedCounts) {
    tradeBeyondLongRange(2);

    venue.setLimits(FIRM, UNCHANGED, 1000, shardCap);

    assertThat(venue.getCounter().describeFirm(1).getNet()).isEqualTo(FirmExposure.SATURATED);
    assertThat(decideAll(createBuy("a", 1, 1))).containsExactly(CREDIT_LIMIT);
    assertThat(decideRequest(1, createBuy("a", 1, 1))).isEqualTo(CREDIT_LIMIT);
    assertThat(decisionCounts).hasToString(expectedCounts);
  }

  private List<Reason> decideAll(OrderRequest... requests) {
    return Arrays.stream(requests).map(request -> decideRequest(0, request)).toList();
  }

  private Reason decideRequest(int shardIndex, OrderRequest request) {
    long firstCountId = venue.getCounter().getCount().id();
    Reason reason = venue.submitUntilFinal(shardIndex, request);
    decisionCounts.add(Long.toString(venue.getCounter().getCount().id() - firstCountId));
    return reason;
  }

  private void tradeBeyondLongRange(int sellingFirm) {
    long price = Limits.MAX_NOTIONAL / Limits.MAX_QUANTITY;
    for (int index = 0; index < 1000; index++) {
      submitAll(
          createSell("s" + index, Limits.MAX_QUANTITY, price).setFirm(sellingFirm),
          createBuy("b" + index, Limits.MAX_QUANTITY, price));
    }
  }

  private List<Reason> submitAll(OrderRequest... requests) {
    return shard.submitRequests(List.of(requests)).stream().map(TestShard.Result::reason).toList();
  }
}
