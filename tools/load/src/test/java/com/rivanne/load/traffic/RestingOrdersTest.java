package com.rivanne.load.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestingOrdersTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final RequestTable table = new RequestTable(1024);
  private final RestingOrders orders = new RestingOrders(table);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 6})
  void shouldDrawEachOrderEquallyOftenAfterTheTableHasGrown(int doublingCount) {
    addOrders(5000, 5500);
    for (int count = 0; count < doublingCount; count++) {
      table.doubleCapacity();
      orders.onCapacityDoubled();
    }

    Map<Long, Integer> countByKey = new HashMap<>();
    for (int draw = 0; draw < 200_000; draw++) {
      int slot = orders.drawAnyOrder(random);
      if (slot != RequestTable.NO_SLOT) {
        countByKey.merge(table.getLong(slot, RequestTable.KEY), 1, Integer::sum);
      }
    }

    assertThat(countByKey.keySet()).hasSize(500).allMatch(key -> key >= 5000 && key < 5500);
    assertThat(countByKey.values()).allMatch(count -> count > 300 && count < 500);
  }

  @Test
  void shouldDrawRecentOrdersAmongTheNewestThatStillRest() {
    addOrders(1, 1001);
    for (int key = 1; key < 1001; key += 2) {
      orders.removeOrder(table.getSlot(key), 1);
    }

    for (int draw = 0; draw < 20; draw++) {
      assertThat(table.getLong(orders.drawRecentOrder(random), RequestTable.KEY))
          .isEven()
          .isGreaterThan(600);
    }
    assertThat(orders.getOrderCount()).isEqualTo(500);
  }

  private void addOrders(int firstKey, int endKey) {
    for (int key = firstKey; key < endKey; key++) {
      orders.addOrder(table.createRecord(key, 0, 0, 0, 0), 1);
    }
  }
}
