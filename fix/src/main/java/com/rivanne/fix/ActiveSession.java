package com.rivanne.fix;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.SessionState.SentReport;
import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginSeqNo;
import quickfix.field.BusinessRejectReason;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;

/** A connection that owns its session: it exchanges messages and saves its progress. Loop-owned. */
final class ActiveSession implements FixEngine.Listener {
  /** How many MsgSeqNums a save reserves, and so how far they jump after a gateway has failed. */
  static final int RESERVED_SEQUENCES = 1_000_000;

  static final int MAX_SEQUENCE = 2_000_000_000;

  private static final long SAVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long RECOVERY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final FixLink link;
  private final SessionOptions options;
  private final StateStore store;
  private final ReportRelay relay;
  private final SessionState initialState;
  private final long historyId;
  private final Runnable closeHandler;
  private final RecentMessages messages;
  private final FixEngine engine;
  private final DeliveryTracker delivery;
  private final OrderEntry orderEntry;
  private final GapBudget gapBudget;
  private final ClientSession client;
  private final RequestDays requestDays;
  private final long startedAtNs;
  private long savedAtNs;
  private boolean progressUnsaved;
  private int outboundSequenceLimit;
  private boolean closed;

  ActiveSession(VenueSession venue, FixLink link, Message logon, Runnable closeHandler) {
    this.link = link;
    this.closeHandler = closeHandler;
    loop = venue.getLoop();
    options = venue.getOptions();
    store = venue.getStore();
    relay = venue.getRelay();
    initialState = venue.getLoadedState();
    historyId = venue.getHistoryId();
    messages = new RecentMessages(initialState);
    engine = new FixEngine(logon, messages, this);
    delivery = new DeliveryTracker(loop, engine, messages, relay);
    orderEntry = new OrderEntry(venue, delivery);
    gapBudget = new GapBudget(venue.getLimits().getGapPermits());
    client = venue.getClient();
    requestDays = new RequestDays(initialState, client.getLogon().tradingDay());
    startedAtNs = loop.getTimeNs();
    savedAtNs = startedAtNs;
  }

  void answerLogon(Message logon) {
    if (options.nextExpectedSequence() > 0) {
      delivery.applyResendRequest(options.nextExpectedSequence());
    }
    engine.acceptLogon(logon, options.heartbeatSeconds());
    if (closed || !engine.isLoggedOn()) {
      closeHandler.run();
    } else if (options.resetsSequences()) {
      startReports(initialState.unconfirmedReports());
    } else {
      // Reports wait for the answer, which shows what the initiator has missed.
      delivery.sendProbe();
    }
  }

  boolean canAcceptRequests() {
    return !orderEntry.isFull();
  }

  boolean hasUnsubmittedRequests() {
    return orderEntry.hasUnsubmittedRequests();
  }

  void onMessage(String text) {
    try {
      Message message = MessageParser.parseMessage(text);
      int sequence = message.getHeader().getInt(MsgSeqNum.FIELD);
      if (sequence > MAX_SEQUENCE) {
        logOut("MsgSeqNum exceeds " + MAX_SEQUENCE + "; log on with ResetSeqNumFlag");
      } else if (sequence > messages.getNextTargetMsgSeqNum()
          && !gapBudget.tryAddMessage(text.length(), message.isAdmin())) {
        logOut("too many messages arrived ahead of a requested resend");
      } else {
        dispatchMessage(message);
      }
    } catch (InvalidMessage _) {
      // FIX ignores a garbled message. The next one shows the gap, and causes a ResendRequest.
    } catch (FieldNotFound | FieldException e) {
      logOut("invalid message: " + e.getMessage());
    }
  }

  void onSave(SessionState state) {
    outboundSequenceLimit = state.nextOutboundSequence();
  }

