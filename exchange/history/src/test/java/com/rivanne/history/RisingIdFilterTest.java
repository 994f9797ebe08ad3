package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Firms send new IDs that lie between their unindexed ones. */
class RisingIdFilterTest {
  private static final int FIRM_COUNT = 3;
  private static final int ORDER_COUNT = 3000;
  // The index's filters are so large that they have no false positive here.
  private static final HistoryConfig CONFIG = IdSchemeChangeTest.CONFIG;

  private TestReplica replica = new TestReplica(CONFIG, 1);
  private final RetryCache cache = new RetryCache(0);
  private final List<OrderRequest> acceptedOrders = new ArrayList<>();
  private final List<Long> orderIds = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "gaps, 6",
    "text gaps, 6",
    "gaps, 2",
    "interleaved, 6",
    "random, 6",
    "other instrument, 6"
  })
  void shouldStopSearchingForNewIdsAndFindAllOldOnes(String pattern, int clusterVersion) {
    replica = new TestReplica(CONFIG, 1, clusterVersion);
    String prefix = pattern.startsWith("text") ? "text-" : "";
    acceptOrders(index -> createOrder(index, prefix + (100_000 + 2 * index)));
    SplittableRandom random = new SplittableRandom(1);
    if (!pattern.endsWith("gaps")) {
      acceptOrders(index -> createOrder(index, "" + ((1L << 40) + index)));
    }

    int searchCount =
        acceptOrders(
            index ->
                switch (pattern) {
                  case "interleaved" ->
                      createOrder(index, "" + ((index / 500 % 2L << 41) + 200_000 + index));
                  case "random" -> createOrder(index, "" + random.nextLong(1, 1L << 40));
                  case "other instrument" ->
                      createOrder(index, "" + (100_000 + 2 * index)).setInstrumentId(1);
                  default -> createOrder(index, prefix + (100_001 + 2 * index));
                });

    assertThat(searchCount).isBetween(1, ORDER_COUNT / 10);
    assertThatAllOrdersAreFound();
  }

  @Test
  void shouldStopSearchingForRestartedIdsAfterAnOrderThatCrossedTheClose() {
    acceptOrders(index -> createOrder(index, "" + (1 + index)));
    replica.history.getDays().endDay(1, 1);
    for (int firm = 0; firm < FIRM_COUNT; firm++) {
      acceptOrder(createOrder(firm, "" + (ORDER_COUNT + 1)));
    }
    // The IDs of day 1 enter a filter too.
    acceptOrders(index -> createOrder(index, "" + (1 + index)).setInstrumentId(1));

    int searchCount =
        acceptOrders(
            index -> createOrder(index, "" + (1 + index)).setTradingDay(2, DaySource.CALLER));

    assertThat(searchCount).isLessThan(ORDER_COUNT / 100);
    assertThatAllOrdersAreFound();
  }

  @Test
  void shouldFreeItsFiltersWhenIdleOrOverBudget() {
    replica.history.setRetryCache(cache);
    acceptOrders(index -> createOrder(index, "" + (1 + 4 * index)));
    acceptOrders(index -> createOrder(index, "" + (2 + 4 * index)));
    assertThat(cache.getUnusedIdBudget().getUsedBytes()).isGreaterThan(2L * ORDER_COUNT);

    replica.history.advanceTime(61_000_000);
    acceptOrders(index -> createOrder(index, "" + (100_000 + index)));
    assertThat(cache.getUnusedIdBudget().getUsedBytes()).isZero();

    acceptOrders(index -> createOrder(index, "" + (3 + 4 * index)));
    assertThat(cache.getUnusedIdBudget().getUsedBytes()).isGreaterThan(2L * ORDER_COUNT);

    cache.setMaxBytes(0);
    replica.history.trimCaches();
    assertThat(cache.getUnusedIdBudget().getUsedBytes()).isZero();
    assertThatAllOrdersAreFound();
  }

  /** Scans run while firms use and repeat IDs, and while days end and are archived. */
  @Property(seed = "1", tries = 20, shrinking = ShrinkingMode.OFF)
  void shouldFindExactlyTheUsedKeysWhateverTheTiming(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    replica = new TestReplica(CONFIG, seed, ClusterVersions.LATEST);
    HistoryDays days = replica.history.getDays();
    Map<List<Object>, Integer> lastDayByKey = new HashMap<>();
    long highestNumber = 1000;
    for (int index = 0; index < 4 * ORDER_COUNT; index++) {
      int firm = random.nextInt(FIRM_COUNT);
      // Each firm's IDs rise for long enough to be unindexed, and then repeat or fill gaps.
      boolean rises = (index / 700 + firm) % 3 > 0;
      long maxDistance = random.nextBoolean() ? highestNumber : 1000;
      long number = rises ? ++highestNumber : highestNumber - random.nextLong(maxDistance);
      OrderRequest order = createOrder(firm, (firm == 0 ? "text-" : "") + number);
      boolean namesDay = random.nextBoolean();
      order.setTradingDay(days.getOpenDay(), namesDay ? DaySource.CALLER : DaySource.SESSION);
      order.setInstrumentId(random.nextInt(2));
      List<Object> key = List.of(firm, order.getInstrumentId(), number);
      int firstDay = namesDay ? days.getOpenDay() : days.getArchivedDay() + 1;
      boolean isUsed = lastDayByKey.getOrDefault(key, 0) >= firstDay;

      assertThat(findResult(order))
          .as("%s", order)
          .isEqualTo(isUsed ? Lookup.FOUND : Lookup.ABSENT);

      if (!isUsed) {
        recordOrder(order);
        lastDayByKey.put(key, days.getOpenDay());
      }
      replica.history.getRequests().finishRequest(order);
      if (random.nextInt(3) == 0) {
        replica.runOneTask();
      }
      if (random.nextInt(ORDER_COUNT) == 0) {
        days.endDay(days.getOpenDay(), index);
        days.archiveThrough(days.getOpenDay() - 2 - random.nextInt(2));
      }
    }
    assertThat(replica.corruptFileNames).isEmpty();
  }

  /** Returns how many of the orders needed a search. */
  private int acceptOrders(IntFunction<OrderRequest> orders) {
    int searchCount = 0;
    for (int index = 0; index < ORDER_COUNT; index++) {
      searchCount += acceptOrder(orders.apply(index)) ? 1 : 0;
    }
    return searchCount;
  }

  /** Returns whether the order needed a search. */
  private boolean acceptOrder(OrderRequest order) {
    RequestIndex requests = replica.history.getRequests();
    boolean needsSearch = requests.findResultOutsideLog(order) == Lookup.PENDING;
    replica.runAllTasks();
    assertThat(requests.findResultOutsideLog(order)).as("%s", order).isEqualTo(Lookup.ABSENT);
    acceptedOrders.add(order);
    orderIds.add(recordOrder(order));
    return needsSearch;
  }

  private long recordOrder(OrderRequest order) {
    long orderId = replica.history.getRecorder().beginOrder(order);
    replica.history.getRecorder().finishOrder(true);
    return orderId;
  }

  private Lookup findResult(OrderRequest order) {
    return replica.awaitLookup(() -> replica.history.getRequests().findResult(order));
  }

  private void assertThatAllOrdersAreFound() {
    for (int index = 0; index < acceptedOrders.size(); index++) {
      assertThat(findResult(acceptedOrders.get(index))).isEqualTo(Lookup.FOUND);
      assertThat(replica.history.getRequests().getFoundOrderId()).isEqualTo(orderIds.get(index));
    }
  }

  private static OrderRequest createOrder(int index, String id) {
    OrderRequest order =
        new OrderRequest().setFirm(1 + index % FIRM_COUNT).setPrice(100).setQuantity(10);
    order.getClientOrderId().copyFrom(ClientOrderId.of(id));
    return order;
  }
}
