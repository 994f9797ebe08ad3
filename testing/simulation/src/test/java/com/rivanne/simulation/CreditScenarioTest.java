package com.rivanne.simulation;

import static com.rivanne.cluster.control.ShardCommand.SetCreditLimits.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.Request;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.operator.control.ControlClient;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Credit limits where gateways and the operator's client take part. */
class CreditScenarioTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final String SYMBOL = "ADDED";

  private final Scenario scenario = new Scenario(1);
  private final VenueControls venue = new VenueControls(scenario.operator, TIMEOUT);
  private final int shardCount = scenario.cluster.getConfig().getShardCount();
  // The scenario's own traders use neither this firm nor SYMBOL.
  private final int firm = scenario.cluster.getConfig().firmCount() + 1;

  @BeforeEach
  void addFirmAndInstrument() {
    scenario.stopWorkload();
    int id = scenario.cluster.getConfig().instruments().size();
    var listing = new Listing(firm, List.of(new InstrumentConfig(id, SYMBOL, 100, 0)));
    scenario.awaitResult(venue.extendListing(_ -> listing));
  }

  @Test
  void shouldChargeAnOrderThatWaitsForCreditToTheOrderRateOnce() {
    long limit = 1000 * Prices.UNITS_PER_WHOLE;
    scenario.awaitResult(
        venue.setCreditLimits(new SetCreditLimits(FirmSet.of(firm), limit, 0, 1, shardCount)));
    scenario.awaitResult(
        venue.submitCommand(new SetFirmControl(FirmSet.of(firm), FirmControl.MAX_ORDER_RATE, 1)));
    RivanneClient client = scenario.connectClient(ClientOptions.DEFAULT);
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(List.of(submitOrder(client, "a"), submitOrder(client, "b")))
        .containsExactly(Reason.NONE, Reason.RATE_LIMITED);
  }

  @Test
  void shouldGrantCreditWhileAnotherShardIsDownAndRejectAfterItsReturn() {
    long limit = 4 * Prices.UNITS_PER_WHOLE;
    scenario.awaitResult(
        venue.setCreditLimits(new SetCreditLimits(FirmSet.of(firm), limit, 0, 0, shardCount)));
    RivanneClient client = scenario.connectClient(ClientOptions.DEFAULT);
    List<SimulatedNode> others =
        scenario.getMembers(1).stream()
            .filter(node -> !scenario.getMembers(0).contains(node))
            .collect(Collectors.toCollection(ArrayList::new));
    others.add(
        scenario.getMembers(1).stream()
            .filter(node -> !others.contains(node))
            .findFirst()
            .orElseThrow());
    scenario.runFor(Duration.ofSeconds(1));
    others.forEach(SimulatedNode::killProcess);

    assertThat(List.of(submitOrder(client, "a"), submitOrder(client, "b")))
        .containsOnly(Reason.NONE);

    others.forEach(SimulatedNode::restartProcess);
    scenario.waitUntilUp();
    assertThat(Stream.of("c", "d", "e").map(id -> submitOrder(client, id)))
        .containsExactly(Reason.NONE, Reason.NONE, Reason.CREDIT_LIMIT);
  }

  @Test
  void shouldRejectLimitsThatWouldNotFitInAFrame() {
    var shard = new ControlClient(scenario.operator, 0, TIMEOUT);
    FirmSet oddFirms =
        FirmSet.of(IntStream.range(0, 150_000).map(index -> 2 * index + 1).toArray());
    long amount = CreditLimits.MAX_LIMIT;
    scenario.awaitResult(
        shard.submitCommand(
            new SetCreditLimits(oddFirms, amount, UNCHANGED, UNCHANGED, shardCount)));

    CompletableFuture<?> excess =
        shard.submitCommand(new SetCreditLimits(oddFirms, UNCHANGED, amount, amount, shardCount));
    scenario.waitUntil(excess::isDone);

    assertThatThrownBy(excess::join).hasMessageContaining("the firms' limits would take");
    var lift = new SetCreditLimits(oddFirms, 0, UNCHANGED, UNCHANGED, shardCount);
    assertThat(scenario.awaitResult(shard.submitCommand(lift)).creditLimits().isEmpty()).isTrue();
  }

  private Reason submitOrder(RivanneClient client, String id) {
    Request order = Request.createLimitOrder(firm, id, SYMBOL, Side.BUY, BigDecimal.ONE, 1);
    return scenario.awaitResult(client.submitRequest(order)).reason();
  }
}
