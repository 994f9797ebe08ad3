package com.rivanne.fix;

import com.rivanne.client.ClientSession;
import com.rivanne.client.MassCancel;
import com.rivanne.client.MassCancelResult;
import com.rivanne.fix.DirectAnswers.OpenRequest;
import com.rivanne.fix.InitiatorClock.RequestTimes;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ResultStatus;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.BusinessRejectReason;
import quickfix.field.ClOrdID;
import quickfix.field.ExecType;
import quickfix.field.MsgType;
import quickfix.field.OrderID;
import quickfix.field.TransactTime;

/**
 * Executes a session's requests, in their order within each shard. An accepted one is answered by
 * its report from the {@link ReportRelay}, and any other by {@link DirectAnswers}. Loop-owned.
 */
final class OrderEntry implements ReportRelay.Gate {
  private static final int MAX_PENDING_REQUESTS = 2048;
  // Input that stays paused would hide a Logout or a silence, and the requests for other shards.
  private static final long MAX_PAUSE_NS = TimeUnit.SECONDS.toNanos(2);
  private static final int RESERVED_REQUESTS_PER_SHARD = 64;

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
  private final DayStamper days;
  private final InitiatorClock clock;
  // A request that waits for a lookup delays the later ones of its shard.
  private final ShardQueues submissions;
  private final Map<RequestKey, UnreportedRequest> unreportedRequests = new LinkedHashMap<>();
  // The latest request under each ClOrdID that has no result yet, resent ones included.
  private final Map<RequestKey, UnreportedRequest> unfinishedRequests = new HashMap<>();
  private int unreportedWeight;
  private long belowLimitAtNs;

  OrderEntry(
      VenueSession venue,
      String token,
      DeliveryTracker delivery,
      RefusalTracker refusals,
      InitiatorClock clock) {
    this.clock = clock;
    loop = venue.getLoop();
    client = venue.getClient();
    submitter = venue.getSubmitter();
    parser =
        new RequestParser(
            client,
            venue.getFirms(),
            venue.getOptions().selfTradePrevention(),
            new FieldRules(venue.getVenue().currency()));
    relay = venue.getRelay();
    failedRequests = new FailedRequests(client, venue.getLoadedState().failedReplaces());
    int shardCount = client.getLogon().referenceData().getShardCount();
    lookup = new OrderLookup(client, failedRequests);
    sequencer = new AnswerSequencer(relay, shardCount);
    answers = new DirectAnswers(delivery, refusals, relay, sequencer, lookup, failedRequests);
    massStatus = new MassStatus(venue, token, answers, sequencer, lookup);
    days = new DayStamper(venue.getVenue(), client, clock);
    submissions = new ShardQueues(shardCount);
    relay.setGate(this);
  }

  /** Returns whether input must wait. After a longer wait, excess requests are refused instead. */
  boolean isFull() {
    if (getPendingWeight() < MAX_PENDING_REQUESTS) {
      belowLimitAtNs = loop.getTimeNs();
      return false;
    }
    return loop.getTimeNs() - belowLimitAtNs < MAX_PAUSE_NS;
  }

