package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A request that may have executed is neither rejected nor reported as refused. */
class RetryResultTest {
  private final ClientFixture fixture = new ClientFixture(1);
  private final FakeVenue venue = fixture.venue;
  private final RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);

  @Test
  void shouldSendRequestsInOrderForAnInstrumentThatTheGatewayHadMissed() {
    List<Instrument> instruments = new ArrayList<>(venue.shardListing.getInstruments());
    instruments.add(new Instrument(2, "NEW", 100, 1));
    venue.shardListing = new ReferenceData(FakeVenue.SHARD_COUNT, instruments);

    var order = client.submitRequest(ClientFixture.createOrder("order", "NEW"));
    var cancel = client.cancelOrders(MassCancel.forFirm(1, "cancel").withInstrument("NEW"));

    assertThat(fixture.awaitValue(order).reason()).isEqualTo(Reason.NONE);
    assertThat(fixture.awaitValue(cancel).reason()).isEqualTo(Reason.NONE);
    assertThat(venue.orderIdsByClientId.keySet()).containsExactly("order", "cancel");
  }

  @Test
  void shouldRejectAnUnlistedSymbolOnlyAfterAShardConfirmsTheListing() {
    venue.queryReason = Reason.NO_LEADER;
    assertThat(submitOrder("NEW")).isEqualTo(Reason.NO_LEADER);

    venue.queryReason = Reason.NONE;
    assertThat(submitOrder("NEW")).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
  }

  @Test
  void shouldKeepAPartlyExecutedMassCancelUnknown() {
    MassCancel request = MassCancel.forFirm(1, "all");
    venue.refusalPolicy = _ -> venue.attemptCount == 1 ? Reason.NONE : Reason.NO_LEADER;
    assertThat(fixture.awaitValue(client.cancelOrders(request)).reason()).isEqualTo(Reason.TIMEOUT);

    assertThat(fixture.awaitValue(client.cancelOrders(request)).reason()).isEqualTo(Reason.TIMEOUT);
  }

  @Test
  void shouldKeepAnUndecidableRequestUnknown() {
    venue.refusalPolicy = _ -> Reason.TRADING_DAY_REQUIRED;
    assertThat(submitOrder("AAA")).isEqualTo(Reason.TRADING_DAY_REQUIRED);

    venue.refusalPolicy = _ -> Reason.NO_LEADER;
    assertThat(submitOrder("AAA")).isEqualTo(Reason.TIMEOUT);
  }

  @Test
  void shouldKeepARequestUnknownAfterAnyNumberOfOthers() {
    UnknownRequests requests = new UnknownRequests();
    OrderRequest request = new OrderRequest().setFirm(1);
    for (int number = 1; number <= 1_600_000; number++) {
      request.getClientOrderId().setNumber(number);
      requests.recordResult(request, Reason.TIMEOUT);
    }

    request.getClientOrderId().setNumber(1);
    assertThat(requests.recordResult(request, Reason.NO_LEADER)).isEqualTo(Reason.TIMEOUT);
    request.getClientOrderId().setNumber(2_000_000);
    assertThat(requests.recordResult(request, Reason.NO_LEADER)).isEqualTo(Reason.NO_LEADER);
  }

  private Reason submitOrder(String symbol) {
    return fixture
        .awaitValue(client.submitRequest(ClientFixture.createOrder("order", symbol)))
        .reason();
  }
}
