package com.rivanne.gateway.peer;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.limits.FirmThrottle;
import com.rivanne.gateway.limits.FirmThrottle.Usage;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.ReconnectingLink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Makes a firm's order rate count over all gateways: at each tick, each tells the others what it
 * has admitted. No order waits for that, and a lost report only allows more orders. Owned by the
 * first event loop.
 */
public final class RateUsageExchange {
  private static final int VERSION = 1;

  private final EventLoop loop;
  private final FirmThrottle throttle;
  private final List<NodeConfig> gateways;
  // A gateway does not know its node ID, so it recognizes its own reports by this.
  private final long senderId;
  // Opened once any firm has a limit.
  private final Map<Integer, ReconnectingLink> linksByNodeId = new HashMap<>();

  private RateUsageExchange(EventLoop loop, ClusterConfig cluster, FirmThrottle throttle) {
    this.loop = loop;
    this.throttle = throttle;
    gateways = cluster.getNodes(Role.GATEWAY);
    senderId = loop.getRandom().nextLong();
  }

  /** Runs until {@code host} stops. Thread-safe. */
  public static void start(Host host, ClusterConfig cluster, FirmThrottle throttle) {
    EventLoop loop = host.getEventLoops().getFirst();
    loop.execute(
        () -> {
          var exchange = new RateUsageExchange(loop, cluster, throttle);
          host.listen(0, ServiceId.RATE_USAGE, _ -> (_, frame) -> exchange.receiveReport(frame));
          loop.scheduleRepeating(LoopContext.TICK_NS, exchange::sendReports);
        });
  }

  private void sendReports() {
    if (throttle.getMaxRates().isEmpty()) {
      return;
    }
    List<Usage> usage = throttle.takeUsage();
    for (NodeConfig gateway : gateways) {
      Connection connection =
          linksByNodeId.computeIfAbsent(gateway.id(), this::openLink).getConnection();
      if (!usage.isEmpty() && connection != null && connection.getQueuedBytes() == 0) {
        ByteWriter frame = connection.beginFrame();
        frame.writeByte(VERSION);
        frame.writeLong(senderId);
        for (Usage entry : usage) {
          frame.writeVarInt(entry.firm());
          frame.writeVarInt(
              (int) Math.min(TimeUnit.NANOSECONDS.toMicros(entry.costNs()), Integer.MAX_VALUE));
        }
        connection.endFrame();
      }
    }
  }

  private ReconnectingLink openLink(int nodeId) {
    return new ReconnectingLink(
        loop, new Endpoint.Service(nodeId, 0, ServiceId.RATE_USAGE), (_, _) -> {});
  }

  private void receiveReport(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "rate usage");
    if (frame.readLong() == senderId) {
      return;
    }
    long nowNs = loop.getTimeNs();
    while (frame.hasRemaining()) {
      var usage = new Usage(frame.readVarInt(), TimeUnit.MICROSECONDS.toNanos(frame.readVarInt()));
      throttle.chargeUsage(usage, nowNs, gateways.size(), LoopContext.TICK_NS);
    }
  }
}
