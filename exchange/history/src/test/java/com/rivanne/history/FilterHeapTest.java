package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.OrderRequest;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FilterHeapTest {
  private static final int DAY_COUNT = 6;
  private static final int MAX_BYTES_PER_ID = 4;
  private static final int MAX_BYTES_PER_EMPTY_DAY = 128;

  private final TestReplica replica = new TestReplica(HistoryConfig.DEFAULT, 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5000})
  void shouldSizeTheFiltersOfClosedDaysByTheirIdsAndFindEveryId(int idsPerDay) {
    for (int day = 1; day <= DAY_COUNT; day++) {
      // Falling IDs all need index entries.
      for (long id = (long) day * idsPerDay; id > (long) (day - 1) * idsPerDay; id--) {
        OrderRequest order = createOrder(id);
        assertThat(findResult(order)).isEqualTo(Lookup.ABSENT);
        replica.history.getRecorder().beginOrder(order);
        replica.history.getRecorder().finishOrder(false);
      }
      replica.history.getDays().endDay(day, day);
      replica.runAllTasks();
    }
    assertFiltersFit(idsPerDay);

    replica.saveSnapshot();
    replica.losePower();

    assertFiltersFit(idsPerDay);
  }

  private void assertFiltersFit(long idsPerDay) {
    assertThat(replica.history.getRequests().estimateFilterBytes())
        .isBetween(idsPerDay, DAY_COUNT * (MAX_BYTES_PER_EMPTY_DAY + MAX_BYTES_PER_ID * idsPerDay));
    assertThat(
            LongStream.rangeClosed(1, DAY_COUNT * idsPerDay)
                .filter(id -> findResult(createOrder(id)) != Lookup.FOUND))
        .isEmpty();
  }

  private Lookup findResult(OrderRequest order) {
    return replica.awaitLookup(() -> replica.history.getRequests().findResult(order));
  }

  private static OrderRequest createOrder(long id) {
    OrderRequest order = new OrderRequest().setFirm(1).setPrice(100).setQuantity(10);
    order.getClientOrderId().setNumber(id);
    return order;
  }
}
