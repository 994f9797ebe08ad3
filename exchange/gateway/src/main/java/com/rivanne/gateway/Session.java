package com.rivanne.gateway;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.PackedNets;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.protocol.wire.PackedResults;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.NodeEvent;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client connection: its identity, its share of the limits and its output. Loop-owned. */
final class Session {
  private static final long DRAIN_POLL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MIN_THROTTLE_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int[] NO_COUNTS = {};
  // Longer than any request or query of this protocol version.
  private static final int FRAME_BYTES_PER_WORK_UNIT = 256;

  private final EventLoop loop;
  private final MessageEncoder encoder;
  private final Connection connection;
  private final int maxOutputBytes;
  private @Nullable Logon logon;
  private @Nullable Subscription subscription;
  private @Nullable CredentialUsage usage;
  private FirmSet permittedFirms = FirmSet.EMPTY;
  private long streamId;
  private long sessionId;
  private int gracePeriodMs;
  private int[] requestCounts = NO_COUNTS;

  // For each shard, the sequence of the last request if the gateway refused it, or else 0. Null
  // until the first refusal.
  private long @Nullable [] refusedSequences;

  private int waitingCount;

  // Valid while waitingCount is positive.
  private int waitingIndex;
  private int shardQueryCount;
  // Received frames and sent reports: since the last measurement, and in the interval before it.
  private long messageCount;
  private long load;
  private boolean pinned;
  private int silentSweepCount;
  private long highestReportEpoch;
  private boolean acceptsPacked;
  private boolean acceptsReportTimes;
  private boolean acceptsPackedResults;
  private Runnable drainListener = () -> {};
  private boolean congested;
  // Reading pauses while one of these three flags is set.
  private boolean moving;
  private boolean outputFull;
  private boolean throttled;
  private long throttleEndNs;
  private boolean pageTimerScheduled;
  private boolean closed;

  Session(LoopContext context, Connection connection) {
    loop = context.loop();
    encoder = context.encoder();
    maxOutputBytes = context.limits().maxSessionOutputBytes();
    this.connection = connection;
  }

  /** Grants the rights of {@code credential}. */
  void acceptLogon(
      Credential credential, CredentialUsage credentialUsage, Logon logon, int shardCount) {
    this.logon = logon.withoutToken();
    usage = credentialUsage;
    permittedFirms = credential.firms();
    streamId = credential.deriveStreamId(logon.streamId());
    gracePeriodMs = logon.gracePeriodMs();
    sessionId = cancelsOnDisconnect() ? credential.deriveStreamId(logon.sessionId()) : 0;
    requestCounts = new int[shardCount];
    silentSweepCount = 0;
  }

  void sendLogonAccepted(LogonAccepted accepted, String credentialName) {
    NodeEvent.LOGON.logEvent("credential", credentialName, "address", connection.describeAddress());
    encoder.writeLogonAccepted(connection.beginFrame(), accepted, getLogon().referenceDigest());
    connection.endFrame();
  }

  boolean isLoggedOn() {
    return logon != null;
  }

  Logon getLogon() {
    return Objects.requireNonNull(logon, "session has not logged on");
  }

  @Nullable Subscription getSubscription() {
    return subscription;
  }

  void setSubscription(Subscription value) {
    subscription = value;
  }

  /** Ends an interval, whose number of messages becomes the session's load. */
  void measureLoad() {
    load = messageCount;
    messageCount = 0;
  }

  long getLoad() {
    return load;
  }

  /** Records that this loop holds state of the session that a {@link SessionTransfer} lacks. */
  void pinToLoop() {
    pinned = true;
  }

  /** A cancel-on-disconnect session stays, because shards could see it leave before it arrives. */
  boolean isMovable() {
    return !pinned
        && !congested
        && !cancelsOnDisconnect()
        && (subscription == null || subscription.hasCaughtUp());
  }

  void setMoving(boolean value) {
    moving = value;
    updateReading();
  }

  /** See {@link Connection#tryMoveToLoop}. */
  boolean tryMoveToLoop(EventLoop target, Acceptor acceptor) {
    boolean moved = connection.tryMoveToLoop(target, acceptor);
    closed |= moved;
    return moved;
  }

  void addShardQueryCount(int change) {
    shardQueryCount += change;
    getUsage().addShardQueryCount(change);
  }

  boolean hasUnansweredMessages() {
    return waitingCount > 0 || shardQueryCount > 0;
  }

  CredentialUsage getUsage() {
    return Objects.requireNonNull(usage, "session has not logged on");
  }

  FirmSet getPermittedFirms() {
    return permittedFirms;
  }

  long getStreamId() {
    return streamId;
  }

