package com.rivanne.node.balancing;

import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.replication.host.NodeReplicas;
import com.rivanne.replication.host.ReplicaLoad;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.RateLimiter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a matching node's replicas between its event loops, and its leaders to other nodes, by
 * measured load. Owned by loop 0. No decision here affects correctness.
 *
 * <p>Nodes with the same shards and loop count copy the assignment of the one with the lowest ID. A
 * shard's replicas then have the same loop index, and no message is forwarded between threads.
 *
 * <p>Each matching node measures every shard's share of its log bytes up to 50 times a second. That
 * share has the same skew in light traffic as in a burst, so a cluster is balanced before the burst
 * arrives. Below 64 KiB/s, about 5,000 requests/s, it does nothing, and after 30 s of that leaders
 * return to their preferred replicas. In a burst, {@link LoopCalibration} corrects these estimates
 * by the loops' busy time.
 *
 * <table>
 *   <caption>The decisions</caption>
 *   <tr><th>Decision<th>Taken when<th>Effect on the shard
 *   <tr><td>Move shards to other event loops<td>The heaviest loop with several shards would get 7%
 *       lighter (4% in a burst); at most four times at once, then every 5 s, or every second for 15%<td>A leader pauses until its entries
 *       in flight have committed. A follower does not pause. There is no election.
 *   <tr><td>Give a shard a loop of its own<td>It alone outweighs the mean loop by 10%; at most
 *       once a second<td>None; the loop's other shards move.
 *   <tr><td>Let the other loops encode a loop's reports and serve its gateway sockets<td>A shard
 *       that it leads gets 600,000 requests/s or applies for 40% of the time, in 100 ms; until it has had a fifth less for 1
 *       s<td>None; gateways do not notice. A link between hosts has its own thread already.
 *   <tr><td>Transfer a leadership<td>The leader's loop is 12% heavier than a follower's (7% in a burst); one every
 *       0.4 s. A node that has just caught up may lead 2.5% more of the traffic each second.<td>A
 *       pause of about three syncs
 * </table>
 *
 * <p>Shares are averaged over 5 s. A shard's average starts again if its share is 8 points too high
 * for 600 ms, or 18 points in three samples, which take 60 ms in a burst. One shard decides its
 * requests on one loop. A node that takes over a failed node's shards moves nothing for a second,
 * while their backlogs drain. If no node has been {@linkplain Readiness ready} for 3 s, each
 * carries out the urgent plans for its own loops.
 *
 * <p>Loop {@code i} of a node talks to loop {@code i} of its peers. A node forwards between its
 * threads whatever arrives on a loop that does not own the shard. Gateways and the ledger connect
 * to every loop.
 */
