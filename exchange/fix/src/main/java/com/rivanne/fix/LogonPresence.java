package com.rivanne.fix;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientSession;
import com.rivanne.client.SessionListener;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.Presence;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the grace period of an initiator whose Logon the venue delays or refuses for a reason of
 * its own. It logs on to the gateway in the session's name, provisionally until the outcome is
 * known. So a Logon that is wrong in itself changes no period. Owned by the event loop.
 */
final class LogonPresence implements SessionListener {
  private static final long MAX_LOGON_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long OUTCOME_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final Venue venue;
  private final String token;
  private final @Nullable CancelOnDisconnect setting;
  private @Nullable ClientSession session;
  private boolean hasOutcome;
  // What the session reports before it closes.
  private Presence.State finalState = Presence.State.PRESENT;
  private boolean closed;

  /** Does nothing if {@code setting} is null. */
  LogonPresence(Venue venue, String token, @Nullable CancelOnDisconnect setting) {
    this.venue = venue;
    this.token = token;
    this.setting = setting;
    if (setting != null) {
      venue.loop().schedule(MAX_LOGON_DELAY_NS, this::announcePresence);
    }
  }

  /** Makes {@link #close} leave the period unchanged, unless {@link #onDismissal} was called. */
  void withdrawPresence() {
    if (finalState != Presence.State.DISMISSED) {
      finalState = Presence.State.PROVISIONAL;
    }
  }

  /** Makes {@link #close} report that the venue has sent the initiator away. */
  void onDismissal() {
    finalState = Presence.State.DISMISSED;
    announcePresence();
  }

  /** Call when the Logon is answered or its connection has ended. Idempotent. */
  void close() {
    if (!closed && session != null) {
      venue.loop().schedule(hasOutcome ? 0 : OUTCOME_TIMEOUT_NS, this::closeSession);
    }
    closed = true;
  }

  @Override
  public void onLogon(LogonAccepted logon) {
    recordOutcome();
  }

  @Override
  public void onDisconnect(String reason) {
    recordOutcome();
  }

  private void announcePresence() {
    if (setting != null && session == null && !closed) {
      session = venue.openProvisionalSession(token, setting, this);
    }
  }

  private void recordOutcome() {
    hasOutcome = true;
    if (closed) {
      venue.loop().execute(this::closeSession);
    }
  }

  private void closeSession() {
    if (session != null) {
      session.sendPresence(new Presence(finalState, 0));
      session.close();
    }
  }
}
