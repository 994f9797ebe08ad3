package com.rivanne.testkit;

import com.rivanne.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The routes between simulated hosts. Like TCP, a connection never loses or reorders a frame in its
 * middle: across a partition it stalls silently, and it continues once the route heals.
 */
public final class SimulatedNetwork {
  static final int NO_SERVICE = -1;
  private static final int FIRST_CLIENT_PORT = 10_000;
  private static final int LOSS_PERCENT = 5;
  private static final long RETRANSMISSION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Simulator simulator;
  private final RandomGenerator random;
  private final Map<Integer, SimulatedHost> hostsById = new HashMap<>();
  private final Set<Route> blockedRoutes = new HashSet<>();
  private final Map<Route, Route> redirectedRoutes = new HashMap<>();
  private final Set<Channel> blockedChannels = new HashSet<>();
  private final Set<Integer> isolatedHostIds = new HashSet<>();
  private final Map<Integer, Long> addedDelayNsByHostId = new HashMap<>();
  private final Set<Integer> lossyHostIds = new HashSet<>();
  private final List<Runnable> stalledDeliveries = new ArrayList<>();
  private long minDelayNs = TimeUnit.MICROSECONDS.toNanos(20);
  private long maxDelayNs = TimeUnit.MICROSECONDS.toNanos(300);
  private int socketBufferBytes = 256 << 10;

  SimulatedNetwork(Simulator simulator, RandomGenerator random) {
    this.simulator = simulator;
    this.random = random;
  }

  /** Sets the range of the one-way delay; 20 to 300 microseconds by default. */
  public void setDelay(Duration minDelay, Duration maxDelay) {
    minDelayNs = minDelay.toNanos();
    maxDelayNs = maxDelay.toNanos();
  }

  /** Sets the unread bytes beyond which a sender sees queued bytes; 256 KiB by default. */
  public void setSocketBufferBytes(int byteCount) {
    socketBufferBytes = byteCount;
  }

  /** While {@code isLossy}, 5% of the frames to and from the host await a retransmission. */
  public void setLossy(int hostId, boolean isLossy) {
    if (isLossy) {
      lossyHostIds.add(hostId);
    } else {
      lossyHostIds.remove(hostId);
    }
  }

  /** Adds {@code delay} to each frame that the host sends, as a queue on that host would. */
  public void setAddedDelay(int hostId, Duration delay) {
    addedDelayNsByHostId.put(hostId, delay.toNanos());
  }

  /** Stalls traffic in one direction. */
  public void blockTraffic(int sourceHostId, int targetHostId) {
    blockedRoutes.add(new Route(sourceHostId, targetHostId));
  }

  /** Stalls the frames of one service in one direction. Its connections still open. */
  public void blockService(int sourceHostId, int targetHostId, int serviceId) {
    blockedChannels.add(new Channel(new Route(sourceHostId, targetHostId), serviceId));
  }

  /** Stalls new connections to a host's services. The open ones keep working. */
  public void blockNewConnections(int sourceHostId, int targetHostId) {
    blockService(sourceHostId, targetHostId, NO_SERVICE);
  }

  /** Stalls traffic between two hosts in both directions. */
  public void partitionHosts(int firstHostId, int secondHostId) {
    Route route = new Route(firstHostId, secondHostId);
    blockedRoutes.add(route);
    blockedRoutes.add(route.reverse());
  }

  /** Stalls all traffic to and from {@code hostId}. */
  public void isolateHost(int hostId) {
    isolatedHostIds.add(hostId);
  }

  /** Sends new connections from {@code sourceHostId} to {@code nodeId} to another host. */
  public void redirectConnections(int sourceHostId, int nodeId, int targetHostId) {
    redirectedRoutes.put(new Route(sourceHostId, nodeId), new Route(sourceHostId, targetHostId));
  }

  /** Ends every partition. */
  public void healPartitions() {
    blockedRoutes.clear();
    blockedChannels.clear();
    isolatedHostIds.clear();
    retryStalledDeliveries();
  }

  /** Closes both ends of every connection between two hosts, dropping the frames in transit. */
  public void resetConnections(int firstHostId, int secondHostId) {
    Route route = new Route(firstHostId, secondHostId);
    resetSourceEnds(route);
    resetSourceEnds(route.reverse());
  }

  static Endpoint.ClientPort getClientPort(int nodeId) {
    return new Endpoint.ClientPort("simulated", FIRST_CLIENT_PORT + nodeId);
  }

  Route findRoute(int sourceHostId, Endpoint endpoint) {
    Route route = new Route(sourceHostId, getHostId(endpoint));
    return redirectedRoutes.getOrDefault(route, route);
  }

  private static int getHostId(Endpoint endpoint) {
    return switch (endpoint) {
      case Endpoint.Service service -> service.nodeId();
      case Endpoint.ClientPort clientPort -> clientPort.port() - FIRST_CLIENT_PORT;
    };
  }

  SimulatedHost attachHost(SimulatedHost host) {
    SimulatedHost previous = hostsById.put(host.getHostId(), host);
    if (previous != null && previous.isAlive()) {
      throw new IllegalStateException("host " + host.getHostId() + " is already running");
    }
    retryStalledDeliveries();
    return host;
  }

  @Nullable SimulatedHost findHost(int hostId) {
    return hostsById.get(hostId);
  }

  int getSocketBufferBytes() {
    return socketBufferBytes;
  }

  long drawRetransmissionDelayNs(Route route) {
    boolean isLossy = lossyHostIds.contains(route.from()) || lossyHostIds.contains(route.to());
    return isLossy && random.nextInt(100) < LOSS_PERCENT ? RETRANSMISSION_TIMEOUT_NS : 0;
  }

  long getAddedDelayNs(Route route) {
    return addedDelayNsByHostId.getOrDefault(route.from(), 0L);
  }

  long drawDelayNs() {
    return random.nextLong(minDelayNs, maxDelayNs + 1);
  }

  /** Runs {@code delivery} after {@code delayNs}, or later if {@code route} is then stalled. */
  void sendPacket(Route route, long delayNs, Runnable delivery) {
    sendPacket(new Channel(route, NO_SERVICE), delayNs, delivery);
  }

  /** Also waits while the service of {@code channel} is blocked. */
  void sendPacket(Channel channel, long delayNs, Runnable delivery) {
    simulator.schedule(
        delayNs,
        () -> {
          if (isStalled(channel.route()) || blockedChannels.contains(channel)) {
            stalledDeliveries.add(() -> sendPacket(channel, drawDelayNs(), delivery));
          } else {
            delivery.run();
          }
        });
  }

  private boolean isStalled(Route route) {
    SimulatedHost target = hostsById.get(route.to());
    return blockedRoutes.contains(route)
        || isolatedHostIds.contains(route.from())
        || isolatedHostIds.contains(route.to())
        || (target != null && !target.isPowered());
  }

  private void retryStalledDeliveries() {
    stalledDeliveries.forEach(Runnable::run);
    stalledDeliveries.clear();
  }

  private void resetSourceEnds(Route route) {
    SimulatedHost host = hostsById.get(route.from());
    if (host != null) {
      host.getConnections().stream()
          .filter(connection -> connection.getRoute().equals(route))
          .forEach(connection -> connection.closeWithReason("connection reset"));
    }
  }

  /** The traffic of one service, or of {@link #NO_SERVICE}, on a route. */
  record Channel(Route route, int serviceId) {}

  /** One direction between two host IDs. */
  record Route(int from, int to) {
    Route reverse() {
      return new Route(/* from= */ to, /* to= */ from);
    }
  }
}
