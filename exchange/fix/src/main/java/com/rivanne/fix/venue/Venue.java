package com.rivanne.fix.venue;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * How the FIX sessions of one event loop reach their gateway.
 *
 * @param tradingDay returns the latest day that the gateway knows every shard to have opened
 */
public record Venue(
    EventLoop loop,
    SessionGroup sessions,
    Endpoint.ClientPort gateway,
    IntSupplier tradingDay,
    SharedLimits limits,
    String currency) {
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  public ClientSession openSession(String token, ClientOptions options, SessionListener listener) {
    return sessions.openSession(List.of(gateway), token, options, listener);
  }

  public ClientSession openProvisionalSession(
      String token, CancelOnDisconnect setting, SessionListener listener) {
    return sessions.openProvisionalSession(List.of(gateway), token, setting, listener);
  }

  /** Runs {@code attempt} after a short delay, unless {@code session} has been closed by then. */
  public void scheduleRetry(ClientSession session, Runnable attempt) {
    loop.schedule(
        RETRY_DELAY_NS,
        () -> {
          if (!session.isClosed()) {
            attempt.run();
          }
        });
  }
}
