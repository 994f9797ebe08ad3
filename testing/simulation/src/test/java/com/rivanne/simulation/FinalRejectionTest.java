package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.MassCancel;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.ControlResponse.RejectionPage;
import com.rivanne.cluster.control.Listing;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request that was rejected for an unlisted symbol never executes after the addition. */
class FinalRejectionTest {
  private static final String SYMBOL = "ADDED";

  private final Scenario scenario = new Scenario(1);
  private final VenueControls venue = new VenueControls(scenario.operator, Duration.ofSeconds(10));

  @BeforeEach
  void stopWorkload() {
    scenario.stopWorkload();
  }

  @Test
  void shouldRejectARetryOfAnotherClientAfterARestartAndTheAddition() {
    RivanneClient first = scenario.connectClient(ClientOptions.DEFAULT);
    MassCancel massCancel = MassCancel.forFirm(1, "all").withInstrument(SYMBOL);
    assertThat(getReason(first, createOrder(1, "a"))).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    assertThat(getReason(first, createOrder(1, "lower").withInstrument("added")))
        .isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    assertThat(scenario.awaitResult(first.cancelOrders(massCancel)).reason())
        .isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    scenario.cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::killProcess);
    scenario.cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::restartProcess);
    scenario.waitUntilUp();

    scenario.awaitResult(addInstrument(0));

    RivanneClient second = scenario.connectClient(ClientOptions.DEFAULT);
    assertThat(getReason(second, createOrder(1, "a"))).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    assertThat(getReason(second, createOrder(1, "lower"))).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    assertThat(scenario.awaitResult(second.cancelOrders(massCancel)).reason())
        .isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    assertThat(getReason(second, createOrder(1, "b"))).isEqualTo(Reason.NONE);
    assertThat(getReason(second, createOrder(2, "a"))).isEqualTo(Reason.NONE);
  }

  @Test
  void shouldRejectARetryWithTheListedLetterCaseUnlessItsIdHasAResult() {
    scenario.awaitResult(addInstrument(0));
    RivanneClient client = scenario.connectClient(ClientOptions.DEFAULT);
    assertThat(getReason(client, createOrder(1, "b"))).isEqualTo(Reason.NONE);

    for (String id : List.of("a", "b")) {
      assertThat(getReason(client, createOrder(1, id).withInstrument("added")))
          .isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    }

    assertThat(getReason(client, createOrder(1, "a"))).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    assertThat(scenario.awaitResult(client.submitRequest(createOrder(1, "b"), 1)).reason())
        .isEqualTo(Reason.NONE);
  }

  @Test
  void shouldRepeatEveryResultOfRequestsThatRaceWithTheAddition() {
    List<RivanneClient> clients =
        List.of(
            scenario.connectClient(ClientOptions.DEFAULT),
            scenario.connectClient(ClientOptions.DEFAULT));
    List<CompletableFuture<Result>> futures = new ArrayList<>();
    CompletableFuture<Listing> addition = new CompletableFuture<>();
    for (int index = 0; !addition.isDone() || index < 200; index++) {
      futures.add(clients.get(index % 2).submitRequest(createOrder(1, "race" + index)));
      scenario.runFor(Duration.ofMillis(2));
      if (index == 20) {
        addition = addInstrument(0);
      }
    }

    List<Result> results = futures.stream().map(scenario::awaitResult).toList();

    assertThat(results).extracting(Result::reason).contains(Reason.UNKNOWN_INSTRUMENT, Reason.NONE);
    for (Result result : results) {
      assertThat(getReason(clients.getFirst(), result.request()))
          .isEqualTo(result.reason().getStatus().isFinal() ? result.reason() : Reason.NONE);
    }
  }

  @Test
  void shouldTransferMoreRejectionsThanOnePageAndRefuseThoseBeyondTheQuota() {
    int quota = 256;
    int firmCount = RejectionPage.MAX_COUNT / quota + 1;
    scenario.awaitResult(venue.extendListing(_ -> new Listing(firmCount, List.of())));
    RivanneClient client = scenario.connectClient(ClientOptions.DEFAULT);
    for (int index = 0; index < firmCount * quota; index++) {
      assertThat(getReason(client, createOrder(1 + index / quota, "id" + index % quota)))
          .isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    }
    assertThat(getReason(client, createOrder(1, "excess"))).isEqualTo(Reason.RATE_LIMITED);

    scenario.awaitResult(addInstrument(firmCount));

    assertThat(getReason(client, createOrder(1, "id0"))).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    assertThat(getReason(client, createOrder(firmCount, "id" + (quota - 1))))
        .isEqualTo(Reason.UNKNOWN_INSTRUMENT);
    assertThat(getReason(client, createOrder(1, "excess"))).isEqualTo(Reason.NONE);
  }

  private CompletableFuture<Listing> addInstrument(int firmCount) {
    int id = scenario.cluster.getConfig().instruments().size();
    int lastShard = scenario.cluster.getConfig().getShardCount() - 1;
    assertThat(lastShard).as("the instrument's shard is not shard 0").isPositive();
    return venue.extendListing(
        _ -> new Listing(firmCount, List.of(new InstrumentConfig(id, SYMBOL, 100, lastShard))));
  }

  private Reason getReason(RivanneClient client, Request request) {
    return scenario.awaitResult(client.submitRequest(request)).reason();
  }

  private static Request createOrder(int firm, String id) {
    return Request.createLimitOrder(firm, id, SYMBOL, Side.BUY, BigDecimal.ONE, 1);
  }
}
