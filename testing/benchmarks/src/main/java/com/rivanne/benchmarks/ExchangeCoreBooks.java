package com.rivanne.benchmarks;

import exchange.core2.collections.objpool.ObjectsPool;
import exchange.core2.core.common.CoreSymbolSpecification;
import exchange.core2.core.common.MatcherEventType;
import exchange.core2.core.common.MatcherTradeEvent;
import exchange.core2.core.common.OrderAction;
import exchange.core2.core.common.OrderType;
import exchange.core2.core.common.SymbolType;
import exchange.core2.core.common.cmd.OrderCommand;
import exchange.core2.core.common.config.LoggingConfiguration;
import exchange.core2.core.orderbook.OrderBookDirectImpl;
import exchange.core2.core.orderbook.OrderBookEventsHelper;
import java.util.Arrays;
import java.util.Map;

/**
 * exchange-core's faster book, called directly, without its ring buffer and risk engine. Pool sizes
 * and unpooled events are the settings of its own matching engine.
 */
final class ExchangeCoreBooks extends BookSet {
  private static final Map<Integer, Integer> POOL_SIZES =
      Map.of(
          ObjectsPool.DIRECT_ORDER, 1 << 20,
          ObjectsPool.DIRECT_BUCKET, 1 << 16,
          ObjectsPool.ART_NODE_4, 1 << 15,
          ObjectsPool.ART_NODE_16, 1 << 14,
          ObjectsPool.ART_NODE_48, 1 << 13,
          ObjectsPool.ART_NODE_256, 1 << 12);

  private final OrderCommand holder = new OrderCommand();
  private final OrderBookDirectImpl[] books;

  ExchangeCoreBooks(int instrumentCount) {
    ObjectsPool pool = new ObjectsPool(POOL_SIZES);
    books = new OrderBookDirectImpl[instrumentCount];
    Arrays.setAll(
        books,
        id ->
            new OrderBookDirectImpl(
                CoreSymbolSpecification.builder()
                    .symbolId(id)
                    .type(SymbolType.FUTURES_CONTRACT)
                    .build(),
                pool,
                OrderBookEventsHelper.NON_POOLED_EVENTS_HELPER,
                LoggingConfiguration.DEFAULT));
  }

  @Override
  void applyCommands(BookCommands commands) {
    int commandCount = commands.getCount();
    for (int command = 0; command < commandCount; command++) {
      applyCommand(commands, command);
    }
  }

  private void applyCommand(BookCommands commands, int command) {
    OrderBookDirectImpl book = books[commands.getInstrumentId(command)];
    holder.orderId = commands.getOrderId(command);
    holder.uid = commands.getFirm(command);
    holder.matcherEvent = null;
    if (commands.isCancel(command)) {
      book.cancelOrder(holder);
      return;
    }
    holder.action = commands.isBuy(command) ? OrderAction.BID : OrderAction.ASK;
    holder.orderType = commands.isImmediate(command) ? OrderType.IOC : OrderType.GTC;
    holder.price = commands.getPrice(command);
    holder.size = commands.getQuantity(command);
    book.newOrder(holder);
    for (MatcherTradeEvent event = holder.matcherEvent; event != null; event = event.nextEvent) {
      if (event.eventType == MatcherEventType.TRADE) {
        addFill(event.matchedOrderId, event.price, event.size);
      }
    }
  }
}
