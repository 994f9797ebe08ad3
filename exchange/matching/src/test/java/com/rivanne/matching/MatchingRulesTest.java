package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createMarketBuy;
import static com.rivanne.matching.Requests.createReplace;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult.Match;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One example for each rule of docs/firms/matching.md. */
class MatchingRulesTest {
  private TestShard shard = new TestShard();

  @Test
  void shouldAcceptAnEntryThatHoldsOnlyReplaces() {
    List<OrderRequest> replaces = new ArrayList<>();
    for (int index = 0; index < 3 * RecordWindow.CAPACITY; index++) {
      assertAccepted(createBuy("old" + index, 5, 100));
      replaces.add(createReplace("old" + index, createBuy("new" + index, 5, 101)));
    }

    assertThat(shard.submitRequests(replaces))
        .hasSameSizeAs(replaces)
        .allMatch(result -> result.reason() == Reason.NONE);
  }

  @Test
  void shouldTradeAtRestingPricesInPriceTimePriority() {
    assertAccepted(
        createSell("high", 5, 102), createSell("first", 5, 101), createSell("second", 5, 101));
    assertAccepted(createSell("beyond", 5, 104), createBuy("taker", 20, 103));

    assertFills("first 5@101", "second 5@101", "high 5@102");
    assertOrder("taker", OrderStatus.LIVE, 15);
  }

  @Test
  void shouldCancelRemaindersOfMarketAndIocOrders() {
    assertAccepted(createSell("near", 5, 100), createSell("far", 5, Limits.MAX_PRICE));
    assertAccepted(createBuy("ioc", 8, 100).setTimeInForce(TimeInForce.IOC));
    assertAccepted(createMarketBuy("market", 8), createMarketBuy("unfilled", 8));

    assertFills("near 5@100", "far 5@" + Limits.MAX_PRICE);
    assertOrder("ioc", OrderStatus.CANCELLED, 5);
    assertOrder("market", OrderStatus.CANCELLED, 5);
    assertOrder("unfilled", OrderStatus.CANCELLED, 0);
  }

  @Test
  void shouldFillFokOrderCompletelyOrNotAtAll() {
    assertAccepted(createBuy("a", 5, 101), createBuy("b", 5, 100), createBuy("c", 5, 99));
    assertAccepted(createSell("killed", 11, 100).setTimeInForce(TimeInForce.FOK));
    assertFills();
    assertAccepted(createSell("filled", 10, 100).setTimeInForce(TimeInForce.FOK));

    assertFills("a 5@101", "b 5@100");
    assertOrder("killed", OrderStatus.CANCELLED, 0);
    assertOrder("filled", OrderStatus.FILLED, 10);
  }

  @Test
  void shouldRejectPostOnlyRequestsThatWouldTrade() {
    assertAccepted(createSell("ask", 5, 100), createBuy("bid", 5, 99).setPostOnly(true));

    assertRejected(createBuy("new", 5, 100).setPostOnly(true), Reason.POST_ONLY_WOULD_TRADE);
    assertRejected(
        createReplace("bid", createBuy("moved", 5, 100).setPostOnly(true)),
        Reason.POST_ONLY_WOULD_TRADE);
    assertOrder("bid", OrderStatus.LIVE, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, INVALID_PRICE",
    "1, -1, INVALID_PRICE",
    "1, 10000000005, INVALID_PRICE",
    "1, 101, PRICE_OFF_TICK",
    "0, 100, INVALID_QUANTITY",
    "-9223372036854775808, 100, INVALID_QUANTITY",
    "1000000000001, 5, INVALID_QUANTITY",
    "1000001, 10000000000, NOTIONAL_TOO_LARGE",
    "1000000000000, 10000000000, NOTIONAL_TOO_LARGE",
    "1000000, 10000000000, NONE",
    "1000000000000, 10000, NONE"
  })
  void shouldEnforceLimitsOnPriceAndQuantity(long quantity, long price, Reason expected) {
    OrderRequest request = createBuy("a", quantity, price).setInstrumentId(2);

    assertThat(shard.submitRequest(request).reason()).isEqualTo(expected);
  }

  @Test
  void shouldRejectUnknownReferencesAndConflictingOptions() {
    assertAccepted(createBuy("live", 5, 100));

    assertRejected(createBuy("a", 1, 1).setInstrumentId(1), Reason.NO_LEADER);
    assertRejected(
        createBuy("b", 1, 1).setInstrumentId(Integer.MAX_VALUE), Reason.UNKNOWN_INSTRUMENT);
    assertRejected(createBuy("c", 1, 1).setFirm(0), Reason.UNKNOWN_FIRM);
    assertRejected(createBuy("d", 1, 1).setFirm(TestShard.FIRM_COUNT + 1), Reason.UNKNOWN_FIRM);
    assertRejected(createMarketBuy("e", 1).setPrice(100), Reason.CONFLICTING_OPTIONS);
    assertRejected(createReplace("live", createMarketBuy("f", 1)), Reason.CONFLICTING_OPTIONS);
    assertRejected(createReplace("live", createSell("g", 5, 100)), Reason.SIDE_MISMATCH);
    assertRejected(createCancel("h", "live").setCancelSide(Side.SELL), Reason.SIDE_MISMATCH);
    assertAccepted(createCancel("i", "live").setCancelSide(Side.BUY));
  }

  @ParameterizedTest
  @CsvSource({"4, replaced", "5, replaced", "6, other"})
  void shouldKeepPriorityUnlessReplaceRaisesQuantity(long quantity, String expectedId) {
    assertAccepted(createBuy("original", 5, 100), createBuy("other", 5, 100));
    assertAccepted(createReplace("original", createBuy("replaced", quantity, 100)));
    assertAccepted(createSell("taker", 1, 100));

    assertFills(expectedId + " 1@100");
  }

