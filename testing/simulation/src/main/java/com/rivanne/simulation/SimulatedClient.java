package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Net;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Subscription;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A client process that records its report stream, and can resume it from a stored cursor. */
final class SimulatedClient implements SessionListener {
  private final SimulatedCluster cluster;
  private final History history;
  private final Subscription subscription;
  private final ClientOptions options;
  private final SessionGroup sessions;
  private final Map<Long, ResultCallback> callbackByCorrelationId = new HashMap<>();
  private final long[] openEpochByShard;
  // As above, but since the last change of history.
  private final long[] currentHistoryEpochByShard;
  private ClientSession session;
  private ReportCursor storedCursor = ReportCursor.OLDEST;
  private boolean subscribed;
  private int restartCount;
  private long settledEpoch;
  private long seenFillEpoch;

  private boolean expectsHistoryChange;

  // After a change of history the client reads everything again. These say what it had before.
  private final long[] replayedSequenceByShard;
  private Set<Report> reportsBeforeReplay = Set.of();
  private int receivedNetCount;

  /** Receives the arguments of {@link SessionListener#onResult}. */
  @FunctionalInterface
  interface ResultCallback {
    void onResult(Reason reason, long orderId, int tradingDay);
  }

  SimulatedClient(
      SimulatedCluster cluster, History history, Subscription subscription, ClientOptions options) {
    this.cluster = cluster;
    this.history = history;
    this.subscription = subscription;
    this.options = options;
    history.addSubscription(subscription);
    openEpochByShard = new long[cluster.getConfig().getShardCount()];
    currentHistoryEpochByShard = new long[openEpochByShard.length];
    replayedSequenceByShard = new long[openEpochByShard.length];
    sessions = new SessionGroup(cluster.startClientHost().getEventLoop(0));
    session = openSession();
  }

  /** Returns whether the current session has logged on at least once. */
  boolean isUsable() {
    return subscribed;
  }

  ClientSession getSession() {
    return session;
  }

  boolean cancelsOnDisconnect() {
    return options.cancelOnDisconnect() != null;
  }

  int getRestartCount() {
    return restartCount;
  }

  long getSeenFillEpoch() {
    return seenFillEpoch;
  }

  /** Returns whether everything selected through {@code epoch} has arrived. */
  boolean hasReceivedEpoch(long epoch) {
    int topicMask = subscription.topicMask();
    boolean hasNets = !ReportTopic.NETS.isSelectedBy(topicMask) || settledEpoch >= epoch;
    boolean hasReports =
        topicMask == ReportTopic.NETS.getMask()
            || Arrays.stream(openEpochByShard).allMatch(openEpoch -> openEpoch > epoch);
    return hasNets && hasReports;
  }

  /** Calls back once. */
  void submitRequest(OrderRequest request, long correlationId, ResultCallback callback) {
    callbackByCorrelationId.put(correlationId, callback);
    Reason refusal = session.submitRequest(request, correlationId);
    if (refusal != null) {
      onResult(correlationId, refusal, OrderIds.NONE, 0);
    }
  }

  /** Replaces the session, as a restart of the application would. */
  void restartSession() {
    reopenSession(ReportCursor.parse(session.getCursor().toString()));
  }

  /** Makes the client reconcile when it is next told that the history has changed. */
  void expectHistoryChange() {
    expectsHistoryChange = true;
  }

  boolean isExpectingHistoryChange() {
    return expectsHistoryChange;
  }

  private void reopenSession(ReportCursor cursor) {
    storedCursor = cursor;
    subscribed = false;
    restartCount++;
    session.close();
    session = openSession();
  }

  @Override
  public void onLogon(LogonAccepted logon) {
    onListingChange(logon);
  }

  @Override
  public void onListingChange(LogonAccepted logon) {
    if (!subscribed && logon.permittedFirms().containsAll(subscription.firms())) {
      subscribed = true;

      session.subscribe(subscription.firms(), subscription.topicMask(), storedCursor);
    }
  }

