package com.rivanne.fix;

import com.rivanne.client.ClientSession;
import com.rivanne.client.MassCancel;
import com.rivanne.client.MassCancelResult;
import com.rivanne.fix.DirectAnswers.OpenRequest;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.BusinessRejectReason;
import quickfix.field.MsgType;

/**
 * Executes a session's requests, in their order within each shard. An accepted one is answered by
 * its report from the {@link ReportRelay}, and any other by {@link DirectAnswers}. Loop-owned.
 */
final class OrderEntry implements ReportRelay.Gate {
  private static final int MAX_PENDING_REQUESTS = 2048;
  // The result of a duplicate equals that of its original, but no report follows it.
  private static final long REPORT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final ClientSession client;
  private final OrderSubmitter submitter;
  private final RequestParser parser;
  private final ReportRelay relay;
  private final FailedRequests failedRequests;
  private final OrderLookup lookup;
  private final AnswerSequencer sequencer;
  private final DirectAnswers answers;
  private final MassStatus massStatus;
  // A request that waits for a lookup delays the later ones of its shard.
  private final ShardQueues submissions;
  private final Map<RequestKey, UnreportedRequest> unreportedRequests = new LinkedHashMap<>();

  OrderEntry(VenueSession venue, DeliveryTracker delivery) {
    loop = venue.getLoop();
    client = venue.getClient();
    submitter = venue.getSubmitter();
    parser = new RequestParser(client, venue.getFirms(), venue.getOptions().selfTradePrevention());
    relay = venue.getRelay();
    failedRequests = new FailedRequests(client, venue.getLoadedState().failedReplaces());
    int shardCount = client.getLogon().referenceData().getShardCount();
    lookup = new OrderLookup(client, failedRequests);
    sequencer = new AnswerSequencer(relay, shardCount);
    answers = new DirectAnswers(delivery, relay, sequencer, lookup, failedRequests);
    massStatus = new MassStatus(client, answers, sequencer, lookup);
    submissions = new ShardQueues(shardCount);
    relay.setGate(this);
  }

  boolean isFull() {
    return Math.max(answers.getPendingCount(), unreportedRequests.size()) >= MAX_PENDING_REQUESTS;
  }

  boolean hasUnsubmittedRequests() {
    return !submissions.isEmpty();
  }

  int getOldestPendingSequence() {
    return answers.getOldestPendingSequence();
  }

  List<FailedReplace> listFailedReplaces() {
    return failedRequests.listRecentReplaces();
  }

  void handleRequest(FixRequest request) throws FieldNotFound, UnsupportedMessageType {
    try {
      switch (request.getType()) {
        case MsgType.ORDER_SINGLE -> handleOrder(request, Action.NEW);
        case MsgType.ORDER_CANCEL_REQUEST -> handleOrder(request, Action.CANCEL);
        case MsgType.ORDER_CANCEL_REPLACE_REQUEST -> handleOrder(request, Action.REPLACE);
        case MsgType.ORDER_MASS_CANCEL_REQUEST ->
            cancelOrders(request, parser.parseMassCancel(request.message()));
        case MsgType.ORDER_STATUS_REQUEST -> {
          OpenRequest open = answers.openRequest(request, parser.parseReference(request.message()));
          findNamedOrder(open, result -> answers.sendStatus(open, result));
        }
        case MsgType.ORDER_MASS_STATUS_REQUEST -> listOrders(request);
        default -> throw new UnsupportedMessageType();
      }
    } catch (InvalidFieldException e) {
      answers.sendNow(request, Answers.createRejection(request, e.getReason(), e.getText(), null));
    }
  }

  @Override
  public boolean mayReport(RequestKey key) {
    UnreportedRequest unreported = unreportedRequests.get(key);
    return unreported == null || sequencer.flushAnswersBefore(unreported.open.position());
  }

  @Override
  public void onRelayProgress(int shard) {
    sequencer.onRelayProgress(shard);
  }

  /** Call while reports are flowing. */
  void continueMassStatus() {
    massStatus.continueRequest();
  }

  void onReportSent(Message report) {
    if (!unreportedRequests.isEmpty()) {
      unreportedRequests.remove(RequestKey.ofReport(report));
    }
  }

