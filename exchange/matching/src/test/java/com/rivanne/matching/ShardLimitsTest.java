package com.rivanne.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardLimitsTest {
  private static final int FIRM_COUNT = 1000;

  private int orderCount;

  @Test
  void shouldLeaveSharedCapacityAfterFourFirmsReachTheirLimits() {
    IntStream.range(0, 4).forEach(_ -> addOrdersUntilRefused());

    assertThat(addOrdersUntilRefused()).isGreaterThan(180_000);
  }

  @Test
  void shouldKeepTheReservedShareOfEveryFirm() {
    for (int firm = 1; firm <= FIRM_COUNT; firm++) {
      assertThat(addOrdersUntilRefused()).as("firm %d", firm).isBetween(500, 1_000_000);
    }
    assertThat(orderCount).isLessThanOrEqualTo(ShardLimits.DEFAULT.maxOrders());
  }

  /** Returns how many orders a firm that had none could add. */
  private int addOrdersUntilRefused() {
    int firmOrderCount = 0;
    while (ShardLimits.DEFAULT.admitsOrder(orderCount, firmOrderCount, FIRM_COUNT)) {
      orderCount++;
      firmOrderCount++;
    }
    assertThat(orderCount).isGreaterThanOrEqualTo(ShardLimits.DEFAULT.getUncontendedOrderCount());
    return firmOrderCount;
  }
}
