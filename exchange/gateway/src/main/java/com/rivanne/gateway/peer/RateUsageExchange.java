package com.rivanne.gateway.peer;

import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.Links;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.limits.FirmThrottle;
import com.rivanne.gateway.limits.FirmThrottle.Usage;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.ReconnectingLink;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Makes a firm's order rate count over all gateways: at each tick, each tells the others what it
 * has admitted, through the matching nodes if one of them is silent. No order waits for that, and a
 * lost report only allows more orders. Owned by the first event loop.
 */
public final class RateUsageExchange {
  private final EventLoop loop;
  private final ClusterView view;
  private final FirmThrottle throttle;
  // A gateway does not know its node ID, so it recognizes its own reports by this.
  private final long senderId;
  // Opened once any firm has a limit.
  private final Map<Endpoint.Service, Link> gatewayLinks = new LinkedHashMap<>();
  private final Map<Endpoint.Service, Link> relayLinks = new LinkedHashMap<>();
  // A report can arrive on several paths.
  private final Map<Long, Long> reportNumbersBySenderId = new HashMap<>();
  private long lastReportNumber;

  private record Link(ReconnectingLink link, UsageChannel channel) {}

  private RateUsageExchange(EventLoop loop, ClusterView view, FirmThrottle throttle) {
    this.loop = loop;
    this.view = view;
    this.throttle = throttle;
    senderId = loop.getRandom().nextLong();
  }

  /** Runs until {@code host} stops. Thread-safe. */
  public static void start(Host host, ClusterView view, FirmThrottle throttle) {
    EventLoop loop = host.getEventLoops().getFirst();
    loop.execute(
        () -> {
          var exchange = new RateUsageExchange(loop, view, throttle);
          host.listen(0, ServiceId.RATE_USAGE, _ -> new UsageChannel(exchange::receiveReport));
          loop.scheduleRepeating(LoopContext.TICK_NS, exchange::sendReports);
        });
  }

  private void sendReports() {
    if (throttle.getMaxRates().isEmpty()) {
      return;
    }
    updateLinks(gatewayLinks, Role.GATEWAY);
    updateLinks(relayLinks, Role.MATCHING);
    List<Usage> usage = throttle.takeUsage();
    // An empty report tests the links.
    byte[] report = encodeReport(usage);
    if (!sendReport(report, gatewayLinks) && !usage.isEmpty()) {
      var _ = sendReport(report, relayLinks);
    }
  }

  /** Returns whether every link took the report. */
  private static boolean sendReport(byte[] report, Map<Endpoint.Service, Link> links) {
    boolean sentToAll = true;
    for (Link link : links.values()) {
      sentToAll &= link.channel().trySendReport(report);
    }
    return sentToAll;
  }

  private void updateLinks(Map<Endpoint.Service, Link> links, Role role) {
    Links.updateLinks(
        links,
        view.getConfig().getNodes(role),
        node -> List.of(new Endpoint.Service(node.id(), 0, ServiceId.RATE_USAGE)),
        endpoint -> {
          var channel = new UsageChannel(this::receiveReport);
          return new Link(new ReconnectingLink(loop, endpoint, channel), channel);
        },
        obsolete -> obsolete.link().close());
  }

  private byte[] encodeReport(List<Usage> usage) {
    ByteWriter report = new ByteWriter();
    report.writeLong(senderId);
    report.writeVarLong(++lastReportNumber);
    for (Usage entry : usage) {
      report.writeVarInt(entry.firm());
      report.writeVarInt(
          (int) Math.min(TimeUnit.NANOSECONDS.toMicros(entry.costNs()), Integer.MAX_VALUE));
    }
    return report.toByteArray();
  }

  private void receiveReport(ByteReader report) {
    long sourceId = report.readLong();
    long reportNumber = report.readVarLong();
    if (sourceId == senderId
        || reportNumber <= reportNumbersBySenderId.getOrDefault(sourceId, 0L)) {
      return;
    }
    reportNumbersBySenderId.put(sourceId, reportNumber);
    int gatewayCount = view.getConfig().getNodes(Role.GATEWAY).size();
    long nowNs = loop.getTimeNs();
    while (report.hasRemaining()) {
      var usage =
          new Usage(report.readVarInt(), TimeUnit.MICROSECONDS.toNanos(report.readVarInt()));
      throttle.chargeUsage(usage, nowNs, gatewayCount);
    }
  }
}
