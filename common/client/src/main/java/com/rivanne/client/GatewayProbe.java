package com.rivanne.client;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.MessageType;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a session's preferred gateway accepts logons, on a connection of its own so that a
 * failure costs the session nothing. Owned by the session's event loop.
 *
 * <p>A restarted gateway has no compiled code. So a session of 1,000 requests/s or more probes a
 * second time before it returns, 2 s later for each doubling of its rate, and the gateway's load
 * rises gradually.
 */
final class GatewayProbe implements ConnectionHandler {
  // Each interval is drawn from once to twice this, and is also the timeout of a probe.
  private static final long MIN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
  private static final int MIN_DELAYED_REQUESTS_PER_SECOND = 1000;
  private static final long DELAY_PER_DOUBLING_NS = TimeUnit.SECONDS.toNanos(2);

  private final LoopResources resources;
  private final GatewayLink link;
  private final String token;
  private final RequestRate requestRate;
  private final Runnable onAccepted;
  private @Nullable Connection connection;
  private boolean scheduled;
  private long nextProbeAtNs;
  private boolean isLatestAccepted;
  private boolean isPreviousAccepted;

  GatewayProbe(
      LoopResources resources,
      GatewayLink link,
      String token,
      RequestRate requestRate,
      Runnable onAccepted) {
    this.requestRate = requestRate;
    this.resources = resources;
    this.link = link;
    this.token = token;
    this.onAccepted = onAccepted;
  }

  /** Probes periodically for as long as {@code enabled}. */
  void checkTimeouts(long nowNs, boolean enabled) {
    if (!enabled) {
      close();
    } else if (!scheduled) {
      scheduleProbe(nowNs);
    } else if (nowNs - nextProbeAtNs >= 0 && resources.probePermitCount > 0) {
      resources.probePermitCount--;
      closeConnection();
      isPreviousAccepted = isLatestAccepted;
      isLatestAccepted = false;
      sendLogon();
      scheduleProbe(nowNs);
    }
  }

  void close() {
    scheduled = false;
    isLatestAccepted = false;
    closeConnection();
  }

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    closeConnection();
    if (resources.decoder.wrap(frame) != MessageType.LOGON_ACCEPTED) {
      return;
    }
    isLatestAccepted = true;
    long relativeRate = requestRate.getRequestsPerSecond() / MIN_DELAYED_REQUESTS_PER_SECOND;
    if (isPreviousAccepted || relativeRate == 0) {
      onAccepted.run();
    } else {
      int doublingCount = Long.SIZE - Long.numberOfLeadingZeros(relativeRate);
      nextProbeAtNs = resources.loop.getTimeNs() + doublingCount * DELAY_PER_DOUBLING_NS;
    }
  }

  private void scheduleProbe(long nowNs) {
    scheduled = true;
    nextProbeAtNs =
        nowNs + resources.loop.getRandom().nextLong(MIN_INTERVAL_NS, 2 * MIN_INTERVAL_NS);
  }

  private void sendLogon() {
    ReferenceData known = resources.referenceData;
    long streamId = resources.loop.getRandom().nextLong();
    Logon logon = new Logon(token, streamId, 0, known == null ? 0 : known.getDigest());
    Connection opened = resources.loop.connect(link.getGateways().get(0), this);
    resources.encoder.writeLogon(opened.beginFrame(), logon);
    opened.endFrame();
    connection = opened;
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
