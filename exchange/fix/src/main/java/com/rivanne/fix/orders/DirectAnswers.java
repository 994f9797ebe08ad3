package com.rivanne.fix.orders;

import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.fix.message.RequestKey;
import com.rivanne.fix.reports.ExecutionReports;
import com.rivanne.fix.reports.FoundOrder;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.reports.TrackedOrder;
import com.rivanne.fix.session.DeliveryTracker;
import com.rivanne.fix.session.RefusalTracker;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.util.NavigableMap;
import java.util.TreeMap;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;

/**
 * Sends the answers that no report gives: rejections, refusals and statuses. Tracks the requests
 * that still await one or their acceptance. Owned by the event loop.
 */
final class DirectAnswers {
  /**
   * A request about {@code order}, with the position of its answer among those of its shard.
   *
   * @param usesId whether the shard has stored a rejection under the request's ClOrdID
   */
  record OpenRequest(
      FixRequest request, OrderReference order, ShardQueues.Entry position, boolean usesId) {
    boolean isNewOrder() {
      return request.getType().equals(MsgType.ORDER_SINGLE);
    }

    OpenRequest withTradingDay(int day) {
      return new OpenRequest(request, order.withTradingDay(day), position, usesId);
    }

    OpenRequest withUsedId() {
      return new OpenRequest(request, order, position, /* usesId= */ true);
    }

    RequestKey getOwnKey() {
      return order.key().withClientOrderId(Fields.getText(request.message(), ClOrdID.FIELD, ""));
    }
  }

  private final DeliveryTracker delivery;
  private final RefusalTracker refusals;
  private final ReportRelay relay;
  private final AnswerSequencer sequencer;
  private final OrderLookup lookup;
  private final FailedRequests failedRequests;
  // The MsgSeqNums of the requests that are neither accepted nor answered, with their weights.
  private final NavigableMap<Integer, Integer> pendingSequences = new TreeMap<>();
  private int pendingWeight;

  DirectAnswers(
      DeliveryTracker delivery,
      RefusalTracker refusals,
      ReportRelay relay,
      AnswerSequencer sequencer,
      OrderLookup lookup,
      FailedRequests failedRequests) {
    this.delivery = delivery;
    this.refusals = refusals;
    this.relay = relay;
    this.sequencer = sequencer;
    this.lookup = lookup;
    this.failedRequests = failedRequests;
  }

  int getPendingWeight() {
    return pendingWeight;
  }

  /** A request that precedes a reset counts as MsgSeqNum 1. */
  int getOldestPendingSequence() {
    return pendingSequences.isEmpty()
        ? Integer.MAX_VALUE
        : Math.max(1, pendingSequences.firstKey());
  }

  boolean isPending(int sequence) {
    return pendingSequences.containsKey(sequence);
  }

  /** Adds a request that names no order. {@link #sendNow} finishes it. */
  void addRequest(FixRequest request, int weight) {
    removeRequest(request);
    pendingSequences.put(request.sequence(), weight);
    pendingWeight += weight;
  }

  OpenRequest openRequest(FixRequest request, OrderReference order) {
    addRequest(request, request.getWeight());
    return new OpenRequest(
        request, order, sequencer.reserveAnswer(order.shard()), /* usesId= */ false);
  }

  void sendNow(FixRequest request, Message answer) {
    removeRequest(request);
    delivery.sendAnswer(answer, request);
  }

  /** Returns whether no shard stores this rejection, and its cause can begin or end at any time. */
  static boolean isProvisional(Reason reason) {
    return reason == Reason.NOT_AUTHORIZED;
  }

  /** Call before an answer with {@code reason}, which a resend must not undo. */
  void recordIfProvisional(FixRequest request, Reason reason) {
    if (isProvisional(reason) || !reason.endsRetries()) {
      refusals.recordRefusal(request);
    }
  }

  /** Sends an answer that more will follow. */
  void sendPart(FixRequest request, Message answer) {
    delivery.sendAnswer(answer, request);
  }

  /** Finishes a request with the result of its shard. */
  void finishRequest(OpenRequest open, Reason reason) {
    boolean undecided = open.request().isPossibleDuplicate() && isProvisional(reason);
    switch (undecided ? ResultStatus.UNKNOWN : reason.getStatus()) {
      case ACCEPTED -> {
        removeRequest(open.request());
        sequencer.releaseAnswer(open.position());
      }
      case REJECTED -> {
        boolean stored = !isProvisional(reason) && reason != Reason.DUPLICATE_CLIENT_ORDER_ID;
        rejectRequest(stored ? open.withUsedId() : open, reason, reason.getLabel());
      }
      default -> {
        noteFailure(open);
        refuseRequest(open, reason);
      }
    }
  }

  /** Notes that a cancel or replace changes nothing, before a later request names its ClOrdID. */
  void noteFailure(OpenRequest open) {
    if (!open.isNewOrder()) {
      boolean replace = open.request().getType().equals(MsgType.ORDER_CANCEL_REPLACE_REQUEST);
      failedRequests.addRequest(open.getOwnKey(), open.order().key(), replace);
    }
  }