  void onTick() {
    long nowNs = loop.getTimeNs();
    if (!relay.isStarted() && nowNs - startedAtNs >= RECOVERY_TIMEOUT_NS) {
      startReports(initialState.withSequencesReset().unconfirmedReports());
    }
    if (relay.isStarted() && link.isWritable()) {
      orderEntry.answerDuplicates();
    }
    progressUnsaved |= advanceTradingDay();
    if (!closed && store.isIdle() && (progressUnsaved || nowNs - savedAtNs >= SAVE_INTERVAL_NS)) {
      progressUnsaved = false;
      savedAtNs = nowNs;
      int reservedSequence =
          Math.min(messages.getNextSenderMsgSeqNum(), MAX_SEQUENCE) + RESERVED_SEQUENCES;
      saveState(reservedSequence, null);
    }
    delivery.onTick();
    engine.onTick();
  }

  void logOut(String text) {
    engine.logOut(text);
  }

  /**
   * Saves exactly what was sent, so that the next connection neither skips nor repeats anything.
   */
  void close() {
    closed = true;
    saveState(messages.getNextSenderMsgSeqNum(), delivery.listUnconfirmedReports());
    engine.close();
    gapBudget.releasePermits();
  }

  @Override
  public void onApplicationMessage(Message message) throws FieldNotFound, UnsupportedMessageType {
    int sequence = message.getHeader().getInt(MsgSeqNum.FIELD);
    boolean resent = sequence < options.logonSequence();
    var request =
        new FixRequest(message, sequence, resent, resent ? requestDays.getDay(sequence) : 0);
    if (closed || request.getType().equals(MsgType.BUSINESS_MESSAGE_REJECT)) {
      return;
    }
    if (options.dropCopy() && !request.getType().equals(MsgType.ORDER_STATUS_REQUEST)) {
      String text = "a drop copy session accepts only OrderStatusRequest";
      delivery.sendAnswer(
          Answers.createBusinessRejection(request, BusinessRejectReason.NOT_AUTHORIZED, text),
          request);
    } else {
      orderEntry.handleRequest(request);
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
  public void onDisconnect() {
    closeHandler.run();
  }

  private void dispatchMessage(Message message) throws FieldNotFound {
    switch (Fields.getMessageType(message)) {
      case MsgType.LOGON ->
          logOut("a connection has one Logon; to reset sequence numbers, connect again");
      case MsgType.RESEND_REQUEST -> {
        if (delivery.applyResendRequest(message.getInt(BeginSeqNo.FIELD))) {
          engine.processMessage(message);
          delivery.sendProbe();
        } else {
          logOut("the requested messages are no longer buffered; log on again to receive them");
        }
      }
      case MsgType.HEARTBEAT -> {
        if (delivery.applyHeartbeat(message)) {
          onConfirmation();
        }
        engine.processMessage(message);
      }
      default -> engine.processMessage(message);
    }
  }

  private boolean advanceTradingDay() {
    return requestDays.advanceDay(
        Math.max(options.logonSequence(), messages.getNextTargetMsgSeqNum()),
        client.getLogon().tradingDay());
  }

  private void onConfirmation() {
    progressUnsaved = true;
    if (!relay.isStarted()) {
      List<SentReport> sentReports = initialState.unconfirmedReports();
      startReports(sentReports == null ? null : delivery.selectReceivedReports(sentReports));
    }
  }

  private void startReports(@Nullable List<SentReport> receivedReports) {
    delivery.skipReports(
        options.reportStart() == SessionOptions.ReportStart.OLDEST ? null : receivedReports);
    relay.startOutput(
        (message, shard, reportSequence) -> {
          orderEntry.onReportSent(message);
          delivery.sendReport(message, shard, reportSequence);
        });
  }

  private void saveState(int nextOutboundSequence, @Nullable List<SentReport> unconfirmedReports) {
    int oldestRequest =
        Math.min(orderEntry.getOldestPendingSequence(), delivery.getOldestUnconfirmedRequest());
    int nextInboundSequence = Math.min(messages.getNextTargetMsgSeqNum(), oldestRequest);
    store.saveState(
        new SessionState(
            nextInboundSequence,
            requestDays.getDay(nextInboundSequence),
            nextOutboundSequence,
            Math.max(initialState.highestFillEpoch(), relay.getHighestFillEpoch()),
            historyId,
            delivery.getConfirmedSequences(),
            unconfirmedReports));
  }
}