public final class LoadBalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadBalancer.class);
  private static final long ROUND_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int SAMPLES_PER_ROUND = 10;
  // Long enough for a change to show in the reports of both nodes.
  private static final long TRANSFER_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(350);
  // A token bucket for new assignments. Overload distorts the shares, and moves cannot remove it.
  private static final double PLANS_PER_SECOND = 0.2;
  private static final long PLAN_BURST_NS = TimeUnit.SECONDS.toNanos(20);
  // An urgent plan cannot wait for that bucket, so it has another.
  private static final double URGENT_PLANS_PER_SECOND = 1;
  private static final long URGENT_PLAN_BURST_NS = TimeUnit.SECONDS.toNanos(3);
  // After this long without load, leaders return to their preferred replicas.
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  private final EventLoop loop;
  private final ClusterView cluster;
  private final NodeConfig node;
  private final NodeReplicas replicas;
  private final LoadMeter meter;
  private final LoopMeter loopMeter;
  private final LoadExchange exchange;
  private final LeaderSlowStart slowStart = new LeaderSlowStart();
  private final RateLimiter planLimiter;
  private final RateLimiter urgentPlanLimiter;
  private final Readiness readiness;
  private final int samplesPerRound;
  private Readiness.State state = Readiness.State.WAITING;
  private long sampleCount;
  private long roundStartLeaderCount;
  private long changeTimeNs;
  private OptionalLong loadedTimeNs = OptionalLong.empty();

  private LoadBalancer(
      Host host, ClusterView cluster, NodeConfig node, NodeReplicas replicas, LoadMeter meter) {
    this.loop = host.getEventLoops().getFirst();
    this.node = node;
    this.replicas = replicas;
    this.meter = meter;
    samplesPerRound = host.isOversubscribed() ? 1 : SAMPLES_PER_ROUND;
    this.cluster = cluster;
    loopMeter = new LoopMeter(host.getEventLoops());
    exchange = new LoadExchange(host, this::onReport);
    changeTimeNs = loop.getTimeNs();
    readiness = new Readiness(changeTimeNs);
    planLimiter = new RateLimiter(PLANS_PER_SECOND, PLAN_BURST_NS, changeTimeNs);
    urgentPlanLimiter =
        new RateLimiter(URGENT_PLANS_PER_SECOND, URGENT_PLAN_BURST_NS, changeTimeNs);
  }

  /** Balances whenever the node's logs grow by at least {@code minBytesPerSecond}. */
  public static void start(
      Host host,
      ClusterView cluster,
      NodeConfig node,
      NodeReplicas replicas,
      long minBytesPerSecond) {
    EventLoop loop = host.getEventLoops().getFirst();
    loop.execute(
        () -> {
          var balancer =
              new LoadBalancer(host, cluster, node, replicas, new LoadMeter(minBytesPerSecond));
          loop.scheduleRepeating(ROUND_NS / balancer.samplesPerRound, balancer::sampleLoad);
        });
  }

  private void sampleLoad() {
    List<ReplicaLoad> samples = replicas.getLoads();
    long nowNs = loop.getTimeNs();
    long leaderCount = samples.stream().filter(ReplicaLoad::leading).count();
    // Each peer transfers one leader in a round. More come from a failover, and have a backlog that
    // a move would delay again.
    long newLeaderCount = leaderCount - roundStartLeaderCount;
    boolean tookOver =
        newLeaderCount > 0 && newLeaderCount > cluster.getConfig().getPeers(node.id()).size();
    boolean replicasReady = !tookOver && samples.stream().allMatch(ReplicaLoad::ready);
    state = readiness.updateState(replicasReady, !exchange.getPeerLoads().isEmpty(), nowNs);
    if (state == Readiness.State.WAITING) {
      meter.reset(samples, nowNs);
    } else {
      meter.addSample(samples, nowNs);
    }
    boolean roundDue = ++sampleCount % samplesPerRound == 0;
    if (roundDue) {
      roundStartLeaderCount = leaderCount;
      loopMeter.addSample(getLoad(samples));
      slowStart.raiseLimits(exchange.getPeerLoads());
    }
    // After a surge, the plan must not wait for a round.
    if (roundDue || meter.isAverageNew()) {
      balanceLoad(samples);
    }
  }

  private void balanceLoad(List<ReplicaLoad> samples) {
    NodeLoad local = measureLoad(samples);
    Map<Integer, NodeLoad> peers = exchange.getPeerLoads();
    if (local.shards().isEmpty()) {
      // A restarted node takes over its peers' assignment before it plans for them again.
      peers.values().stream()
          .filter(peer -> peer.loopCount() == node.eventLoopCount())
          .findFirst()
          .ifPresent(peer -> moveReplicas(samples, peer.shards()));
      return;
    }
    List<ShardLoad> assignment = findPeerAssignment(local).orElseGet(() -> planAssignment(local));
    moveReplicas(samples, assignment);
    if (state != Readiness.State.READY) {
      return;
    }
    exchange.sendReport(
        applyAssignment(local, assignment), cluster.getConfig().getPeers(node.id()));
    if (loop.getTimeNs() - changeTimeNs > TRANSFER_DELAY_NS) {
      LeaderPlanner.findTransfer(local, peers, slowStart::allowsTransfer)
          .ifPresent(this::requestTransfer);
    }
  }

  /** Copies a new plan at once, because until then both nodes forward messages between threads. */
  private void onReport(int peerId) {
    if (peerId < node.id()) {
      List<ReplicaLoad> samples = replicas.getLoads();
      findPeerAssignment(getLoad(samples))
          .ifPresent(assignment -> moveReplicas(samples, assignment));
    }
  }

  private Optional<List<ShardLoad>> findPeerAssignment(NodeLoad local) {
    return exchange.getPeerLoads().entrySet().stream()
        .filter(peer -> peer.getKey() < node.id() && peer.getValue().hasSameShardsAndLoops(local))
        .findFirst()
        .map(peer -> peer.getValue().shards());
  }

  private List<ShardLoad> planAssignment(NodeLoad local) {
    List<NodeLoad> peers =
        exchange.getPeerLoads().values().stream().filter(local::hasSameShardsAndLoops).toList();
    LoopPlanner.Plan plan = LoopPlanner.assignLoops(local, peers);
    RateLimiter limiter = plan.isUrgent() ? urgentPlanLimiter : planLimiter;
    // The peers do not copy the plan of a backlogged node, which costs forwarding between threads.
    boolean isAllowed = plan.isUrgent() || state == Readiness.State.READY;
    if (!isAllowed || plan.shards().equals(local.shards()) || !limiter.hasUnit(loop.getTimeNs())) {
      return local.shards();
    }
    limiter.acquireUnits(1, loop.getTimeNs());
    return plan.shards();
  }

  /** Returns a load without shards while the node waits, or is too idle to measure. */
  private NodeLoad measureLoad(List<ReplicaLoad> samples) {
    long nowNs = loop.getTimeNs();
    NodeLoad load = getLoad(samples);
    if (!load.shards().isEmpty()) {
      loadedTimeNs = OptionalLong.of(nowNs);
    }
    replicas.setLeadersBalanced(
        loadedTimeNs.isPresent() && nowNs - loadedTimeNs.getAsLong() < IDLE_TIMEOUT_NS);
    return load;
  }

  private NodeLoad getLoad(List<ReplicaLoad> samples) {
    return new NodeLoad(loopMeter.getLoads(), meter.getLoads(samples));
  }

  private void moveReplicas(List<ReplicaLoad> samples, List<ShardLoad> assignment) {
    Map<Integer, Integer> loopByShard =
        samples.stream().collect(Collectors.toMap(ReplicaLoad::groupId, ReplicaLoad::loopIndex));
    Map<Integer, Integer> moves = new TreeMap<>();
    for (ShardLoad shard : assignment) {
      if (loopByShard.getOrDefault(shard.shard(), shard.loopIndex()) != shard.loopIndex()) {
        moves.put(shard.shard(), shard.loopIndex());
      }
    }
    if (!moves.isEmpty()) {
      LOGGER.debug("Moving shards to event loops: {}", moves);
      changeTimeNs = loop.getTimeNs();
      moves.forEach(replicas::moveReplica);
    }
  }

  private void requestTransfer(LeaderPlanner.Transfer transfer) {
    LOGGER.debug("Transferring shard {} to node {}", transfer.shard(), transfer.targetNodeId());
    changeTimeNs = loop.getTimeNs();
    replicas.requestLeader(transfer.shard(), transfer.targetNodeId());
  }

  /** {@code assignment} lists the same shards as {@code local}. */
  private static NodeLoad applyAssignment(NodeLoad local, List<ShardLoad> assignment) {
    return local.withShards(
        IntStream.range(0, assignment.size())
            .mapToObj(
                index -> local.shards().get(index).withLoopIndex(assignment.get(index).loopIndex()))
            .toList());
  }
}
