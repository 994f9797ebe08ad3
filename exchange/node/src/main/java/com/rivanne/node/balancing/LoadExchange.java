package com.rivanne.node.balancing;

import com.rivanne.cluster.Links;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.ReconnectingLink;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Sends this node's load to its peers and keeps their latest reports. Owned by loop 0. */
final class LoadExchange {
  private static final long REPORT_EXPIRY_NS = TimeUnit.SECONDS.toNanos(1);

  private record Report(NodeLoad load, long receiptTimeNs) {}

  private final EventLoop loop;
  private final IntConsumer reportListener;
  private final Map<Endpoint.Service, ReconnectingLink> links = new LinkedHashMap<>();
  private final Map<Integer, Report> reportByNodeId = new TreeMap<>();

  /** {@code reportListener} gets the node ID of each report's sender. */
  LoadExchange(Host host, IntConsumer reportListener) {
    this.reportListener = reportListener;
    loop = host.getEventLoops().getFirst();
    host.listen(0, ServiceId.LOAD_REPORT, _ -> this::onReport);
  }

  void sendReport(NodeLoad load, List<NodeConfig> peers) {
    Links.updateLinks(
        links,
        peers,
        peer -> List.of(new Endpoint.Service(peer.id(), 0, ServiceId.LOAD_REPORT)),
        endpoint -> new ReconnectingLink(loop, endpoint, this::onReport),
        ReconnectingLink::close);
    for (ReconnectingLink link : links.values()) {
      Connection connection = link.getConnection();
      if (connection != null && connection.getQueuedBytes() == 0) {
        load.send(connection);
      }
    }
  }

  /** Returns the peers that are ready and under load, in order of node ID. */
  Map<Integer, NodeLoad> getPeerLoads() {
    long nowNs = loop.getTimeNs();
    reportByNodeId.values().removeIf(report -> nowNs - report.receiptTimeNs() > REPORT_EXPIRY_NS);
    Map<Integer, NodeLoad> loads = new TreeMap<>();
    reportByNodeId.forEach((nodeId, report) -> loads.put(nodeId, report.load()));
    return loads;
  }

  private void onReport(Connection connection, ByteReader frame) {
    reportByNodeId.put(
        connection.getPeerNodeId(), new Report(NodeLoad.readFrom(frame), loop.getTimeNs()));
    reportListener.accept(connection.getPeerNodeId());
  }
}
