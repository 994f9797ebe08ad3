package com.rivanne.matching;

import com.rivanne.history.ReportSink;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.wire.ListPosition;
import com.rivanne.protocol.wire.OrderDetails;
import com.rivanne.protocol.wire.OrderTerms;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.QueryResult.Match;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One bounded step of listing a firm's live orders; see {@link ListPosition}. The shard keeps no
 * state between two steps. Used by one thread at a time.
 */
final class OrderListPage implements ReportSink {
  private static final int MAX_SCANNED_ORDERS = 16_384;
  private static final int MAX_MATCHES = 512;

  private final OrderStore orders;
  private final ShardHistory history;
  private final Query query;
  private final ListPosition start;
  private final int tradingDay;
  private final List<Match> matches = new ArrayList<>();

  OrderListPage(OrderStore orders, ShardHistory history, Query query) {
    this.orders = orders;
    this.history = history;
    this.query = query;
    start = Objects.requireNonNull(query.listPosition());
    tradingDay = history.getDays().getOpenDay();
  }

  void readPage(long term, Consumer<QueryResult> callback) {
    readMatches(term, page -> addTimes(page, callback));
  }

  private void addTimes(QueryResult page, Consumer<QueryResult> callback) {
    if (matches.isEmpty()) {
      callback.accept(page);
      return;
    }
    history
        .getReader()
        .queryOrderTimes(
            matches.stream().filter(match -> match.details() != null).mapToLong(Match::orderId),
            timeUsByOrderId -> {
              matches.replaceAll(
                  match -> match.withTime(timeUsByOrderId.applyAsLong(match.orderId())));
              callback.accept(createResult(Objects.requireNonNull(page.listPosition())));
            });
  }

  private void readMatches(long term, Consumer<QueryResult> callback) {
    if (start.term() != term) {
      // Another replica has other handles.
      callback.accept(scanOrders(term, Integer.MAX_VALUE, history.getLastSequence()));
    } else if (history.getDays().isArchived(start.afterSequence() + 1)) {
      callback.accept(new QueryResult(query.queryId(), Reason.TRADING_DAY_ARCHIVED, List.of()));
    } else if (start.scanIndex() >= 0) {
      callback.accept(scanOrders(term, start.scanIndex(), start.afterSequence()));
    } else {
      history
          .getReader()
          .readReports(
              Math.min(start.afterSequence(), history.getLastSequence()),
              this,
              sequence ->
                  callback.accept(
                      createResult(
                          new ListPosition(
                              start.shard(),
                              term,
                              ListPosition.SCANNED,
                              sequence,
                              start.throughSequence()))));
    }
  }

  @Override
  public boolean isSelected(int firm, ReportKind kind) {
    return firm == query.firm();
  }

  /** A report gives absolute values, so it may be applied to an order that already reflects it. */
  @Override
  public void onReport(ExecutionReport report) {
    if (report.isBust()
        || report.getSequence() > start.throughSequence()
        || !includesInstrument(report.getInstrumentId())) {
      return;
    }
    boolean hasTerms =
        report.getKind() == ReportKind.ACCEPTED || report.getKind() == ReportKind.REPLACED;
    OrderTerms terms =
        new OrderTerms(report.getSide(), report.getPrice(), report.getRemainingQuantity());
    addMatch(
        report.getInstrumentId(),
        report.getOrderId(),
        terms,
        hasTerms ? report.getClientOrderId() : null,
        report.getQuantity());
  }

  @Override
  public boolean isFull() {
    return matches.size() >= MAX_MATCHES;
  }

  /** Scans the handles below {@code handleLimit}, descending, because compaction lowers them. */
  private QueryResult scanOrders(long term, int handleLimit, long afterSequence) {
    int order = Math.min(handleLimit, orders.getHandleLimit());
    int minOrder = Math.max(0, order - MAX_SCANNED_ORDERS);
    ClientOrderId id = new ClientOrderId();
    while (order > minOrder && !isFull()) {
      order--;
      if (orders.getFirm(order) == query.firm()
          && orders.isLive(order)
          && includesInstrument(orders.getInstrumentId(order))) {
        OrderTerms terms =
            new OrderTerms(
                orders.getSide(order), orders.getPrice(order), orders.getRemainingQuantity(order));
        addMatch(
            orders.getInstrumentId(order),
            orders.getOrderId(order),
            terms,
            orders.loadClientOrderId(order, id),
            orders.getQuantity(order));
      }
    }
    return createResult(
        new ListPosition(
            start.shard(),
            term,
            order > 0 ? order : ListPosition.SCANNED,
            afterSequence,
            history.getLastSequence()));
  }

  /** Without {@code id}, the match only changes the order's remaining quantity. */
  private void addMatch(
      int instrumentId, long orderId, OrderTerms terms, @Nullable ClientOrderId id, long quantity) {
    OrderDetails details =
        id == null
            ? null
            : new OrderDetails(
                id.toString(),
                "",
                terms.side(),
                terms.price(),
                quantity,
                0,
                BigInteger.ZERO,
                CancelCause.NONE,
                0);
    matches.add(
        new Match(
            instrumentId, orderId, OrderStatus.LIVE, Reason.NONE, 0, tradingDay, terms, details));
  }

  private boolean includesInstrument(int instrumentId) {
    return query.instrumentId() == Query.ANY_INSTRUMENT || query.instrumentId() == instrumentId;
  }

  private QueryResult createResult(ListPosition next) {
    return new QueryResult(query.queryId(), Reason.NONE, matches, 0, next);
  }
}
