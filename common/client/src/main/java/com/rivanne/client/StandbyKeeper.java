package com.rivanne.client;

import com.rivanne.transport.Connection;

/**
 * Decides when a busy session keeps a standby connection to its next gateway, and keeps that
 * connection alive. A failover then costs one round trip. Otherwise the TLS handshakes of all
 * sessions, about 2.5 ms of CPU time each, would queue behind one another. See
 * journal/decisions/gateway/standby-connections.md. Owned by the session's event loop.
 */
final class StandbyKeeper {
  // So the number of standby connections follows the venue's rate, and not its number of firms.
  private static final int MIN_REQUESTS_PER_SECOND = 50;
  private static final int BUSY_TICKS = 60 * SessionGroup.TICKS_PER_SECOND;
  // Also the timeout of the answer. A gateway waits 10 s for a logon.
  private static final int RENEWAL_TICKS = 2 * SessionGroup.TICKS_PER_SECOND;
  // Each delay is drawn from once to twice this.
  private static final int MIN_RETRY_TICKS = 5 * SessionGroup.TICKS_PER_SECOND;

  private final LoopResources resources;
  private final String token;
  private int remainingBusyTicks;
  private int remainingRetryTicks;
  private int remainingRenewalTicks;

  StandbyKeeper(LoopResources resources, String token) {
    this.resources = resources;
    this.token = token;
  }

  void countTick(long requestsPerSecond) {
    remainingBusyTicks =
        requestsPerSecond >= MIN_REQUESTS_PER_SECOND
            ? BUSY_TICKS
            : Math.max(0, remainingBusyTicks - 1);
    remainingRetryTicks = Math.max(0, remainingRetryTicks - 1);
    remainingRenewalTicks = Math.max(0, remainingRenewalTicks - 1);
  }

  /** Keeps a standby connection as if the session were busy now. */
  void requestStandby() {
    remainingBusyTicks = BUSY_TICKS;
  }

  /** The delay after a lost standby does not apply to one that a silence has opened since. */
  boolean isStandbyNeeded(boolean isOpen) {
    return remainingBusyTicks > 0 && (isOpen || remainingRetryTicks == 0);
  }

  boolean isRenewalDue() {
    return remainingRenewalTicks == 0;
  }

  /** Call when a standby connection has ended, or has become the session's connection. */
  void delayNextStandby() {
    remainingRetryTicks = resources.loop.getRandom().nextInt(MIN_RETRY_TICKS, 2 * MIN_RETRY_TICKS);
    remainingRenewalTicks = 0;
  }

  /** Restarts the gateway's logon timeout. It answers with one frame. */
  void sendRenewal(Connection connection) {
    resources.encoder.writeStandby(connection.beginFrame(), token);
    connection.endFrame();
    remainingRenewalTicks = RENEWAL_TICKS;
  }
}
