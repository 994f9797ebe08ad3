package com.rivanne.matching.book;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OrderStoreTest {
  private static final int FIRM_COUNT = 5;

  /** The orders fill three pages, and the store starts to count by firm on its own. */
  @Test
  void shouldFindAndCountTheOrdersOfALargeShard() {
    SplittableRandom random = new SplittableRandom(1);
    OrderStore orders = new OrderStore(1);
    OrderBook book = new OrderBook(orders, 1);
    OrderRequest request = new OrderRequest().setPrice(1).setQuantity(1);
    int[] handlesById = new int[400_000];
    int[] expectedCounts = new int[FIRM_COUNT];
    for (int id = 1; id < handlesById.length; id++) {
      request.setFirm(1 + id % FIRM_COUNT).getClientOrderId().setNumber(id);
      handlesById[id] = book.addOrder(id, request, 1);
      expectedCounts[id % FIRM_COUNT]++;

      int namedId = 1 + random.nextInt(id);
      int order =
          orders.findOrder(
              1 + namedId % FIRM_COUNT, 0, request.getClientOrderId().setNumber(namedId));
      assertThat(order).isEqualTo(handlesById[namedId]);
      if (order != OrderStore.NONE && id % 4 == 0) {
        book.cancelOrder(order);
        handlesById[namedId] = OrderStore.NONE;
        expectedCounts[namedId % FIRM_COUNT]--;
      }
    }

    assertThat(IntStream.rangeClosed(1, FIRM_COUNT).map(orders::getOrderCount).toArray())
        .isEqualTo(expectedCounts);
  }

  /** The price, the quantity and the time in force share two words with the key's hash. */
  @Test
  void shouldKeepTheLargestTermsWhenTheKeyChanges() {
    OrderStore orders = new OrderStore(1);
    OrderBook book = new OrderBook(orders, 1);
    OrderRequest request =
        new OrderRequest()
            .setFirm(1)
            .setTimeInForce(TimeInForce.IOC)
            .setPrice(Limits.MAX_PRICE)
            .setQuantity(Limits.MAX_QUANTITY);
    for (int id = 1; id <= 1000; id++) {
      Side side = Side.fromCode(id % 2);
      request.setSide(side).getClientOrderId().setNumber(id);
      int order = book.addAuctionOrder(id, request, 2);
      ClientOrderId newId = ClientOrderId.of("order-" + id);
      orders.setClientOrderId(order, newId);
      book.reduceOrder(order, 1);

      assertThat(orders.findOrder(1, 0, newId)).isEqualTo(order);
      assertThat(orders.getSide(order)).isEqualTo(side);
      assertThat(orders.getPrice(order)).isEqualTo(Limits.MAX_PRICE);
      assertThat(orders.getQuantity(order)).isEqualTo(Limits.MAX_QUANTITY - 1);
      assertThat(orders.getTimeInForce(order)).isEqualTo(TimeInForce.IOC);
      book.cancelOrder(order);
    }
  }

  @Test
  void shouldCountPriceLevelsAndReleaseThoseOfAnEmptyBook() {
    OrderStore orders = new OrderStore(1);
    OrderBook book = new OrderBook(orders, 1);
    LevelMemory levels = orders.getLevelMemory();
    for (int round = 0; round < 2; round++) {
      int[] handles = new int[15_000];
      for (int index = 0; index < handles.length; index++) {
        OrderRequest request =
            new OrderRequest().setFirm(1).setPrice(19_000 - index).setQuantity(1);
        request.getClientOrderId().setNumber(index + 1);
        handles[index] = book.addOrder(index + 1, request, 1);
      }
      orders.compactOrders(_ -> book);
      assertThat(book.sumTradableQuantity(Side.SELL, 1)).isEqualTo(handles.length);
      assertThat(levels.estimateHeapBytes()).isGreaterThan((512 << 10) + 4000 * 100);

      IntStream.of(handles).forEach(book::cancelOrder);
      assertThat(levels.estimateHeapBytes()).isBetween(512L << 10, 524L << 10);
      orders.compactOrders(_ -> book);
      assertThat(levels.estimateHeapBytes()).isEqualTo(LevelMemory.BOOK_BYTES);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A compaction moves all of a shard's orders without yielding the event loop",
      withExceptions = AssertionError.class)
  void shouldMoveABoundedNumberOfOrdersInOneCall() {
    OrderStore orders = new OrderStore(1);
    OrderBook book = new OrderBook(orders, 1);
    OrderRequest request = new OrderRequest().setFirm(1).setPrice(1).setQuantity(1);
    for (int id = 1; id <= 100_000; id++) {
      request.getClientOrderId().setNumber(id);
      book.addOrder(id, request, 1);
    }
    while (orders.getOrderCount() > 40_000) {
      book.cancelOrder(book.findBestOrder(Side.BUY));
    }

    assertThat(orders.compactOrders(_ -> book)).isBetween(1, 16_384);
  }

  /** Evenly loaded shards grow together, faster than a node can start to refuse orders. */
  @Test
  void shouldEstimateEachGrowthBeforeItHappens() {
    OrderStore orders = new OrderStore(1);
    OrderBook book = new OrderBook(orders, 1);
    OrderRequest request = new OrderRequest().setFirm(1).setPrice(1).setQuantity(1);
    int id = 0;
    for (int capacity : new int[] {8192, 16_384, 32_768, 65_536, 131_072}) {
      long[] estimates = new long[2];
      for (int step = 0; step < estimates.length; step++) {
        while (id < capacity + (2 * step - 1) * capacity / 32) {
          request.getClientOrderId().copyFrom(ClientOrderId.of("order-" + ++id));
          book.addOrder(id, request, 1);
        }
        estimates[step] = orders.estimateHeapBytes();
      }

      assertThat(estimates[0]).as("near %d orders", capacity).isGreaterThan(estimates[1] * 9 / 10);
    }
  }
}
