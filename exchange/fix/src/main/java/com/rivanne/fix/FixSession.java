package com.rivanne.fix;

import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.InvalidFieldException;
import com.rivanne.fix.message.MessageParser;
import com.rivanne.fix.session.FixEngine;
import com.rivanne.fix.session.SessionOptions;
import com.rivanne.fix.session.SessionState;
import com.rivanne.fix.venue.FixCounters.Counter;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.wire.Presence;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.NodeEvent;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.field.Password;
import quickfix.field.SenderCompID;

/** One FIX connection, from its first message until its state is saved. Owned by the event loop. */
public final class FixSession {

  private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int LOGON_TIMEOUT_TICKS = 80;
  private static final int FINAL_SAVE_TIMEOUT_TICKS = 10;
  // With the final timeout, no longer than a connection can remain after a takeover.
  private static final int DRAIN_TIMEOUT_TICKS = 40;
  private static final int CANCEL_ON_DISCONNECT_DRAIN_TIMEOUT_TICKS = 10;
  // Covers the time since the last tick, also if this one is late.
  private static final long MAX_PEER_IDLE_NS = 3 * TICK_NS;

  private final Venue venue;
  // Read before the TLS handshake, and so before the initiator can send any message.
  private final int connectionDay;
  private final DetachableLink link;
  private final EventLoop.Timer timer;
  private final DeferredTask resumeTask;
  private final InitiatorPresence presence;
  // Input that waits while the Logon is unanswered, or the output or the pending requests are full.
  private final HeldInput heldMessages = new HeldInput();
  private Message logon = new Message();
  // The connection's first message, until it is answered.
  private @Nullable String firstMessage;
  private @Nullable VenueSession venueSession;
  private @Nullable ActiveSession active;
  private @Nullable LogonPresence logonPresence;
  private int remainingTicks = LOGON_TIMEOUT_TICKS;
  // The ticks since the connection closed with held input, and the oldest request at the last one.
  private int drainTickCount;
  private int oldestPendingSequence;
  private boolean closed;
  private boolean loggedOn;
  private String logoutText = "disconnected";

  public FixSession(Venue venue, FixLink link) {
    this.venue = venue;
    connectionDay = venue.tradingDay().getAsInt();
    this.link = new DetachableLink(venue.loop(), link, this::onWritable);
    resumeTask = new DeferredTask(venue.loop(), this::processHeldMessages);
    presence = new InitiatorPresence(venue.loop(), this::sendPresence, this::sendPresenceProbe);
    timer = venue.loop().scheduleRepeating(TICK_NS, this::onTick);
  }

  public void onMessage(String text) {
    if (closed || link.isDetached()) {
      return;
    }
    presence.onInput();
    if (venueSession == null) {
      firstMessage = text;
      startLogon(text);
    } else {
      heldMessages.addMessage(text);
      if (active != null && (!active.canAcceptMessage() || !link.isWritable())) {
        active.restartHeartbeatTimeout();
      }
    }
    processHeldMessages();
  }

  /** May be called from within {@link FixLink#sendMessage}. */
  public void onWritable() {
    resumeTask.requestRun();
    updateReading();
  }

  /** Sends a Logout with {@code text}, and closes the connection. */
  public void logOut(String text) {
    if (closed) {
      return;
    }
    logoutText = text;
    presence.onInput();
    if (active == null) {
      link.sendMessage(FixEngine.encodeRefusal(logon, text));
    } else {
      active.logOut(text);
    }
    closeSession();
  }

  /**
   * Notes that the connection has closed. The session ends behind its held input, for which
   * cancel-on-disconnect does not wait. Idempotent.
   */
  public void close() {
    if (link.isDetached()) {
      return;
    }
    presence.onInput();
    presence.onDisconnect();
    if (closed || !loggedOn || heldMessages.isEmpty()) {
      closeSession();
    } else {
      link.detachConnection();
      processHeldMessages();
      presence.reportDisconnectEarly();
    }
  }

