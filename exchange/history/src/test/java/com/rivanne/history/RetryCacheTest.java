package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.OrderRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetryCacheTest {
  private static final int ORDER_COUNT = 40_000;
  // Several retries fall into each block.
  private static final int RETRY_INTERVAL = 100;
  private static final long MAX_BYTES = 1 << 20;

  private final TestReplica replica = new TestReplica(HistoryConfig.DEFAULT, 1);

  @BeforeEach
  void recordOrders() {
    for (int number = 0; number < ORDER_COUNT; number++) {
      replica.history.getRecorder().beginOrder(createOrder(number));
      replica.history.getRecorder().finishOrder(false);
    }
    replica.runAllTasks();
  }

  @Test
  void shouldAnswerRetriesWithinAShareOfTheHeap() {
    var cache = new RetryCache(HistoryConfig.DEFAULT.retryCacheCapacity(), 4 * MAX_BYTES);

    retryOrders(cache);

    assertThat(cache.estimateHeapBytes()).isBetween(1L, MAX_BYTES);
  }

  @Test
  void shouldShrinkWhenTheLimitFalls() {
    var cache = new RetryCache(HistoryConfig.DEFAULT.retryCacheCapacity());
    retryOrders(cache);
    assertThat(cache.estimateHeapBytes()).isGreaterThan(2 * MAX_BYTES);

    cache.setMaxBytes(MAX_BYTES);

    assertThat(cache.estimateHeapBytes()).isLessThan(MAX_BYTES);
    retryOrders(cache);
    assertThat(cache.estimateHeapBytes()).isBetween(1L, MAX_BYTES);
  }

  @Test
  void shouldBorrowTheSharesThatTheIdCachesLeaveAndReturnThem() {
    var cache = new RetryCache(HistoryConfig.DEFAULT.retryCacheCapacity());
    long shareBytes = MAX_BYTES;
    cache.setMaxBytes(5 * shareBytes);
    retryOrders(cache);
    replica.suspensionCount = 0;

    retryOrders(cache);

    assertThat(replica.suspensionCount).isZero();
    assertThat(cache.estimateHeapBytes()).isGreaterThan(2 * shareBytes);

    cache.getEndedIdBudget().addUsedBytes(2 * shareBytes);
    cache.getUnusedIdBudget().addUsedBytes(shareBytes);
    cache.setMaxBytes(5 * shareBytes);

    assertThat(cache.estimateHeapBytes()).isLessThanOrEqualTo(5 * shareBytes);
  }

  private void retryOrders(RetryCache cache) {
    replica.history.setRetryCache(cache);
    RequestIndex requests = replica.history.getRequests();
    for (int number = 0; number < ORDER_COUNT; number += RETRY_INTERVAL) {
      OrderRequest order = createOrder(number);
      assertThat(replica.awaitLookup(() -> requests.findResult(order))).isEqualTo(Lookup.FOUND);
      requests.finishRequest(order);
    }
    replica.runAllTasks();
  }

  private static OrderRequest createOrder(int number) {
    OrderRequest order = new OrderRequest().setFirm(1).setPrice(100).setQuantity(10);
    order.getClientOrderId().setText("ORDER-20270110-DESK-A-%014d".formatted(number));
    return order;
  }
}
