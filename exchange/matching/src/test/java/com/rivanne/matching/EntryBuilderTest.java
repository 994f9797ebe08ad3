package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.matching.TestShard.Result;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryBuilderTest {
  private static final int ORDER_COUNT = 400;

  private final TestShard shard = new TestShard();

  @ParameterizedTest
  @ValueSource(ints = {2, -2})
  void shouldApplyOldRetriesAndLateCancelsWithoutSuspending(int idStep) {
    List<Result> firstResults = new ArrayList<>();
    for (int index = 0; index < ORDER_COUNT; index++) {
      firstResults.add(shard.submitRequest(createTradingOrder(index, idStep)));
    }
    shard.restartFromSnapshot();
    int suspensionCount = shard.getSuspensionCount();

    for (int index = 0; index < ORDER_COUNT; index += 7) {
      String usedId = getId(index, idStep);
      String unusedId = Integer.toString(Integer.parseInt(usedId) + 1);
      assertThat(submitAlone(createTradingOrder(index, idStep))).isEqualTo(firstResults.get(index));
      assertThat(submitAlone(createBuy(usedId, 9, 100)).reason())
          .isEqualTo(Reason.DUPLICATE_CLIENT_ORDER_ID);
      assertThat(submitAlone(createCancel("late" + index, usedId)).reason())
          .isEqualTo(Reason.ORDER_NOT_LIVE);
      assertThat(submitAlone(createCancel("early" + index, unusedId)).reason())
          .isEqualTo(Reason.UNKNOWN_ORDER);
      assertThat(submitAlone(createBuy(unusedId, 1, 100)).reason())
          .isEqualTo(Reason.CANCELLED_BEFORE_ARRIVAL);
    }
    assertThat(shard.getSuspensionCount()).isEqualTo(suspensionCount);
  }

  @Test
  void shouldSeeTheRequestsOfEntriesInFlight() {
    List<byte[]> entries =
        List.of(
                createBuy("1", 1, 100),
                createBuy("1", 1, 100),
                createSell("2", 1, 100),
                createCancel("3", "1"),
                createCancel("4", "9"),
                createBuy("9", 1, 100))
            .stream()
            .map(shard::buildEntry)
            .toList();

    List<Result> results = shard.applyOwnEntries(entries);

    assertThat(results.get(1)).isEqualTo(results.getFirst());
    assertThat(results)
        .map(Result::reason)
        .endsWith(Reason.ORDER_NOT_LIVE, Reason.UNKNOWN_ORDER, Reason.CANCELLED_BEFORE_ARRIVAL);
    assertThat(shard.getSuspensionCount()).isZero();
  }

  @Test
  void shouldIgnoreVerdictsFromBeforeADayWasArchived() {
    shard.submitRequest(createBuy("1", 1, 100).setTradingDay(1));
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, 1, 0)));
    byte[] repeat = shard.buildEntry(createBuy("1", 2, 100).setTradingDay(2, DaySource.SESSION));
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 1, new DaySchedule(1, 1, 1)));

    assertThat(shard.applyOwnEntries(List.of(repeat)))
        .map(Result::reason)
        .containsExactly(Reason.NONE);
  }

  @Test
  void shouldIgnoreVerdictsFromBeforeADayWasClosed() {
    shard.submitRequest(createBuy("1", 1, 100).setTradingDay(1));
    byte[] reuse = shard.buildEntry(createBuy("1", 2, 100).setTradingDay(2));
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, 1, 0)));

    assertThat(shard.applyOwnEntries(List.of(reuse)))
        .map(Result::reason)
        .containsExactly(Reason.NONE);
  }

  private Result submitAlone(OrderRequest request) {
    shard.awaitWorkers();
    return shard.applyOwnEntries(List.of(shard.buildEntry(request))).getFirst();
  }

  /** Each second order fills the one before it. */
  private static OrderRequest createTradingOrder(int index, int idStep) {
    String id = getId(index, idStep);
    return index % 2 == 0 ? createBuy(id, 1, 100) : createSell(id, 1, 100);
  }

  private static String getId(int index, int idStep) {
    return Integer.toString(10_000 + index * idStep);
  }
}
