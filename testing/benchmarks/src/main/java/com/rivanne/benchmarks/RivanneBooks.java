package com.rivanne.benchmarks;

import com.rivanne.matching.RecordWindow;
import com.rivanne.matching.book.BookPreloader;
import com.rivanne.matching.book.FillListener;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Rivanne's books, driven in windows of requests as a shard drives them. */
final class RivanneBooks extends BookSet implements FillListener {
  private final OrderStore orders = new OrderStore(ThreadLocalRandom.current().nextLong());
  private final OrderRequest[] window = new OrderRequest[RecordWindow.CAPACITY];
  private final OrderBook[] books;
  private final BookPreloader preloader;

  RivanneBooks(int instrumentCount) {
    books = new OrderBook[instrumentCount];
    Arrays.setAll(books, _ -> new OrderBook(orders, Venue.TICK_SIZE));
    Arrays.setAll(window, _ -> new OrderRequest());
    preloader = new BookPreloader(orders, () -> books, window.length);
  }

  @Override
  void applyCommands(BookCommands commands) {
    for (int first = 0; first < commands.getCount(); first += window.length) {
      applyWindow(commands, first, Math.min(window.length, commands.getCount() - first));
    }
  }

  @Override
  public void onFill(
      OrderRequest incoming, int restingOrder, long fillSequence, long price, long quantity) {
    addFill(orders.getOrderId(restingOrder), price, quantity);
  }

  private void applyWindow(BookCommands commands, int firstCommand, int commandCount) {
    for (int index = 0; index < commandCount; index++) {
      loadRequest(commands, firstCommand + index, window[index]);
    }
    preloader.preloadRequests(window, commandCount);
    for (int index = 0; index < commandCount; index++) {
      applyRequest(window[index]);
    }
  }

  private void applyRequest(OrderRequest request) {
    OrderBook book = books[request.getInstrumentId()];
    if (request.getAction() == Action.CANCEL) {
      int order =
          orders.findOrder(
              request.getFirm(), request.getInstrumentId(), request.getOriginalClientOrderId());
      if (order != OrderStore.NONE) {
        book.cancelOrder(order);
      }
      return;
    }
    long remainingQuantity =
        book.matchOrder(
            request, request.getPrice(), request.getQuantity(), Integer.MAX_VALUE, this);
    if (remainingQuantity > 0 && request.getTimeInForce() == TimeInForce.DAY) {
      book.addOrder(request.getClientOrderId().getNumber(), request, remainingQuantity);
    }
  }

  static void loadRequest(BookCommands commands, int command, OrderRequest request) {
    request
        .setAction(commands.isCancel(command) ? Action.CANCEL : Action.NEW)
        .setSide(commands.isBuy(command) ? Side.BUY : Side.SELL)
        .setTimeInForce(commands.isImmediate(command) ? TimeInForce.IOC : TimeInForce.DAY)
        .setInstrumentId(commands.getInstrumentId(command))
        .setFirm(commands.getFirm(command))
        .setPrice(commands.getPrice(command))
        .setQuantity(commands.getQuantity(command));
    request.getClientOrderId().setNumber(commands.getOrderId(command));
    request.getOriginalClientOrderId().setNumber(commands.getOrderId(command));
  }
}
