package com.rivanne.matching;

import static com.rivanne.cluster.control.ShardCommand.SetCreditLimits.UNCHANGED;
import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createSell;
import static com.rivanne.protocol.Reason.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Firm 1 has the limits, in an auction that ends at twice its reference price of 100. */
class AuctionLimitCheckTest {
  private static final long LIMIT = 100_000;

  private final CreditVenue venue = new CreditVenue(8);
  private final TestShard shard = venue.getShard(0);

  @BeforeEach
  void startAuction() {
    shard.applyCommand(new StartAuctions(List.of(0), AuctionType.OPENING, 100));
  }

  @ParameterizedTest
  @ValueSource(strings = {"value", "gross", "net"})
  void shouldCancelASellThatExceedsALimitAtTheAuctionPrice(String limit) {
    setLimit(limit);
    submitOrder(createSell("a", 501, 100));
    submitOrder(createSell("other", 700, 100).setFirm(3));
    submitOrder(createBuy("bid", 5000, 200).setFirm(2));

    assertThat(endAuction()).containsExactly("a cancelled", "bid 700 at 200", "other 700 at 200");
  }

  @ParameterizedTest
  @ValueSource(strings = {"value", "gross", "net"})
  void shouldFillASellThatUsesExactlyItsLimitAtTheAuctionPrice(String limit) {
    setLimit(limit);
    submitOrder(createSell("a", 500, 100));
    submitOrder(createBuy("bid", 5000, 200).setFirm(2));

    assertThat(endAuction()).containsExactly("bid 500 at 200", "a 500 at 200");
  }

  @ParameterizedTest
  @ValueSource(strings = {"value", "gross", "net"})
  void shouldCountOnlyTheFilledPartOfASellAtTheAuctionPrice(String limit) {
    shard.applyCommand(new StartAuctions(List.of(0), AuctionType.OPENING, 50));
    setLimit(limit);
    submitOrder(createMarketOrder(createSell("a", 1000, 1)));
    submitOrder(createBuy("bid", 500, 200).setFirm(2));

    assertThat(endAuction()).containsExactly("bid 500 at 200", "a 500 at 200", "a cancelled");
  }

  @ParameterizedTest
  @ValueSource(strings = {"value", "gross", "net"})
  void shouldCancelOnlyTheMarketBuyThatRaisesThePriceBeyondItsLimit(String limit) {
    setLimit(limit);
    shard.applyCommand(new SetFirmControl(FirmSet.of(2), FirmControl.MAX_ORDER_VALUE, 10_000));
    submitOrder(createMarketOrder(createBuy("small", 100, 1)).setFirm(2));
    submitOrder(createMarketOrder(createBuy("large", 600, 1)));
    submitOrder(createSell("near", 100, 100).setFirm(3));
    submitOrder(createSell("far", 5000, 200).setFirm(3));

    assertThat(endAuction())
        .containsExactly("large cancelled", "small 100 at 100", "near 100 at 100");
  }

  @Test
  void shouldCountTheOtherShardsAndKeepTheOrdersThatFit() {
    setLimit("gross");
    assertThat(venue.submitUntilFinal(1, createBuy("elsewhere", 35_000, 1))).isEqualTo(NONE);
    submitOrder(createSell("a", 100, 100));
    submitOrder(createSell("b", 300, 100));
    submitOrder(createSell("c", 150, 100));
    submitOrder(createBuy("bid", 5000, 200).setFirm(2));

    assertThat(endAuction())
        .containsExactly(
            "b cancelled", "bid 100 at 200", "a 100 at 200", "bid 150 at 200", "c 150 at 200");
    assertThat(venue.sumExposure(1).gross()).isEqualTo(85_000);
  }

  @Test
  void shouldCancelNothingWhileTheCountsHaveStopped() {
    setLimit("gross");
    submitOrder(createSell("a", 500, 100));
    submitOrder(createBuy("bid", 5000, 200).setFirm(2));
    venue.runCounts(25);
    venue.advanceTimeMs(1000);

    shard.applyCommand(new EndAuctions(List.of(shard.getStatus(0).auction().id())));
    for (int epoch = 0; epoch < 200; epoch++) {
      shard.advanceEpochs(1);
    }

    assertThat(awaitUncross()).containsExactly("bid 500 at 200", "a 500 at 200");
  }

  @Test
  void shouldEndAnAuctionWhoseCreditIsNeverDecided() {
    setLimit("gross");
    submitOrder(createSell("a", 400, 100));
    submitOrder(createBuy("bid", 5000, 200).setFirm(2));
    venue.runCounts(25);
    shard.applyCommand(new EndAuctions(List.of(shard.getStatus(0).auction().id())));

    // The shard's time stands still, so its latest count stays recent.
    for (int epoch = 0; epoch < 110; epoch++) {
      shard.advanceEpochs(1);
    }

    assertThat(awaitUncross()).containsExactly("a cancelled");
  }

  @Test
  void shouldFillTheOrdersOfManyAuctionsThatShareOneReservation() {
    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    List<InstrumentConfig> instruments =
        ids.stream().map(id -> new InstrumentConfig(id, "S" + id, 1, TestShard.SHARD)).toList();
    shard.applyCommand(new ExtendListing(new Listing(TestShard.FIRM_COUNT, instruments), true));
    shard.applyCommand(new StartAuctions(ids, AuctionType.OPENING, 100));
    venue.setGrossLimit(LIMIT, 1);
    for (int id : ids) {
      submitOrder(createSell("a", 10, 100).setInstrumentId(id));
      submitOrder(createBuy("bid", 20, 200).setFirm(2).setInstrumentId(id));
    }

    shard.applyCommand(
        new EndAuctions(ids.stream().map(id -> shard.getStatus(id).auction().id()).toList()));
    for (int epoch = 0; epoch < 200; epoch++) {
      venue.runCounts(1);
      shard.advanceEpochs(1);
    }

    assertThat(venue.sumExposure(1).gross()).isEqualTo(ids.size() * 10L * 200);
  }

  private void setLimit(String limit) {
    switch (limit) {
      case "value" ->
          shard.applyCommand(new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_VALUE, LIMIT));
      case "gross" -> venue.setGrossLimit(LIMIT, 0);
      default -> venue.setLimits(FirmSet.of(1), UNCHANGED, LIMIT, 0);
    }
  }

  private void submitOrder(OrderRequest order) {
    assertThat(venue.submitUntilFinal(0, order)).isEqualTo(NONE);
  }

  private static OrderRequest createMarketOrder(OrderRequest order) {
    return order.setOrderType(OrderType.MARKET).setPrice(Prices.NONE);
  }

  private List<String> endAuction() {
    shard.applyCommand(new EndAuctions(List.of(shard.getStatus(0).auction().id())));
    return awaitUncross();
  }

  /** Returns the fills and cancellations. */
  private List<String> awaitUncross() {
    for (int epoch = 0; epoch < 80 && shard.getStatus(0).auction() != null; epoch++) {
      shard.restartFromSnapshot();
      venue.runCounts(1);
      shard.advanceEpochs(1);
    }
    assertThat(shard.getStatus(0).auction()).isNull();
    return shard.takeReports().stream()
        .filter(report -> report.getKind() != ReportKind.ACCEPTED)
        .map(
            report ->
                report.getKind() == ReportKind.FILL
                    ? "%s %d at %d"
                        .formatted(
                            report.getClientOrderId(), report.getQuantity(), report.getPrice())
                    : report.getClientOrderId() + " cancelled")
        .toList();
  }
}
