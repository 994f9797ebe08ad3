package com.rivanne.node.clock;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.Links;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.node.clock.ClusterClock.GroupSamples;
import com.rivanne.node.clock.ClusterClock.Sample;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.ReconnectingLink;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the wall clocks of the other matching and ledger nodes for a {@link ClusterClock}. Owned
 * by the first event loop.
 */
public final class ClockExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockExchange.class);
  private static final int VERSION = 1;
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  // Bounds the error of a sample.
  private static final long MAX_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_UNANSWERED_COUNT = 10;
  private static final long MIN_LOGGED_ERROR_US = TimeUnit.SECONDS.toMicros(5);

  private final EventLoop loop;
  private final ClusterView cluster;
  private final int nodeId;
  private final ClusterClock clock;
  private final Map<Endpoint.Service, Peer> peers = new LinkedHashMap<>();
  private boolean wallClockWrong;

  private ClockExchange(EventLoop loop, ClusterView cluster, int nodeId) {
    this.loop = loop;
    this.cluster = cluster;
    this.nodeId = nodeId;
    clock = new ClusterClock(loop, listPeerNodes().size());
  }

  /** Answers the peers' requests until {@code host} stops. Thread-safe. */
  public static void startServing(Host host) {
    EventLoop loop = host.getEventLoops().getFirst();
    JumpFilter jumpFilter = new JumpFilter(loop);
    host.listen(
        0,
        ServiceId.CLOCK,
        _ ->
            (connection, request) -> {
              FormatVersions.checkVersion(request, VERSION, "clock request");
              long requestTimeNs = request.readLong();
              ByteWriter response = connection.beginFrame();
              response.writeLong(requestTimeNs);
              jumpFilter.sampleClock();
              long wallTimeUs = loop.getWallTimeUs();
              response.writeLong(wallTimeUs);
              response.writeLong(wallTimeUs - jumpFilter.filterTime(wallTimeUs));
              connection.endFrame();
            });
  }

  /** Returns a clock that gets samples until {@code host} stops. Thread-safe. */
  public static ClusterClock startSampling(Host host, ClusterView cluster, int nodeId) {
    EventLoop loop = host.getEventLoops().getFirst();
    var exchange = new ClockExchange(loop, cluster, nodeId);
    loop.execute(
        () -> {
          exchange.samplePeers();
          loop.scheduleRepeating(SAMPLE_INTERVAL_NS, exchange::samplePeers);
        });
    return exchange.clock;
  }

  private List<NodeConfig> listPeerNodes() {
    return cluster.getConfig().nodes().stream()
        .filter(node -> node.id() != nodeId && node.role() != Role.GATEWAY)
        .toList();
  }

  private void samplePeers() {
    Links.updateLinks(
        peers,
        listPeerNodes(),
        node -> List.of(new Endpoint.Service(node.id(), 0, ServiceId.CLOCK)),
        Peer::new,
        peer -> peer.link.close());
    peers.values().forEach(Peer::requestTime);
    updateClock();
    updateGroupSamples();
    long errorUs = loop.getWallTimeUs() - clock.getTimeUs(loop);
    boolean wrong = Math.abs(errorUs) >= MIN_LOGGED_ERROR_US;
    if (wrong && !wallClockWrong) {
      LOGGER.warn(
          "the wall clock differs from the peers' by {} ms; using their time",
          TimeUnit.MICROSECONDS.toMillis(errorUs));
    }
    wallClockWrong = wrong;
  }

  private void updateClock() {
    clock.setSamples(
        peers.values().stream().map(peer -> peer.sample).filter(Objects::nonNull).toList(),
        peers.size());
  }

  private void updateGroupSamples() {
    Map<Integer, Sample> samplesByNodeId = new HashMap<>();
    peers.forEach(
        (endpoint, peer) -> {
          if (peer.sample != null) {
            samplesByNodeId.put(endpoint.nodeId(), peer.sample);
          }
        });
    ClusterConfig config = cluster.getConfig();
    clock.setGroupSamples(
        config.listGroupIds().stream()
            .map(config::getReplicaNodeIds)
            .distinct()
            .map(
                nodeIds ->
                    new GroupSamples(
                        nodeIds.stream()
                            .map(samplesByNodeId::get)
                            .filter(Objects::nonNull)
                            .toList(),
                        nodeIds.contains(nodeId),
                        nodeIds.size()))
            .toList());
  }

  private final class Peer implements ConnectionHandler {
    private final ReconnectingLink link;
    private @Nullable Sample sample;
    private int unansweredCount;

    Peer(Endpoint.Service endpoint) {
      link = new ReconnectingLink(loop, endpoint, this);
    }

    void requestTime() {
      Connection connection = link.getConnection();
      if (connection == null) {
        return;
      }
      if (unansweredCount++ == MAX_UNANSWERED_COUNT) {
        link.reconnect();
        return;
      }
      ByteWriter request = connection.beginFrame();
      request.writeByte(VERSION);
      request.writeLong(loop.getTimeNs());
      connection.endFrame();
    }

    @Override
    public void onOpen(Connection connection) {
      unansweredCount = 0;
      requestTime();
    }

    @Override
    public void onFrame(Connection connection, ByteReader response) {
      unansweredCount = 0;
      long nowNs = loop.getTimeNs();
      if (nowNs - response.readLong() <= MAX_ROUND_TRIP_NS) {
        long wallTimeUs = response.readLong();
        sample = new Sample(wallTimeUs, nowNs, response.readLong());
        updateClock();
      }
    }
  }
}
