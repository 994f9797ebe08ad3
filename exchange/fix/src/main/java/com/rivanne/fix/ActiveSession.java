package com.rivanne.fix;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.market.MarketRequests;
import com.rivanne.fix.market.MarketWatches;
import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.FixFrameDecoder;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.fix.message.InvalidFieldException;
import com.rivanne.fix.message.MessageParser;
import com.rivanne.fix.orders.Answers;
import com.rivanne.fix.orders.ListingBarrier;
import com.rivanne.fix.orders.OrderContext;
import com.rivanne.fix.orders.OrderEntry;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.reports.SentReport;
import com.rivanne.fix.session.ConfirmationTracker;
import com.rivanne.fix.session.DeliveryTracker;
import com.rivanne.fix.session.FixEngine;
import com.rivanne.fix.session.GapBudget;
import com.rivanne.fix.session.InboundGap;
import com.rivanne.fix.session.InputQuarantine;
import com.rivanne.fix.session.LogoutHandler;
import com.rivanne.fix.session.PossDupTracker;
import com.rivanne.fix.session.RecentMessages;
import com.rivanne.fix.session.RefusalTracker;
import com.rivanne.fix.session.RejectTracker;
import com.rivanne.fix.session.RequestDays;
import com.rivanne.fix.session.ResendRange;
import com.rivanne.fix.session.SessionOptions;
import com.rivanne.fix.session.SessionState;
import com.rivanne.fix.session.StateStore;
import com.rivanne.fix.session.StreamFence;
import com.rivanne.fix.session.UnansweredRequests;
import com.rivanne.fix.venue.FixCounters;
import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.BusinessRejectReason;
import quickfix.field.EndSeqNo;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.Password;
import quickfix.field.RefSeqNum;
import quickfix.field.SessionRejectReason;

/** A connection that owns its session: it exchanges messages and saves its progress. Loop-owned. */
final class ActiveSession implements FixEngine.Listener {
  // Each ResendRequest adds a probe to the RecentMessages.
  private static final int MAX_CHUNKED_GAP = 256;
  private static final long SAVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long RECOVERY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** A Logon with ResetSeqNumFlag within the session. */
  record Reset(Message logon, SessionOptions options) {}

  private final EventLoop loop;
  private final Message logon;
  private final FixLink link;
  private final SessionOptions options;
  private final StateStore store;
  private final StreamFence fence;
  private final UnansweredRequests unanswered;
  private final ReportRelay relay;
  private final SessionState initialState;
  private final long historyId;
  private final Runnable closeHandler;
  private final RecentMessages messages;
  private final FixEngine engine;
  private final DeliveryTracker delivery;
  private final ConfirmationTracker confirmations;
  private final RefusalTracker refusals;
  private final OrderEntry orderEntry;
  private final LogoutHandler logouts;
  private final MarketWatches marketWatches;
  private final GapBudget gapBudget;
  private final InputQuarantine quarantine;
  private final ListingBarrier listingBarrier;
  private final FixCounters counters;
  private final RejectTracker rejects;
  private final InboundGap inboundGap = new InboundGap();
  private final PossDupTracker possDups;
  private final ClientSession client;
  private final RequestDays requestDays;
  private final long startedAtNs;
  private long savedAtNs;
  private boolean progressUnsaved;
  private int outboundSequenceLimit;
  // The unread MsgSeqNums before the Logon that no resent application message accounts for.
  private int unreadMessageCount;
  // Its gap fill waits for a save, or a failure of this gateway could lose the hidden reports.
  private @Nullable Message deferredResendRequest;
  private @Nullable Reset requestedReset;
  private boolean closed;