  /** Ends the wait of {@link #isFull} early. */
  void endPause() {
    belowLimitAtNs -= MAX_PAUSE_NS;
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

  void onTick() {
    days.checkDay();
  }

  DayStamper getDayStamper() {
    return days;
  }

  boolean hasPendingRequests() {
    return getOldestPendingSequence() != Integer.MAX_VALUE;
  }

  void close() {
    massStatus.close();
    days.close();
  }

  /** Retains no reference to {@code message}. */
  void handleRequest(FixRequest request, Message message)
      throws FieldNotFound, UnsupportedMessageType {
    try {
      if (getPendingWeight() >= MAX_PENDING_REQUESTS && refuseExcessRequest(request, message)) {
        return;
      }
      switch (request.getType()) {
        case MsgType.ORDER_SINGLE -> handleOrder(request, message, Action.NEW);
        case MsgType.ORDER_CANCEL_REQUEST -> handleOrder(request, message, Action.CANCEL);
        case MsgType.ORDER_CANCEL_REPLACE_REQUEST -> handleOrder(request, message, Action.REPLACE);
        case MsgType.ORDER_MASS_CANCEL_REQUEST ->
            cancelOrders(
                request,
                clock.addRequest(message, loop.getTimeNs()),
                parser.parseMassCancel(message));
        case MsgType.ORDER_STATUS_REQUEST -> {
          OpenRequest open = answers.openRequest(request, parser.parseReference(message));
          runAfterNamedRequest(
              open,
              () ->
                  lookup.findOrderStatus(open.order(), result -> answers.sendStatus(open, result)));
        }
        case MsgType.ORDER_MASS_STATUS_REQUEST -> listOrders(request, message);
        default -> throw new UnsupportedMessageType();
      }
    } catch (InvalidFieldException e) {
      // Another connection may have had other firms, or a later listing.
      boolean mayHaveExecuted =
          request.isPossibleDuplicate()
              && !request.isStatusRequest()
              && DirectAnswers.isProvisional(e.getReason());
      answers.recordIfProvisional(request, e.getReason());
      answers.sendNow(
          request,
          mayHaveExecuted
              ? Answers.createUnknownOutcome(request, e.getText())
              : Answers.createRejection(request, e.getReason(), e.getText(), null));
    }
  }

  @Override
  public boolean mayReport(RequestKey key) {
    UnreportedRequest unreported = unreportedRequests.get(key);
    return unreported == null
        || sequencer.flushAnswersBefore(unreported.findFirstAttempt().open.position());
  }

  @Override
  public void onOrderChange(TrackedOrder order) {
    sequencer.getWatchedOrders().onOrderChange(order);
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
      removeUnreported(RequestKey.ofReport(report));
    }
    if (Fields.getText(report, ExecType.FIELD, "").charAt(0) == ExecType.EXPIRED) {
      days.onExpiry(
          Long.parseLong(Fields.getText(report, OrderID.FIELD, "")),
          Fields.getText(report, TransactTime.FIELD, ""));
    }
  }

  /**
   * Answers accepted duplicates with the status of their orders. Call while reports are flowing.
   */
  void answerDuplicates() {
    long nowNs = loop.getTimeNs();
    List<UnreportedRequest> duplicates =
        unreportedRequests.values().stream()
            .filter(request -> request.acceptance != null && request.acceptance.isDuplicate(nowNs))
            .toList();
    for (UnreportedRequest duplicate : duplicates) {
      removeUnreported(duplicate.key);
      OpenRequest open = answers.openRequest(duplicate.open.request(), duplicate.open.order());
      long orderId = Objects.requireNonNull(duplicate.acceptance).getOrderId();
      lookup.findOrderById(
          open.order(), orderId, result -> answers.sendAcceptedStatus(open, result));
    }
  }

  private int getPendingWeight() {
    return Math.max(answers.getPendingWeight(), unreportedWeight);
  }

  /** Returns false for a request that has room, because it does not wait for the stalled shard. */
  private boolean refuseExcessRequest(FixRequest request, Message message)
      throws InvalidFieldException {
    boolean exhausted = getPendingWeight() >= 2 * MAX_PENDING_REQUESTS;
    if (!request.namesOrder()) {
      if (exhausted) {
        answers.refuseAsBusy(request);
      }
      return exhausted;
    }
    OrderReference named = parser.parseReference(message);
    if (!exhausted && sequencer.countPendingAnswers(named.shard()) < RESERVED_REQUESTS_PER_SHARD) {
      return false;
    }
    if (request.isStatusRequest()) {
      answers.refuseAsBusy(request);
    } else {
      answers.finishRequest(answers.openRequest(request, named), Reason.GATEWAY_QUEUE_FULL);
    }
    return true;
  }

  private void listOrders(FixRequest request, Message message) throws FieldNotFound {
    try {
      massStatus.startRequest(request, parser.parseMassStatus(message));
    } catch (InvalidFieldException e) {
      answers.sendNow(
          request,
          Answers.createBusinessRejection(request, BusinessRejectReason.OTHER, e.getText()));
    }
  }

