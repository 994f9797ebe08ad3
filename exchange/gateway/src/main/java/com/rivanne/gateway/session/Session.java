package com.rivanne.gateway.session;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.GatewayList;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.EarlierSchemas;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.protocol.wire.PackedResults;
import com.rivanne.protocol.wire.Presence;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.Connection;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.NodeEvent;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client connection: its identity, its share of the limits and its output. Loop-owned. */
public final class Session {
  private static final long DRAIN_POLL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MIN_THROTTLE_NS = TimeUnit.MILLISECONDS.toNanos(1);
  // Longer than any request or query of this protocol version.
  private static final int FRAME_BYTES_PER_WORK_UNIT = 256;

  private final EventLoop loop;
  private final MessageEncoder encoder;
  private final Connection connection;
  private final int maxOutputBytes;
  private final int shardCount;
  private final SessionTable table;
  private final AnswerBuffers buffers;
  private final DeferredTask sendTask;
  private @Nullable Logon logon;
  private @Nullable Subscription subscription;
  private @Nullable CredentialUsage usage;
  private FirmSet permittedFirms = FirmSet.EMPTY;
  private long streamId;
  private long sessionId;
  private int gracePeriodMs;
  private Presence.State presence = Presence.State.PRESENT;
  private int slot = SessionTable.NO_SLOT;

  // For each shard, the sequence of the last request if the gateway refused it, or else 0. Null
  // until the first refusal.
  private long @Nullable [] refusedSequences;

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
  private boolean hasEarlierSchema;
  private Runnable drainListener = () -> {};
  private boolean congested;
  // Reading pauses while one of these three flags is set.
  private boolean moving;
  private boolean outputFull;
  private boolean throttled;
  private long throttleEndNs;
  private boolean pageTimerScheduled;
  private boolean closed;
  private boolean timedOut;
  private boolean dismissed;
  // Sends the changes of the listing, which reports, nets and market data must not overtake.
  private @Nullable Runnable deferredUpdate;

  public Session(LoopContext context, SessionTable table, Connection connection) {
    loop = context.loop();
    encoder = context.encoder();
    maxOutputBytes = context.limits().maxSessionOutputBytes();
    shardCount = context.cluster().getShardCount();
    this.table = table;
    buffers = table.getBuffers();
    sendTask = new DeferredTask(loop, this::sendBuffer);
    this.connection = connection;
  }

  /** Grants the rights of {@code credential}. */
  public void acceptLogon(Credential credential, CredentialUsage credentialUsage, Logon logon) {
    this.logon = logon.withoutToken();
    hasEarlierSchema = EarlierSchemas.needsConversion(logon.schemaVersion());
    usage = credentialUsage;
    permittedFirms = credential.firms();
    streamId = credential.deriveStreamId(logon.streamId());
    gracePeriodMs = logon.gracePeriodMs();
    setSessionId(credential, logon);
    slot = table.assignSlot(this, credentialUsage);
    silentSweepCount = 0;
  }

  void setSessionId(Credential credential, Logon request) {
    sessionId = request.gracePeriodMs() == 0 ? 0 : credential.deriveStreamId(request.sessionId());
  }

  public void sendClusterId(long clusterId) {
    encoder.writeClusterIdentity(beginFrame(), clusterId);
    connection.endFrame();
  }

  public void sendLogonAccepted(LogonAccepted accepted, String credentialName) {
    NodeEvent.LOGON.logEvent("credential", credentialName, "address", connection.describeAddress());
    encoder.writeLogonAccepted(beginFrame(), accepted, getLogon().referenceDigest());
    connection.endFrame();
  }

  public void sendGatewayList(GatewayList list) {
    if (getLogon().schemaVersion() >= GatewayList.SINCE_VERSION && !list.addresses().isEmpty()) {
      encoder.writeGatewayList(beginFrame(), list);
      connection.endFrame();
    }
  }

  public Presence.State getPresence() {
    return presence;
  }

  public void setPresence(Presence.State value) {
    presence = value;
    table.reportInput(this);
  }

  public boolean isLoggedOn() {
    return logon != null;
  }

