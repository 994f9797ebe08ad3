package com.rivanne.benchmarks;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.status.Activity;
import com.rivanne.gateway.context.Authenticator;
import com.rivanne.gateway.context.EpochTracker;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.context.VenueListing;
import com.rivanne.gateway.dispatch.SessionProtocol;
import com.rivanne.gateway.dispatch.ShardRouter;
import com.rivanne.gateway.limits.FirmThrottle;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.gateway.session.SessionRegistry;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Prints how late the fills of 13,000 subscriptions are that resume on one busy shard through many
 * gateway loops. The shard, its history and scans, and the gateways are real; time and the network
 * are simulated, and only the scans take time. Arguments: a {@link Scenario}, the shard's requests
 * per second, how many times slower than this CPU a scan is, the round trip in milliseconds, {@code
 * shared} or {@code own} credentials, and a seed.
 */
public final class ResumeBenchmark {
  private static final int SESSION_COUNT = 13_000;
  private static final int FULL_RATE = 3_000_000;
  private static final int STEP_MS = 5;
  private static final int WARM_UP_MS = 2_000;
  private static final int FIRST_ARRIVAL_MS = 5_000;
  private static final int FLOW_MS = 35_000;
  // Those with 50 requests/s have a standby connection, and so move at once.
  private static final int STANDBY_SESSION_COUNT = 1_800;

  private final Simulator simulator = new Simulator(1);
  private final Map<Integer, ResumedSession> sessionsByFirm = new HashMap<>();
  private final NavigableMap<Long, Long> timeNsByLastSequence = new TreeMap<>();
  private final int[] fillCounts = new int[Venue.FIRM_COUNT + 1];
  private final EventLoop leaderLoop;
  private final FlowRecorder flow;
  private final ResumeLeader leader;
  private final int requestsPerStep;

  private enum Scenario {
    /** Sessions arrive within 4 s, each with a cursor that is 1 to 5 s old. */
    MIXED(32, SESSION_COUNT),
    /** All cursors precede the loss by up to 2 s. Sessions arrive 1 to 8 s after it. */
    LOSS(32, SESSION_COUNT),
    /** As {@link #LOSS}, but no session has a standby connection. */
    SLOW_LOSS(32, SESSION_COUNT),
    /** Sessions arrive within 10 s, each with a cursor that is 0.2 to 2.2 s old. */
    RETURN(16, SESSION_COUNT),
    /** 10 quiet firms arrive after 25 s, and read all that they have missed. */
    QUIET(1, 10);

    final int loopCount;
    final int sessionCount;

    Scenario(int loopCount, int sessionCount) {
      this.loopCount = loopCount;
      this.sessionCount = sessionCount;
    }

    int drawArrivalMs(Random random, int rank) {
      return switch (this) {
        case MIXED -> random.nextInt(4_000);
        case LOSS -> rank < STANDBY_SESSION_COUNT ? random.nextInt(200) : random.nextInt(7_000);
        case SLOW_LOSS -> random.nextInt(7_000);
        case RETURN -> random.nextInt(10_000);
        case QUIET -> 25_000;
      };
    }

    int drawCursorMs(Random random, int arrivalMs) {
      return switch (this) {
        case MIXED -> arrivalMs - random.nextInt(1_000, 5_000);
        case LOSS, SLOW_LOSS -> -random.nextInt(1_000, 3_000);
        case RETURN -> arrivalMs - random.nextInt(200, 2_200);
        case QUIET -> 0;
      };
    }
  }

  private ResumeBenchmark(FlowRecorder flow, int rate, double slowdown, Duration roundTrip) {
    this.flow = flow;
    requestsPerStep = rate * STEP_MS / 1000;
    simulator.getNetwork().setDelay(roundTrip.dividedBy(4), roundTrip.multipliedBy(3).dividedBy(4));
    simulator.getNetwork().setSocketBufferBytes(4 << 20);
    SimulatedHost host = simulator.startNode(0, 1);
    leaderLoop = host.getEventLoop(0);
    leader = new ResumeLeader(host, flow.getShards(), slowdown);
    flow.recordFilling();
    flow.setFillListener(this::addFill);
  }

  public static void main(String[] arguments) throws IOException {
    Scenario scenario = Scenario.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    int rate = Integer.parseInt(arguments[1]);
    System.setProperty(FlowRecorder.SEED_PROPERTY, arguments[5]);
    Venue venue = new Venue(1, (int) ((long) Venue.FULL_INSTRUMENT_COUNT * rate / FULL_RATE));
    try (FlowRecorder flow = new FlowRecorder(venue, Traffic.OPEN, rate / 1000)) {
      ResumeBenchmark benchmark =
          new ResumeBenchmark(
              flow,
              rate,
              Double.parseDouble(arguments[2]),
              Duration.ofMillis(Long.parseLong(arguments[3])));
      benchmark.runFlow(WARM_UP_MS);
      benchmark.scheduleSessions(
          scenario, arguments[4].equals("own"), new Random(Long.parseLong(arguments[5])));
      benchmark.runFlow(FLOW_MS);
      System.out.println(String.join(" ", arguments) + ": " + benchmark.awaitFills());
    }
  }

