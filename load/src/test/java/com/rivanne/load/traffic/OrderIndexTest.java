package com.rivanne.load.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OrderIndexTest {
  @Test
  void shouldBehaveLikeAMapWhileItGrows() {
    SplittableRandom random = new SplittableRandom(1);
    long[] keys = random.longs(500).toArray();
    RequestPool pool = new RequestPool();
    OrderIndex index = new OrderIndex(pool, 0);
    Map<Long, TrackedRequest> expectedOrders = new HashMap<>();

    for (int step = 0; step < 10_000; step++) {
      long key = keys[random.nextInt(keys.length)];
      assertThat(index.findOrder(key)).isSameAs(expectedOrders.get(key));
      if (random.nextBoolean()) {
        assertThat(index.removeOrder(key)).isSameAs(expectedOrders.remove(key));
      } else if (!expectedOrders.containsKey(key)) {
        TrackedRequest order = pool.allocateRequest();
        order.key = key;
        index.addOrder(order);
        expectedOrders.put(key, order);
      }
    }
  }
}