  boolean cancelsOnDisconnect() {
    return gracePeriodMs != 0;
  }

  /** Returns the ID under which shards know the owner of this connection's orders. */
  long getSessionId() {
    return sessionId;
  }

  int getGracePeriodMs() {
    return gracePeriodMs;
  }

  /** Changes and returns the number of unanswered requests of all shards. */
  int addWaitingCount(int change) {
    waitingCount += change;
    return waitingCount;
  }

  int getWaitingIndex() {
    return waitingIndex;
  }

  void setWaitingIndex(int index) {
    waitingIndex = index;
  }

  int getRequestCount(int shard) {
    return requestCounts[shard];
  }

  void addRequestCount(int shard, int change) {
    requestCounts[shard] += change;
    getUsage().addRequestCount(shard, change);
  }

  void recordRefusal(int shard, long sequence) {
    if (refusedSequences == null) {
      refusedSequences = new long[requestCounts.length];
    }
    refusedSequences[shard] = sequence;
  }

  void clearRefusal(int shard) {
    if (refusedSequences != null) {
      refusedSequences[shard] = 0;
    }
  }

  /**
   * Returns whether {@code request} requires a predecessor that the gateway has just refused. The
   * shard would refuse it too, but only after replicating it.
   */
  boolean followsRefusal(int shard, RequestRecord request) {
    return refusedSequences != null
        && request.isPredecessorRequired()
        && refusedSequences[shard] != 0
        && refusedSequences[shard] == request.getSequence() - 1;
  }

  /**
   * Accounts for a received frame. Answers cannot be deferred as reports can, so reading stops
   * while the client leaves too many of them unread.
   */
  void recordFrame(int frameBytes) {
    if (isLoggedOn()) {
      messageCount++;
      silentSweepCount = 0;
      if (frameBytes >= FRAME_BYTES_PER_WORK_UNIT) {
        chargeWork(frameBytes / FRAME_BYTES_PER_WORK_UNIT);
      }
    }
    if (connection.getQueuedBytes() > 2L * maxOutputBytes) {
      outputFull = true;
      updateReading();
      enterCongestion();
    }
  }

  /** Counts work against the credential's rate, and pauses reading until the rate covers it. */
  void chargeWork(int unitCount) {
    long nowNs = loop.getTimeNs();
    long delayNs = getUsage().getWorkLimiter().acquireUnits(unitCount, nowNs);
    throttleEndNs = nowNs + delayNs;
    if (delayNs > 0 && !throttled) {
      pollThrottle();
    }
  }

  /** Counts a sweep, and returns their number since the last frame or, before logon, the start. */
  int countSilentSweep() {
    return ++silentSweepCount;
  }

  long getOutputBytes() {
    return connection.getQueuedBytes();
  }

  /**
   * Returns whether nets must wait. Their limit is higher than that of reports, which would
   * otherwise keep a saturated session from seeing settlement.
   */
  boolean checkNetsCongestion() {
    return checkCongestion() && connection.getQueuedBytes() > 3L * maxOutputBytes / 2;
  }

  /** Returns whether reports must wait. If so, the drain listener runs later. */
  boolean checkCongestion() {
    if (connection.getQueuedBytes() > maxOutputBytes) {
      enterCongestion();
    }
    return congested;
  }

  /** Counts reports or nets against the credential's rate, and returns whether that covers them. */
  boolean chargeReports(int reportCount) {
    return getUsage().getReportLimiter().acquireUnits(reportCount, loop.getTimeNs()) == 0;
  }

  /** Returns whether a page may be read for this session. If not, the drain listener runs later. */
  boolean canReceivePage() {
    long delayNs = getUsage().getReportLimiter().acquireUnits(0, loop.getTimeNs());
    if (delayNs > 0 && !pageTimerScheduled) {
      pageTimerScheduled = true;
      loop.schedule(
          delayNs + DRAIN_POLL_NS,
          () -> {
            pageTimerScheduled = false;
            drainListener.run();
          });
    }
    return !pageTimerScheduled && !checkCongestion();
  }

  /** Counts market events against the credential's rate, and returns whether that covers them. */
  boolean chargeMarketEvents(int eventCount) {
    return getUsage().getMarketEventLimiter().acquireUnits(eventCount, loop.getTimeNs()) == 0;
  }

  void sendCheckpoint(Checkpoint checkpoint) {
    encoder.writeCheckpoint(connection.beginFrame(), checkpoint);
    connection.endFrame();
  }

  void sendMarketData(MarketData data) {
    encoder.writeMarketData(connection.beginFrame(), data);
    connection.endFrame();
  }

  void setReportFormat(Subscribe request) {
    acceptsPacked = request.acceptsPacked();
    acceptsReportTimes = request.acceptsTimes();
  }