  ActiveSession(VenueSession venue, FixLink link, Message logon, Runnable closeHandler) {
    this.link = link;
    this.logon = logon;
    this.closeHandler = closeHandler;
    loop = venue.getLoop();
    options = venue.getOptions();
    store = venue.getStore();
    fence = venue.getFence();
    unanswered = venue.getUnansweredRequests();
    relay = venue.getRelay();
    initialState = venue.getLoadedState();
    historyId = venue.getHistoryId();
    messages =
        new RecentMessages(
            initialState.withNextOutboundSequence(options.chooseOutboundSequence(initialState)));
    engine = new FixEngine(logon, messages, this, loop::getTimeNs);
    delivery =
        new DeliveryTracker(loop, engine, messages, relay, initialState, unanswered, this::onProbe);
    confirmations = new ConfirmationTracker(loop, relay, delivery, venue.getConfirmedRequests());
    refusals = new RefusalTracker(loop, initialState, options, engine, messages, delivery);
    orderEntry =
        new OrderEntry(
            new OrderContext(
                venue.getVenue(), venue.getClient(), venue.getSubmitter(), relay, confirmations),
            options,
            venue.getFirms(),
            initialState,
            Fields.getText(logon, Password.FIELD, ""),
            delivery,
            refusals);
    unanswered.setPendingPredicate(orderEntry::isPending);
    logouts =
        new LogoutHandler(
            loop, engine, messages, delivery, confirmations, this::getOldestPendingSequence);
    marketWatches = venue.getMarketWatches();
    rejects = new RejectTracker(engine, delivery, refusals, initialState.unconfirmedRejects());
    gapBudget = new GapBudget(venue.getLimits().getGapPermits());
    quarantine = new InputQuarantine(loop, engine);
    listingBarrier = venue.getListingBarrier();
    client = venue.getClient();
    counters = venue.getLimits().getCounters();
    requestDays =
        new RequestDays(
            loop, engine, initialState, options.logonSequence(), venue.getConnectionDay());
    // The state of the takeover does not count the Logon.
    progressUnsaved = true;
    startedAtNs = loop.getTimeNs();
    savedAtNs = startedAtNs;
    int logonSequence = options.logonSequence();
    unreadMessageCount = Math.max(0, logonSequence - initialState.firstUnreadSequence());
    possDups =
        new PossDupTracker(logonSequence, logonSequence > initialState.nextInboundSequence());
  }

  void answerLogon() {
    if (options.nextExpectedSequence() > 0) {
      delivery.applyNextExpectedSequence(options.nextExpectedSequence());
    }
    engine.acceptLogon(logon, options.heartbeatSeconds());
    marketWatches.setOutput(new MarketWatches.Output(link::isWritable, engine::sendMessage));
    if (closed || !engine.isLoggedOn()) {
      closeHandler.run();
    } else if (options.resetsSequences()) {
      startReports();
    } else {
      // Reports wait for the answer, which shows what the initiator has missed.
      delivery.sendProbe();
    }
  }

  /** Returns the latest day that had opened before the initiator sent its next message. */
  int getConfirmedDay() {
    return requestDays.getLatestDay();
  }

  boolean hasUnsubmittedRequests() {
    return orderEntry.hasUnsubmittedRequests();
  }

  /** Returns Integer.MAX_VALUE if every request is accepted or answered. */
  int getOldestPendingSequence() {
    return orderEntry.getOldestPendingSequence();
  }

  /** Ends a wait for pending requests or the listing early, with the effect of its timeout. */
  void endInputPause() {
    orderEntry.endPause();
    listingBarrier.endPause();
  }

  /**
   * Returns false while the last message is not yet processed, or too many requests are pending.
   */
  boolean canAcceptMessage() {
    return deferredResendRequest == null
        && requestedReset == null
        && !orderEntry.isFull()
        && !listingBarrier.isPausingInput();
  }

  /** Returns the requested reset once every earlier request has been answered, or null. */
  @Nullable Reset findReadyReset() {
    boolean ready = store.isIdle() && !orderEntry.hasPendingRequests();
    return ready ? requestedReset : null;
  }