  public Logon getLogon() {
    return Objects.requireNonNull(logon, "session has not logged on");
  }

  public @Nullable Subscription getSubscription() {
    return subscription;
  }

  public void setSubscription(Subscription value) {
    subscription = value;
  }

  /** Ends an interval, whose number of messages becomes the session's load. */
  public void measureLoad() {
    load = messageCount;
    messageCount = 0;
  }

  public long getLoad() {
    return load;
  }

  /** Records that this loop holds state of the session that a {@link SessionTransfer} lacks. */
  public void pinToLoop() {
    pinned = true;
  }

  /** A cancel-on-disconnect session stays, because shards could see it leave before it arrives. */
  public boolean isMovable() {
    return !pinned
        && !congested
        && !cancelsOnDisconnect()
        && (subscription == null || subscription.hasCaughtUp());
  }

  public void setMoving(boolean value) {
    moving = value;
    updateReading();
  }

  /** See {@link Connection#tryMoveToLoop}. */
  public boolean tryMoveToLoop(EventLoop target, Acceptor acceptor) {
    sendDeferredUpdate();
    sendBuffer();
    boolean moved = connection.tryMoveToLoop(target, acceptor);
    closed |= moved;
    return moved;
  }

  public void addShardQueryCount(int change) {
    shardQueryCount += change;
    getUsage().addShardQueryCount(change);
  }

  public boolean hasUnansweredMessages() {
    return table.hasRequests(slot) || shardQueryCount > 0;
  }

  public CredentialUsage getUsage() {
    return Objects.requireNonNull(usage, "session has not logged on");
  }

  public FirmSet getPermittedFirms() {
    return permittedFirms;
  }

  public long getStreamId() {
    return streamId;
  }

  public boolean cancelsOnDisconnect() {
    return gracePeriodMs != 0;
  }

  /** Returns the ID under which shards know the owner of this connection's orders. */
  public long getSessionId() {
    return sessionId;
  }

  public int getGracePeriodMs() {
    return gracePeriodMs;
  }

  public int getSlot() {
    return slot;
  }

  void clearSlot() {
    sendBuffer();
    slot = SessionTable.NO_SLOT;
  }

  public int getRequestCount(int shard) {
    return table.getRequestCount(slot, shard);
  }

  /** Returns whether the gateway refused the last request for {@code shard}. */
  public boolean hasRefusal(int shard) {
    return refusedSequences != null && refusedSequences[shard] != 0;
  }

  public void recordRefusal(int shard, long sequence) {
    if (refusedSequences == null) {
      refusedSequences = new long[shardCount];
    }
    refusedSequences[shard] = sequence;
  }

  public void clearRefusal(int shard) {
    if (refusedSequences != null) {
      refusedSequences[shard] = 0;
    }
  }

  /**
   * Returns whether {@code request} requires a predecessor that the gateway has just refused. The
   * shard would refuse it too, but only after replicating it.
   */
  public boolean followsRefusal(int shard, RequestRecord request) {
    return refusedSequences != null
        && request.isPredecessorRequired()
        && refusedSequences[shard] != 0
        && refusedSequences[shard] == request.getSequence() - 1;
  }

