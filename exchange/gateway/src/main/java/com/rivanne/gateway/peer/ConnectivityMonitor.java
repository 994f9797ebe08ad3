package com.rivanne.gateway.peer;

import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.Links;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.NodeEvent;
import com.rivanne.transport.ReconnectingLink;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Derives a gateway's {@link Connectivity}. By itself, a gateway cannot distinguish a partition
 * from an outage of the shards, during which its clients gain nothing by leaving. So at each tick
 * it sends its count of connected shards to all gateways, itself included. Owned by the first event
 * loop.
 */
public final class ConnectivityMonitor {
  private static final int VERSION = 1;
  private static final int REPORT_EXPIRY_TICKS = 10;
  // Exceeds the skew with which gateways notice that one matching node has failed.
  private static final int ISOLATED_DELAY_TICKS = 4;
  // Also exceeds the skew of reconnects, because leaving interrupts the shards that work.
  private static final int DEGRADED_DELAY_TICKS = 30;

  private record Report(int shardCount, long receiptTick) {}

  private final EventLoop loop;
  private final ClusterView view;
  private final Map<Endpoint.Service, ReconnectingLink> links = new LinkedHashMap<>();
  private final IntSupplier connectedShardCount;
  private final Consumer<Connectivity> listener;
  // A gateway does not know its node ID, so it recognizes its own reports by this.
  private final long senderId;
  private final Map<Integer, Report> reportsByNodeId = new HashMap<>();
  private Connectivity connectivity = Connectivity.NORMAL;
  private long tick;
  private long lastNormalTick;
  private long lastConnectedTick;

  private ConnectivityMonitor(
      EventLoop loop,
      ClusterView view,
      IntSupplier connectedShardCount,
      Consumer<Connectivity> listener) {
    this.connectedShardCount = connectedShardCount;
    this.listener = listener;
    senderId = loop.getRandom().nextLong();
    this.loop = loop;
    this.view = view;
    updateLinks();
  }

  /** Passes each change to {@code listener}, until {@code host} stops. Thread-safe. */
  public static void start(
      Host host,
      ClusterView view,
      IntSupplier connectedShardCount,
      Consumer<Connectivity> listener) {
    EventLoop loop = host.getEventLoops().getFirst();
    loop.execute(
        () -> {
          var monitor = new ConnectivityMonitor(loop, view, connectedShardCount, listener);
          host.listen(0, ServiceId.GATEWAY_CONNECTIVITY, _ -> monitor::receiveReport);
          loop.scheduleRepeating(LoopContext.TICK_NS, monitor::onTick);
        });
  }

  private void onTick() {
    tick++;
    updateLinks();
    int shardCount = connectedShardCount.getAsInt();
    sendReports(shardCount);
    Connectivity current = evaluateReports(shardCount);
    if (current != connectivity) {
      NodeEvent.CONNECTIVITY_CHANGED.logEvent(
          "connectivity", current, "connected_shards", shardCount);
      connectivity = current;
      listener.accept(current);
    }
  }

  private void updateLinks() {
    Links.updateLinks(
        links,
        view.getConfig().getNodes(Role.GATEWAY),
        node -> List.of(new Endpoint.Service(node.id(), 0, ServiceId.GATEWAY_CONNECTIVITY)),
        endpoint -> new ReconnectingLink(loop, endpoint, (_, _) -> {}),
        ReconnectingLink::close);
  }

  private Connectivity evaluateReports(int shardCount) {
    reportsByNodeId.values().removeIf(report -> tick - report.receiptTick() > REPORT_EXPIRY_TICKS);
    long betterPeerCount =
        reportsByNodeId.values().stream()
            .filter(report -> report.shardCount() > shardCount)
            .count();
    // A silent gateway may be on the other side of the partition.
    boolean anyPeerSilent = reportsByNodeId.size() < links.size() - 1;
    if (shardCount > 0 || (betterPeerCount == 0 && !anyPeerSilent)) {
      lastConnectedTick = tick;
    }
    // Fewer than half of the gateways might not carry the load of all.
    if (2 * betterPeerCount < links.size()) {
      lastNormalTick = tick;
    }
    if (tick - lastConnectedTick >= ISOLATED_DELAY_TICKS) {
      return Connectivity.ISOLATED;
    }
    return tick - lastNormalTick >= DEGRADED_DELAY_TICKS
        ? Connectivity.DEGRADED
        : Connectivity.NORMAL;
  }

  private void sendReports(int shardCount) {
    for (ReconnectingLink link : links.values()) {
      Connection connection = link.getConnection();
      if (connection != null && connection.getQueuedBytes() == 0) {
        ByteWriter frame = connection.beginFrame();
        frame.writeByte(VERSION);
        frame.writeLong(senderId);
        frame.writeVarInt(shardCount);
        connection.endFrame();
      }
    }
  }

  private void receiveReport(Connection connection, ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "connectivity report");
    if (frame.readLong() != senderId) {
      reportsByNodeId.put(connection.getPeerNodeId(), new Report(frame.readVarInt(), tick));
    }
  }
}