  /** The {@linkplain UnansweredRequests#listEarlierTexts earlier requests} come first. */
  void onMessage(String text) {
    UnansweredRequests.StoredRequest earlier = unanswered.pollEarlierRequest();
    if (earlier != null) {
      handleEarlierRequest(earlier);
      return;
    }
    if (text.equals(FixFrameDecoder.GARBLED_INPUT)) {
      quarantine.startQuarantine();
      return;
    }
    try {
      Message message = MessageParser.parseMessage(text);
      if (!quarantine.admitMessage(message)) {
        return;
      }
      int sequence = message.getHeader().getInt(MsgSeqNum.FIELD);
      if (logouts.hasPendingLogout()) {
        if (logouts.tryCountHeartbeat(message)) {
          applyHeartbeat(message, sequence);
        }
        continueLogout();
        return;
      }
      possDups.addMessage(message, sequence, messages.getNextTargetMsgSeqNum());
      if (sequence > SessionState.MAX_SEQUENCE) {
        logOut("MsgSeqNum exceeds " + SessionState.MAX_SEQUENCE + "; log on with ResetSeqNumFlag");
      } else if (sequence <= messages.getNextTargetMsgSeqNum()) {
        dispatchMessage(message);
      } else if (gapBudget.tryAddMessage(text.length(), message.isAdmin())) {
        dispatchMessage(message);
        repeatOverdueResendRequest(sequence);
      } else {
        logOut(
            "too many messages arrived ahead of a requested resend: expected MsgSeqNum "
                + messages.getNextTargetMsgSeqNum()
                + ", found "
                + sequence);
      }
    } catch (InvalidMessage _) {
      // Its BodyLength may be wrong, and have ended it at a trailer within one of its fields.
      quarantine.startQuarantine();
    } catch (FieldNotFound | FieldException e) {
      logOut("invalid message: " + e.getMessage());
    }
  }

  void onSave(SessionState state) {
    outboundSequenceLimit = state.nextOutboundSequence();
    Message request = deferredResendRequest;
    if (request != null && store.isIdle()) {
      deferredResendRequest = null;
      answerResendRequest(request);
    }
  }

  void onTick() {
    long nowNs = loop.getTimeNs();
    if (!relay.isStarted()
        && deferredResendRequest == null
        && nowNs - startedAtNs >= RECOVERY_TIMEOUT_NS) {
      delivery.discardPreviousReports();
      startReports();
    }
    if (relay.isStarted() && link.isWritable()) {
      orderEntry.answerDuplicates();
      orderEntry.continueMassStatus();
    }
    marketWatches.sendChanges();
    probeTradingDay();
    boolean isSaveDue = progressUnsaved || nowNs - savedAtNs >= SAVE_INTERVAL_NS;
    if (!closed && store.isIdle() && (isSaveDue || store.needsSave())) {
      saveProgress();
    }
    if (relay.isStarted() && deferredResendRequest == null) {
      rejects.sendLostRejects();
    }
    delivery.onTick(
        rejects.hasSentRejects() || confirmations.needsProbe(orderEntry.hasUnansweredRequests()));
    quarantine.onTick();
    engine.onTick();
    continueLogout();
  }

  /** Restarts the heartbeat timeout, although no message was processed. */
  void sendPresenceProbe() {
    if (options.cancelOnDisconnect() != null) {
      engine.sendTestRequest("presence");
    }
  }

  void restartHeartbeatTimeout() {
    engine.restartHeartbeatTimeout();
  }

  void logOut(String text) {
    engine.logOut(text);
  }

  /**
   * Saves exactly what was sent, so that the next connection neither skips nor repeats anything.
   */
  void close() {
    SessionState state = stopSession();
    marketWatches.close();
    if (!orderEntry.hasPendingRequests()) {
      fence.endOwnStream();
    }
    unanswered.endConnection();
    store.saveState(state);
  }

  /** Stops all processing without closing the connection, and returns the final state. */
  SessionState stopSession() {
    closed = true;
    engine.close();
    gapBudget.releasePermits();
    orderEntry.close();
    marketWatches.setOutput(MarketWatches.Output.PAUSED);
    int nextSequence = messages.getNextSenderMsgSeqNum();
    int logoutExpectedSequence = logouts.getExpectedSequence();
    if (logoutExpectedSequence <= nextSequence) {
      return createState(nextSequence, delivery.listUnconfirmedReports());
    }
    // The initiator has discarded the messages of this connection, and has had unknown ones.
    refusals.recordUnknownAnswers();
    return createState(logoutExpectedSequence, null);
  }

  @Override
  public void onApplicationMessage(Message message) throws FieldNotFound, UnsupportedMessageType {
    int sequence = message.getHeader().getInt(MsgSeqNum.FIELD);
    boolean resent = sequence < options.logonSequence();
    probeTradingDay();
    unreadMessageCount -= resent && sequence >= initialState.firstUnreadSequence() ? 1 : 0;
    var request =
        new FixRequest(
            message,
            sequence,
            resent,
            requestDays.getDay(sequence),
            possDups.isUnsolicited(sequence));
    confirmations.addRequest(sequence);
    if (closed || request.getType().equals(MsgType.BUSINESS_MESSAGE_REJECT)) {
      return;
    }
    handleRequest(request, message);
  }