  /** Throws only if the request names no order that could exist. */
  private void handleOrder(FixRequest request, Message message, Action action)
      throws FieldNotFound, InvalidFieldException {
    OrderReference named = parser.parseReference(message);
    OrderRequest order;
    try {
      order = parser.parseOrder(message, action, named);
    } catch (InvalidFieldException e) {
      rejectInvalidRequest(answers.openRequest(request, named), e);
      return;
    } catch (FieldNotFound e) {
      if (action != Action.NEW) {
        RequestKey ownKey =
            named.key().withClientOrderId(Fields.getText(message, ClOrdID.FIELD, ""));
        failedRequests.addRequest(ownKey, named.key(), action == Action.REPLACE);
      }
      throw e;
    }
    RequestTimes times = clock.addRequest(message, loop.getTimeNs());
    UnreportedRequest tracked = new UnreportedRequest(answers.openRequest(request, named));
    tracked.predecessor = unfinishedRequests.get(named.key());
    unfinishedRequests.put(tracked.key, tracked);
    if (!request.resent() || action == Action.CANCEL) {
      tracked.earlierAttempt = unreportedRequests.get(tracked.key);
      putUnreported(tracked);
    }
    ShardQueues.Entry submission = submissions.addEntry(named.shard());
    days.stampRequest(
        request,
        times,
        order,
        resultMask -> {
          tracked.resultMask = resultMask;
          tracked.open = tracked.open.withTradingDay(order.getTradingDay());
          checkAndSubmit(tracked, order, submission);
        });
  }

  private void checkAndSubmit(
      UnreportedRequest tracked, OrderRequest order, ShardQueues.Entry submission) {
    OrderReference named = tracked.open.order();
    boolean changesOrder =
        order.getAction() == Action.CANCEL
            || (order.getAction() == Action.REPLACE
                && !tracked.open.request().isPossibleDuplicate());
    // A shard compares the side with that of the order, but does not receive the OrderID.
    if (changesOrder
        && named.orderId() != OrderIds.NONE
        && !isKnownToMatch(named, order.getTradingDay())) {
      runAfterResult(
          tracked.predecessor,
          () ->
              lookup.findOrder(
                  named,
                  result -> submission.runInOrder(() -> submitIfMatching(tracked, order, result))));
    } else {
      submission.runInOrder(() -> submitOrder(tracked, order));
    }
  }

  private void putUnreported(UnreportedRequest tracked) {
    removeUnreported(tracked.key);
    unreportedRequests.put(tracked.key, tracked);
    unreportedWeight += tracked.open.request().getWeight();
  }

  private void removeUnreported(RequestKey key) {
    UnreportedRequest removed = unreportedRequests.remove(key);
    unreportedWeight -= removed == null ? 0 : removed.open.request().getWeight();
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
    runAfterResult(unfinishedRequests.get(open.order().key()), action);
  }

  private static void runAfterResult(@Nullable UnreportedRequest named, Runnable action) {
    if (named == null || named.finished) {
      action.run();
    } else {
      named.resultActions.add(action);
    }
  }

  private void submitIfMatching(
      UnreportedRequest tracked, OrderRequest order, OrderLookup.Result result) {
    if (!result.isAnswered()) {
      finishOrder(tracked, result.reason(), OrderIds.NONE);
      return;
    }
    // The original of a possible duplicate may have changed an order of any day.
    int minOrderDay = tracked.open.request().isPossibleDuplicate() ? 0 : order.getTradingDay();
    Runnable rejection = answers.findRejection(tracked.open, minOrderDay, result);
    if (rejection != null) {
      rejectFinally(tracked, order, result.found(), rejection);
      return;
    }
    OrderLookup.FoundOrder found = Objects.requireNonNull(result.found());
    // A shard lets a request change only the order that had OrigClOrdID on the request's day.
    order.setTradingDay(found.tradingDay(), order.getDaySource());
    submitter.getOrderDays().addOrder(found.order().getOrderId(), found.tradingDay());
    submitOrder(tracked, order);
  }

