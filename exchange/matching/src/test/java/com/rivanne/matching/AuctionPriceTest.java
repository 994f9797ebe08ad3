package com.rivanne.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.AuctionCommand;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.NaiveAuction.Interest;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TradingPhase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuctionPriceTest {
  private static final int INSTRUMENT_ID = 2;
  private static final long TICK_SIZE = 5;

  private long lastId;

  /** Prices are in ticks, and 0 is a market order. */
  @ParameterizedTest
  @CsvSource({
    "70@2006 50@2003, 40@2001 90@2003, 2000, 2003, 120",
    "60@2005 25@2002, 60@2002 10@2005, 2000, 2005, 60",
    "90@2008, 35@2002, 2000, 2008, 35",
    "35@2008, 90@2002, 2010, 2002, 35",
    "45@2008, 45@2002, 2005, 2005, 45",
    "45@2008, 45@2002, 1900, 2002, 45",
    "40@2009 15@2003, 40@2001 15@2004, 2100, 2004, 40",
    "75@0, 55@0, 2000, 2000, 55",
    "75@0, 55@0, 0, 0, 0",
    "45@2008, 45@2003, 0, 2006, 45",
    "45@2002, 45@2003, 2000, 0, 0",
    "100@40000 1000000000000@0, 100@40000 10@10000000, 40000, 40000, 100",
    "2000000@0 1000000000000@0, 2000000@82000 1@2000000000, 80000, 82000, 2000000",
    "1000000000000@0, 55@0, 40000, 0, 0"
  })
  void shouldTradeTheExamples(
      String buys, String sells, long referenceTicks, long expectedTicks, long expectedVolume) {
    List<Interest> orders = new ArrayList<>(parseOrders(Side.BUY, buys));
    orders.addAll(parseOrders(Side.SELL, sells));
    TestShard shard = new TestShard();
    AuctionIndication indication = collectOrders(shard, orders, referenceTicks * TICK_SIZE);

    List<ExecutionReport> fills =
        endAuction(shard).stream().filter(ExecutionReport::isPrimaryFill).toList();

    assertThat(indication.getPrice()).isEqualTo(expectedTicks * TICK_SIZE);
    assertThat(indication.getVolume()).isEqualTo(expectedVolume);
    assertThat(fills)
        .allMatch(fill -> fill.getPrice() == indication.getPrice() && fill.isAuctionFill());
    assertThat(fills.stream().mapToLong(ExecutionReport::getQuantity).sum())
        .isEqualTo(expectedVolume);
    if (expectedVolume == 120) {
      assertThat(fills).map(ExecutionReport::getQuantity).containsExactly(40L, 30L, 50L);
    }
  }

  @Test
  void shouldAgreeWithTheNaiveRuleOnRandomBooks() {
    SplittableRandom random = new SplittableRandom(1);
    int tradingCount = 0;
    for (int shardIndex = 0; shardIndex < 300; shardIndex++) {
      TestShard shard = new TestShard(shardIndex, ShardLimits.DEFAULT);
      for (int bookIndex = 0; bookIndex < 10; bookIndex++) {
        // Only the first book of a shard can lack a reference price.
        long referencePrice = bookIndex == 0 ? Prices.NONE : TICK_SIZE * random.nextLong(990, 1020);
        tradingCount += checkBook(shard, drawOrders(random), referencePrice) ? 1 : 0;
      }
    }
    assertThat(tradingCount).isBetween(1500, 2900);
  }

  @Test
  void shouldYieldWhileItPricesADeepBook() {
    int levelCount = 40_000;
    List<Interest> orders = new ArrayList<>();
    for (int tick = 1; tick <= levelCount; tick++) {
      orders.add(new Interest(Side.BUY, tick * TICK_SIZE, 1));
    }
    orders.add(new Interest(Side.SELL, TICK_SIZE, 2));
    TestShard shard = new TestShard();
    collectOrders(shard, orders, Prices.NONE);
    shard.awaitWorkers();
    List<Integer> orderCounts = new ArrayList<>();
    shard.setSuspensionListener(
        () -> orderCounts.add(shard.getState().getOrders().getOrderCount()));

    List<ExecutionReport> reports = endAuction(shard);

    assertThat(orderCounts).as("at the yields").startsWith(levelCount + 1, levelCount + 1);
    assertThat(reports)
        .filteredOn(ExecutionReport::isPrimaryFill)
        .map(ExecutionReport::getPrice)
        .containsExactly((levelCount - 1) * TICK_SIZE, (levelCount - 1) * TICK_SIZE);
  }

  @Test
  void shouldAgreeWithTheNaiveRuleIfMarketBuysAreTooLarge() {
    SplittableRandom random = new SplittableRandom(2);
    TestShard shard = new TestShard();
    int exclusionCount = 0;
    for (int bookIndex = 0; bookIndex < 1500; bookIndex++) {
      List<Interest> orders = new ArrayList<>();
      for (int index = random.nextInt(2, 14); index > 0; index--) {
        long price = TICK_SIZE * 10_000 * random.nextLong(1, 20);
        Side side = Side.fromCode(random.nextInt(2));
        long quantity = Limits.MAX_NOTIONAL / price;
        boolean isMarketOrder = random.nextInt(side == Side.BUY ? 2 : 8) == 0;
        orders.add(new Interest(side, isMarketOrder ? Prices.NONE : price, quantity));
      }
      long referencePrice = TICK_SIZE * 10_000 * random.nextLong(1, 20);
      checkBook(shard, orders, referencePrice);
      exclusionCount +=
          orders.equals(NaiveAuction.selectParticipants(orders, referencePrice, TICK_SIZE)) ? 0 : 1;
    }
    assertThat(exclusionCount).isBetween(300, 1400);
  }

  @Test
  void shouldNotExtendAnAuctionForAMarketBuyThatTakesNoPart() {
    TestShard shard = new TestShard();
    var ranges = new VolatilityRanges(200, 0, 5, 0);
    shard.applyCommand(new AuctionCommand.SetRanges(List.of(0), ranges, 400_000));
    shard.submitRequest(Requests.createSell("s1", 10, 410_000));
    shard.submitRequest(Requests.createSell("s2", 10, 900_000));
    shard.submitRequest(Requests.createBuy("b", 10, 410_000));
    shard.submitRequest(Requests.createMarketBuy("m", Limits.MAX_QUANTITY));
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.AUCTION);

    shard.advanceEpochs(7);

    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.TRADING);
  }

  @Test
  void shouldReplayTheCancellationOfEveryLargeMarketBuyUnderVersion5() {
    TestShard shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    List<Interest> orders = new ArrayList<>(parseOrders(Side.BUY, "2000000@0 1000000000000@0"));
    orders.addAll(parseOrders(Side.SELL, "2000000@82000 1@2000000000"));
    collectOrders(shard, orders, 400_000);

    assertThat(endAuction(shard))
        .map(ExecutionReport::getCancelCause)
        .containsExactly(CancelCause.UNFILLED, CancelCause.UNFILLED);
  }

  /** Returns whether the book traded, and leaves it empty. */
  private boolean checkBook(TestShard shard, List<Interest> allOrders, long referencePrice) {
    List<Interest> orders = NaiveAuction.selectParticipants(allOrders, referencePrice, TICK_SIZE);
    long price = NaiveAuction.findPrice(orders, referencePrice, TICK_SIZE);
    AuctionIndication indication = collectOrders(shard, allOrders, referencePrice);
    assertThat(indication.getPrice()).as("%s at %d", orders, referencePrice).isEqualTo(price);
    List<ExecutionReport> reports = endAuction(shard);
    if (price != Prices.NONE) {
      assertThat(indication)
          .isEqualTo(
              AuctionIndication.createAtPrice(
                  price,
                  NaiveAuction.sumQuantity(orders, Side.BUY, price),
                  NaiveAuction.sumQuantity(orders, Side.SELL, price)));
    }
    OrderBook book = shard.getState().findBook(INSTRUMENT_ID);
    for (Side side : Side.values()) {
      Map<Long, Long> remainderByOrderId = new HashMap<>();
      long volume = 0;
      for (ExecutionReport fill : reports) {
        if (fill.getKind() == ReportKind.FILL && fill.getSide() == side) {
          remainderByOrderId.put(fill.getOrderId(), fill.getRemainingQuantity());
          volume += fill.getQuantity();
        }
      }
      assertThat(volume).isEqualTo(indication.getVolume());
      assertThat(remainderByOrderId.values())
          .as("partly filled orders")
          .filteredOn(remainder -> remainder > 0)
          .hasSizeLessThan(2);
      long betterPrice = side == Side.BUY ? price + 1 : price - 1;
      assertThat(price != Prices.NONE && book.canTrade(side.getOpposite(), betterPrice))
          .as("a limit better than %d remains of %s", price, orders)
          .isFalse();
    }
    shard.submitRequest(Requests.createMassCancel(Long.toString(++lastId)));
    return price != Prices.NONE;
  }

  /** Few distinct quantities make ties likely. A wide spread puts levels outside the window. */
  private static List<Interest> drawOrders(SplittableRandom random) {
    int spreadTicks = random.nextInt(4) == 0 ? 900 : 12;
    int maxQuantity = random.nextBoolean() ? 2 : 30;
    return Stream.generate(
            () ->
                new Interest(
                    Side.fromCode(random.nextInt(2)),
                    random.nextInt(8) == 0
                        ? Prices.NONE
                        : TICK_SIZE * (1000 + random.nextInt(spreadTicks)),
                    random.nextInt(1, maxQuantity + 1)))
        .limit(random.nextInt(1, random.nextInt(10) == 0 ? 100 : 10))
        .toList();
  }

  private static List<Interest> parseOrders(Side side, String text) {
    return Stream.of(text.split(" "))
        .map(order -> order.split("@", -1))
        .map(
            parts ->
                new Interest(side, TICK_SIZE * Long.parseLong(parts[1]), Long.parseLong(parts[0])))
        .toList();
  }

  private AuctionIndication collectOrders(
      TestShard shard, List<Interest> orders, long referencePrice) {
    shard.applyCommand(
        new AuctionCommand.StartAuctions(
            List.of(INSTRUMENT_ID), AuctionType.REOPENING, referencePrice));
    shard.submitRequests(
        orders.stream()
            .map(
                order ->
                    Requests.createBuy(Long.toString(++lastId), order.quantity(), order.price())
                        .setInstrumentId(INSTRUMENT_ID)
                        .setSide(order.side())
                        .setOrderType(
                            order.price() == Prices.NONE ? OrderType.MARKET : OrderType.LIMIT))
            .toList());
    assertThat(shard.takeReports()).noneMatch(report -> report.getKind() == ReportKind.FILL);
    return shard.getStatus(INSTRUMENT_ID).auction().indication();
  }

  private static List<ExecutionReport> endAuction(TestShard shard) {
    shard.applyCommand(
        new AuctionCommand.EndAuctions(List.of(shard.getStatus(INSTRUMENT_ID).auction().id())));
    return shard.takeReports();
  }
}