  private void handleEarlierRequest(UnansweredRequests.StoredRequest stored) {
    Message message = MessageParser.parseStoredRequest(stored.text());
    if (message != null) {
      try {
        handleRequest(
            new FixRequest(
                message,
                stored.sequence(),
                /* resent= */ true,
                stored.tradingDay(),
                /* unsolicitedPossDup= */ false),
            message);
      } catch (FieldNotFound | FieldException | UnsupportedMessageType _) {
        // Its answer would be a Reject, which can name a request only by its MsgSeqNum.
      }
    }
  }

  private void handleRequest(FixRequest request, Message message)
      throws FieldNotFound, UnsupportedMessageType {
    unanswered.addRequest(request, message.toRawString());
    if (options.dropCopy() && !request.isStatusRequest()) {
      String text = "a drop copy session accepts only status requests";
      delivery.sendAnswer(
          Answers.createBusinessRejection(request, BusinessRejectReason.NOT_AUTHORIZED, text),
          request);
    } else if (refusals.mayHaveBeenRefused(request)) {
      String cause = "not repeated, because it may have been answered before; send it again";
      delivery.sendAnswer(Answers.createUnknownOutcome(request, cause), request);
    } else if (listingBarrier.mustRefuse(message)) {
      refusals.recordRefusal(request);
      delivery.sendAnswer(listingBarrier.createRefusal(request), request);
    } else if (request.isMarketRequest()) {
      Message rejection =
          MarketRequests.handleRequest(message, client.getLogon().referenceData(), marketWatches);
      if (rejection != null) {
        delivery.sendAnswer(rejection, request);
      }
    } else {
      orderEntry.handleRequest(request, message);
    }
  }

  @Override
  public void onOutput(String message) {
    if (messages.getNextSenderMsgSeqNum() > outboundSequenceLimit) {
      // After a failure of this gateway, the next connection would use this number again.
      closeHandler.run();
    } else if (!closed) {
      link.sendMessage(message);
    }
  }

  @Override
  public void onReject(Message reject) {
    rejects.addReject(reject);
  }

  @Override
  public void onDisconnect() {
    closeHandler.run();
  }

  private void dispatchMessage(Message message) throws FieldNotFound {
    switch (Fields.getMessageType(message)) {
      case MsgType.LOGON -> requestReset(message);
      case MsgType.RESEND_REQUEST -> handleResendRequest(message);
      case MsgType.REJECT -> handleReject(message);
      case MsgType.LOGOUT -> logouts.startLogout(message);
      case MsgType.HEARTBEAT -> {
        applyHeartbeat(message, message.getHeader().getInt(MsgSeqNum.FIELD));
        engine.processMessage(message);
      }
      default -> engine.processMessage(message);
    }
  }

  private void applyHeartbeat(Message heartbeat, int sequence) {
    progressUnsaved |=
        requestDays.applyHeartbeat(
            heartbeat, Math.max(sequence, messages.getNextTargetMsgSeqNum()));
    if (delivery.applyHeartbeat(heartbeat)) {
      confirmations.onProbeAnswer(sequence);
      onConfirmation();
    }
  }

  private void continueLogout() {
    if (!closed) {
      logouts.continueLogout();
    }
  }

  private void requestReset(Message resetLogon) {
    try {
      requestedReset = new Reset(resetLogon, options.parseReset(resetLogon, logon));
    } catch (InvalidFieldException e) {
      logOut(String.valueOf(e.getMessage()));
    }
  }

  private void handleResendRequest(Message request) {
    counters.addCount(FixCounters.Counter.RESEND_REQUESTS, 1);
    ResendRange range;
    try {
      range = ResendRange.parseRequest(request, messages.getNextSenderMsgSeqNum() - 1);
    } catch (FieldNotFound | FieldException _) {
      // The engine makes the same check, and sends the Reject.
      quarantine.processResendRequest(request);
      return;
    }
    // An engine that asks for a jump in chunks would otherwise need up to 1,000,000 round trips.
    int jumpEndSequence = messages.getFirstOutboundSequence() - 1;
    if (jumpEndSequence - range.lastSequence() > MAX_CHUNKED_GAP) {
      request.setInt(EndSeqNo.FIELD, jumpEndSequence);
    }
    rejects.applyResendRequest(range);
    confirmations.onResendRequest();
    switch (delivery.applyResendRequest(range)) {
      case RESEND -> answerResendRequest(request);
      case SAVE_AND_RESEND -> {
        deferredResendRequest = request;
        saveProgress();
      }
      case LOG_OUT ->
          logOut("the requested messages are no longer buffered; log on again to receive them");
    }
  }