  /**
   * Runs {@code rejection} once no copy of {@code order} can execute, on any connection. If its
   * ClOrdID was in use already, the request gets its first result.
   */
  private void rejectFinally(
      UnreportedRequest tracked,
      OrderRequest order,
      OrderLookup.@Nullable FoundOrder found,
      Runnable rejection) {
    submitter.useUpId(
        order,
        tracked.resultMask.apply(
            (reason, _, resultDay) -> {
              switch (reason) {
                case DUPLICATE_CLIENT_ORDER_ID -> submitOrder(tracked, order);
                case CANCELLED_BEFORE_ARRIVAL -> {
                  // The first rejection cannot have been about an order of a later day.
                  if (found != null && found.tradingDay() > resultDay) {
                    rejectUsedUpRequest(tracked, resultDay);
                  } else {
                    finishRejection(tracked, rejection);
                  }
                }
                default -> finishOrder(tracked, reason, OrderIds.NONE);
              }
            }));
  }

  private void submitOrder(UnreportedRequest tracked, OrderRequest order) {
    boolean cancel = order.getAction() == Action.CANCEL;
    boolean possibleDuplicate = tracked.open.request().isPossibleDuplicate();
    boolean resolves = possibleDuplicate && !cancel;
    boolean hasUncheckedOrderId =
        possibleDuplicate
            && !tracked.open.isNewOrder()
            && tracked.open.order().orderId() != OrderIds.NONE;
    ObjLongConsumer<Reason> cancelCallback = cancel ? relay.expectCancel(order) : (_, _) -> {};
    OrderSubmitter.ResultCallback callback =
        tracked.resultMask.apply(
            (reason, orderId, resultDay) -> {
              if (resultDay > 0 && isRejectionOfNamedOrder(tracked.open, reason)) {
                limitLookupDay(tracked, resultDay);
              }
              if (hasUncheckedOrderId && reason == Reason.CANCELLED_BEFORE_ARRIVAL) {
                rejectUsedUpRequest(tracked, resultDay);
              } else {
                finishOrder(tracked, reason, orderId);
              }
              cancelCallback.accept(reason, orderId);
            });
    if (resolves) {
      // If its day is archived, the shard has forgotten the original.
      submitter.resolveRequest(order, callback);
    } else {
      submitter.executeRequest(order, callback);
    }
  }

  /** Returns whether {@code reason} rejects {@code open} for the order of its result's day. */
  private static boolean isRejectionOfNamedOrder(OpenRequest open, Reason reason) {
    return reason.getStatus() == ResultStatus.REJECTED
        // The day of these two results can be that of another request.
        && reason != Reason.DUPLICATE_CLIENT_ORDER_ID
        && reason != Reason.CANCELLED_BEFORE_ARRIVAL
        // Without OrderID, an undated resend can mean the open day's order, which may be live.
        && (open.order().orderId() != OrderIds.NONE || !open.request().isUndatedResend());
  }

  /** A shard does not store the cause of {@link #rejectFinally}, so this repeats the check. */
  private void rejectUsedUpRequest(UnreportedRequest tracked, int resultDay) {
    int checkDay = limitLookupDay(tracked, resultDay);
    Consumer<OrderLookup.Result> callback =
        lookupResult -> {
          OrderLookup.FoundOrder found = lookupResult.found();
          // The first check cannot have found an order of a later day.
          boolean isLaterOrder =
              found != null
                  && found.tradingDay() > resultDay
                  && found.order().getOrderId() != tracked.open.order().orderId();
          OrderLookup.Result result = isLaterOrder ? OrderLookup.Result.NOT_FOUND : lookupResult;
          boolean stale =
              !result.isAnswered()
                  || result.reason() == Reason.CANCELLED_BEFORE_ARRIVAL
                  || (result.found() != null && result.found().tradingDay() > checkDay);
          Runnable rejection = stale ? null : answers.findRejection(tracked.open, checkDay, result);
          if (rejection == null) {
            finishOrder(tracked, Reason.CANCELLED_BEFORE_ARRIVAL, OrderIds.NONE);
          } else {
            finishRejection(tracked, rejection);
          }
        };
    runAfterResult(tracked.predecessor, () -> lookup.findOrder(tracked.open.order(), callback));
  }