  /** The next Logon asks again for any input that the timeout leaves unprocessed. */
  private void checkDrainTimeout(VenueSession session) {
    boolean cancelsOnDisconnect = session.getOptions().cancelOnDisconnect() != null;
    int timeoutTicks =
        cancelsOnDisconnect ? CANCEL_ON_DISCONNECT_DRAIN_TIMEOUT_TICKS : DRAIN_TIMEOUT_TICKS;
    if (++drainTickCount > timeoutTicks) {
      closeSession();
    } else if (cancelsOnDisconnect && active != null) {
      int previousSequence = oldestPendingSequence;
      oldestPendingSequence = active.getOldestPendingSequence();
      // A stalled shard must delay neither the requests for the others nor their cancellations.
      if (oldestPendingSequence == previousSequence) {
        active.endInputPause();
        processHeldMessages();
        if (heldMessages.isEmpty()) {
          closeSession();
        }
      }
    }
  }

  private void closeSessionIfDrained() {
    if (link.isDetached()
        && !closed
        && active != null
        && heldMessages.isEmpty()
        && active.getOldestPendingSequence() == Integer.MAX_VALUE) {
      closeSession();
    }
  }

  private void closeSession() {
    if (!closed) {
      closed = true;
      presence.onDisconnect();
      remainingTicks = FINAL_SAVE_TIMEOUT_TICKS;
      closeLogonPresence();
      recordLogout();
      if (active == null) {
        releaseResources();
      } else {
        active.close();
      }
      link.close();
    }
  }

  /**
   * Pausing a channel does not end its current read, in which each message may ask for a resend.
   */
  private void processHeldMessages() {
    while (active != null
        && venueSession != null
        && !closed
        && active.canAcceptMessage()
        && !heldMessages.isEmpty()
        && link.isWritable()
        && venueSession
            .getListingBarrier()
            .tryAdmitMessage(heldMessages.getFirstMessage(), heldMessages.countMessages())) {
      active.onMessage(heldMessages.removeFirstMessage());
    }
    startRequestedReset();
    closeSessionIfDrained();
    updateReading();
  }

  /** Ends the active session. The save of the reset state starts the next, as after any Logon. */
  private void startRequestedReset() {
    if (closed || active == null || venueSession == null) {
      return;
    }
    ActiveSession.Reset reset = active.findReadyReset();
    if (reset != null) {
      SessionState state = active.stopSession();
      int confirmedDay = active.getConfirmedDay();
      active = null;
      logon = reset.logon();
      remainingTicks = LOGON_TIMEOUT_TICKS;
      venueSession.resetSequences(reset.options(), state, confirmedDay);
    }
  }

  /** A reset within the session is no new logon. */
  private void recordLogon() {
    if (!loggedOn) {
      loggedOn = true;
      venue.limits().getCounters().addCount(Counter.LOGONS, 1);
      venue.limits().getCounters().addCount(Counter.SESSIONS, 1);
      NodeEvent.FIX_LOGON.logEvent("sender", getSender(), "address", link.describeAddress());
    }
  }

  /** Ignores a connection without a Logon, such as a load balancer's probe. */
  private void recordLogout() {
    if (loggedOn || firstMessage != null) {
      venue
          .limits()
          .getCounters()
          .addCount(loggedOn ? Counter.SESSIONS : Counter.REFUSED_LOGONS, loggedOn ? -1 : 1);
      NodeEvent.FIX_LOGOUT.logEvent(
          "sender", getSender(), "address", link.describeAddress(), "cause", logoutText);
    }
  }

  private String getSender() {
    return Fields.getText(logon.getHeader(), SenderCompID.FIELD, "");
  }

  private void startLogon(String text) {
    try {
      logon = MessageParser.parseMessage(text);
      String token = Fields.getText(logon, Password.FIELD, "");
      recordReset(token);
      SessionOptions options = SessionOptions.parseLogon(logon);
      if (logonPresence == null) {
        logonPresence = new LogonPresence(venue, token, options.cancelOnDisconnect());
      }
      if (venue.limits().isStopping()) {
        recordDismissal();
        closeSession();
      } else if (venue.limits().tryAddSession(token)) {
        venueSession = new VenueSession(venue, options, connectionDay, token, new VenueListener());
      } else {
        recordDismissal();
        logOut("the credential has too many FIX sessions on this gateway");
      }
    } catch (InvalidMessage _) {
      logOut("the first message has an invalid header, field or CheckSum");
    } catch (InvalidFieldException e) {
      logOut(String.valueOf(e.getMessage()));
    }
  }

  /** An engine has reset its numbers even if its Logon is invalid. */
  private void recordReset(String token) {
    String name = SessionOptions.findResetSession(logon);
    if (name != null) {
      venue
          .limits()
          .getLostResets()
          .addSession(token, name, MessageParser.estimateSendingTimeMs(logon));
    }
  }