  /** The initiator has counted the rejected message, and so will never ask for it. */
  private void handleReject(Message reject) {
    int sequence = Fields.findPositiveInt(reject, RefSeqNum.FIELD);
    if (sequence >= messages.getFirstOutboundSequence()) {
      confirmations.onResendRequest();
      if (Fields.findPositiveInt(reject, SessionRejectReason.FIELD)
          == SessionRejectReason.SENDINGTIME_ACCURACY_PROBLEM) {
        delivery.withdrawDelivery(sequence);
        logOut("the SendingTime of MsgSeqNum " + sequence + " was rejected; log on again");
        return;
      }
      delivery.repeatRejectedReport(sequence);
    }
    engine.processMessage(reject);
  }

  private void answerResendRequest(Message request) {
    quarantine.processResendRequest(request);
    // The gap fill may have replaced the previous probes.
    requestDays.expireProbe();
    delivery.sendProbe();
  }

  private void repeatOverdueResendRequest(int receivedSequence) {
    int expectedSequence = messages.getNextTargetMsgSeqNum();
    if (receivedSequence > expectedSequence
        && inboundGap.checkResendTimeout(expectedSequence, loop.getTimeNs())) {
      if (inboundGap.isExhausted()) {
        logOut(
            "MsgSeqNum "
                + expectedSequence
                + " is still missing or garbled after repeated ResendRequests; send a gap fill");
      } else {
        engine.requestResend(expectedSequence);
      }
    }
  }

  void probeTradingDay() {
    if (!closed && !options.dropCopy()) {
      requestDays.probeDay(client.getLogon().tradingDay());
    }
  }

  private void onProbe() {
    confirmations.onProbe(orderEntry.getOldestUnansweredSequence());
  }

  private void onConfirmation() {
    rejects.removeConfirmedRejects();
    progressUnsaved = true;
    if (!relay.isStarted()) {
      if (hasCountedRefusals()) {
        delivery.discardPreviousReports();
      }
      startReports();
    }
  }

  /** Such an initiator has skipped as many of the previous connection's numbers. */
  private boolean hasCountedRefusals() {
    int expectedSequence =
        Math.min(delivery.getFirstMissedSequence(), options.chooseOutboundSequence(initialState));
    return expectedSequence > initialState.nextOutboundSequence();
  }

  private void startReports() {
    delivery.skipReceivedReports(unreadMessageCount);
    relay.startOutput(
        (message, shard, reportSequence) -> {
          probeTradingDay();
          orderEntry.onReportSent(message);
          delivery.sendReport(message, shard, reportSequence);
        });
  }

  private void saveProgress() {
    progressUnsaved = false;
    savedAtNs = loop.getTimeNs();
    int reservedSequence =
        Math.min(messages.getNextSenderMsgSeqNum(), SessionState.MAX_SEQUENCE)
            + SessionState.RESERVED_SEQUENCES;
    store.saveState(createState(reservedSequence, null));
  }

  private SessionState createState(
      int nextOutboundSequence, @Nullable List<SentReport> unconfirmedReports) {
    int oldestRequest =
        Math.min(orderEntry.getOldestPendingSequence(), delivery.getOldestUnconfirmedRequest());
    int nextInboundSequence = Math.min(messages.getNextTargetMsgSeqNum(), oldestRequest);
    return new SessionState(
        nextInboundSequence,
        messages.getNextTargetMsgSeqNum(),
        requestDays.getDay(nextInboundSequence),
        nextOutboundSequence,
        Math.max(initialState.highestFillEpoch(), relay.getHighestFillEpoch()),
        historyId,
        options.firm(),
        rejects.listUnconfirmedRejects(),
        refusals.captureRefusals(closed),
        closed
            ? confirmations.captureFinalState(oldestRequest != Integer.MAX_VALUE)
            : confirmations.captureProgress(),
        orderEntry.listFailedReplaces(),
        delivery.getConfirmedPoints(),
        unconfirmedReports);
  }
}
