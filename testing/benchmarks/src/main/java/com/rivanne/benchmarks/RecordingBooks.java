package com.rivanne.benchmarks;

import com.rivanne.history.ReportSink;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.FillListener;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.MatchedTrade;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Books that record their requests in a history, with or without the fills. As a {@link ReportSink}
 * they match the requests of such a history again.
 */
final class RecordingBooks implements FillListener, ReportSink {
  private final OrderStore orders = new OrderStore(1);
  private final OrderBook[] books = new OrderBook[Venue.EVENT_LOOP.instrumentCount()];
  private final OrderRequest request = new OrderRequest();
  private final MatchedTrade.Party passive = new MatchedTrade.Party();
  private final @Nullable ShardHistory history;
  private final boolean storesFills;
  private long notional;

  RecordingBooks(@Nullable ShardHistory history, boolean storesFills) {
    this.history = history;
    this.storesFills = storesFills;
    // A replayed market order rests, at any price, until the report of its expiry.
    Arrays.setAll(books, _ -> new OrderBook(orders, 1));
  }

  long getNotional() {
    return notional;
  }

  long getFillCount() {
    return Arrays.stream(books).mapToLong(OrderBook::getFillCount).sum();
  }

  void applyCommands(BookCommands commands, Runnable afterCommand) {
    ShardHistory target = Objects.requireNonNull(history);
    for (int command = 0; command < commands.getCount(); command++) {
      RivanneBooks.loadRequest(commands, command, request);
      if (commands.isCancel(command)) {
        recordCancel(target);
      } else {
        boolean canRest = !commands.isImmediate(command);
        enterOrder(target.getRecorder().beginOrder(request), canRest);
        target.getRecorder().finishOrder(canRest);
      }
      afterCommand.run();
    }
  }

  @Override
  public void onFill(
      OrderRequest incoming, int restingOrder, long fillSequence, long price, long quantity) {
    notional += price * quantity;
    if (history != null && storesFills) {
      orders.loadParty(restingOrder, passive);
      history.getRecorder().appendFill(fillSequence, price, quantity, passive);
    }
  }

  @Override
  public boolean isSelected(int firm, ReportKind kind) {
    return true;
  }

  @Override
  public void onReport(ExecutionReport report) {
    request
        .setInstrumentId(report.getInstrumentId())
        .setFirm(report.getFirm())
        .setSide(report.getSide())
        .setPrice(report.getPrice())
        .setQuantity(report.getQuantity());
    request.getClientOrderId().copyFrom(report.getClientOrderId());
    if (report.getKind() == ReportKind.ACCEPTED) {
      enterOrder(report.getOrderId(), true);
      return;
    }
    int order = findOrder();
    if (order != OrderStore.NONE) {
      books[request.getInstrumentId()].cancelOrder(order);
    }
  }

  private void enterOrder(long orderId, boolean canRest) {
    OrderBook book = books[request.getInstrumentId()];
    long remainingQuantity =
        book.matchOrder(
            request, request.getPrice(), request.getQuantity(), Integer.MAX_VALUE, this);
    if (remainingQuantity > 0 && canRest) {
      book.addOrder(orderId, request, remainingQuantity);
    }
  }

  private void recordCancel(ShardHistory target) {
    int order = findOrder();
    if (order == OrderStore.NONE) {
      target.getRecorder().appendRejected(request, Reason.ORDER_NOT_LIVE);
      return;
    }
    target
        .getRecorder()
        .appendCancelled(
            request,
            CancelCause.REQUESTED,
            orders.getOrderId(order),
            orders.getSide(order),
            orders.getPrice(order),
            orders.getFilledQuantity(order),
            orders.getRemainingQuantity(order));
    books[request.getInstrumentId()].cancelOrder(order);
  }

  private int findOrder() {
    return orders.findOrder(
        request.getFirm(), request.getInstrumentId(), request.getClientOrderId());
  }
}
