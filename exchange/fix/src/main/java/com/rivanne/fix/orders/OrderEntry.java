package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.fix.message.InvalidFieldException;
import com.rivanne.fix.message.RequestKey;
import com.rivanne.fix.orders.DirectAnswers.OpenRequest;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.session.DeliveryTracker;
import com.rivanne.fix.session.FailedReplace;
import com.rivanne.fix.session.RefusalTracker;
import com.rivanne.fix.session.SessionOptions;
import com.rivanne.fix.session.SessionState;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.BusinessRejectReason;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;

/**
 * Admits and parses a session's requests, and passes each to the handler of its type. Loop-owned.
 */
public final class OrderEntry {
  private static final int MAX_PENDING_REQUESTS = 2048;
  // Input that stays paused would hide a Logout or a silence, and the requests for other shards.
  private static final long MAX_PAUSE_NS = TimeUnit.SECONDS.toNanos(2);
  private static final int RESERVED_REQUESTS_PER_SHARD = 64;

  private final EventLoop loop;
  private final RequestParser parser;

  private final FailedRequests failedRequests;
  private final OrderLookup lookup;
  private final AnswerSequencer sequencer;
  private final DirectAnswers answers;
  private final MassStatus massStatus;
  private final RequestTracker tracker;
  private final OrderRequests orders;
  private final MassCancels massCancels;
  private final UnlistedSymbols unlistedSymbols;
  private final UnlistedFirms unlistedFirms;
  // A request that waits for a lookup delays the later ones of its shard.
  private final ShardQueues submissions;
  private long belowLimitAtNs;

  public OrderEntry(
      OrderContext context,
      SessionOptions options,
      FirmSet firms,
      SessionState loadedState,
      String token,
      DeliveryTracker delivery,
      RefusalTracker refusals) {
    loop = context.loop();
    ClientSession client = context.client();
    parser =
        new RequestParser(
            client,
            firms,
            options.selfTradePrevention(),
            new FieldRules(context.venue().currency()));
    ReportRelay relay = context.relay();
    failedRequests = new FailedRequests(client, loadedState.failedReplaces());
    int shardCount = client.getLogon().referenceData().getShardCount();
    lookup = new OrderLookup(client, context.submitter().getFence(), failedRequests);
    sequencer = new AnswerSequencer(relay, shardCount);
    answers = new DirectAnswers(delivery, refusals, relay, sequencer, lookup, failedRequests);
    massStatus = new MassStatus(context, token, answers, sequencer, lookup);
    submissions = new ShardQueues(shardCount);
    ShardDays days = new ShardDays(client);
    tracker = new RequestTracker(context, lookup, sequencer, answers);
    orders = new OrderRequests(context, submissions, days, tracker, lookup, answers);
    massCancels = new MassCancels(context, submissions, days, answers, sequencer);
    unlistedSymbols = new UnlistedSymbols(client, answers);
    unlistedFirms = new UnlistedFirms(context.submitter());
    relay.setGate(tracker);
  }

  /** Returns whether input must wait. After a longer wait, excess requests are refused instead. */
  public boolean isFull() {
    if (getPendingWeight() < MAX_PENDING_REQUESTS) {
      belowLimitAtNs = loop.getTimeNs();
      return false;
    }
    return loop.getTimeNs() - belowLimitAtNs < MAX_PAUSE_NS;
  }

  /** Ends the wait of {@link #isFull} early. */
  public void endPause() {
    belowLimitAtNs -= MAX_PAUSE_NS;
  }

  public boolean hasUnsubmittedRequests() {
    return !submissions.isEmpty();
  }

  public int getOldestPendingSequence() {
    return answers.getOldestPendingSequence();
  }

  /** As {@link #getOldestPendingSequence}, but an accepted request counts until its report. */
  public int getOldestUnansweredSequence() {
    return Math.min(getOldestPendingSequence(), tracker.getOldestUnreportedSequence());
  }

  public boolean hasUnansweredRequests() {
    return getPendingWeight() > 0;
  }

  public List<FailedReplace> listFailedReplaces() {
    return failedRequests.listRecentReplaces();
  }

  /** Returns whether the request {@code sequence} is neither accepted nor answered. */
  public boolean isPending(int sequence) {
    return answers.isPending(sequence);
  }

  public boolean hasPendingRequests() {
    return getOldestPendingSequence() != Integer.MAX_VALUE;
  }

