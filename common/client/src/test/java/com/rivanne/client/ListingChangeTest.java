package com.rivanne.client;

import static com.rivanne.client.ClientFixture.createOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReportTopic;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session whose instruments differ from those of the shards. */
class ListingChangeTest implements SessionListener {
  private final ClientFixture fixture = new ClientFixture(1);
  private final FakeVenue venue = fixture.venue;
  private final ReferenceData initialListing = venue.logonListing;
  private final List<Reason> reasons = new ArrayList<>();
  private Runnable nextResultAction = () -> {};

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldSendAMassCancelBetweenAnUnlistedOrderAndALaterOrder(boolean isAdded) {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.shardListing = isAdded ? appendInstrument("NEW") : initialListing;

    var earlier = client.submitRequest(createOrder("earlier", "NEW"));
    var massCancel = client.cancelOrders(MassCancel.forFirm(1, "all"));
    var later = client.submitRequest(createOrder("later", "AAA"));

    assertThat(fixture.awaitValue(earlier).reason())
        .isEqualTo(isAdded ? Reason.NONE : Reason.UNKNOWN_INSTRUMENT);
    assertThat(fixture.awaitValue(massCancel).reason()).isEqualTo(Reason.NONE);
    assertThat(fixture.awaitValue(later).reason()).isEqualTo(Reason.NONE);
    assertThat(venue.orderIdsByClientId.keySet())
        .containsExactlyElementsOf(
            isAdded ? List.of("earlier", "all", "later") : List.of("all", "later"));
  }

  @Test
  void shouldHoldAMassCancelBehindAnUnlistedId() {
    ClientSession session = openSession();
    venue.shardListing = appendInstrument("NEW");

    submitOrderAndMassCancel(session);
    assertThat(session.isWritable(0)).isFalse();
    fixture.runUntil(() -> session.getPendingCount() == 0);

    assertThat(reasons).containsExactly(Reason.NONE, Reason.NONE);
    assertThat(venue.orderIdsByClientId.keySet()).containsExactly("order", "all");
  }

  @Test
  void shouldSendAHeldRequestBeforeOneThatAResultOfTheSameReleaseSubmits() {
    ClientSession session = openSession(ClientFixture.RETRYING.withStrictOrder(true));
    venue.queryReason = Reason.NO_LEADER;
    assertThat(submitOrder(session)).isEqualTo(Reason.NO_LEADER);
    venue.queryReason = Reason.NONE;
    List<Instrument> instruments = new ArrayList<>(appendInstrument("NEW").getInstruments());
    instruments.add(new Instrument(3, "OTHER", 100, 1));
    venue.shardListing = new ReferenceData(FakeVenue.SHARD_COUNT, instruments);

    session.submitRequest(createOrder("blocked", "NEW").copyTo(new OrderRequest(), 2), 2);
    session.submitRequest(createOrder("earlier", "OTHER").copyTo(new OrderRequest(), 3), 3);
    nextResultAction =
        () -> session.submitRequest(createOrder("later", "OTHER").copyTo(new OrderRequest(), 3), 4);
    fixture.runUntil(() -> session.getPendingCount() == 0);

    assertThat(reasons).containsExactly(Reason.OUT_OF_ORDER, Reason.NONE, Reason.NONE);
    assertThat(venue.orderIdsByClientId.keySet()).containsExactly("earlier", "later");
  }

  @Test
  void shouldGiveHeldRequestsTheirResultsOnClose() {
    ClientSession session = openSession();
    submitOrderAndMassCancel(session);

    session.close();

    assertThat(reasons).containsExactly(Reason.NO_GATEWAY, Reason.NO_GATEWAY);
    assertThat(session.getPendingCount()).isZero();
  }

  @Test
  void shouldNotDelayAListedOrderWhileNoShardConfirmsTheListing() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.queryReason = Reason.NO_LEADER;

    var unlisted = client.submitRequest(createOrder("unlisted", "NEW"));
    var listed = client.submitRequest(createOrder("listed", "BBB"));