  /** Returns the new day. A day after {@code resultDay} can give OrigClOrdID to another order. */
  private static int limitLookupDay(UnreportedRequest tracked, int resultDay) {
    int day = Math.min(tracked.open.order().tradingDay(), resultDay);
    tracked.open = tracked.open.withTradingDay(day);
    return day;
  }

  private void finishRejection(UnreportedRequest tracked, Runnable rejection) {
    rejection.run();
    recordResult(tracked, OrderIds.NONE);
  }

  private void finishOrder(UnreportedRequest tracked, Reason reason, long orderId) {
    // The lookup of the order behind a failed request needs the result of that request.
    boolean needsPredecessor = reason.getStatus() == ResultStatus.REJECTED;
    runAfterResult(
        needsPredecessor ? tracked.predecessor : null,
        () -> {
          answers.finishRequest(tracked.open, reason);
          recordResult(tracked, reason == Reason.NONE ? orderId : OrderIds.NONE);
        });
  }

  private void recordResult(UnreportedRequest tracked, long orderId) {
    tracked.finished = true;
    if (orderId != OrderIds.NONE) {
      tracked.acceptance = new Acceptance(relay, lookup, tracked.open, orderId, loop.getTimeNs());
    }
    tracked.predecessor = null;
    unfinishedRequests.remove(tracked.key, tracked);
    UnreportedRequest firstAttempt = tracked.findFirstAttempt();
    // Bounds the length of the chain.
    tracked.earlierAttempt = firstAttempt == tracked ? null : firstAttempt;
    if (tracked.hasFailed() && unreportedRequests.get(tracked.key) == tracked) {
      removeUnreported(tracked.key);
      if (firstAttempt != tracked) {
        putUnreported(firstAttempt);
      }
    }
    // Deferred, because a chain of requests that name each other could overflow the stack.
    tracked.resultActions.forEach(loop::defer);
    tracked.resultActions.clear();
  }

  private void cancelOrders(FixRequest request, RequestTimes times, MassCancel massCancel) {
    ReferenceData referenceData = client.getLogon().referenceData();
    List<OrderRequest> shardRequests = massCancel.toShardRequests(referenceData);
    answers.addRequest(request, Math.max(request.getWeight(), shardRequests.size()));
    List<MassCancelResult> results = new ArrayList<>();
    OrderSubmitter.ResultCallback callback =
        (reason, cancelledCount, day) -> {
          results.add(new MassCancelResult(massCancel, reason, cancelledCount, day));
          if (results.size() == shardRequests.size()) {
            finishMassCancel(
                request,
                shardRequests,
                results.stream().reduce(MassCancelResult::mergeWith).orElseThrow());
          }
        };
    for (OrderRequest shardRequest : shardRequests) {
      int shard = referenceData.findShard(shardRequest);
      ShardQueues.Entry submission = submissions.addEntry(shard);
      // A later mass status waits for this.
      ShardQueues.Entry position = sequencer.reserveAnswer(shard);
      OrderSubmitter.ResultCallback shardCallback =
          (reason, cancelledCount, day) -> {
            callback.onResult(reason, cancelledCount, day);
            sequencer.releaseAnswer(position);
          };
      days.stampRequest(
          request,
          times,
          shardRequest,
          resultMask ->
              submission.runInOrder(
                  () -> submitter.attemptRequest(shardRequest, resultMask.apply(shardCallback))));
    }
  }

  private void finishMassCancel(
      FixRequest request, List<OrderRequest> shardRequests, MassCancelResult result) {
    // A request can carry a day that the gateway has not announced yet.
    int currentDay =
        shardRequests.stream()
            .mapToInt(OrderRequest::getTradingDay)
            .reduce(client.getLogon().tradingDay(), Math::max);
    Reason reason = result.reason();
    answers.recordIfProvisional(request, reason);
    answers.sendNow(
        request,
        switch (reason.getStatus()) {
          case ACCEPTED ->
              DayNotes.appendNote(
                  Answers.createMassCancelReport(request, reason, result.cancelledOrderCount()),
                  DayNotes.describeResultDay(result.tradingDay(), currentDay));
          case REJECTED -> Answers.createRejection(request, reason, reason.getLabel(), null);
          default -> Answers.createBusinessRefusal(request, reason);
        });
  }
}