  private void addFill(ExecutionReport fill) {
    fillCounts[fill.getFirm()]++;
    ResumedSession session = sessionsByFirm.get(fill.getFirm());
    if (session != null) {
      session.expectFill(fill.getSequence());
      leader.addFill(fill);
    }
  }

  private long getAgeNs(long sequence) {
    return simulator.getTimeNs() - timeNsByLastSequence.ceilingEntry(sequence).getValue();
  }

  private void runFlow(int durationMs) {
    for (int timeMs = 0; timeMs < durationMs; timeMs += STEP_MS) {
      leaderLoop.execute(
          () -> {
            flow.recordBurst(requestsPerStep);
            timeNsByLastSequence.put(leader.getLastSequence(), simulator.getTimeNs());
            leader.flushFeeds();
          });
      simulator.runFor(Duration.ofMillis(STEP_MS));
    }
  }

  /** Moves every third firm by activity, and so the busiest. */
  private void scheduleSessions(Scenario scenario, boolean hasOwnCredentials, Random random) {
    List<Integer> rankedFirms =
        IntStream.rangeClosed(1, Venue.FIRM_COUNT)
            .boxed()
            .sorted(Comparator.comparingInt(firm -> -fillCounts[firm]))
            .toList();
    List<Credential> credentials = new ArrayList<>();
    credentials.add(Credential.forToken("all", "all", FirmSet.ofRange(1, Venue.FIRM_COUNT)));
    rankedFirms.forEach(
        firm -> credentials.add(Credential.forToken("f" + firm, "f" + firm, FirmSet.of(firm))));
    Authenticator authenticator = new Authenticator(credentials);
    List<EventLoop> loops = simulator.startNode(2, scenario.loopCount).getEventLoops();
    Map<EventLoop, SessionProtocol> protocols = new HashMap<>();
    for (EventLoop loop : loops) {
      loop.execute(() -> protocols.put(loop, startGatewayLoop(loops, loop, authenticator)));
    }
    for (int rank = SESSION_COUNT - scenario.sessionCount; rank < SESSION_COUNT; rank++) {
      int firm = rankedFirms.get(3 * rank);
      EventLoop loop = loops.get(random.nextInt(loops.size()));
      ResumedSession session =
          new ResumedSession(loop, firm, sequence -> loop.getTimeNs() - getAgeNs(sequence));
      sessionsByFirm.put(firm, session);
      String token = hasOwnCredentials ? "f" + firm : "all";
      int arrivalMs = scenario.drawArrivalMs(random, rank);
      simulator.schedule(
          Duration.ofMillis(FIRST_ARRIVAL_MS + scenario.drawCursorMs(random, arrivalMs)),
          () -> session.setCursor(leader.getLastSequence()));
      simulator.schedule(
          Duration.ofMillis(FIRST_ARRIVAL_MS + arrivalMs),
          () ->
              loop.execute(
                  () -> session.subscribe(Objects.requireNonNull(protocols.get(loop)), token)));
    }
  }

  private static SessionProtocol startGatewayLoop(
      List<EventLoop> loops, EventLoop loop, Authenticator authenticator) {
    ClusterConfig cluster =
        new ClusterConfig(
            new UUID(0, 1),
            List.of(
                new NodeConfig(0, "matching", Role.MATCHING, 1),
                new NodeConfig(1, "ledger", Role.LEDGER, 1),
                new NodeConfig(2, "gateway", Role.GATEWAY, loops.size())),
            Collections.singletonList(List.of(0)),
            List.of(new InstrumentConfig(0, "A", Venue.TICK_SIZE, 0)),
            Venue.FIRM_COUNT,
            500);
    LoopContext context =
        new LoopContext(
            loop,
            cluster,
            new VenueListing(cluster, _ -> {}),
            new FirmThrottle(1, 0),
            GatewayLimits.DEFAULT,
            authenticator,
            new EpochTracker(),
            new MessageEncoder(),
            new Activity(1));
    SessionRegistry registry = new SessionRegistry(context);
    ShardRouter router = new ShardRouter(loops.indexOf(loop), context, cluster, registry);
    loop.scheduleRepeating(LoopContext.TICK_NS, router::onTick);
    return new SessionProtocol(context, registry, router);
  }

  /** Fails unless every session gets exactly its fills. */
  private String awaitFills() {
    while (!sessionsByFirm.values().stream().allMatch(ResumedSession::hasAllFills)) {
      if (simulator.getTimeNs() > Duration.ofMinutes(5).toNanos()) {
        throw new IllegalStateException("fills are missing after 5 minutes");
      }
      simulator.runFor(Duration.ofSeconds(1));
    }
    long[] delaysNs =
        sessionsByFirm.values().stream()
            .mapToLong(ResumedSession::getMaxDelayNs)
            .sorted()
            .toArray();
    return String.format(
        "delay_p50_s=%.2f delay_p90_s=%.2f delay_max_s=%.2f %s",
        delaysNs[delaysNs.length / 2] / 1e9,
        delaysNs[delaysNs.length * 9 / 10] / 1e9,
        delaysNs[delaysNs.length - 1] / 1e9,
        leader.describeWork());
  }
}
