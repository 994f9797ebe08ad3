package com.rivanne.gateway.peer;

import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Host;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Runs on a matching node, and passes the usage reports of gateways that cannot reach each other.
 * Owned by the first event loop.
 */
public final class RateUsageRelay {
  private final Map<Connection, UsageChannel> channels = new LinkedHashMap<>();

  private RateUsageRelay() {}

  /** Runs until {@code host} stops. Thread-safe. */
  public static void start(Host host) {
    host.listen(0, ServiceId.RATE_USAGE, new RateUsageRelay()::acceptGateway);
  }

  private ConnectionHandler acceptGateway(Connection accepted) {
    UsageChannel channel =
        new UsageChannel(report -> forwardReport(accepted, report)) {
          @Override
          public void onClose(Connection closed, String reason) {
            channels.remove(accepted);
          }
        };
    channels.put(accepted, channel);
    return channel;
  }

  private void forwardReport(Connection source, ByteReader frame) {
    byte[] report = frame.readBytes(frame.getRemaining());
    channels.forEach(
        (target, channel) -> {
          if (!target.equals(source)) {
            var _ = channel.trySendReport(report);
          }
        });
  }
}
