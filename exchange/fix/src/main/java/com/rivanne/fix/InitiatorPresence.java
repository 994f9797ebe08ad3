package com.rivanne.fix;

import com.rivanne.protocol.wire.Presence;
import com.rivanne.protocol.wire.Presence.State;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Makes a grace period follow the initiator, and not the session's own connection to the gateway.
 * Owned by the event loop.
 */
final class InitiatorPresence {
  private static final long MIN_PAUSE_NS = TimeUnit.SECONDS.toNanos(2);
  // Input that is read sooner after a pause can have waited in a socket.
  private static final long STALE_INPUT_NS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long PROBE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private final Consumer<Presence> gateway;
  private final Runnable sendTestRequest;
  private State state = State.PRESENT;
  private long tickTimeNs;
  private long resumeTimeNs;
  private boolean probeSent;
  private boolean disconnected;
  private long disconnectTimeNs;
  private boolean dismissed;
  private boolean reportedEarly;

  InitiatorPresence(EventLoop loop, Consumer<Presence> gateway, Runnable sendTestRequest) {
    this.loop = loop;
    this.gateway = gateway;
    this.sendTestRequest = sendTestRequest;
    tickTimeNs = loop.getTimeNs();
  }

  void onTick() {
    detectPause();
    long resumedNs = loop.getTimeNs() - resumeTimeNs;
    if (state != State.UNVERIFIED || disconnected || resumedNs <= STALE_INPUT_NS) {
      return;
    }
    if (!probeSent) {
      probeSent = true;
      sendTestRequest.run();
    } else if (resumedNs > STALE_INPUT_NS + PROBE_TIMEOUT_NS) {
      setState(State.ABSENT, 0);
    }
  }

  /** Call for each message of the initiator, and each close other than a timeout. */
  void onInput() {
    detectPause();
    if (!disconnected && loop.getTimeNs() - resumeTimeNs > STALE_INPUT_NS) {
      setState(State.PRESENT, 0);
    }
  }

  /** Idempotent. */
  void onDisconnect() {
    if (!disconnected) {
      disconnected = true;
      disconnectTimeNs = loop.getTimeNs();
    }
  }

  /** Call before the venue logs the initiator out for a reason of its own. */
  void onDismissal() {
    dismissed |= !disconnected && state != State.ABSENT;
  }

  /** Starts the period although requests follow, whose orders {@link #reportDisconnect} covers. */
  void reportDisconnectEarly() {
    if (state == State.PRESENT) {
      reportedEarly = true;
      setState(State.ABSENT, 0);
    }
  }

  /** Starts the period as of the disconnect. Call behind the session's last request. */
  void reportDisconnect() {
    if (reportedEarly) {
      // An order that has followed the period's end has started another period.
      reportedEarly = false;
      setState(State.PRESENT, 0);
    }
    long absentMs = TimeUnit.NANOSECONDS.toMillis(loop.getTimeNs() - disconnectTimeNs);
    setState(
        dismissed ? State.DISMISSED : State.ABSENT,
        (int) Math.min(absentMs, Presence.MAX_ABSENT_MS));
  }

  private void detectPause() {
    long nowNs = loop.getTimeNs();
    if (nowNs - tickTimeNs > MIN_PAUSE_NS) {
      resumeTimeNs = nowNs;
      probeSent = false;
      if (state == State.PRESENT) {
        setState(State.UNVERIFIED, 0);
      }
    }
    tickTimeNs = nowNs;
  }

  private void setState(State newState, int absentMs) {
    if (state != newState) {
      state = newState;
      gateway.accept(new Presence(newState, absentMs));
    }
  }
}
