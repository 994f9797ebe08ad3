package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createSell;
import static com.rivanne.protocol.Reason.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReportKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An auction above its reference price of 100 fills the orders that fit firm 1's limits. */
class AuctionWithinLimitsTest {
  private static final long LIMIT = 100_000;
  private static final int MAX_EPOCH_COUNT = 200;

  private final CreditVenue venue = new CreditVenue(8);
  private final TestShard shard = venue.getShard(0);

  @Test
  void shouldFillASellWhoseEarlierFillsHadALowerPrice() {
    shard.applyCommand(new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_VALUE, LIMIT));
    submitOrder(createSell("sell", 1000, 90));
    submitOrder(createBuy("first", 900, 90).setFirm(2));
    startAuction();
    submitOrder(createBuy("second", 200, 110).setFirm(2));

    assertThat(endAuction()).containsExactly("sell 900 at 90", "sell 100 at 110");
  }

  @Test
  void shouldFillASellWhoseCreditNoCountDecides() {
    venue.setGrossLimit(LIMIT, 0);
    startAuction();
    submitOrder(createSell("sell", 400, 100));
    submitOrder(createBuy("bid", 500, 240).setFirm(2));
    venue.runCounts(25);

    assertThat(endAuction()).containsExactly("sell 400 at 240");
  }

  private void startAuction() {
    shard.applyCommand(new StartAuctions(List.of(0), AuctionType.OPENING, 100));
  }

  private void submitOrder(OrderRequest order) {
    assertThat(venue.submitUntilFinal(0, order)).isEqualTo(NONE);
  }

  /** Ends the auction while no credit count runs, and returns all fills of firm 1. */
  private List<String> endAuction() {
    shard.applyCommand(new EndAuctions(List.of(shard.getStatus(0).auction().id())));
    for (int epoch = 0; epoch < MAX_EPOCH_COUNT && shard.getStatus(0).auction() != null; epoch++) {
      shard.advanceEpochs(1);
    }
    assertThat(shard.getStatus(0).auction()).isNull();
    return shard.takeReports().stream()
        .filter(report -> report.getKind() == ReportKind.FILL && report.getFirm() == 1)
        .map(
            fill ->
                "%s %d at %d"
                    .formatted(fill.getClientOrderId(), fill.getQuantity(), fill.getPrice()))
        .toList();
  }
}