  public void close() {
    massStatus.close();
  }

  /** Retains no reference to {@code message}. */
  public void handleRequest(FixRequest request, Message message)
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
            massCancels.startRequest(
                request, parser.parseMassCancel(message), RequestDate.parseFields(message));
        case MsgType.ORDER_STATUS_REQUEST -> {
          OpenRequest open = answers.openRequest(request, parser.parseReference(message));
          tracker.runAfterNamedRequest(
              open,
              () ->
                  lookup.findOrderStatus(open.order(), result -> answers.sendStatus(open, result)));
        }
        case MsgType.ORDER_MASS_STATUS_REQUEST -> listOrders(request, message);
        default -> throw new UnsupportedMessageType();
      }
    } catch (InvalidFieldException e) {
      if (e.getReason() == Reason.UNKNOWN_INSTRUMENT && !request.isStatusRequest()) {
        rejectUnlistedSymbol(parser, request, message, e);
      } else if (e.getReason() == Reason.NOT_AUTHORIZED && !request.isStatusRequest()) {
        rejectOtherFirm(request, message, e);
      } else {
        rejectRequest(request, e);
      }
    }
  }

  private void rejectOtherFirm(FixRequest request, Message message, InvalidFieldException cause)
      throws FieldNotFound {
    RequestParser firmParser = null;
    try {
      firmParser = parser.createUnlistedFirmParser(message);
      if (firmParser == null) {
        rejectRequest(request, cause);
      } else if (getPendingWeight() >= MAX_PENDING_REQUESTS) {
        answers.refuseAsBusy(request);
      } else {
        List<OrderRequest> shardRequests = firmParser.parseShardRequests(message);
        answers.addRequest(request, Math.max(request.getWeight(), shardRequests.size()));
        unlistedFirms.findRejection(
            request,
            shardRequests,
            reason -> {
              if (reason == Reason.NOT_AUTHORIZED) {
                rejectRequest(request, cause);
              } else {
                unlistedSymbols.sendAnswer(request, reason);
              }
            });
      }
    } catch (InvalidFieldException e) {
      if (firmParser != null && e.getReason() == Reason.UNKNOWN_INSTRUMENT) {
        rejectUnlistedSymbol(firmParser, request, message, cause);
      } else {
        rejectRequest(request, cause);
      }
    }
  }

  private void rejectUnlistedSymbol(
      RequestParser firmParser, FixRequest request, Message message, InvalidFieldException cause)
      throws FieldNotFound {
    try {
      ReferenceRejection rejection = firmParser.parseUnlistedRequest(message);
      if (rejection == null) {
        rejectRequest(request, cause);
      } else if (getPendingWeight() >= MAX_PENDING_REQUESTS) {
        answers.refuseAsBusy(request);
      } else {
        unlistedSymbols.rejectRequest(request, rejection);
      }
    } catch (InvalidFieldException e) {
      rejectRequest(request, e);
    }
  }

  private void rejectRequest(FixRequest request, InvalidFieldException cause) {
    // Another connection may have had other firms.
    boolean mayHaveExecuted =
        request.isPossibleDuplicate()
            && !request.isStatusRequest()
            && DirectAnswers.isProvisional(cause.getReason());
    answers.recordIfProvisional(request, cause.getReason());
    answers.sendNow(
        request,
        mayHaveExecuted
            ? Answers.createUnknownOutcome(request, cause.getText())
            : Answers.createRejection(request, cause.getReason(), cause.getText(), null));
  }

  /** Call while reports are flowing. */
  public void continueMassStatus() {
    massStatus.continueRequest();
  }

  public void onReportSent(Message report) {
    tracker.onReportSent(report);
  }

  /**
   * Answers accepted duplicates with the status of their orders. Call while reports are flowing.
   */
  public void answerDuplicates() {
    tracker.answerDuplicates();
  }

  private int getPendingWeight() {
    return Math.max(answers.getPendingWeight(), tracker.getUnreportedWeight());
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
      orders.rejectInvalidRequest(answers.openRequest(request, named), e);
      return;
    } catch (FieldNotFound e) {
      if (action != Action.NEW) {
        RequestKey ownKey =
            named.key().withClientOrderId(Fields.getText(message, ClOrdID.FIELD, ""));
        failedRequests.addRequest(ownKey, named.key(), action == Action.REPLACE);
      }
      throw e;
    }
    orders.startRequest(answers.openRequest(request, named), order);
  }
}
