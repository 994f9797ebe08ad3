package com.rivanne.matching.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CollectingBookTest {
  private final OrderStore orders = new OrderStore(1);
  private final OrderBook book = new OrderBook(orders, 1);
  private final List<String> fills = new ArrayList<>();
  private long lastOrderId;

  @Test
  void shouldFillMarketOrdersFirstAndThenByPriceAndTime() {
    book.startCollecting();
    addOrder(Side.BUY, 105, 10, TimeInForce.DAY);
    addOrder(Side.BUY, 900_000, 10, TimeInForce.AT_CLOSE);
    addOrder(Side.BUY, Prices.NONE, 5, TimeInForce.DAY);
    addOrder(Side.BUY, 105, 10, TimeInForce.DAY);
    addOrder(Side.SELL, 100, 21, TimeInForce.DAY);
    addOrder(Side.SELL, Prices.NONE, 7, TimeInForce.AT_OPEN);
    assertThat(listOrderIds(Side.BUY)).containsExactly(3L, 2L, 1L, 4L);

    for (long volume = 28; volume > 0; ) {
      volume -= book.matchBestOrders(103, this::recordFill);
    }

    assertThat(fills)
        .containsExactly(
            "1: 3x6 5 left 0/2",
            "2: 2x6 2 left 8/0",
            "3: 2x5 8 left 0/13",
            "4: 1x5 10 left 0/3",
            "5: 4x5 3 left 7/0");
    assertThat(listOrderIds(Side.BUY)).containsExactly(4L);
    assertThat(listOrderIds(Side.SELL)).isEmpty();
    assertThat(book.sumTradableQuantity(Side.SELL, 1)).isEqualTo(7);
    assertThat(book.getLastPrice()).isEqualTo(103);
  }

  @Test
  void shouldKeepTheTermsOfAuctionOrdersThroughACompaction() {
    book.startCollecting();
    int[] handles =
        IntStream.range(0, 200)
            .map(_ -> addOrder(Side.SELL, Prices.NONE, 3, TimeInForce.DAY))
            .toArray();
    book.reduceOrder(addOrder(Side.SELL, 50, 9, TimeInForce.AT_CLOSE), 1);
    IntStream.range(0, 200)
        .filter(index -> index != 70 && index != 150)
        .forEach(index -> book.cancelOrder(handles[index]));

    assertThat(orders.compactOrders(_ -> book)).isEqualTo(3);
    addOrder(Side.SELL, Prices.NONE, 3, TimeInForce.DAY);

    assertThat(listOrderIds(Side.SELL)).containsExactly(71L, 151L, 202L, 201L);
    assertThat(book.getMarketQuantity(Side.SELL)).isEqualTo(9);
    int marketOrder = book.findBestOrder(Side.SELL);
    int limitOrder = orders.findOrder(1, 0, ClientOrderId.of(201));
    assertThat(orders.getPrice(marketOrder)).isEqualTo(Prices.NONE);
    assertThat(orders.getSide(marketOrder)).isEqualTo(Side.SELL);
    assertThat(orders.getTimeInForce(limitOrder)).isEqualTo(TimeInForce.AT_CLOSE);
    assertThat(orders.getQuantity(limitOrder)).isEqualTo(8);
    assertThat(orders.isAuctionOnly(marketOrder) && orders.isAuctionOnly(limitOrder)).isTrue();
  }

  @Test
  void shouldCountOnlyTheRemovalAndReturnOfLevels() {
    addOrder(Side.BUY, 100, 1, TimeInForce.DAY);
    addOrder(Side.SELL, 101, 1, TimeInForce.DAY);
    book.startCollecting();
    int crossingOrder = addOrder(Side.BUY, 102, 1, TimeInForce.DAY);
    addOrder(Side.BUY, 99, 1, TimeInForce.DAY);
    assertThat(book.getLevelChangeCount()).isEqualTo(4);
    assertThatThrownBy(book::stopCollecting).hasMessageContaining("crossed");

    book.cancelOrder(crossingOrder);
    book.stopCollecting();

    assertThat(book.getLevelChangeCount()).isEqualTo(7);
  }

  private int addOrder(Side side, long price, long quantity, TimeInForce timeInForce) {
    OrderRequest terms = new OrderRequest().setFirm(1).setSide(side).setTimeInForce(timeInForce);
    terms.setOrderType(price == Prices.NONE ? OrderType.MARKET : OrderType.LIMIT);
    terms.setPrice(price).setQuantity(quantity).getClientOrderId().setNumber(++lastOrderId);
    return book.addAuctionOrder(lastOrderId, terms, quantity);
  }

  private void recordFill(int buyOrder, int sellOrder, long sequence, long price, long quantity) {
    assertThat(price).isEqualTo(103);
    fills.add(
        "%d: %dx%d %d left %d/%d"
            .formatted(
                sequence,
                orders.getOrderId(buyOrder),
                orders.getOrderId(sellOrder),
                quantity,
                orders.getRemainingQuantity(buyOrder),
                orders.getRemainingQuantity(sellOrder)));
  }

  private List<Long> listOrderIds(Side side) {
    return IntStream.iterate(
            book.findBestOrder(side), order -> order != OrderStore.NONE, book::findNextOrder)
        .mapToObj(orders::getOrderId)
        .toList();
  }
}
