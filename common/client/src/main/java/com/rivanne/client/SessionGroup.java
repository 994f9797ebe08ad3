package com.rivanne.client;

import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * The sessions of one event loop. They share one timer, one set of codecs, one request table and
 * one copy of the reference data, which keeps an idle session small. Owned by that loop.
 */
public final class SessionGroup {
  static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(50);
  static final int TICKS_PER_SECOND = (int) (TimeUnit.SECONDS.toNanos(1) / TICK_NS);
  // Limits the handshakes that a restarted gateway gets from this loop.
  private static final int MAX_PROBES_PER_TICK = 5;

  private final LoopResources resources;
  private final List<ClientSession> sessions = new ArrayList<>();
  private int nextGatewayIndex;

  public SessionGroup(EventLoop loop) {
    resources =
        new LoopResources(
            loop, nowNs -> sessions.forEach(session -> session.flushDueHeartbeat(nowNs)));
  }

  /** Returns a group whose sessions never use other gateways than those they are opened with. */
  public static SessionGroup createWithFixedGateways(EventLoop loop) {
    SessionGroup group = new SessionGroup(loop);
    group.resources.followsGatewayLists = false;
    return group;
  }

  /**
   * As {@link #createWithFixedGateways}, for sessions that each act for another client, as those of
   * the FIX server do. Cancel-on-disconnect allows for that client's wait for a silent gateway.
   */
  public static SessionGroup createForRelay(EventLoop loop) {
    SessionGroup group = createWithFixedGateways(loop);
    group.resources.isRelay = true;
    return group;
  }

  /** Starts to connect a new session. Successive sessions prefer successive gateways. */
  public ClientSession openSession(
      List<Endpoint.ClientPort> gateways,
      String token,
      ClientOptions options,
      SessionListener listener) {
    return openSession(gateways, token, options, listener, /* provisional= */ false);
  }

  /**
   * As {@link #openSession}, for a relay. Each logon is {@linkplain
   * com.rivanne.protocol.wire.Presence.State#PROVISIONAL provisional}.
   */
  public ClientSession openProvisionalSession(
      List<Endpoint.ClientPort> gateways,
      String token,
      CancelOnDisconnect setting,
      SessionListener listener) {
    ClientOptions options = ClientOptions.DEFAULT.withCancelOnDisconnect(setting);
    return openSession(gateways, token, options, listener, /* provisional= */ true);
  }

  private ClientSession openSession(
      List<Endpoint.ClientPort> gateways,
      String token,
      ClientOptions options,
      SessionListener listener,
      boolean provisional) {
    if (gateways.isEmpty()) {
      throw new IllegalArgumentException("gateways is empty");
    }
    if (sessions.isEmpty()) {
      nextGatewayIndex = resources.loop.getRandom().nextInt(gateways.size());
      resources.loop.schedule(TICK_NS, this::runTick);
    }
    List<Endpoint.ClientPort> rotatedGateways = new ArrayList<>(gateways);
    Collections.rotate(rotatedGateways, -nextGatewayIndex++);
    // Otherwise all sessions of a dead gateway would move to its successor, and double its load.
    Collections.shuffle(
        rotatedGateways.subList(1, gateways.size()),
        new Random(resources.loop.getRandom().nextLong()));
    ClientSession session =
        new ClientSession(resources, rotatedGateways, token, options, listener, provisional);
    sessions.add(session);
    return session;
  }

  EventLoop getLoop() {
    return resources.loop;
  }

  private void runTick() {
    long nowNs = resources.loop.getTimeNs();
    resources.tickDelayNs = resources.deliveries.computeTickDelayNs(nowNs);
    resources.lastHeartbeatCheckNs = nowNs;
    resources.probePermitCount = MAX_PROBES_PER_TICK;
    // Indexed, because a listener may open a session during the iteration.
    for (int index = 0; index < sessions.size(); index++) {
      sessions.get(index).checkTimeouts(nowNs);
    }
    resources.finishTick();
    sessions.removeIf(ClientSession::isClosed);
    if (!sessions.isEmpty()) {
      resources.loop.schedule(TICK_NS, this::runTick);
    }
    resources.deliveries.runSlice(
        () -> sessions.stream().anyMatch(session -> session.isLogonUrgent(nowNs)));
  }
}
