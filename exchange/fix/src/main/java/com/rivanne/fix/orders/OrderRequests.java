package com.rivanne.fix.orders;

import com.rivanne.fix.message.FixRequest;
import com.rivanne.fix.message.InvalidFieldException;
import com.rivanne.fix.orders.DirectAnswers.OpenRequest;
import com.rivanne.fix.reports.FoundOrder;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.session.ConfirmationTracker;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Submits a session's orders, cancels and replaces, in their order within each shard. Loop-owned.
 */
final class OrderRequests {
  private final OrderSubmitter submitter;
  private final ReportRelay relay;
  private final ConfirmationTracker confirmations;
  private final ShardQueues submissions;
  private final ShardDays days;
  private final RequestTracker tracker;
  private final OrderLookup lookup;
  private final DirectAnswers answers;

  OrderRequests(
      OrderContext context,
      ShardQueues submissions,
      ShardDays days,
      RequestTracker tracker,
      OrderLookup lookup,
      DirectAnswers answers) {
    submitter = context.submitter();
    relay = context.relay();
    confirmations = context.confirmations();
    this.submissions = submissions;
    this.days = days;
    this.tracker = tracker;
    this.lookup = lookup;
    this.answers = answers;
  }

  void startRequest(OpenRequest open, OrderRequest order) {
    confirmations.stampRequest(order, open.order().shard());
    TrackedRequest tracked = tracker.addRequest(open);
    submissions.addEntry(open.order().shard()).runInOrder(() -> submitRequest(tracked, order));
  }

  void rejectInvalidRequest(OpenRequest open, InvalidFieldException problem) {
    if (!open.isNewOrder()) {
      answers.noteFailure(open);
      tracker.runAfterNamedRequest(
          open, () -> answers.rejectRequest(open, problem.getReason(), problem.getText()));
      return;
    }
    // Later requests wait, so that the lookup cannot find a corrected order under the same ClOrdID.
    ShardQueues.Entry submission = submissions.addEntry(open.order().shard());
    findNamedOrder(
        open,
        result -> {
          boolean live = result.found() != null && result.found().order().isLive();
          answers.sendRejection(
              open,
              live ? Reason.DUPLICATE_CLIENT_ORDER_ID : problem.getReason(),
              problem.getText(),
              live ? result : OrderLookup.Result.NOT_FOUND);
          submission.runInOrder(() -> {});
        });
  }

  private void findNamedOrder(OpenRequest open, Consumer<OrderLookup.Result> callback) {
    tracker.runAfterNamedRequest(open, () -> lookup.findOrder(open.order(), callback));
  }

  private void submitRequest(TrackedRequest tracked, OrderRequest order) {
    FixRequest request = tracked.open.request();
    int shard = tracked.open.order().shard();
    ShardDays.stampRequest(request, order);
    boolean cancel = order.getAction() == Action.CANCEL;
    ObjLongConsumer<Reason> cancelCallback = cancel ? relay.expectCancel(order) : (_, _) -> {};
    OrderSubmitter.ResultCallback callback =
        (reason, orderId, resultDay) -> {
          days.recordOpenDay(shard, resultDay);
          confirmations.onResult(shard, reason, request.tradingDay() < days.getOpenDay(shard));
          if (resultDay > 0 && isRejectionOfNamedOrder(order, reason)) {
            // A later day can give OrigClOrdID to another order.
            tracked.open = tracked.open.withTradingDay(resultDay);
          }
          tracker.finishRequest(tracked, reason, orderId);
          cancelCallback.accept(reason, orderId);
        };
    if (request.isUndatedResend()
        && order.hasOriginalId()
        && order.getDaySource() != DaySource.CALLER) {
      callback = checkClosedDaysResult(tracked.open.order(), order, callback);
    }
    if (request.isPossibleDuplicate() && !cancel) {
      submitter.resolveRequest(order, callback);
    } else {
      submitter.executeRequest(order, callback);
    }
  }

  /**
   * Wraps the callback of a flagged cancel or replace. If a later day has reused OrigClOrdID, it
   * may be a new request for that order, so a closed day's result counts only if TransactTime
   * matches.
   */
  private OrderSubmitter.ResultCallback checkClosedDaysResult(
      OrderReference named, OrderRequest order, OrderSubmitter.ResultCallback callback) {
    return (reason, orderId, resultDay) -> {
      if (resultDay == 0
          || resultDay >= days.getOpenDay(named.shard())
          || reason == Reason.DUPLICATE_CLIENT_ORDER_ID) {
        callback.onResult(reason, orderId, resultDay);
        return;
      }
      lookup.findOrder(
          named,
          latest -> {
            if (latest.isAnswered() && !mayMeanLaterOrder(named, latest.found(), resultDay)) {
              callback.onResult(reason, orderId, resultDay);
            } else {
              // The ClOrdID is used on resultDay, so this only reads a result.
              submitter.resolveRequest(
                  order.setTradingDay(resultDay, DaySource.TRANSACT_TIME), callback);
            }
          });
    };
  }

  private static boolean mayMeanLaterOrder(
      OrderReference named, @Nullable FoundOrder latest, int resultDay) {
    return latest != null
        && latest.tradingDay() > resultDay
        && (named.orderId() == OrderIds.NONE || named.orderId() == latest.order().getOrderId());
  }

  /** The day of a duplicate's result is that of another request. */
  private static boolean isRejectionOfNamedOrder(OrderRequest order, Reason reason) {
    return order.hasOriginalId()
        && reason.getStatus() == ResultStatus.REJECTED
        && reason != Reason.DUPLICATE_CLIENT_ORDER_ID;
  }
}
