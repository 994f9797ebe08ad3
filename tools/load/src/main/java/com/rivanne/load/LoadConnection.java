package com.rivanne.load;

import com.rivanne.client.ClientSession;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.SessionListener;
import com.rivanne.load.traffic.RequestTracker;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.ResultStatus;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.DeferredTask;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client session, which sends for a set of firms and receives their fills and nets. */
final class LoadConnection implements SessionListener {
  private static final int INITIAL_DUE_CAPACITY = 8;

  private final WorkerContext context;
  private final FirmSet firms;
  private final Runnable onFirstLogon;
  private final UnsettledFills unsettledFills;
  private final long[] openEpochByShard;
  private final ClientSession session;
  private long[] dueKeys = new long[INITIAL_DUE_CAPACITY];
  private int dueCount;
  private final DeferredTask submitTask;
  // Null while no request waits for its shard.
  private @Nullable ShardBacklogs backlogs;
  private boolean hasLoggedOn;
  private boolean hasReconnected;
  private boolean isSubscribed;
  private long settledEpoch;
  private long highestOpenEpoch;

  LoadConnection(
      WorkerContext context,
      FirmSet firms,
      int shardCount,
      Function<SessionListener, ClientSession> sessionFactory,
      Runnable onFirstLogon) {
    this.onFirstLogon = onFirstLogon;
    this.context = context;
    this.firms = firms;
    openEpochByShard = new long[shardCount];
    unsettledFills = new UnsettledFills(context.measurements());
    submitTask = new DeferredTask(context.loop(), this::submitDueRequests);
    session = sessionFactory.apply(this);
  }

  ClientSession getSession() {
    return session;
  }

  boolean isSubscribed() {
    return isSubscribed;
  }

  /** Returns the highest epoch that is known to have been opened. */
  long getHighestOpenEpoch() {
    return Math.max(settledEpoch + 1, highestOpenEpoch);
  }

  /** Returns the epoch through which all fills and nets have arrived. */
  long getCompleteEpoch() {
    return Math.min(settledEpoch, Arrays.stream(openEpochByShard).min().orElseThrow() - 1);
  }

  /** Queues the request with {@code key} for the session's next write. */
  void addDueRequest(long key) {
    if (dueCount == 0) {
      session.requestRunBeforeWrite(submitTask);
    } else if (dueCount == dueKeys.length) {
      dueKeys = Arrays.copyOf(dueKeys, 2 * dueCount);
    }
    dueKeys[dueCount++] = key;
  }

  @Override
  public void onLogon(LogonAccepted logon) {
    context.tracker().recordTradingDay(logon.tradingDay());
    resumeBacklogs();
    hasReconnected = hasLoggedOn;
    if (!hasLoggedOn) {
      hasLoggedOn = true;
      int topicMask = ReportTopic.FILLS.getMask() | ReportTopic.NETS.getMask();
      session.subscribe(firms, topicMask, ReportCursor.NOW);
      onFirstLogon.run();
    }
  }

  @Override
  public void onSubscribed() {
    isSubscribed = true;
  }

  @Override
  public void onFailure(SessionError error) {
    context.violations().addViolation("a gateway ended a session: " + error.message());
  }

  @Override
  public void onResult(long correlationId, Reason reason, long orderId) {
    // A closing session abandons its requests, which must stay counted as pending.
    if (!session.isClosed()) {
      context.answers().addResult(correlationId, reason, orderId, hasReconnected);
      resumeBacklogs();
    }
  }

  @Override
  public void onRetry(long correlationId, Reason reason) {
    boolean isUnknown = reason.getStatus() == ResultStatus.UNKNOWN;
    if (context.tracker().markFailedAttempt(correlationId, isUnknown)) {
      RequestTracker tracker = context.tracker();
      context
          .measurements()
          .recordFailedAttempt(
              tracker.getPhaseIndex(correlationId),
              tracker.getInstrumentId(correlationId),
              reason,
              context.loop().getStepTimeNs() - tracker.getScheduledNs(correlationId));
    }
  }

  @Override
  public void onReport(ExecutionReport fill) {
    recordOpenEpoch(fill.getEpoch());
    context.verifier().addFill(fill);
    context.answers().addFill(fill, unsettledFills);
  }

  @Override
  public void onBust(ExecutionReport bust) {
    context.verifier().addBust(bust);
  }

  @Override
  public void onProgress(int shard, long openEpoch) {
    openEpochByShard[shard] = Math.max(openEpochByShard[shard], openEpoch);
    recordOpenEpoch(openEpoch);
  }

  @Override
  public void onNet(NetChange net) {
    context.verifier().addNet(net);
  }

  @Override
  public void onEpochSettled(long epoch) {
    settledEpoch = epoch;
    context.tracker().recordTradingDay(session.getLogon().tradingDay());
    context.measurements().recordSettledEpoch(epoch);
    context.answers().checkAnswers();
    unsettledFills.settleFills(epoch, context.loop().getTimeNs());
    checkArchivedDay(context.tracker().takeAssumedArchivedDay());
  }

  /** The answer to any query by client order ID states the last archived day. */
  private void checkArchivedDay(int day) {
    if (day == 0) {
      return;
    }
    session.queryOrder(
        firms.streamFirms().findFirst().orElseThrow(),
        Query.ANY_INSTRUMENT,
        OrderIds.NONE,
        ClientOrderId.of("archived-day"),
        result -> {
          if (result.reason() != Reason.NONE) {
            context.tracker().assumeArchivedDay(day);
          } else if (result.archivedDay() < day) {
            context
                .violations()
                .addViolation("the venue forgot a request of day " + day + " before its archiving");
          }
        });
  }

  private void resumeBacklogs() {
    if (backlogs != null) {
      session.requestRunBeforeWrite(submitTask);
    }
  }

  private void submitDueRequests() {
    // Afterwards no shard with a backlog is writable, so a due request overtakes none.
    if (backlogs != null) {
      backlogs.drainWritableShards(session, this::submitRequest);
      if (backlogs.isEmpty()) {
        backlogs = null;
      }
    }
    context.tracker().prefetchRequests(dueKeys, dueCount);
    for (int index = 0; index < dueCount && !session.isClosed(); index++) {
      long key = dueKeys[index];
      int shard = context.tracker().getShard(key);
      if (session.isWritable(shard)) {
        submitRequest(key);
      } else {
        if (backlogs == null) {
          backlogs = new ShardBacklogs();
        }
        backlogs.addKey(shard, key);
      }
    }
    dueCount = 0;
  }

  private void submitRequest(long key) {
    OrderRequest request = context.tracker().readRequest(key);
    Reason refusal = session.submitRequest(request, key);
    if (refusal != null) {
      context.violations().addViolation("the client refused " + request + ": " + refusal);
    }
  }

  private void recordOpenEpoch(long epoch) {
    // The settled epoch never falls, so only a new open epoch can raise the lag.
    if (epoch > highestOpenEpoch) {
      highestOpenEpoch = epoch;
      if (isSubscribed) {
        context.measurements().recordOpenEpoch(epoch);
      }
    }
  }
}