  @Test
  void shouldCountEarlierFillsWhenRepricedOrderTrades() {
    long orderId = shard.submitRequest(createBuy("original", 10, 100)).orderId();
    assertAccepted(createSell("hit", 4, 100), createSell("ask", 50, 101));

    assertThat(
            shard
                .submitRequest(createReplace("original", createBuy("repriced", 12, 101)))
                .orderId())
        .isEqualTo(orderId);
    assertFills("original 4@100", "ask 8@101");
    assertOrder("original", OrderStatus.FILLED, 12);
    assertOrder("repriced", OrderStatus.FILLED, 12);
  }

  @Test
  void shouldEndOrderReplacedBelowItsFilledQuantity() {
    assertAccepted(createBuy("original", 10, 100), createSell("hit", 4, 100));
    assertAccepted(
        createReplace("original", createBuy("ended", 3, 100)), createSell("late", 1, 100));

    assertFills("original 4@100");
    assertOrder("ended", OrderStatus.CANCELLED, 4);
  }

  @Test
  void shouldCancelOnlyByMostRecentIdOfSameFirm() {
    assertAccepted(createBuy("old", 5, 100), createReplace("old", createBuy("recent", 4, 100)));

    assertRejected(createCancel("a", "old"), Reason.ORDER_NOT_LIVE);
    assertRejected(createCancel("b", "recent").setFirm(2), Reason.UNKNOWN_ORDER);
    assertAccepted(createCancel("c", "recent"));
    assertRejected(createCancel("d", "recent"), Reason.ORDER_NOT_LIVE);
  }

  @Test
  void shouldRejectOrderThatArrivesAfterItsCancel() {
    assertRejected(createCancel("cancel", "late"), Reason.UNKNOWN_ORDER);
    assertRejected(createBuy("late", 5, 100), Reason.CANCELLED_BEFORE_ARRIVAL);
    assertOrder("late", OrderStatus.REJECTED, 0);
  }

  @Test
  void shouldRepeatResultOfCancelThatNamesItself() {
    assertRejected(createCancel("self", "self"), Reason.CANCELLED_BEFORE_ARRIVAL);
    assertRejected(createCancel("self", "self"), Reason.CANCELLED_BEFORE_ARRIVAL);
    assertRejected(createBuy("self", 5, 100), Reason.CANCELLED_BEFORE_ARRIVAL);
  }

  @Test
  void shouldIdentifyRequestByFirmInstrumentAndExactId() {
    TestShard.Result first = shard.submitRequest(createBuy("7", 5, 100));

    assertThat(shard.submitRequest(createBuy("7", 5, 100))).isEqualTo(first);
    assertRejected(createBuy("7", 6, 100), Reason.DUPLICATE_CLIENT_ORDER_ID);
    assertAccepted(
        createBuy("007", 6, 100),
        createBuy("7", 6, 100).setFirm(2),
        createBuy("7", 6, 100).setInstrumentId(2));
    assertThat(shard.queryOrder(1, Query.ANY_INSTRUMENT, "7"))
        .extracting(Match::instrumentId)
        .containsExactly(0, 2);
  }

  @Test
  void shouldRevealOrderIdOnlyToItsFirm() {
    long liveId = shard.submitRequest(createBuy("live", 5, 100)).orderId();
    long endedId = shard.submitRequest(createMarketBuy("ended", 5)).orderId();

    for (long orderId : new long[] {liveId, endedId}) {
      assertThat(shard.queryOrder(1, orderId)).extracting(Match::orderId).containsExactly(orderId);
      assertThat(shard.queryOrder(Query.ANY_FIRM, orderId)).hasSize(1);
      assertThat(shard.queryOrder(2, orderId)).isEmpty();
    }
    for (long orderId : new long[] {-1, 0, TestShard.SHARD, endedId + 1, Long.MAX_VALUE}) {
      assertThat(shard.queryOrder(1, orderId)).isEmpty();
    }
  }

  @Test
  void shouldRejectOnlyOrdersThatWouldRestBeyondLimits() {
    shard = new TestShard(1, new ShardLimits(3, 2, 8));
    assertAccepted(createSell("a", 5, 100), createSell("b", 5, 101));
    assertRejected(createSell("firm limit", 5, 102), Reason.BOOK_FULL);
    assertAccepted(createSell("c", 5, 102).setFirm(2));
    assertRejected(createSell("shard limit", 5, 102).setFirm(3), Reason.BOOK_FULL);

    assertAccepted(createBuy("filled", 1, 100), createReplace("b", createSell("moved", 9, 105)));
    assertAccepted(createCancel("cancel", "a"), createSell("d", 5, 102));
  }

  private void assertAccepted(OrderRequest... requests) {
    for (OrderRequest request : requests) {
      assertThat(shard.submitRequest(request).reason()).as("%s", request).isEqualTo(Reason.NONE);
    }
  }

  private void assertRejected(OrderRequest request, Reason expected) {
    assertThat(shard.submitRequest(request).reason()).as("%s", request).isEqualTo(expected);
  }

  /** Checks the resting side of each fill since the last check, as "ID quantity@price". */
  private void assertFills(String... expected) {
    assertThat(shard.takeReports())
        .filteredOn(report -> report.getKind() == ReportKind.FILL && !report.isAggressor())
        .map(fill -> fill.getClientOrderId() + " " + fill.getQuantity() + "@" + fill.getPrice())
        .containsExactly(expected);
  }

  private void assertOrder(String id, OrderStatus expectedStatus, long expectedFilledQuantity) {
    assertThat(shard.queryOrder(1, 0, id))
        .singleElement()
        .returns(expectedStatus, Match::status)
        .returns(expectedFilledQuantity, Match::filledQuantity);
  }
}
