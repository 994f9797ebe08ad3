package com.rivanne.client;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.MessageType;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.Connection;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A second connection of a cancel-on-disconnect session, which carries only heartbeats. It exists
 * while the answers to the main link's heartbeats wait behind other input, because that link then
 * cannot detect a silent gateway within the grace period. Owned by the session's event loop.
 */
final class KeepaliveLink implements GatewayLink.Handler {
  // Shards start the grace period after 3 s of silence.
  private static final long MAX_ANSWER_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long LINGER_NS = TimeUnit.SECONDS.toNanos(5);

  private final LoopResources resources;
  private final GatewayLink mainLink;
  private final ClientOptions options;
  // Takes the digest of the known reference data.
  private final LongFunction<Logon> logonFactory;
  private @Nullable GatewayLink link;
  // The main link's heartbeat whose answer is awaited, and what has happened since it was sent.
  private long heartbeatNumber;
  private long answerDelayNs;
  private long initialFrameCount;
  private boolean hadOtherInput;
  private long lastRequiredNs;

  KeepaliveLink(
      LoopResources resources,
      GatewayLink mainLink,
      ClientOptions options,
      LongFunction<Logon> logonFactory) {
    this.resources = resources;
    this.mainLink = mainLink;
    this.options = options;
    this.logonFactory = logonFactory;
  }

  /** Call in each tick, after the main link's {@link GatewayLink#checkTimeouts}. */
  void checkTimeouts(long nowNs) {
    boolean required = checkAnswerDelay();
    if (required || !mainLink.isLoggedOn()) {
      lastRequiredNs = nowNs;
    }
    if (link == null) {
      if (required) {
        // This link carries no requests, so it keeps no standby connection.
        var keeper = new StandbyKeeper(resources, logonFactory.apply(0).token());
        link = new GatewayLink(resources, mainLink.listGatewaysFromNext(), options, keeper, this);
        link.startMonitoring();
        link.connect();
      }
    } else if (nowNs - lastRequiredNs > LINGER_NS && answerDelayNs == 0) {
      close();
    } else {
      link.checkTimeouts(nowNs, /* hasPendingMessages= */ false);
    }
  }

  void flushDueHeartbeat(long nowNs) {
    if (link != null) {
      link.flushDueHeartbeat(nowNs);
    }
  }

  boolean isLogonUrgent(long nowNs) {
    return link != null && link.isLogonUrgent(nowNs);
  }

  void close() {
    if (link != null) {
      link.close();
      link = null;
    }
  }

  @Override
  public boolean callsListener() {
    return false;
  }

  @Override
  public void onConnect(Connection connection) {
    ReferenceData known = resources.referenceData;
    resources.encoder.writeLogon(
        connection.beginFrame(), logonFactory.apply(known == null ? 0 : known.getDigest()));
    connection.endFrame();
  }

  @Override
  public void onFrame(ByteReader frame) {
    MessageType type = resources.decoder.wrap(frame);
    if (link == null) {
      return;
    }
    if (type == MessageType.LOGON_ACCEPTED && !link.isLoggedOn()) {
      link.markLoggedOn();
    } else if (type == MessageType.SESSION_ERROR) {
      SessionError error = resources.decoder.readSessionError();
      if (error.code().isRetryable()) {
        link.reconnect(error.message());
      } else {
        // The main link reports the error.
        link.close();
      }
    }
  }

  @Override
  public void onDisconnect(String reason) {}

  /** Returns whether other input has delayed the answer to a heartbeat of the main link. */
  private boolean checkAnswerDelay() {
    if (mainLink.isHeartbeatAnswered(heartbeatNumber)) {
      heartbeatNumber = mainLink.getSentHeartbeatCount();
      initialFrameCount = mainLink.getFrameCount();
      answerDelayNs = 0;
      hadOtherInput = false;
    } else {
      answerDelayNs += SessionGroup.TICK_NS + resources.tickDelayNs;
    }
    hadOtherInput |= !mainLink.isReading() || mainLink.getFrameCount() != initialFrameCount;
    return hadOtherInput && answerDelayNs >= MAX_ANSWER_DELAY_NS;
  }
}
