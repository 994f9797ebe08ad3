package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ShardCommand.SetBand;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowingBandTest {
  /** The band is 5% and the dynamic range 2%, both around 4,000. */
  @ParameterizedTest
  @CsvSource({
    "6, IOC, 4060, 4120, 4263",
    "6, DAY, 4060, 4120, 4263",
    "6, DAY, 3940, 4190, 4200",
    "6, IOC, 3940, 4190, 4137",
    "5, IOC, 4060, 4120, 4200"
  })
  void shouldFollowTheFillOfARequestThatStartsAVolatilityAuction(
      int clusterVersion,
      TimeInForce timeInForce,
      long fillPrice,
      long limitPrice,
      long expectedUpperPrice) {
    TestShard shard = new TestShard(1, ShardLimits.DEFAULT, clusterVersion);
    shard.applyCommand(new SetBand(List.of(0), new PriceBand(4_000, 500, true)));
    shard.applyCommand(new SetRanges(List.of(0), new VolatilityRanges(200, 0, 5, 0), 4_000));
    shard.submitRequest(createSell("near", 30, fillPrice).setFirm(2));
    shard.submitRequest(createSell("far", 30, 4_100).setFirm(2));

    shard.submitRequest(createBuy("b", 80, limitPrice).setTimeInForce(timeInForce));

    TradingState state = shard.getState().getCommands().getTradingState(0);
    assertThat(state.phase()).isEqualTo(TradingPhase.AUCTION);
    assertThat(state.upperPrice()).isEqualTo(expectedUpperPrice);
    assertThat(shard.takeReports())
        .map(ExecutionReport::getCancelCause)
        .doesNotContain(CancelCause.PRICE_BAND);
  }
}
