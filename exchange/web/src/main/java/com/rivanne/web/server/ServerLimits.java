package com.rivanne.web.server;

import java.time.Duration;

/**
 * The bounds of one {@link WebServer}.
 *
 * @param maxConnections beyond which a new connection is closed
 * @param maxAnonymousConnections connections that have sent no valid token; the oldest is closed
 * @param maxBufferedBytes of all unanswered requests, and separately of all unsent responses
 * @param idleTimeout the time to read a response and send the next complete request
 */
public record ServerLimits(
    int maxConnections,
    int maxAnonymousConnections,
    int maxBodyBytes,
    int maxBufferedBytes,
    Duration idleTimeout) {
  public static final ServerLimits API =
      new ServerLimits(
          8_192,
          512,
          256 << 10,
          (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8),
          Duration.ofSeconds(75));

  public static final ServerLimits MONITORING =
      new ServerLimits(128, 64, 0, 32 << 20, Duration.ofSeconds(75));
}
