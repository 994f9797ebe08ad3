package com.rivanne.gateway;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.cluster.status.Activity;
import com.rivanne.gateway.balancing.SessionBalancer;
import com.rivanne.gateway.balancing.SessionMover;
import com.rivanne.gateway.context.Authenticator;
import com.rivanne.gateway.context.EpochTracker;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.context.VenueListing;
import com.rivanne.gateway.dispatch.SessionProtocol;
import com.rivanne.gateway.dispatch.ShardRouter;
import com.rivanne.gateway.ledger.LedgerProbeResponder;
import com.rivanne.gateway.limits.FirmThrottle;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.gateway.peer.Connectivity;
import com.rivanne.gateway.peer.ConnectivityMonitor;
import com.rivanne.gateway.peer.PresenceForwarder;
import com.rivanne.gateway.peer.RateUsageExchange;
import com.rivanne.gateway.session.SessionRegistry;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The gateway role: authenticates clients, routes their requests and queries to shard leaders, and
 * streams reports and nets back. It holds no durable state. Each event loop has its own sessions
 * and links, and the loops share only epochs, credentials, logon times and the firms' order rates.
 */
public final class Gateway {
  // By loop index. Each element is written and read only on its loop.
  private final VenueListing[] listings;
  private final ShardRouter[] routers;
  private final SessionRegistry[] registries;

  private final Activity[] activities;
  // By loop index. Each loop writes its element at each tick.
  private final AtomicIntegerArray connectedShardCounts;
  private volatile Connectivity connectivity = Connectivity.NORMAL;
  private final EpochTracker epochs = new EpochTracker();
  private final Authenticator authenticator;
  private final Map<Integer, ShardListing> listingsByShard = new TreeMap<>();
  private Consumer<ShardListing> listingConsumer = _ -> {};
  private final CompletableFuture<Void> drainRequest = new CompletableFuture<>();
  private final AtomicInteger drainedLoopCount = new AtomicInteger();

  private Gateway(int loopCount, Authenticator authenticator) {
    this.authenticator = authenticator;
    activities = new Activity[loopCount];
    listings = new VenueListing[loopCount];
    routers = new ShardRouter[loopCount];
    registries = new SessionRegistry[loopCount];
    connectedShardCounts = new AtomicIntegerArray(loopCount);
  }

  /** Serves clients on every event loop of {@code host} until the host stops. Thread-safe. */
  public static Gateway start(
      Host host, ClusterView view, Authenticator authenticator, GatewayLimits limits) {
    ClusterConfig cluster = view.getConfig();
    FirmThrottle throttle =
        new FirmThrottle(cluster.getShardCount(), host.getEventLoops().getFirst().getTimeNs());
    RateUsageExchange.start(host, view, throttle);
    Gateway gateway = new Gateway(host.getEventLoops().size(), authenticator);
    ConnectivityMonitor.start(
        host, view, gateway::getConnectedShardCount, value -> gateway.connectivity = value);
    EventLoop firstLoop = host.getEventLoops().getFirst();
    firstLoop.execute(() -> LedgerProbeResponder.startResponders(firstLoop, cluster));
    SessionBalancer balancer = new SessionBalancer(firstLoop, limits);
    var forwarder = new PresenceForwarder(firstLoop, view);
    for (int index = 0; index < host.getEventLoops().size(); index++) {
      int loopIndex = index;
      EventLoop loop = host.getEventLoops().get(loopIndex);
      LoopContext context =
          new LoopContext(
              loop,
              cluster,
              new VenueListing(cluster, gateway::publishListing),
              throttle,
              limits,
              authenticator,
              gateway.epochs,
              new MessageEncoder(),
              new Activity(cluster.getShardCount()));
      gateway.listings[loopIndex] = context.listing();
      loop.execute(
          () -> {
            host.listenForClients(loopIndex, gateway.startLoop(loopIndex, view, context, balancer));
            gateway.routers[loopIndex].getPresence().setForwarder(forwarder::reportSessions);
          });
    }
    firstLoop.execute(
        () -> PresenceForwarder.startListening(host, gateway.routers[0]::forwardPresence));
    return gateway;
  }