  @Override
  public void onFailure(SessionError error) {
    checkRule(
        expectsHistoryChange && error.code() == SessionError.Code.HISTORY_CHANGED,
        "a valid session is not refused",
        error);
    expectsHistoryChange = false;
    Arrays.setAll(
        replayedSequenceByShard,
        shard -> Math.max(replayedSequenceByShard[shard], session.getReportSequence(shard)));
    reportsBeforeReplay = new HashSet<>(subscription.reports());
    reportsBeforeReplay.addAll(subscription.busts());
    receivedNetCount = 0;
    Arrays.fill(currentHistoryEpochByShard, 0);
    reopenSession(ReportCursor.OLDEST);
  }

  @Override
  public void onResult(long correlationId, Reason reason, long orderId, int tradingDay) {
    Objects.requireNonNull(
            callbackByCorrelationId.remove(correlationId), "second result of one submission")
        .onResult(reason, orderId, tradingDay);
  }

  @Override
  public void onReport(ExecutionReport received) {
    receiveReport(received, subscription.reports());
  }

  @Override
  public void onBust(ExecutionReport received) {
    receiveReport(received, subscription.busts());
  }

  private void receiveReport(ExecutionReport received, List<Report> target) {
    Report report = Report.copyOf(received);
    int shard = OrderIds.getShard(report.orderId());
    if (report.sequence() <= replayedSequenceByShard[shard]) {
      checkRule(
          reportsBeforeReplay.contains(report), "a recovery reuses no report sequence", report);
      onProgress(shard, report.epoch());
      return;
    }
    checkRule(
        report.epoch() >= openEpochByShard[shard] || isMissedExpiry(report, shard),
        "a sealed epoch gains no report",
        report);
    onProgress(shard, report.epoch());
    target.add(report);
    history.recordSeenSequence(shard, report.sequence());
    if (received.isFill()) {
      seenFillEpoch = Math.max(seenFillEpoch, report.epoch());
    }
  }

  /**
   * A recovered shard that had missed a day close expires its orders in the day's last epoch, which
   * only the abandoned history has sealed.
   */
  private boolean isMissedExpiry(Report report, int shard) {
    return report.cancelCause() == CancelCause.DAY_CLOSED
        && report.epoch() >= currentHistoryEpochByShard[shard]
        && reportsBeforeReplay.stream()
            .filter(earlier -> earlier.cancelCause() == CancelCause.DAY_CLOSED)
            .filter(earlier -> earlier.orderId() == report.orderId())
            .allMatch(earlier -> earlier.epoch() == report.epoch());
  }

  @Override
  public void onProgress(int shard, long openEpoch) {
    openEpochByShard[shard] = Math.max(openEpochByShard[shard], openEpoch);
    currentHistoryEpochByShard[shard] = Math.max(currentHistoryEpochByShard[shard], openEpoch);
  }

  @Override
  public void onNet(NetChange received) {
    Net net = Net.copyOf(received);
    if (receivedNetCount++ < subscription.nets().size()) {
      checkRule(
          net.equals(subscription.nets().get(receivedNetCount - 1)),
          "a recovery changes no net",
          net);
      return;
    }
    checkRule(net.epoch() > settledEpoch, "P3: a settled epoch gains no net", net);
    subscription.nets().add(net);
  }

  @Override
  public void onEpochSettled(long epoch) {
    settledEpoch = Math.max(settledEpoch, epoch);
  }

  @Override
  public String toString() {
    return "client with topicMask=%d loggedOn=%b pending=%d openEpochs=%s settledEpoch=%d"
        .formatted(
            subscription.topicMask(),
            session.isLoggedOn(),
            session.getPendingCount(),
            Arrays.toString(openEpochByShard),
            settledEpoch);
  }

  private ClientSession openSession() {
    return sessions.openSession(cluster.getClientPorts(), SimulatedCluster.TOKEN, options, this);
  }
}
