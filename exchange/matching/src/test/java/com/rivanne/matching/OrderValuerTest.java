package com.rivanne.matching;

import static com.rivanne.cluster.control.ShardCommand.SetCreditLimits.UNCHANGED;
import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createMarketBuy;
import static com.rivanne.matching.Requests.createReplace;
import static com.rivanne.matching.Requests.createSell;
import static com.rivanne.protocol.Reason.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A value limit and a credit limit of the same amount decide each order alike. */
@ParameterizedClass
@EnumSource(names = {"FIRM_VALUE_LIMIT", "CREDIT_LIMIT"})
class OrderValuerTest {
  private static final long LIMIT = 10_000;
  private static final List<Integer> INSTRUMENT_IDS = List.of(0);

  private final CreditVenue venue = new CreditVenue(1);
  private final TestShard shard = venue.getShard(0);
  @Parameter private Reason rejection;

  @BeforeEach
  void setLimit() {
    if (rejection == Reason.CREDIT_LIMIT) {
      venue.setLimits(FirmSet.of(1), LIMIT, UNCHANGED, 0);
    } else {
      shard.applyCommand(new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_VALUE, LIMIT));
    }
  }

  @Test
  void shouldValueALowSellInAnAuctionAtTheReferencePrice() {
    shard.applyCommand(new StartAuctions(INSTRUMENT_IDS, AuctionType.OPENING, 100));

    assertLargestOrder(createSell("a", 100, 1));
  }

  @Test
  void shouldValueALowSellAtTheBestBidInAnAuctionWithoutAReferencePrice() {
    shard.applyCommand(new StartAuctions(INSTRUMENT_IDS, AuctionType.OPENING, Prices.NONE));
    shard.submitRequest(createBuy("bid", 1000, 100).setFirm(2));

    assertLargestOrder(createSell("a", 100, 1));
  }

  @Test
  void shouldValueASellThatStartsAVolatilityAuctionAtTheReferencePrice() {
    setRanges(200);
    shard.submitRequest(createBuy("bid", 1000, 97).setFirm(2));

    assertLargestOrder(createSell("a", 100, 1));
  }

  @Test
  void shouldValueAMarketBuyThatStartsAVolatilityAuctionAtTheOffersBeyondTheRange() {
    setRanges(200);
    shard.submitRequest(createSell("near", 1, 101).setFirm(2));
    shard.submitRequest(createSell("far", 1000, 200).setFirm(2));

    assertLargestOrder(createMarketBuy("a", 50).setTimeInForce(TimeInForce.DAY));
  }

  @Test
  void shouldValueASellThatFillsWithinTheRangesAtTheBestBid() {
    setRanges(3000);
    shard.submitRequest(createBuy("bid", 1000, 80).setFirm(2));

    assertLargestOrder(createSell("a", 125, 80));
  }

  @Test
  void shouldNotValueASellAtItsOwnBidThatItCancels() {
    shard.submitRequest(createBuy("own", 1, 200));
    shard.submitRequest(createBuy("bid", 1000, 98).setFirm(2));

    OrderRequest sell = createSell("a", 100, 1);
    assertThat(submitOrder(sell.setSelfTradePrevention(SelfTradePrevention.CANCEL_RESTING)))
        .isEqualTo(NONE);
  }

  @Test
  void shouldLetASellFromBeforeAnAuctionLowerItsValue() {
    assertThat(submitOrder(createSell("a", 100, 100))).isEqualTo(NONE);
    shard.applyCommand(new StartAuctions(INSTRUMENT_IDS, AuctionType.OPENING, 200));

    assertThat(submitOrder(createReplace("a", createSell("more", 101, 1)))).isEqualTo(rejection);
    assertThat(submitOrder(createReplace("a", createSell("less", 60, 99)))).isEqualTo(NONE);
    assertThat(venue.sumExposure(1).gross()).isLessThanOrEqualTo(LIMIT);
  }

  private void setRanges(int basisPoints) {
    shard.applyCommand(
        new SetRanges(INSTRUMENT_IDS, new VolatilityRanges(basisPoints, basisPoints), 100));
  }

  /** Requires that {@code order} is accepted, and that one more share is rejected. */
  private void assertLargestOrder(OrderRequest order) {
    OrderRequest larger = new OrderRequest();
    larger.copyFrom(order);
    larger.setQuantity(order.getQuantity() + 1).getClientOrderId().setText("larger");

    assertThat(List.of(submitOrder(larger), submitOrder(order))).containsExactly(rejection, NONE);
  }

  private Reason submitOrder(OrderRequest order) {
    return venue.submitUntilFinal(0, order);
  }
}