  /** Returns the shards whose leader a loop cannot reach. Call in a task queued on that loop. */
  public List<Integer> getUnreachableShards(int loopIndex) {
    return routers[loopIndex].getUnreachableShards();
  }

  /** Returns the day that a loop announces. Thread-safe. */
  public int getTradingDay(int loopIndex) {
    return listings[loopIndex].getTradingDay();
  }

  /** Adds a loop's counters to {@code total}. Call in a task queued on that loop. */
  public void collectActivity(int loopIndex, Activity total) {
    total.addActivity(activities[loopIndex]);
  }

  /** Makes a loop's oldest session reconnect, for a warm-up. Call in a task queued on that loop. */
  public void closeOldestSession(int loopIndex) {
    registries[loopIndex].getSessions().stream()
        .findFirst()
        .ifPresent(
            session -> session.closeWithError(SessionError.Code.UNAVAILABLE, "log on again"));
  }

  /** Refuses logons from now on, and ends each session once it has its results. Thread-safe. */
  public void startDraining() {
    drainRequest.complete(null);
  }

  /** Thread-safe. */
  public boolean isDraining() {
    return drainRequest.isDone();
  }

  /** Thread-safe. */
  public boolean isDrained() {
    return drainedLoopCount.get() == routers.length;
  }

  /** Thread-safe. */
  public Connectivity getConnectivity() {
    return connectivity;
  }

  /** Returns the latest trading day that any loop has announced. Thread-safe. */
  public int getLatestTradingDay() {
    return Arrays.stream(listings).mapToInt(VenueListing::getTradingDay).max().orElseThrow();
  }

  public Authenticator getAuthenticator() {
    return authenticator;
  }

  /**
   * Keeps later requests from settling before a fill that a client read from history. Thread-safe.
   */
  public void recordFillEpoch(long epoch) {
    epochs.recordFillEpoch(epoch);
  }

  /** Passes the shards' listings to {@code consumer} before any client. Thread-safe. */
  public synchronized void setListingConsumer(Consumer<ShardListing> consumer) {
    listingConsumer = consumer;
    listingsByShard.values().forEach(consumer);
  }

  /** Takes the best loop's count, so that one overloaded loop does not look like a partition. */
  private int getConnectedShardCount() {
    return IntStream.range(0, routers.length).map(connectedShardCounts::get).max().orElseThrow();
  }

  private synchronized void publishListing(ShardListing announced) {
    if (!announced.equals(listingsByShard.put(announced.shard(), announced))) {
      listingConsumer.accept(announced);
    }
  }

  private Acceptor startLoop(
      int loopIndex, ClusterView view, LoopContext context, SessionBalancer balancer) {
    activities[loopIndex] = context.activity();
    SessionRegistry registry = new SessionRegistry(context);
    ShardRouter router = new ShardRouter(loopIndex, context, view, registry);
    routers[loopIndex] = router;
    registries[loopIndex] = registry;
    SessionProtocol protocol = new SessionProtocol(context, registry, router);
    protocol.announceGateways(view);
    balancer.addMover(new SessionMover(context.loop(), registry, protocol, router));
    Runnable tick =
        () -> {
          router.onTick();
          connectedShardCounts.set(loopIndex, router.countConnectedShards());
          registry.applyConnectivity(connectivity);
          protocol.announceGateways(view);
        };
    context.loop().scheduleRepeating(LoopContext.TICK_NS, tick);
    context.loop().scheduleRepeating(SessionRegistry.SWEEP_INTERVAL_NS, registry::sweepSessions);
    authenticator.addChangeListener(
        () -> context.loop().execute(registry::closeUnauthorizedSessions));
    var _ =
        drainRequest.thenRun(
            () ->
                context
                    .loop()
                    .execute(() -> registry.drainSessions(drainedLoopCount::incrementAndGet)));
    return protocol::acceptConnection;
  }
}