  /** A rejection states the status of the order that it leaves unchanged, if there can be one. */
  void rejectRequest(OpenRequest open, Reason reason, String text) {
    recordIfProvisional(open.request(), reason);
    boolean duplicate = reason == Reason.DUPLICATE_CLIENT_ORDER_ID;
    if (!open.isNewOrder()) {
      if (!duplicate) {
        noteFailure(open);
      }
      lookup.findIntendedOrder(
          open.order(),
          reason,
          result -> sendRejection(open, reason, describeCause(open, reason, text, result), result));
    } else if (duplicate) {
      lookup.findOrder(open.order(), result -> sendRejection(open, reason, text, result));
    } else {
      sendRejection(open, reason, text, OrderLookup.Result.NOT_FOUND);
    }
  }

  private static String describeCause(
      OpenRequest open, Reason reason, String text, OrderLookup.Result result) {
    return reason == Reason.ORDER_ID_MISMATCH && result.found() != null
        ? "OrderID (37) must be %d for OrigClOrdID (41) '%s'"
            .formatted(result.found().order().getOrderId(), open.order().key().clientOrderId())
        : text;
  }

  /** Sends a rejection that states the order of {@code result}. */
  void sendRejection(OpenRequest open, Reason reason, String text, OrderLookup.Result result) {
    FixRequest request = open.request();
    if (!result.isAnswered()) {
      sendRefusal(open, createStatusFailure(open, result.reason()));
    } else if (result.found() == null) {
      sequencer.sendInOrder(
          open.position(),
          () -> sendNow(request, Answers.createRejection(request, reason, text, null)));
    } else {
      sequencer.sendAfterReports(
          open.position(),
          result.found(),
          order -> sendNow(request, Answers.createRejection(request, reason, text, order)),
          () -> {
            refusals.recordRefusal(request);
            sendNow(request, createStatusFailure(open, Reason.GATEWAY_QUEUE_FULL));
          });
    }
  }

  /** Replaces a rejection. A refusal with {@code cause} would claim that the ClOrdID is unused. */
  private static Message createStatusFailure(OpenRequest open, Reason cause) {
    return open.usesId()
        ? Answers.createUnknownOutcome(open.request(), cause.getLabel())
        : Answers.createBusinessRefusal(open.request(), cause);
  }

  void sendStatus(OpenRequest open, OrderLookup.Result result) {
    if (result.found() == null) {
      sendRejection(
          open,
          result.reason(),
          DayNotes.appendNote(result.reason().getLabel(), result.dayNote()),
          result);
    } else {
      sendOrderStatus(open, result.found(), result.dayNote(), () -> refuseAsBusy(open.request()));
    }
  }

  /** As {@link #sendStatus} for a request that was executed, which no answer may deny. */
  void sendAcceptedStatus(OpenRequest open, OrderLookup.Result result) {
    Runnable failure =
        () ->
            sendNow(
                open.request(),
                Answers.createUnknownOutcome(
                    open.request(), "accepted, but the order's status is not available"));
    if (result.found() == null) {
      failure.run();
      sequencer.releaseAnswer(open.position());
    } else {
      sendOrderStatus(open, result.found(), result.dayNote(), failure);
    }
  }

  private void sendOrderStatus(
      OpenRequest open, FoundOrder found, String dayNote, Runnable refuser) {
    sequencer.sendAfterReports(
        open.position(),
        found,
        order ->
            sendNow(
                open.request(),
                DayNotes.appendNote(
                    ExecutionReports.describeStatus(open.request(), order), dayNote)),
        refuser);
  }

  /** Refuses a request that has changed nothing, without stating an order. */
  void refuseAsBusy(FixRequest request) {
    refusals.recordRefusal(request);
    sendNow(request, Answers.createBusinessRefusal(request, Reason.GATEWAY_QUEUE_FULL));
  }

  private void removeRequest(FixRequest request) {
    Integer weight = pendingSequences.remove(request.sequence());
    pendingWeight -= weight == null ? 0 : weight;
  }

  private void refuseRequest(OpenRequest open, Reason reason) {
    FixRequest request = open.request();
    TrackedOrder namesake = relay.findOrder(open.order().key());
    // An order that may be live under this ClOrdID must not be reported as rejected.
    boolean mayBeLive =
        request.isPossibleDuplicate()
            || reason.getStatus() == ResultStatus.UNKNOWN
            || (namesake != null && namesake.isLive());
    sendRefusal(
        open,
        open.isNewOrder() && !mayBeLive
            ? Answers.createOrderRefusal(request, reason)
            : Answers.createBusinessRefusal(request, reason));
  }

  /** Does not wait for earlier answers, which stay unknown for as long as their shard is down. */
  private void sendRefusal(OpenRequest open, Message refusal) {
    refusals.recordRefusal(open.request());
    sendNow(open.request(), refusal);
    sequencer.releaseAnswer(open.position());
  }
}