  /** Accounts for the requests of a frame that {@link #recordFrame} has counted as one message. */
  void recordPackedRequests(int requestCount) {
    messageCount += requestCount - 1;
  }

  void enablePackedResults() {
    acceptsPackedResults = true;
  }

  void setDrainListener(Runnable listener) {
    drainListener = listener;
  }

  void sendLogonUpdate(LogonAccepted accepted, int knownInstrumentCount) {
    encoder.writeLogonUpdate(connection.beginFrame(), accepted, knownInstrumentCount);
    connection.endFrame();
  }

  void sendHeartbeat() {
    encoder.writeHeartbeat(connection.beginFrame());
    connection.endFrame();
  }

  void sendResult(int shard, long sequence, Reason reason, long orderId, int tradingDay) {
    if (acceptsPackedResults && PackedResults.canPack(sequence)) {
      ByteWriter frame = connection.beginOrExtendFrame(PackedReport.MESSAGE_HEADER);
      PackedResults.writeResult(frame, shard, sequence, reason, orderId, tradingDay);
    } else {
      encoder.writeResult(connection.beginFrame(), shard, sequence, reason, orderId, tradingDay);
    }
    connection.endFrame();
  }

  long getHighestReportEpoch() {
    return highestReportEpoch;
  }

  void setHighestReportEpoch(long epoch) {
    highestReportEpoch = epoch;
  }

  void sendReport(PackedReport report) {
    messageCount++;
    highestReportEpoch = Math.max(highestReportEpoch, report.getEpoch());
    if (acceptsPacked && acceptsReportTimes) {
      report.writeTo(connection.beginOrExtendFrame(PackedReport.MESSAGE_HEADER));
    } else if (acceptsPacked) {
      report.writeWithoutTime(connection.beginOrExtendFrame(PackedReport.MESSAGE_HEADER));
    } else {
      encoder.writeReport(connection.beginFrame(), report.unpackReport());
    }
    connection.endFrame();
  }

  void sendProgress(int shard, long reportSequence, long openEpoch) {
    encoder.writeProgress(connection.beginFrame(), shard, reportSequence, openEpoch);
    connection.endLowPriorityFrame();
  }

  /** Sends the row at which {@code rows} stands. */
  void sendNet(long epoch, NetsReader rows) {
    long high = rows.getChangeHigh();
    long low = rows.getChangeLow();
    if (acceptsPacked && PackedNets.canPack(high, low)) {
      PackedNets.writeNet(
          connection.beginOrExtendFrame(PackedNets.MESSAGE_HEADER),
          epoch,
          rows.getFirm(),
          rows.getAsset(),
          low);
    } else {
      encoder.writeNet(connection.beginFrame(), epoch, rows.getFirm(), rows.getAsset(), high, low);
    }
    connection.endLowPriorityFrame();
  }

  void sendEpochSettled(long epoch) {
    encoder.writeEpochSettled(connection.beginFrame(), epoch);
    connection.endLowPriorityFrame();
  }

  void sendQueryResult(QueryResult result) {
    encoder.writeQueryResult(connection.beginFrame(), result);
    connection.endFrame();
  }

  void sendError(SessionError.Code code, String message) {
    encoder.writeSessionError(connection.beginFrame(), new SessionError(code, message));
    connection.endFrame();
  }

  void closeWithError(SessionError.Code code, String message) {
    NodeEvent.SESSION_ERROR.logEvent(
        "code", code, "message", message, "address", connection.describeAddress());
    sendError(code, message);
    connection.close();
    markClosed();
  }

  void markClosed() {
    closed = true;
  }

  boolean isClosed() {
    return closed;
  }

  private void pollThrottle() {
    long remainingNs = throttleEndNs - loop.getTimeNs();
    throttled = remainingNs > 0 && !closed;
    updateReading();
    if (throttled) {
      loop.schedule(Math.max(remainingNs, MIN_THROTTLE_NS), this::pollThrottle);
    }
  }

  private void updateReading() {
    connection.setReadingEnabled(!moving && !outputFull && !throttled);
  }

  private void enterCongestion() {
    if (!congested) {
      congested = true;
      loop.schedule(DRAIN_POLL_NS, this::pollOutput);
    }
  }

  private void pollOutput() {
    if (closed) {
      return;
    }
    if (connection.getQueuedBytes() <= 3L * maxOutputBytes / 2) {
      outputFull = false;
      updateReading();
    }
    if (connection.getQueuedBytes() > maxOutputBytes / 4) {
      loop.schedule(DRAIN_POLL_NS, this::pollOutput);
    } else {
      congested = false;
      drainListener.run();
    }
  }
}
