package com.rivanne.fix;

import com.rivanne.client.SessionGroup;
import com.rivanne.fix.message.FixFrameDecoder;
import com.rivanne.fix.venue.FixCounters;
import com.rivanne.fix.venue.SharedLimits;
import com.rivanne.fix.venue.Venue;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.NodeCredential;
import com.rivanne.transport.netty.StreamPort;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * The FIX port of a gateway. Each FIX session is an ordinary client of that gateway, with the token
 * of its Logon, so authorization and limits are the gateway's. See {@code docs/firms/fix.md}.
 */
public final class FixServer {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  private final SharedLimits limits;

  private FixServer(SharedLimits limits) {
    this.limits = limits;
  }

  /** Listens on {@code address} until the process ends. {@code gateway} is its own client port. */
  public static FixServer startServer(
      InetSocketAddress address,
      Endpoint.ClientPort gateway,
      IntSupplier tradingDay,
      String currency,
      int loopCount,
      Supplier<NodeCredential> certificate)
      throws IOException {
    SharedLimits limits = new SharedLimits(Runtime.getRuntime().maxMemory());
    Map<EventLoop, Venue> venuesByLoop = new ConcurrentHashMap<>();
    BiConsumer<EventLoop, Channel> initializer =
        (loop, channel) -> {
          Venue venue =
              venuesByLoop.computeIfAbsent(
                  loop,
                  _ ->
                      new Venue(
                          loop,
                          SessionGroup.createForRelay(loop),
                          gateway,
                          tradingDay,
                          limits,
                          currency));
          channel.pipeline().addLast(new FixFrameDecoder(), new FixChannel(venue, channel));
        };
    new StreamPort("fix", loopCount, certificate, initializer)
        .bind(address, limits.getMaxConnectionCount());
    return new FixServer(limits);
  }

  public FixCounters getCounters() {
    return limits.getCounters();
  }

  /** Logs every session out, and waits briefly until their states are saved. */
  public void stopSessions() {
    limits
        .startStopping()
        .completeOnTimeout(false, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}