    assertThat(fixture.awaitValue(listed).reason()).isEqualTo(Reason.NONE);
    assertThat(unlisted).isNotDone();
  }

  @Test
  void shouldBlockTheSuccessorsOfAnUndecidedUnlistedRequestInStrictOrder() {
    RivanneClient client = fixture.connectClient(ClientFixture.RETRYING.withStrictOrder(true));
    venue.shardListing = appendInstrument("NEW");
    venue.queryReason = Reason.NO_LEADER;
    fixture.awaitValue(client.submitRequest(createOrder("undecided", "NEW")));
    venue.queryReason = Reason.NONE;

    fixture.awaitValue(client.submitRequest(createOrder("same-symbol", "NEW")));
    fixture.awaitValue(client.submitRequest(createOrder("other-symbol", "BBB")));
    fixture.awaitValue(client.cancelOrders(MassCancel.forFirm(1, "all")));
    fixture.awaitValue(client.submitRequest(createOrder("after-mass-cancel", "BBB")));

    assertThat(venue.orderIdsByClientId.keySet()).containsExactly("other-symbol");
  }

  @Test
  void shouldResolveAnUnlistedSymbolWithTheConfirmedListing() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    client.setSymbolResolver(ListingChangeTest::resolveUpperCase);
    venue.shardListing = appendInstrument("NEW");

    var first = client.submitRequest(createOrder("first", "new"));
    var second = client.submitRequest(createOrder("second", "NEW"));
    fixture.awaitValue(CompletableFuture.allOf(first, second));
    fixture.awaitValue(client.submitRequest(createOrder("third", "new")));

    assertThat(venue.orderIdsByClientId.keySet()).containsExactly("first", "second", "third");
  }

  @Test
  void shouldBlockEverySpellingOfAnUndecidedSymbolInStrictOrder() {
    RivanneClient client = fixture.connectClient(ClientFixture.RETRYING.withStrictOrder(true));
    client.setSymbolResolver(ListingChangeTest::resolveUpperCase);
    venue.shardListing = appendInstrument("NEW");
    venue.queryReason = Reason.NO_LEADER;
    fixture.awaitValue(client.submitRequest(createOrder("undecided", "new")));
    venue.queryReason = Reason.NONE;

    Result result = fixture.awaitValue(client.submitRequest(createOrder("successor", "NEW")));

    assertThat(result.reason()).isEqualTo(Reason.OUT_OF_ORDER);
  }

  @Test
  void shouldNotSendAHeldRequestToTheIdsNewInstrument() {
    venue.logonListing = appendInstrument("WRONG");
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.killGateways();
    fixture.runForMs(100);
    var unlisted = client.submitRequest(createOrder("unlisted", "NEW"));
    var massCancel = client.cancelOrders(MassCancel.forFirm(1, "all"));
    var removed = client.submitRequest(createOrder("removed", "WRONG"));
    venue.logonListing = appendInstrument("NEW");
    venue.shardListing = venue.logonListing;
    venue.startGateways();

    fixture.awaitValue(CompletableFuture.allOf(unlisted, massCancel));
    assertThat(fixture.awaitValue(removed).reason()).isEqualTo(Reason.NO_GATEWAY);
    assertThat(venue.orderIdsByClientId.keySet()).containsExactly("unlisted", "all");
  }

  @Test
  void shouldConfirmTheListingBeforeRefusingMarketData() {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.shardListing = appendInstrument("NEW");

    var symbols = client.subscribeMarketData(List.of("NEW"), new MarketDataListener() {});

    assertThat(fixture.awaitValue(symbols)).containsExactly("NEW");
  }

  @Test
  void shouldResumeMarketDataForASymbolThatACorrectionHasMoved() {
    venue.logonListing = appendInstrument("MOVED");
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    fixture.awaitValue(client.subscribeMarketData(List.of("MOVED"), new MarketDataListener() {}));
    venue.killGateways();
    fixture.runForMs(100);
    venue.marketInstrumentIdsByShard.clear();
    List<Instrument> instruments = new ArrayList<>(appendInstrument("NEW").getInstruments());
    instruments.add(new Instrument(3, "MOVED", 100, 1));
    venue.logonListing = new ReferenceData(FakeVenue.SHARD_COUNT, instruments);
    venue.shardListing = venue.logonListing;

    venue.startGateways();
    fixture.runUntil(() -> client.getReferenceData().getSymbol(2).equals("NEW"));
    fixture.runForMs(100);

    assertThat(venue.marketInstrumentIdsByShard.values().stream().flatMapToInt(BitSet::stream))
        .containsExactly(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "NO_LEADER"})
  void shouldDenyASubscriptionsFirmOnlyAfterAShardConfirmsTheListing(Reason queryReason) {
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    venue.queryReason = queryReason;
    FirmSet firms = FirmSet.of(FakeVenue.FIRMS.getFirmCount() + 1);

    var cursor =
        client.subscribe(
            firms, Set.of(ReportTopic.FILLS), ReportCursor.NOW, new ReportListener() {});
    fixture.runUntil(cursor::isDone);

    assertThatThrownBy(cursor::join)
        .hasCauseInstanceOf(
            queryReason == Reason.NONE ? IllegalArgumentException.class : ClientException.class);
  }

  @Override
  public void onResult(long correlationId, Reason reason, long orderId) {
    reasons.add(reason);
    Runnable action = nextResultAction;
    nextResultAction = () -> {};
    action.run();
  }

  private static String resolveUpperCase(ReferenceData listing, String text) {
    String symbol = text.toUpperCase(Locale.ROOT);
    return listing.findInstrument(symbol) == null ? text : symbol;
  }

  private ClientSession openSession() {
    return openSession(ClientOptions.DEFAULT);
  }

  private ClientSession openSession(ClientOptions options) {
    SessionGroup group = new SessionGroup(fixture.clientHost.getEventLoop(0));
    ClientSession session = group.openSession(venue.getGateways(), FakeVenue.TOKEN, options, this);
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

  private void submitOrderAndMassCancel(ClientSession session) {
    session.submitRequest(createOrder("order", "NEW").copyTo(new OrderRequest(), 2), 1);
    session.submitRequest(MassCancel.forFirm(1, "all").toShardRequests(initialListing).get(0), 2);
  }

  private ReferenceData appendInstrument(String symbol) {
    List<Instrument> instruments = new ArrayList<>(initialListing.getInstruments());
    instruments.add(new Instrument(2, symbol, 100, 0));
    return new ReferenceData(FakeVenue.SHARD_COUNT, instruments);
  }
}