  /** Call before a Logout or refusal whose cause is the venue's own. */
  private void recordDismissal() {
    if (closed) {
      return;
    }
    presence.onDismissal();
    if (logonPresence != null && !loggedOn) {
      logonPresence.onDismissal();
    }
  }

  private void closeLogonPresence() {
    if (logonPresence != null) {
      logonPresence.close();
    }
  }

  private void sendPresence(Presence value) {
    if (venueSession != null) {
      venueSession.sendPresence(value);
    }
  }

  private void sendPresenceProbe() {
    if (active != null) {
      active.sendPresenceProbe();
    }
  }

  private void onTick() {
    presence.onTick();
    if (venue.limits().isStopping()) {
      recordDismissal();
      logOut("this gateway is stopping; connect to another");
    }
    if (venueSession != null) {
      venueSession.getStore().onTick();
      if (link.isDetached() && !closed) {
        checkDrainTimeout(venueSession);
      }
    }
    if (active != null && !closed) {
      if (heldMessages.isFull()
          && (link.isWritable() || link.getPeerIdleTimeNs() <= MAX_PEER_IDLE_NS)) {
        // The gateway has stopped reading, so the silence is not the initiator's.
        active.restartHeartbeatTimeout();
        presence.onInput();
      }
      active.onTick();
      processHeldMessages();
    } else if (--remainingTicks <= 0) {
      recordDismissal();
      logOut(
          venueSession == null
              ? "no Logon arrived in time"
              : "the venue is unavailable; try again");
      releaseResources();
    } else if (closed && venueSession != null) {
      releaseResourcesIfIdle(venueSession);
    }
  }

  /** A closed session's requests get until the final timeout to reach their shards. */
  private void releaseResourcesIfIdle(VenueSession session) {
    if (active != null && active.hasUnsubmittedRequests()) {
      return;
    }
    // A stalled shard must not delay cancel-on-disconnect on the others.
    if (session.getOptions().cancelOnDisconnect() != null) {
      presence.reportDisconnect();
      session.closeRequestConnection();
    } else if (session.getSubmitter().hasPendingAttempts()) {
      return;
    }
    if (session.getStore().isIdle()) {
      releaseResources();
    }
  }

  /** Applies back-pressure in both directions. */
  private void updateReading() {
    if (venueSession != null) {
      link.setReadingEnabled(active != null && !heldMessages.isFull());
      venueSession.setReportsEnabled(!closed && link.isWritable());
    }
  }

  private void releaseResources() {
    timer.cancel();
    presence.reportDisconnect();
    if (venueSession != null) {
      venueSession.close();
    }
  }

  private final class VenueListener implements VenueSession.Listener {

    @Override
    public void onSave(VenueSession source, SessionState state) {
      if (closed) {
        releaseResourcesIfIdle(source);
      } else if (active != null) {
        active.onSave(state);
        processHeldMessages();
      } else {
        active = new ActiveSession(source, link, logon, FixSession.this::closeSession);
        active.onSave(state);
        firstMessage = null;
        closeLogonPresence();
        String token = Fields.getText(logon, Password.FIELD, "");
        venue.limits().getLostResets().removeSession(token, source.getOptions().name());
        recordLogon();
        heldMessages.prependMessages(source.getUnansweredRequests().listEarlierTexts());
        active.answerLogon();
        processHeldMessages();
      }
    }

    @Override
    public void onBacklogChange() {
      resumeTask.requestRun();
    }

    @Override
    public void onDismissal() {
      recordDismissal();
    }

    @Override
    public void onVenueChange() {
      if (active != null) {
        active.probeTradingDay();
      }
    }

    @Override
    public void onConflict() {
      if (firstMessage != null && venueSession != null) {
        venueSession.close();
        startLogon(firstMessage);
      } else {
        logOut("another connection has logged on to this session");
      }
    }

    @Override
    public void onFailure(String cause) {
      if (logonPresence != null && venueSession != null && !loggedOn) {
        // Without a logon at the gateway, nothing of the initiator's Logon has been judged yet.
        if (venueSession.getClient().isLoggedOn()) {
          logonPresence.withdrawPresence();
        } else {
          recordDismissal();
        }
      }
      logOut(cause);
    }
  }
}
