package com.rivanne.load;

import com.rivanne.client.SessionGroup;
import com.rivanne.load.traffic.ReportPositions;
import com.rivanne.load.traffic.RequestGenerator;
import com.rivanne.load.traffic.RequestTracker;
import com.rivanne.load.traffic.TrafficPlan;
import com.rivanne.load.verification.EpochVerifier;
import com.rivanne.load.verification.UncrossCheck;
import com.rivanne.load.verification.Violations;
import com.rivanne.protocol.FirmSet;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** One event loop's part of a run: its own firms, connections, schedule and checks. */
final class LoadWorker implements ReportPositions {
  // Keeps an overdue schedule from starving the reading of answers. It must stay large, because
  // only many requests per connection amortize the system calls of a loop iteration.
  private static final int MAX_REQUESTS_PER_TICK = 8192;
  // Thousands of simultaneous TLS handshakes would all exceed the logon timeout.
  private static final int MAX_CONCURRENT_LOGONS = 32;

  private final WorkerContext context;
  private final TrafficPlan plan;
  private final List<FirmSet> firmsByConnection;
  private final RequestGenerator generator;
  private final List<LoadConnection> connections = new ArrayList<>();
  private final LoadConnection[] connectionsByFirm;
  private final LongArrayList dueKeys =
      new LongArrayList(MAX_REQUESTS_PER_TICK, LongArrayList.DEFAULT_NULL_VALUE);
  private final long sendIntervalNs;

  // For each shard, the sequence last asked for and how many connections are known to have it.
  private final long[] awaitedSequenceByShard;
  private final int[] receiverCountByShard;

  private EventLoop.@Nullable Timer tickTimer;

  /** Callable on any thread, as is {@link #getLoop}. All other methods belong to {@code loop}. */
  LoadWorker(
      EventLoop loop,
      TrafficPlan plan,
      List<FirmSet> firmsByConnection,
      long sendIntervalNs,
      SplittableRandom random) {
    this.plan = plan;
    this.firmsByConnection = firmsByConnection;
    this.sendIntervalNs = sendIntervalNs;
    awaitedSequenceByShard = new long[plan.getReferenceData().getShardCount()];
    receiverCountByShard = new int[awaitedSequenceByShard.length];

    FirmSet firms =
        FirmSet.of(firmsByConnection.stream().flatMapToInt(FirmSet::streamFirms).toArray());
    Violations violations = new Violations();
    RequestTracker tracker = new RequestTracker(plan, firms, violations);
    AuctionTracker auction =
        plan.hasOpeningAuction()
            ? new AuctionTracker(
                loop, tracker, new UncrossCheck(plan.getReferenceData(), violations))
            : null;
    EpochVerifier verifier =
        new EpochVerifier(plan.getReferenceData(), auction == null ? _ -> {} : auction::recordFill);
    Measurements measurements =
        new Measurements(plan, auction == null ? _ -> {} : auction::recordSettledEpoch);
    AnswerBatch answers = new AnswerBatch(loop, tracker, measurements);
    context =
        new WorkerContext(loop, tracker, verifier, measurements, violations, answers, auction);
    connectionsByFirm = new LoadConnection[plan.getHighestFirm() + 1];
    generator = new RequestGenerator(plan, firms, tracker, random, dueKeys::addLong);
  }

  EventLoop getLoop() {
    return context.loop();
  }

  void openConnections(ClusterAccess cluster) {
    SessionGroup group = new SessionGroup(context.loop());
    for (int count = 0; count < MAX_CONCURRENT_LOGONS; count++) {
      openNextConnection(cluster, group);
    }
  }

  void setFirstEpoch(long epoch) {
    context.verifier().setFirstEpoch(epoch);
    context.tracker().setFirstEpoch(epoch);
  }

  void setLastEpoch(long epoch) {
    context.verifier().setLastEpoch(epoch);
  }

  /** Sends these phases, and postpones due requests while {@code maxPending} have no result. */
  void startPhases(int startIndex, int endIndex, long startNs, int maxPending) {
    context.measurements().startPhases(startIndex, endIndex, startNs);
    generator.startPhases(startIndex, endIndex, startNs, maxPending);
    if (tickTimer == null) {
      tickTimer = context.loop().scheduleRepeating(sendIntervalNs, this::runTick);
    }
  }

  void recordAuctionEnd(long timeNs) {
    Objects.requireNonNull(context.auction()).recordEnd(timeNs);
  }

  void stopPhases() {
    generator.stopPhases();
  }

  WorkerStatus takeStatus() {
    context.answers().checkAnswers();
    // Visiting every shard of every connection would delay requests, so only an idle worker does.
    boolean isSending = generator.isRunning();
    List<LoadConnection> visited = isSending ? List.of() : connections;
    return new WorkerStatus(
        visited.stream().allMatch(LoadConnection::isSubscribed),
        isSending,
        !isSending && context.tracker().haveReportsCaughtUp(this),
        visited.stream().mapToLong(LoadConnection::getHighestOpenEpoch).max().orElse(0),
        visited.stream().mapToLong(LoadConnection::getCompleteEpoch).min().orElse(0),
        context.tracker().getPendingCount(),
        context.measurements().getClockPhaseIndex(),
        context.measurements().takeInterval());
  }

  /** Closes the connections and returns the worker's state, which no longer changes. Idempotent. */
  WorkerContext closeConnections() {
    generator.stopPhases();
    connections.forEach(connection -> connection.getSession().close());
    context.answers().checkAnswers();
    return context;
  }

  @Override
  public boolean hasReceivedThrough(int shard, long reportSequence) {
    if (reportSequence > awaitedSequenceByShard[shard]) {
      receiverCountByShard[shard] = 0;
    }
    awaitedSequenceByShard[shard] = reportSequence;
    for (; receiverCountByShard[shard] < connections.size(); receiverCountByShard[shard]++) {
      LoadConnection connection = connections.get(receiverCountByShard[shard]);
      if (!connection.isSubscribed()
          || connection.getSession().getReportSequence(shard) < reportSequence) {
        return false;
      }
    }
    return true;
  }

  private void openNextConnection(ClusterAccess cluster, SessionGroup group) {
    if (connections.size() == firmsByConnection.size()) {
      return;
    }
    FirmSet firms = firmsByConnection.get(connections.size());
    LoadConnection connection =
        new LoadConnection(
            context,
            firms,
            plan.getReferenceData().getShardCount(),
            listener ->
                cluster.openSession(group, plan.getFirmOptions(), firms.getFirstFirm(0), listener),
            () -> openNextConnection(cluster, group));
    connections.add(connection);
    firms.streamFirms().forEach(firm -> connectionsByFirm[firm] = connection);
  }

  private void runTick() {
    context.answers().checkAnswers();
    long nowNs = context.loop().getTimeNs();
    generator.sendDueRequests(nowNs, MAX_REQUESTS_PER_TICK);
    distributeDueRequests();
    context.tracker().expireEndedOrders(this);
    context.measurements().advanceClock(nowNs);
    if (!generator.isRunning() && tickTimer != null) {
      tickTimer.cancel();
      tickTimer = null;
    }
  }

  private void distributeDueRequests() {
    AuctionTracker auction = context.auction();
    for (int index = 0; auction != null && index < dueKeys.size(); index++) {
      auction.recordRequest(dueKeys.getLong(index));
    }
    // In a loop of their own, the cache misses of these lookups overlap.
    for (int index = 0; index < dueKeys.size(); index++) {
      long key = dueKeys.getLong(index);
      connectionsByFirm[RequestTracker.getFirm(key)].addDueRequest(key);
    }
    dueKeys.clear();
  }
}