  /**
   * Answers accepted duplicates with the status of their orders. Call while reports are flowing.
   */
  void answerDuplicates() {
    long nowNs = loop.getTimeNs();
    List<UnreportedRequest> duplicates =
        unreportedRequests.values().stream()
            .filter(
                accepted ->
                    accepted.orderId != OrderIds.NONE
                        && nowNs - accepted.acceptedAtNs >= REPORT_TIMEOUT_NS
                        && relay.hasCaughtUpWith(accepted.orderId))
            .toList();
    for (UnreportedRequest duplicate : duplicates) {
      unreportedRequests.remove(duplicate.open.getOwnKey());
      OpenRequest open = answers.openRequest(duplicate.open.request(), duplicate.open.order());
      lookup.findOrderById(
          open.order(), duplicate.orderId, result -> answers.sendStatus(open, result));
    }
  }

  private void listOrders(FixRequest request) throws FieldNotFound {
    try {
      massStatus.startRequest(request, parser.parseMassStatus(request.message()));
    } catch (InvalidFieldException e) {
      answers.sendNow(
          request,
          Answers.createBusinessRejection(request, BusinessRejectReason.OTHER, e.getText()));
    }
  }

  /** Throws only if the request names no order that could exist. */
  private void handleOrder(FixRequest request, Action action)
      throws FieldNotFound, InvalidFieldException {
    OrderReference named = parser.parseReference(request.message());
    OrderRequest order;
    try {
      order = parser.parseOrder(request.message(), action, named);
    } catch (InvalidFieldException e) {
      rejectInvalidRequest(answers.openRequest(request, named), e);
      return;
    }
    request.stampDay(order, client.getLogon().tradingDay());
    OpenRequest open = answers.openRequest(request, named);
    UnreportedRequest tracked = new UnreportedRequest(open);
    ShardQueues.Entry submission = submissions.addEntry(named.shard());
    // A shard compares the side with that of the order, but does not receive the OrderID.
    if (action != Action.NEW
        && named.orderId() != OrderIds.NONE
        && !isKnownToMatch(named, order.getTradingDay())) {
      findNamedOrder(
          open, result -> submission.runInOrder(() -> submitIfMatching(tracked, order, result)));
    } else {
      submission.runInOrder(() -> submitOrder(tracked, order));
    }
    if (!tracked.finished && (!request.resent() || action == Action.CANCEL)) {
      unreportedRequests.put(open.getOwnKey(), tracked);
    }
  }

