package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.TestShard.Result;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Timestamps;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that concern a closed or archived day, most of which show a known issue. */
class EarlierDayRequestTest {
  private static final int ORDERS_PER_DAY = 400;

  private TestShard shard = new TestShard();

  @Test
  @ExpectedToFail(
      value = "A request that names the open day is a new one, whatever its ID",
      withExceptions = AssertionError.class)
  void shouldNotExecuteARetryThatAddsTheOpenDay() {
    Result first = shard.submitRequest(createOrder("1").setTradingDay(1, DaySource.UNKNOWN));
    announceDays(1, 0);

    assertThat(shard.submitRequest(createOrder("1").setTradingDay(2))).isEqualTo(first);
  }

  @Test
  void shouldNotExecuteARejectedOrderThatIsRebuiltForFixAfterAClose() {
    shard.submitRequest(createOrder("1").setTradingDay(1));
    shard.submitRequest(createOrder("1").setQuantity(9).setTradingDay(1));
    announceDays(1, 0);

    Result repeat = shard.submitRequest(stampForFix(createOrder("1").setQuantity(9), 2, 1));

    assertThat(repeat.reason()).isNotEqualTo(Reason.NONE);
  }

  @Test
  void shouldReuseTheUnknownIdOfAConfirmedCancelOnTheNextDay() {
    shard.submitRequest(stampForFix(createCancel("2", "1"), 1, 1));
    announceDays(1, 0);

    Result order = shard.submitRequest(stampForFix(createOrder("1"), 2, 2));

    assertThat(order.reason()).isEqualTo(Reason.NONE);
  }

  @Test
  @ExpectedToFail(
      value = "With a later transact time than its cancel, it has the bytes of a new order",
      withExceptions = AssertionError.class)
  void shouldNotExecuteALostFixOrderOnTheDayAfterItsConfirmedCancel() {
    shard.submitRequest(stampForFix(createCancel("2", "1"), 1, 1));
    announceDays(1, 0);

    Result repeat = shard.submitRequest(stampForFix(createOrder("1"), 2, 3).setTransactTimeUs(101));

    assertThat(repeat.reason()).isNotEqualTo(Reason.NONE);
  }

  @Test
  void shouldNotExecuteALostFixOrderOnTheDayAfterItsUnconfirmedCancel() {
    shard.submitRequest(stampForFix(createCancel("2", "1"), 1, 1));
    announceDays(1, 0);

    Result repeat =
        shard.submitRequest(Requests.numberRequest(stampForFix(createOrder("1"), 2, 2), 2, 1));

    assertThat(repeat.reason()).isNotEqualTo(Reason.NONE);
  }

  @Test
  void shouldKeepTheRejectionOfASessionsDayAfterALaterDayReusesItsId() {
    shard.submitRequest(createOrder("1").setTradingDay(1, DaySource.SESSION));
    announceDays(1, 0);
    OrderRequest duplicate = createOrder("1").setQuantity(9).setTradingDay(2, DaySource.SESSION);
    Result first = shard.submitRequest(duplicate);
    announceDays(2, 0);
    shard.submitRequest(createOrder("1").setQuantity(9).setTradingDay(3));

    assertThat(shard.submitRequest(duplicate)).isEqualTo(first);
  }

  @Test
  @ExpectedToFail(
      value = "Cluster version 1 records neither this rejection nor the highest archived ID",
      withExceptions = AssertionError.class)
  void shouldKeepARejectionOfTheOpenDayAcrossTheUpgradeFromVersionOne() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V1);
    shard.submitRequest(createOrder("1").setTradingDay(1, DaySource.SESSION));
    announceDays(1, 0);
    announceDays(1, 1);
    shard.submitRequest(createOrder("2").setTradingDay(2, DaySource.SESSION));
    OrderRequest duplicate = createOrder("2").setQuantity(9).setTradingDay(2, DaySource.SESSION);
    Result first = shard.submitRequest(duplicate);
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));

    assertThat(shard.submitRequest(duplicate.setTradingDay(2, DaySource.UNKNOWN))).isEqualTo(first);
  }

  @Test
  @ExpectedToFail(
      value = "A shard keeps no order of an archived day",
      withExceptions = AssertionError.class)
  void shouldRejectTheCancelOfAnArchivedOrderAsNotLive() {
    shard.submitRequest(createOrder("1").setTradingDay(1));
    announceDays(1, 0);
    announceDays(1, 1);

    assertThat(shard.submitRequest(createCancel("2", "1").setTradingDay(2)).reason())
        .isEqualTo(Reason.ORDER_NOT_LIVE);
  }

  @Test
  void shouldRarelySearchForRestartedIds() {
    submitOrders(1, 1, ORDERS_PER_DAY + 1);
    announceDays(1, 0);

    assertFewSearchesOnSecondDay();
  }

  @Test
  void shouldRarelySearchForRestartedIdsAfterAnOrderHasCrossedTheClose() {
    submitOrders(1, 1, ORDERS_PER_DAY);
    announceDays(1, 0);
    submitOrders(1, ORDERS_PER_DAY + 1, ORDERS_PER_DAY + 1);

    assertFewSearchesOnSecondDay();
  }

  private void assertFewSearchesOnSecondDay() {
    shard.awaitWorkers();
    shard.setCacheHitProbability(0);
    int searchCount = shard.getLookupTaskCount();
    submitOrders(2, 1, ORDERS_PER_DAY);
    assertThat(shard.getLookupTaskCount() - searchCount)
        .as("history searches")
        .isLessThan(ORDERS_PER_DAY / 4);
  }

  private void submitOrders(int day, int firstId, int lastId) {
    for (int id = firstId; id <= lastId; id++) {
      shard.submitRequest(createOrder(String.valueOf(id)).setTradingDay(day));
    }
  }

  private static OrderRequest createOrder(String id) {
    return createBuy(id, 1, 100);
  }

  /** The session has confirmed the results of all requests before {@code requestNumber}. */
  private static OrderRequest stampForFix(OrderRequest request, int day, long requestNumber) {
    return Requests.numberRequest(request, requestNumber, requestNumber)
        .setTransactTimeUs(100L * day)
        .setTradingDay(day, DaySource.TRANSACT_TIME);
  }

  private void announceDays(int closedDay, int archivedDay) {
    shard.announceDays(closedDay, archivedDay, Timestamps.NONE);
  }
}