  /**
   * Accounts for a received frame. Answers cannot be deferred as reports can, so reading stops
   * while the client leaves too many of them unread.
   */
  public void recordFrame(int frameBytes) {
    if (isLoggedOn()) {
      messageCount++;
      silentSweepCount = 0;
      table.reportInput(this);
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
  public void chargeWork(int unitCount) {
    long nowNs = loop.getTimeNs();
    long delayNs = getUsage().getWorkLimiter().acquireUnits(unitCount, nowNs);
    throttleEndNs = nowNs + delayNs;
    if (delayNs > 0 && !throttled) {
      pollThrottle();
    }
  }

  /** Returns false if no sweep has run since the timeout last started. */
  public boolean restartLogonTimeout() {
    boolean hasRun = silentSweepCount > 0;
    silentSweepCount = 0;
    return hasRun;
  }

  /** Counts a sweep, and returns their number since the last frame or, before logon, the start. */
  int countSilentSweep() {
    // The client's frames wait in the socket while its credential is throttled.
    return throttled ? silentSweepCount : ++silentSweepCount;
  }

  long getOutputBytes() {
    return connection.getQueuedBytes();
  }

  /**
   * Returns whether nets must wait. Their limit is higher than that of reports, which would
   * otherwise keep a saturated session from seeing settlement.
   */
  public boolean checkNetsCongestion() {
    return hasDeferredUpdate()
        || (checkCongestion() && connection.getQueuedBytes() > 3L * maxOutputBytes / 2);
  }

  /** Returns whether reports must wait. If so, the drain listener runs later. */
  public boolean checkCongestion() {
    if (connection.getQueuedBytes() > maxOutputBytes) {
      enterCongestion();
    }
    return congested || hasDeferredUpdate();
  }

  /** Counts reports or nets against the credential's rate, and returns whether that covers them. */
  public boolean chargeReports(int reportCount) {
    return getUsage().getReportLimiter().acquireUnits(reportCount, loop.getTimeNs()) == 0;
  }

  /** Returns whether a page may be read for this session. If not, the drain listener runs later. */
  public boolean canReceivePage() {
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
  public boolean chargeMarketEvents(int eventCount) {
    return getUsage().getMarketEventLimiter().acquireUnits(eventCount, loop.getTimeNs()) == 0;
  }

  public void sendCheckpoint(Checkpoint checkpoint) {
    encoder.writeCheckpoint(beginFrame(), checkpoint);
    connection.endFrame();
  }

  public void sendMarketData(MarketData data) {
    sendDeferredUpdate();
    encoder.writeMarketData(beginFrame(), data);
    connection.endFrame();
  }

  public void setReportFormat(Subscribe request) {
    acceptsPacked = request.acceptsPacked();
    acceptsReportTimes = request.acceptsTimes();
  }

  /** Accounts for the requests of a frame that {@link #recordFrame} has counted as one message. */
  public void recordPackedRequests(int requestCount) {
    messageCount += requestCount - 1;
  }

  public void enablePackedResults() {
    acceptsPackedResults = true;
  }

  public void setDrainListener(Runnable listener) {
    drainListener = listener;
  }

  public void sendLogonUpdate(LogonAccepted accepted, List<Instrument> instruments) {
    encoder.writeLogonUpdate(beginFrame(), accepted, instruments);
    connection.endFrame();
  }

  /** Treats the session as congested until {@link #sendDeferredUpdate} has run {@code update}. */
  public void deferUpdate(Runnable update) {
    // Reports enter an open buffer without a check.
    sendBuffer();
    deferredUpdate = update;
  }

  public boolean hasDeferredUpdate() {
    return deferredUpdate != null;
  }

  public void sendDeferredUpdate() {
    Runnable update = deferredUpdate;
    if (update != null) {
      deferredUpdate = null;
      update.run();
    }
  }

  public void sendHeartbeat() {
    encoder.writeHeartbeat(beginFrame());
    connection.endFrame();
  }

  public void sendResult(int shard, long sequence, Reason cause, long orderId, int tradingDay) {
    Reason reason = EarlierSchemas.convertReason(cause, getLogon().schemaVersion());
    boolean isPacked = acceptsPackedResults && PackedResults.canPack(sequence);
    if (isPacked && prepareBuffer()) {
      buffers.appendResult(slot, shard, sequence, reason, orderId, tradingDay);
      return;
    }
    if (isPacked) {
      ByteWriter frame = beginOrExtendFrame(PackedReport.MESSAGE_HEADER);
      PackedResults.writeResult(frame, shard, sequence, reason, orderId, tradingDay);
    } else {
      encoder.writeResult(beginFrame(), shard, sequence, reason, orderId, tradingDay);
    }
    connection.endFrame();
  }

  /** Returns an upper bound on the epochs of the session's reports. */
  public long getHighestReportEpoch() {
    sendBuffer();
    return highestReportEpoch;
  }

  public void setHighestReportEpoch(long epoch) {
    highestReportEpoch = epoch;
  }

  /** Returns whether the client takes reports in the encoding in which leaders send them. */
  public boolean acceptsUnchangedReports() {
    return acceptsPacked && acceptsReportTimes;
  }

  public void sendReport(PackedReport report) {
    if (acceptsUnchangedReports() && prepareBuffer()) {
      buffers.recordReportEpoch(report.getEpoch());
      buffers.appendReport(slot, report.getArray(), report.getOffset(), report.getLength());
      return;
    }
    if (hasEarlierSchema && report.isBust()) {
      closeWithError(SessionError.Code.PROTOCOL_VIOLATION, EarlierSchemas.BUST_ERROR_MESSAGE);
      return;
    }
    messageCount++;
    highestReportEpoch = Math.max(highestReportEpoch, report.getEpoch());
    if (hasEarlierSchema && report.isAuctionFill()) {
      // Such a client would read the flag as the cause of a cancellation.
      encoder.writeReport(beginFrame(), report.unpackReport().setAuctionFill(false));
    } else if (acceptsUnchangedReports()) {
      report.writeTo(beginOrExtendFrame(PackedReport.MESSAGE_HEADER));
    } else if (acceptsPacked) {
      report.writeWithoutTime(beginOrExtendFrame(PackedReport.MESSAGE_HEADER));
    } else {
      encoder.writeReport(beginFrame(), report.unpackReport());
    }
    connection.endFrame();
  }

  public void sendProgress(int shard, long reportSequence, long openEpoch) {
    encoder.writeProgress(beginFrame(), shard, reportSequence, openEpoch);
    connection.endLowPriorityFrame();
  }

  /** Sends the rows of the firm at whose start {@code rows} stands, and returns their number. */
  public int sendNets(long epoch, NetsReader rows) {
    sendBuffer();
    return NetsEncoder.sendNets(connection, encoder, acceptsPacked, epoch, rows);
  }

  public void sendEpochSettled(long epoch) {
    encoder.writeEpochSettled(beginFrame(), epoch);
    connection.endLowPriorityFrame();
  }

  public void sendQueryResult(QueryResult result) {
    sendDeferredUpdate();
    encoder.writeQueryResult(
        beginFrame(), EarlierSchemas.convertQueryResult(result, getLogon().schemaVersion()));
    connection.endFrame();
  }

  void sendError(SessionError.Code code, String message) {
    if (code.isRetryable() && code != SessionError.Code.TIMEOUT && !dismissed && !closed) {
      dismissed = true;
      table.reportDismissal(this);
    }
    encoder.writeSessionError(beginFrame(), new SessionError(code, message));
    connection.endFrame();
  }

  public void closeWithError(SessionError.Code code, String message) {
    NodeEvent.SESSION_ERROR.logEvent(
        "code", code, "message", message, "address", connection.describeAddress());
    sendError(code, message);
    connection.close();
    timedOut = code == SessionError.Code.TIMEOUT;
    markClosed();
  }

  boolean hasTimedOut() {
    return timedOut;
  }

  public void markClosed() {
    closed = true;
  }

  public boolean isClosed() {
    return closed;
  }

  /** Returns whether the session has a buffer with space. It may then receive results too. */
  private boolean prepareBuffer() {
    if (buffers.hasSpace(slot)) {
      return true;
    }
    sendBuffer();
    // Results enter a buffer without sendResult, which converts their reasons.
    if (!acceptsPackedResults
        || hasEarlierSchema
        || closed
        || checkCongestion()
        || !buffers.tryOpenBuffer(slot)) {
      return false;
    }
    sendTask.requestRunBeforeWrite(connection);
    return true;
  }

  /** Must precede every other frame, which would otherwise overtake the buffer. */
  private void sendBuffer() {
    int reportCount = buffers.sendBuffer(slot, connection);
    if (reportCount > 0) {
      messageCount += reportCount;
      highestReportEpoch = Math.max(highestReportEpoch, buffers.getHighestReportEpoch());
    }
  }

  private ByteWriter beginFrame() {
    sendBuffer();
    return connection.beginFrame();
  }

  private ByteWriter beginOrExtendFrame(long header) {
    sendBuffer();
    return connection.beginOrExtendFrame(header);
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
