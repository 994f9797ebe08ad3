package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createReplace;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ShardCommand.SetBand;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Only an accepted request cancels the orders that a band has left outside. */
class RejectedRequestTest {
  static Stream<Arguments> listRejectedRequests() {
    return Stream.of(
        arguments(createReplace("near", createSell("r", 1, 100)), Reason.SIDE_MISMATCH),
        arguments(createReplace("unsent", createSell("r", 1, 100)), Reason.UNKNOWN_ORDER),
        arguments(createSell("r", 21, 90), Reason.FIRM_QUANTITY_LIMIT),
        arguments(createSell("r", 11, 90), Reason.FIRM_VALUE_LIMIT),
        arguments(createSell("r", 1, 100).setPostOnly(true), Reason.POST_ONLY_WOULD_TRADE));
  }

  @ParameterizedTest
  @MethodSource("listRejectedRequests")
  void shouldChangeNoOrder(OrderRequest request, Reason expected) {
    TestShard shard = createShard(ClusterVersions.V6);
    long levelChangeCount = shard.getState().findBook(0).getLevelChangeCount();

    assertThat(shard.submitRequest(request).reason()).isEqualTo(expected);

    assertThat(listCancelledIds(shard)).isEmpty();
    assertThat(shard.getState().findBook(0).sumTradableQuantity(Side.SELL, 1)).isEqualTo(30);
    assertThat(shard.getState().findBook(0).getLevelChangeCount()).isEqualTo(levelChangeCount);
    // At a price outside the band, this order would exceed the value limit.
    assertThat(shard.submitRequest(createSell("accepted", 10, 100)).reason())
        .isEqualTo(Reason.NONE);
    assertThat(listCancelledIds(shard)).containsExactly("far", "near");
  }

  @Test
  void shouldReplayTheCancellationsOfClusterVersion5() {
    TestShard shard = createShard(ClusterVersions.V5);

    assertThat(shard.submitRequest(createReplace("near", createSell("r", 1, 100))).reason())
        .isEqualTo(Reason.ORDER_NOT_LIVE);

    assertThat(listCancelledIds(shard)).containsExactly("far", "near");
  }

  /** Two bids are above the band of 90 to 110. */
  private static TestShard createShard(int clusterVersion) {
    var shard = new TestShard(1, ShardLimits.DEFAULT, clusterVersion);
    shard.submitRequests(
        List.of(
            createBuy("far", 10, 100_000),
            createBuy("near", 10, 120),
            createBuy("inside", 10, 100)));
    shard.applyCommand(new SetBand(List.of(0), new PriceBand(100, 1000, false)));
    shard.applyCommand(new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_QUANTITY, 20));
    shard.applyCommand(new SetFirmControl(FirmSet.of(1), FirmControl.MAX_ORDER_VALUE, 1000));
    return shard;
  }

  private static List<String> listCancelledIds(TestShard shard) {
    return shard.takeReports().stream()
        .filter(report -> report.getCancelCause() == CancelCause.PRICE_BAND)
        .map(ExecutionReport::getClientOrderId)
        .map(String::valueOf)
        .toList();
  }
}