  private void rejectInvalidRequest(OpenRequest open, InvalidFieldException problem) {
    if (!open.isNewOrder()) {
      answers.noteFailure(open);
      runAfterNamedRequest(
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

  /**
   * Returns whether this connection's reports show a live order that matches {@code named}. The
   * order must not precede {@code tradingDay}, or the report of its expiry could be in transit.
   */
  private boolean isKnownToMatch(OrderReference named, int tradingDay) {
    TrackedOrder reported = relay.findOrder(named.key());
    return reported != null
        && reported.isLive()
        && submitter.getOrderDays().isAcceptedSince(reported.getOrderId(), tradingDay)
        && named.findMismatch(reported) == null
        && !unreportedRequests.containsKey(named.key());
  }

  private void findNamedOrder(OpenRequest open, Consumer<OrderLookup.Result> callback) {
    runAfterNamedRequest(open, () -> lookup.findOrder(open.order(), callback));
  }

  /** A query can overtake a request, so it must wait for the result of the one that it concerns. */
  private void runAfterNamedRequest(OpenRequest open, Runnable action) {
    UnreportedRequest named = unreportedRequests.get(open.order().key());
    if (named == null || named.finished) {
      action.run();
    } else {
      named.resultActions.add(action);
    }
  }

  private void submitIfMatching(
      UnreportedRequest tracked, OrderRequest order, OrderLookup.Result result) {
    OpenRequest open = tracked.open;
    OrderLookup.FoundOrder found = result.found();
    if (!result.isAnswered()) {
      finishOrder(tracked, result.reason(), OrderIds.NONE);
      return;
    }
    if (found == null) {
      // If it were submitted, it could change an order that has arrived since the lookup.
      Reason reason =
          result.reason() == Reason.UNKNOWN_ORDER ? Reason.UNKNOWN_ORDER : Reason.ORDER_NOT_LIVE;
      answers.rejectRequest(open, reason, DayNotes.appendNote(reason.getLabel(), result.dayNote()));
      recordResult(tracked, OrderIds.NONE);
      return;
    }
    InvalidFieldException mismatch = open.order().findMismatch(found.order());
    if (mismatch == null
        && found.tradingDay() < order.getTradingDay()
        && !open.request().isPossibleDuplicate()) {
      // The order has ended, and the current day can give its ClOrdID to another one.
      mismatch = new InvalidFieldException(Reason.ORDER_NOT_LIVE, Reason.ORDER_NOT_LIVE.getLabel());
    }
    if (mismatch == null) {
      // A shard lets a request change only the order that had OrigClOrdID on the request's day.
      order.setTradingDay(found.tradingDay(), order.getDaySource());
      submitter.getOrderDays().addOrder(found.order().getOrderId(), found.tradingDay());
      submitOrder(tracked, order);
    } else {
      answers.noteFailure(open);
      answers.sendRejection(open, mismatch.getReason(), mismatch.getText(), result);
      recordResult(tracked, OrderIds.NONE);
    }
  }

  private void submitOrder(UnreportedRequest tracked, OrderRequest order) {
    boolean cancel = order.getAction() == Action.CANCEL;
    Consumer<Reason> cancelCallback = cancel ? relay.expectCancel(order) : _ -> {};
    ObjLongConsumer<Reason> callback =
        (reason, orderId) -> {
          finishOrder(tracked, reason, orderId);
          cancelCallback.accept(reason);
        };
    if (tracked.open.request().isPossibleDuplicate() && !cancel) {
      // If its day is archived, the shard has forgotten the original.
      submitter.resolveRequest(order, callback);
    } else {
      submitter.executeRequest(order, callback);
    }
  }

  private void finishOrder(UnreportedRequest tracked, Reason reason, long orderId) {
    answers.finishRequest(tracked.open, reason);
    recordResult(tracked, reason == Reason.NONE ? orderId : OrderIds.NONE);
  }

  private void recordResult(UnreportedRequest tracked, long orderId) {
    tracked.finished = true;
    tracked.orderId = orderId;
    tracked.acceptedAtNs = loop.getTimeNs();
    if (orderId == OrderIds.NONE) {
      unreportedRequests.remove(tracked.open.getOwnKey(), tracked);
    }
    tracked.resultActions.forEach(Runnable::run);
  }

  private void cancelOrders(FixRequest request, MassCancel massCancel) {
    answers.addRequest(request);
    ReferenceData referenceData = client.getLogon().referenceData();
    List<OrderRequest> shardRequests = massCancel.toShardRequests(referenceData);
    List<MassCancelResult> results = new ArrayList<>();
    OrderSubmitter.ResultCallback callback =
        (reason, cancelledCount, day) -> {
          results.add(new MassCancelResult(massCancel, reason, cancelledCount, day));
          if (results.size() == shardRequests.size()) {
            finishMassCancel(
                request, results.stream().reduce(MassCancelResult::mergeWith).orElseThrow());
          }
        };
    for (OrderRequest shardRequest : shardRequests) {
      request.stampDay(shardRequest, client.getLogon().tradingDay());
      submissions
          .addEntry(referenceData.findShard(shardRequest))
          .runInOrder(() -> submitter.attemptRequest(shardRequest, callback));
    }
  }

  private void finishMassCancel(FixRequest request, MassCancelResult result) {
    Reason reason = result.reason();
    answers.sendNow(
        request,
        switch (reason.getStatus()) {
          case ACCEPTED ->
              DayNotes.appendNote(
                  Answers.createMassCancelReport(request, reason, result.cancelledOrderCount()),
                  DayNotes.describeResultDay(result.tradingDay(), client.getLogon().tradingDay()));
          case REJECTED -> Answers.createRejection(request, reason, reason.getLabel(), null);
          default -> Answers.createBusinessRefusal(request, reason);
        });
  }

  /** A valid order, cancel or replace whose ExecutionReport has not been sent. */
  private static final class UnreportedRequest {
    private final OpenRequest open;
    private final List<Runnable> resultActions = new ArrayList<>(0);
    private boolean finished;
    private long orderId = OrderIds.NONE;
    private long acceptedAtNs;

    UnreportedRequest(OpenRequest open) {
      this.open = open;
    }
  }
}
