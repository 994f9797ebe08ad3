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
import com.rivanne.node.clock.SampleRelay.Anchor;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.ReconnectingLink;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects samples of the wall clocks of all other matching and ledger nodes for a {@link
 * ClusterClock}. Owned by the first event loop.
 *
 * <p>With up to 16 peers, each node samples them all. With more, only the ledger nodes do, and each
 * {@linkplain SampleRelay relays} its samples to the matching nodes. Those sample only the other
 * replicas of their shards, and until the first relay the ledger nodes and the next 16 matching
 * nodes. So connections and messages grow in proportion to the nodes, and every clock still counts
 * once in each node's median.
 */
public final class ClockExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockExchange.class);
  private static final int VERSION = 1;
  private static final int MAX_PEER_COUNT_WITHOUT_RELAY = 16;
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  // Bounds the error of a sample.
  private static final long MAX_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_UNANSWERED_COUNT = 10;
  private static final long MIN_LOGGED_ERROR_US = TimeUnit.SECONDS.toMicros(5);

  private final EventLoop loop;
  private final ClusterView cluster;
  private final NodeConfig node;
  private final ClusterClock clock;
  private final JumpFilter jumpFilter;
  private final Map<Endpoint.Service, Peer> peers = new LinkedHashMap<>();
  private final SampleTable samples = new SampleTable();
  // This node's own sample, and the responses since it.
  private final SortedMap<Integer, Sample> roundSamplesByNodeId = new TreeMap<>();
  // The configuration that peers and peerNodeIds reflect.
  private @Nullable ClusterConfig linkedConfig;
  private int[] peerNodeIds;
  private boolean relayReceived;
  private boolean wallClockWrong;

  private ClockExchange(EventLoop loop, ClusterView cluster, int nodeId) {
    this.loop = loop;
    this.cluster = cluster;
    node = cluster.getConfig().getNode(nodeId);
    peerNodeIds = listSortedIds(listPeerNodes(cluster.getConfig()));
    clock = new ClusterClock(loop, peerNodeIds.length);
    jumpFilter = new JumpFilter(loop);
  }

  /**
   * Returns a clock that gets samples, and answers peers, until {@code host} stops. Thread-safe.
   */
  public static ClusterClock startSampling(Host host, ClusterView cluster, int nodeId) {
    EventLoop loop = host.getEventLoops().getFirst();
    var exchange = new ClockExchange(loop, cluster, nodeId);
    host.listen(0, ServiceId.CLOCK, _ -> exchange::answerRequest);
    loop.execute(
        () -> {
          exchange.samplePeers();
          loop.scheduleRepeating(SAMPLE_INTERVAL_NS, exchange::samplePeers);
        });
    return exchange.clock;
  }

  private void answerRequest(Connection connection, ByteReader request) {
    FormatVersions.checkVersion(request, VERSION, "clock request");
    long requestTimeNs = request.readLong();
    Sample sample = sampleOwnClock();
    ByteWriter response = connection.beginFrame();
    response.writeLong(requestTimeNs);
    response.writeLong(sample.wallTimeUs());
    response.writeLong(sample.pendingJumpUs());
    response.writeLong(sample.receiptTimeNs());
    connection.endFrame();
    if (request.hasRemaining()) {
      SampleRelay.readSamples(request, sample.receiptTimeNs(), samples);
      updateClock();
      if (!relayReceived) {
        relayReceived = true;
        updateLinks(cluster.getConfig());
      }
    }
  }

  private Sample sampleOwnClock() {
    jumpFilter.sampleClock();
    long wallTimeUs = loop.getWallTimeUs();
    long pendingJumpUs = wallTimeUs - jumpFilter.filterTime(wallTimeUs);
    return new Sample(wallTimeUs, loop.getTimeNs(), pendingJumpUs, 1);
  }

  private List<NodeConfig> listPeerNodes(ClusterConfig config) {
    return config.nodes().stream()
        .filter(peer -> peer.id() != node.id() && peer.role() != Role.GATEWAY)
        .toList();
  }

  private static int[] listSortedIds(List<NodeConfig> nodes) {
    return nodes.stream().mapToInt(NodeConfig::id).sorted().toArray();
  }

  private boolean usesRelay() {
    return peerNodeIds.length > MAX_PEER_COUNT_WITHOUT_RELAY;
  }

  private boolean isRelaySender() {
    return usesRelay() && node.role() == Role.LEDGER;
  }

  private void updateLinks(ClusterConfig config) {
    linkedConfig = config;
    List<NodeConfig> sampledNodes = listPeerNodes(config);
    peerNodeIds = listSortedIds(sampledNodes);
    if (usesRelay() && node.role() == Role.MATCHING) {
      Stream<NodeConfig> initialNodes = relayReceived ? Stream.empty() : listInitialNodes(config);
      sampledNodes =
          Stream.concat(config.getPeers(node.id()).stream(), initialNodes).distinct().toList();
    }
    Links.updateLinks(
        peers,
        sampledNodes,
        peer -> List.of(new Endpoint.Service(peer.id(), 0, ServiceId.CLOCK)),
        endpoint -> new Peer(endpoint, config.getNode(endpoint.nodeId()).role()),
        peer -> peer.link.close());
  }

  /** Without the next matching nodes, a start in a ledger's outage would trust three clocks. */
  private Stream<NodeConfig> listInitialNodes(ClusterConfig config) {
    return Stream.concat(
        config.getNodes(Role.LEDGER).stream(),
        config.getNodes(Role.MATCHING).stream()
            .filter(peer -> peer.id() != node.id())
            .sorted(Comparator.comparingLong(peer -> Integer.toUnsignedLong(peer.id() - node.id())))
            .limit(MAX_PEER_COUNT_WITHOUT_RELAY));
  }

  private void samplePeers() {
    ClusterConfig config = cluster.getConfig();
    if (!config.equals(linkedConfig)) {
      updateLinks(config);
    }
    SampleRelay relay = isRelaySender() ? new SampleRelay(roundSamplesByNodeId) : null;
    roundSamplesByNodeId.clear();
    roundSamplesByNodeId.put(node.id(), sampleOwnClock());
    peers.values().forEach(peer -> peer.startRound(relay));
    updateClock();
    if (node.role() == Role.LEDGER) {
      updateGroupSamples(config);
    }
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
    clock.setSamples(samples.listSamples(peerNodeIds), peerNodeIds.length);
  }

  private void updateGroupSamples(ClusterConfig config) {
    clock.setGroupSamples(
        config.listGroupIds().stream()
            .map(config::getReplicaNodeIds)
            .distinct()
            .map(
                nodeIds ->
                    new GroupSamples(
                        nodeIds.stream().flatMap(id -> samples.findSample(id).stream()).toList(),
                        nodeIds.contains(node.id()),
                        nodeIds.size()))
            .toList());
  }

  private final class Peer implements ConnectionHandler {
    private final int nodeId;
    private final Role role;
    private final ReconnectingLink link;
    // Both are of the current connection, because another process has another monotonic clock.
    private @Nullable Anchor latestAnchor;
    private @Nullable Anchor anchorBeforeRound;
    private int unansweredCount;

    Peer(Endpoint.Service endpoint, Role role) {
      nodeId = endpoint.nodeId();
      this.role = role;
      link = new ReconnectingLink(loop, endpoint, this);
    }

    void startRound(@Nullable SampleRelay relay) {
      requestTime(role == Role.MATCHING ? relay : null);
      anchorBeforeRound = latestAnchor;
    }

    private void requestTime(@Nullable SampleRelay relay) {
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
      if (relay != null && anchorBeforeRound != null) {
        relay.writeTo(request, anchorBeforeRound);
      }
      connection.endFrame();
    }

    @Override
    public void onOpen(Connection connection) {
      unansweredCount = 0;
      latestAnchor = null;
      anchorBeforeRound = null;
      requestTime(null);
    }

    @Override
    public void onFrame(Connection connection, ByteReader response) {
      unansweredCount = 0;
      long nowNs = loop.getTimeNs();
      if (nowNs - response.readLong() <= MAX_ROUND_TRIP_NS) {
        var sample = new Sample(response.readLong(), nowNs, response.readLong(), 1);
        latestAnchor = new Anchor(response.readLong(), nowNs);
        samples.addSample(nodeId, sample);
        roundSamplesByNodeId.put(nodeId, sample);
        // An update sorts all samples, so a node that samples many makes one in each round.
        if (!isRelaySender()) {
          updateClock();
        }
      }
    }
  }
}
