package com.rivanne.matching;

import static com.rivanne.cluster.control.ShardCommand.SetCreditLimits.UNCHANGED;
import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createMassCancel;
import static com.rivanne.matching.Requests.createSell;
import static com.rivanne.protocol.Reason.CREDIT_LIMIT;
import static com.rivanne.protocol.Reason.CREDIT_PENDING;
import static com.rivanne.protocol.Reason.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.settlement.CreditCounter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With the default cap no order passes a limit, and no order that fits is rejected. */
class CreditBoundTest {
  private static final int SHARD_COUNT = 8;
  private static final long LIMIT = 100_000;
  private static final long DEFAULT_CAP = 0;
  private static final long HIGHEST_PRICE = Limits.MAX_NOTIONAL / Limits.MAX_QUANTITY;

  private final CreditVenue venue = new CreditVenue(SHARD_COUNT);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, SHARD_COUNT})
  void shouldAcceptExactlyTheLimitOfABurstAndRejectTheRest(int usedShardCount) {
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    int[] decidedCounts = new int[usedShardCount];
    int ordersPerShard = 400 / usedShardCount;

    for (int count = 0; count < 60; count++) {
      for (int shard = 0; shard < usedShardCount; shard++) {
        while (decidedCounts[shard] < ordersPerShard
            && venue.submitRequest(shard, createBuy("a" + decidedCounts[shard], 1000, 1))
                != CREDIT_PENDING) {
          decidedCounts[shard]++;
        }
      }
      venue.runCounts(1);
    }

    assertThat(venue.sumExposure(1).gross()).isEqualTo(LIMIT);
    assertThat(decidedCounts).containsOnly(ordersPerShard);
  }

  @Test
  void shouldLeaveTheOtherShardsTheirCapsAfterSeveralGrants() {
    long cap = LIMIT / 2 / SHARD_COUNT;
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    for (int shard = 0; shard < 4; shard++) {
      assertThat(venue.submitUntilFinal(shard, createBuy("a", cap + 1, 1))).isEqualTo(NONE);
      venue.runCounts(2);
    }

    assertThat(venue.submitRequest(4, createBuy("a", cap, 1))).isEqualTo(NONE);
    assertThat(venue.submitRequest(3, createBuy("b", cap + 1000, 1))).isEqualTo(NONE);
  }

  @Test
  void shouldGiveNoCapToAFirmWhoseNewLimitIsNotCounted() {
    venue.submitRequest(0, createBuy("a", LIMIT, 1));

    venue.storeLimits(FirmSet.of(1), LIMIT, UNCHANGED, DEFAULT_CAP);

    assertThat(venue.submitRequest(1, createBuy("b", 1, 1))).isEqualTo(CREDIT_PENDING);
  }

  @Test
  void shouldKeepTheLoweredCapsOfAFirmWhoseLimitIsLiftedAndSetAgainWithinACount() {
    venue.setLimits(FirmSet.of(1, 2), LIMIT, UNCHANGED, DEFAULT_CAP);
    venue.submitUntilFinal(0, createBuy("a", LIMIT - 1000, 1));
    venue.runCounts(3);

    venue.storeLimits(FirmSet.of(1), 0, UNCHANGED, UNCHANGED);
    venue.setGrossLimit(LIMIT, UNCHANGED);
    venue.runCounts(3);

    assertThat(venue.submitUntilFinal(1, createBuy("b", 1001, 1))).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  void shouldGrantNothingTwiceWhenTwoLedgerLeadersCountInDifferentOrders() {
    CreditVenue pair = new CreditVenue(2);
    pair.setGrossLimit(1000, 1);
    List<CreditCounter> counters = List.of(new CreditCounter(2, 100), new CreditCounter(2, 200));
    for (int shard = 0; shard < 2; shard++) {
      pair.submitRequest(shard, createBuy("a", 900, 1));
    }
    // Each counter has the latest report of one shard, and a request from that shard alone.
    for (int round = 0; round < 2; round++) {
      for (int shard = 0; shard < 2; shard++) {
        CreditCounter counter = counters.get(shard ^ round ^ 1);
        pair.applyCount(shard, counter.getCount());
        var report = pair.getShard(shard).getState().getCredit().getReport();
        counter.addReport(shard, round == 1 ? report : CreditVenue.removeRequests(report));
      }
    }

    for (int shard = 0; shard < 2; shard++) {
      counters.get(shard).startNextCount(FirmSet.EMPTY);
      pair.applyCount(shard, counters.get(shard).getCount());
      pair.submitRequest(shard, createBuy("a", 900, 1));
    }

    assertThat(pair.sumExposure(1).gross()).isLessThanOrEqualTo(1000);
  }

  @Test
  void shouldNotRejectForACancelledOrderWhileTheCountsHaveStopped() {
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    venue.submitUntilFinal(0, createBuy("large", 95_000, 1));
    assertThat(venue.submitUntilFinal(1, createBuy("early", 6000, 1))).isEqualTo(CREDIT_LIMIT);

    venue.submitRequest(0, createCancel("x", "large"));
    venue.advanceTimeMs(300);

    assertThat(venue.submitRequest(1, createBuy("late", 6000, 1))).isEqualTo(CREDIT_PENDING);
    assertThat(venue.submitUntilFinal(1, createBuy("late", 6000, 1))).isEqualTo(NONE);
  }

  @Test
  void shouldRejectAnOrderBeyondTheLimitAlsoWhenEachCountIsSlow() {
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    venue.submitUntilFinal(0, createBuy("large", 95_000, 1));
    venue.setCountDurationMs(2000);

    assertThat(venue.submitUntilFinal(1, createBuy("a", 6000, 1))).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  void shouldNotRejectForTheGrantOfAnAbandonedOrder() {
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    venue.submitRequest(0, createBuy("abandoned", 90_000, 1));
    venue.runCounts(3);

    assertThat(venue.submitUntilFinal(1, createBuy("a", 20_000, 1))).isEqualTo(CREDIT_PENDING);
    venue.runCounts(17);
    assertThat(venue.submitUntilFinal(1, createBuy("a", 20_000, 1))).isEqualTo(NONE);
  }

  @Test
  void shouldKeepANewGrantForItsOrderWhenALargerOneIsRefused() {
    venue.setGrossLimit(LIMIT, 1);
    venue.submitRequest(0, createBuy("a", 500, 1));
    venue.runCounts(2);

    assertThat(venue.submitRequest(0, createBuy("b", 900, 1))).isEqualTo(CREDIT_PENDING);
    assertThat(venue.submitRequest(0, createBuy("a", 500, 1))).isEqualTo(NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 9})
  void shouldDecideTwoOrdersOfOneSideWhoseRetriesAlternate(int countsBetweenRetries) {
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    venue.submitUntilFinal(1, createBuy("other", 40_000, 1));
    Reason[] reasons = {CREDIT_PENDING, CREDIT_PENDING};
    long[] quantities = {20_000, 70_000};

    for (int attempt = 0; attempt < 40; attempt++) {
      int index = attempt % 2;
      reasons[index] = venue.submitRequest(0, createBuy("a" + index, quantities[index], 1));
      venue.runCounts(countsBetweenRetries);
    }

    assertThat(reasons).containsExactly(NONE, CREDIT_LIMIT);
  }

  @Test
  void shouldDecideByCurrentTotalsWhenManyFirmsAreNearTheirLimits() {
    int firmCount = 40_000;
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      venue
          .getShard(shard)
          .applyCommand(new ExtendListing(new Listing(firmCount, List.of()), true));
    }
    venue
        .getShard(0)
        .submitRequests(
            IntStream.rangeClosed(1, firmCount)
                .mapToObj(firm -> createBuy("a", 9500, 1).setFirm(firm))
                .toList());
    venue.setLimits(ClusterConfig.ALL_FIRMS, 10_000, UNCHANGED, DEFAULT_CAP);
    OrderRequest order = createBuy("b", 400, 1).setFirm(firmCount);

    assertThat(List.of(venue.submitUntilFinal(1, order), venue.submitUntilFinal(2, order)))
        .containsExactly(NONE, CREDIT_LIMIT);
  }

  @Test
  void shouldReplayTheCapsOfVersion5AndCountAgainAfterTheUpgrade() {
    TestShard shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    shard.applyCommand(new SetCreditLimits(FirmSet.of(1), LIMIT, 0, DEFAULT_CAP, SHARD_COUNT));
    assertThat(shard.submitRequest(createBuy("a", LIMIT / 2 - 1, 1)).reason()).isEqualTo(NONE);
    shard.restartFromSnapshot();
    assertThat(shard.submitRequest(createBuy("b", 2, 1)).reason()).isEqualTo(CREDIT_PENDING);

    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V6));
    shard.restartFromSnapshot();

    assertThat(shard.submitRequest(createBuy("c", 1, 1)).reason()).isEqualTo(CREDIT_PENDING);
    assertThat(shard.getState().getCredit().describeFirm(1).gross()).isEqualTo(LIMIT / 2 - 1);
  }

  @Test
  void shouldRenewTheCapsOfHealthyShardsWhileAnotherShardIsDown() {
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    venue.setShardDown(SHARD_COUNT - 1, true);
    venue.runCounts(2);

    for (int index = 0; index < 8; index++) {
      assertThat(venue.submitUntilFinal(index % 3, createBuy("a" + index, LIMIT / 10, 1)))
          .isEqualTo(NONE);
      venue.runCounts(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldHoldBackTheCapOfASkippedShardUntilItHasCaughtUp(boolean hasAppliedOpenCount) {
    long cap = LIMIT / 2 / SHARD_COUNT;
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    venue.setShardDown(1, true);
    venue.runCounts(3);
    if (hasAppliedOpenCount) {
      venue.applyOpenCount(1);
    }
    for (int index = 0; index < 100; index++) {
      assertThat(venue.submitUntilFinal(0, createBuy("a" + index, 1000, 1)))
          .isNotEqualTo(CREDIT_LIMIT);
    }
    long usedCredit = venue.sumExposure(1).gross();
    assertThat(usedCredit).isBetween(LIMIT - cap - 1000, LIMIT - cap);
    CreditCounter counter = venue.getCounter();

    venue.setShardDown(1, false);
    venue.runCounts(4);

    assertThat(venue.getCounter()).isSameAs(counter);
    assertThat(venue.submitUntilFinal(2, createBuy("rest", LIMIT - usedCredit, 1))).isEqualTo(NONE);
    assertThat(venue.submitUntilFinal(1, createBuy("b", 1, 1))).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  void shouldRejectAnOrderBeyondTheLimitWhileOneShardAnswersEveryCountLate() {
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    venue.submitUntilFinal(0, createBuy("large", 95_000, 1));
    Reason reason = CREDIT_PENDING;

    for (int cut = 1; cut < 60 && reason == CREDIT_PENDING; cut++) {
      venue.setShardDown(2, cut % 6 != 0);
      venue.runCounts(1);
      reason = venue.submitRequest(1, createBuy("a", 6000, 1));
    }

    assertThat(reason).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  @ExpectedToFail(
      value = "A sell has no maximum; see journal/bugs/matching/limits-at-the-auction-price.md",
      withExceptions = AssertionError.class)
  void shouldStayWithinTheLimitWhenAnAuctionEndsAboveItsReferencePrice() {
    TestShard shard = venue.getShard(0);
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    shard.applyCommand(new StartAuctions(List.of(0), AuctionType.OPENING, 100));
    venue.submitUntilFinal(0, createSell("a", LIMIT / 100, 100));
    shard.submitRequest(createBuy("bid", LIMIT, 200).setFirm(2));

    shard.applyCommand(new EndAuctions(List.of(shard.getStatus(0).auction().id())));

    assertThat(venue.sumExposure(1).gross()).isLessThanOrEqualTo(LIMIT);
  }

  @Test
  @ExpectedToFail(
      value = "A sell has no maximum; see journal/bugs/matching/limits-at-the-auction-price.md",
      withExceptions = AssertionError.class)
  void shouldStayWithinTheValueLimitWhenAnAuctionEndsAboveItsReferencePrice() {
    TestShard shard = venue.getShard(0);
    shard.applyCommand(new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_VALUE, LIMIT));
    shard.applyCommand(new StartAuctions(List.of(0), AuctionType.OPENING, 100));
    shard.submitRequest(createSell("a", LIMIT / 100, 100));
    shard.submitRequest(createBuy("bid", LIMIT, 200).setFirm(2));

    shard.applyCommand(new EndAuctions(List.of(shard.getStatus(0).auction().id())));

    assertThat(shard.takeReports())
        .filteredOn(report -> report.getFirm() == 1)
        .allMatch(report -> report.getPrice() * report.getQuantity() <= LIMIT);
  }

  @Test
  void shouldFreeTheCreditOfCancelledOrdersWhoseSumExceedsALong() {
    for (int index = 0; index < 1000; index++) {
      venue.submitRequest(0, createBuy("a" + index, Limits.MAX_QUANTITY, HIGHEST_PRICE));
    }
    venue.setGrossLimit(LIMIT, DEFAULT_CAP);
    assertThat(venue.readFromLedger(1).gross()).isEqualTo(FirmExposure.SATURATED);
    venue.getShard(0).restartFromSnapshot();

    venue.submitRequest(0, createMassCancel("all"));
    venue.runCounts(2);

    assertThat(venue.sumExposure(1)).isEqualTo(new FirmExposure(0, 0, 0, LIMIT, 0));
    assertThat(venue.submitUntilFinal(1, createBuy("b", LIMIT, 1))).isEqualTo(NONE);
  }

  @Test
  void shouldKeepTheNetExposureExactAtAnyGrossExposure() {
    venue.setLimits(FirmSet.of(1), UNCHANGED, Limits.MAX_NOTIONAL, DEFAULT_CAP);

    for (int index = 0; index < 300; index++) {
      OrderRequest buy = createBuy("b" + index, Limits.MAX_QUANTITY, HIGHEST_PRICE);
      OrderRequest sell = createSell("s" + index, Limits.MAX_QUANTITY, HIGHEST_PRICE);
      Reason reason = venue.submitUntilFinal(0, index % 2 == 0 ? buy : sell);
      venue.submitRequest(0, (index % 2 == 0 ? sell : buy).setFirm(2));
      assertThat(reason).isEqualTo(NONE);
    }
    venue.getShard(0).restartFromSnapshot();

    assertThat(venue.sumExposure(1).getNet()).isZero();
    assertThat(venue.submitUntilFinal(1, createBuy("a", Limits.MAX_QUANTITY, HIGHEST_PRICE)))
        .isEqualTo(NONE);
    assertThat(venue.submitUntilFinal(0, createBuy("c", 1, 1))).isEqualTo(CREDIT_LIMIT);
  }
}
