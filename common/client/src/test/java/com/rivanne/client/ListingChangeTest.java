package com.rivanne.client;

import static com.rivanne.client.ClientFixture.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A session whose instruments differ from those of the shards. */
class ListingChangeTest implements SessionListener {
  private final ClientFixture fixture = new ClientFixture(1);
  private final FakeVenue venue = fixture.venue;
  private final ReferenceData initialListing = venue.logonListing;
  private final List<Reason> reasons = new ArrayList<>();

  @Test
  void shouldSendARequestForAnIdThatOnlyTheShardsList() {
    ClientSession session = openSession();
    venue.shardListing = appendInstrument("NEW");

    assertThat(submitOrder(session)).isEqualTo(Reason.NONE);
    assertThat(session.getPendingCount()).isZero();
  }

  @Test
  void shouldRejectAnUnlistedIdOnlyAfterAShardConfirmsTheListing() {
    ClientSession session = openSession();
    venue.queryReason = Reason.NO_LEADER;
    assertThat(submitOrder(session)).isEqualTo(Reason.NO_LEADER);

    venue.queryReason = Reason.NONE;
    assertThat(submitOrder(session)).isEqualTo(Reason.UNKNOWN_INSTRUMENT);
  }

  @Test
  void shouldQueryASymbolThatOnlyTheShardsList() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.shardListing = appendInstrument("NEW");

    var matches = client.queryOrders(OrderQuery.ofClientOrderId(1, "order").withInstrument("NEW"));

    assertThat(fixture.awaitValue(matches)).isEmpty();
  }

  @Test
  void shouldAdoptACorrectionWithoutSendingARequestToTheIdsNewInstrument() {
    venue.logonListing = appendInstrument("WRONG");
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.killGateways();
    fixture.runForMs(100);
    var removed = client.submitRequest(createOrder("removed", "WRONG"));
    var kept = client.submitRequest(createOrder("kept", "AAA"));
    venue.logonListing = appendInstrument("NEW");
    venue.shardListing = venue.logonListing;
    venue.startGateways();

    assertThat(fixture.awaitValue(kept).reason()).isEqualTo(Reason.NONE);
    assertThat(fixture.awaitValue(removed).reason()).isEqualTo(Reason.NO_GATEWAY);
    assertThat(venue.orderIdsByClientId.keySet()).containsExactly("kept");
    assertThat(client.getReferenceData().getSymbol(2)).isEqualTo("NEW");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "NO_LEADER"})
  void shouldNotAdoptAnOutdatedListing(Reason queryReason) {
    venue.logonListing = appendInstrument("NEW");
    venue.shardListing = venue.logonListing;
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.killGateways();
    venue.logonListing = initialListing;
    venue.queryReason = queryReason;
    venue.startGateways();
    fixture.runForMs(5_000);

    assertThat(client.getReferenceData().getSymbol(2)).isEqualTo("NEW");
  }

  @Override
  public void onResult(long correlationId, Reason reason, long orderId) {
    reasons.add(reason);
  }

  private ClientSession openSession() {
    SessionGroup group = new SessionGroup(fixture.clientHost.getEventLoop(0));
    ClientSession session =
        group.openSession(venue.getGateways(), FakeVenue.TOKEN, ClientOptions.DEFAULT, this);
    fixture.runUntil(session::isLoggedOn);
    return session;
  }

  private Reason submitOrder(ClientSession session) {
    OrderRequest request = createOrder("order", "NEW").copyTo(new OrderRequest(), 2);
    assertThat(session.submitRequest(request, 1)).isNull();
    assertThat(session.getPendingCount()).isOne();
    fixture.runUntil(() -> !reasons.isEmpty());
    return reasons.removeFirst();
  }

  private ReferenceData appendInstrument(String symbol) {
    List<Instrument> instruments = new ArrayList<>(initialListing.getInstruments());
    instruments.add(new Instrument(2, symbol, 100, 0));
    return new ReferenceData(FakeVenue.SHARD_COUNT, instruments);
  }
}
