package com.rivanne.client;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.wire.MessageType;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session connected to one of its gateways. It moves to the next gateway when the
 * connection closes, or heartbeats get no answer or late ones. The first gateway is the preferred
 * one, to which it can return. Owned by the session's event loop.
 */
final class GatewayLink {
  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(500);
  // A logon timeout exceeds the default grace period, so other gateways are tried meanwhile.
  private static final int SILENT_TICKS_PER_ALTERNATIVE = 8;
  private static final long CLOSE_PROBE_INTERVAL_NS = 2 * SessionGroup.TICK_NS;
  // A return that waits longer for results is abandoned, so a failed shard cannot hold the others.
  private static final long RETURN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  // A logon includes the TLS handshake, which is slow on a newly started or overloaded gateway.
  private static final int LOGON_TIMEOUT_FACTOR = 2;
  private static final String SLOW_GATEWAY_REASON = "the gateway is slower than others";
  // Requests that timed out stay in the send queue, so the pending limit alone does not bound it.
  private static final long MAX_QUEUED_BYTES = 256L << 20;

  /** The session's side of the link. */
  interface Handler {
    /** A connection is being opened. The handler writes the logon. */
    void onConnect(Connection connection);

    void onFrame(ByteReader frame);

    /** Not called after {@link GatewayLink#close}. */
    void onDisconnect(String reason);

    /** Returns whether {@link #onFrame} runs application code, and so needs a time slice. */
    default boolean callsListener() {
      return true;
    }
  }

  private final LoopResources resources;
  private final long heartbeatTimeoutNs;
  private final boolean mayReturn;
  private final Handler handler;
  private final SilenceDetector silence = new SilenceDetector();
  private final SlowGatewayDetector slowness;
  private final Heartbeats heartbeats;
  private final StandbyKeeper standbyKeeper;
  // Deliveries of the current connection's input. Reading pauses while there are any.
  private final Deque<Runnable> backlog = new ArrayDeque<>(0);
  private boolean monitored;
  private @Nullable Attempt attempt;
  // A connection to the next gateway, without a logon.
  private @Nullable Attempt standby;
  private List<Endpoint.ClientPort> gateways;
  private int gatewayIndex;
  private long backoffNs = MIN_BACKOFF_NS;
  private boolean loggedOn;
  private @Nullable String drainReason;
  private boolean returning;
  // From the planned end of a working connection until the next logon or failure.
  private boolean switching;
  private long drainDeadlineNs;
  private boolean closed;
  private boolean readingPaused;
  private long loggedOnAtNs;
  private long loggedOffAtNs;
  private long frameCount;
  private long checkedFrameCount;
  private boolean hadPendingMessages;
  private boolean awaitingFrame;
  // Counts down by ticks, so a pause of this process is not silence.
  private long remainingResponseNs;

  GatewayLink(
      LoopResources resources,
      List<Endpoint.ClientPort> gateways,
      ClientOptions options,
      StandbyKeeper standbyKeeper,
      Handler handler) {
    this.standbyKeeper = standbyKeeper;
    this.resources = resources;
    this.gateways = gateways;
    this.handler = handler;
    heartbeats = new Heartbeats(resources.loop);
    slowness = new SlowGatewayDetector(resources.loop, standbyKeeper, this::getActivityAtOffset);
    heartbeatTimeoutNs = options.heartbeatTimeout().toNanos();
    long callTimeoutNs = options.requestTimeout().plus(options.lastAttemptTimeout()).toNanos();
    mayReturn = callTimeoutNs >= 2 * RETURN_TIMEOUT_NS;
    loggedOffAtNs = resources.loop.getTimeNs();
  }

  /** Adopts the heartbeats and the failover that cancel-on-disconnect needs. Idempotent. */
  void startMonitoring() {
    resources.addMonitoredLinkCount(monitored || closed ? 0 : 1);
    monitored = true;
  }

  /** Returns whether a cancel-on-disconnect link has only just started to wait for a logon. */
  boolean isLogonUrgent(long nowNs) {
    return monitored
        && !loggedOn
        && !closed
        && nowNs - loggedOffAtNs < DeliveryScheduler.MAX_HOLD_NS;
  }

  boolean isReading() {
    return !readingPaused && backlog.isEmpty();
  }

  /** Returns the gateways in the order in which this link would fail over to them. */
  List<Endpoint.ClientPort> listGatewaysFromNext() {
    List<Endpoint.ClientPort> rotatedGateways = new ArrayList<>(gateways);
    Collections.rotate(rotatedGateways, -getNextGatewayIndex());
    return rotatedGateways;
  }

  /** Returns the gateways, the preferred one first. */
  List<Endpoint.ClientPort> getGateways() {
    return gateways;
  }

  /** Keeps the current connection, and so its gateway even if {@code updated} lacks it. */
  void setGateways(List<Endpoint.ClientPort> updated) {
    Endpoint.ClientPort current = gateways.get(gatewayIndex);
    gateways = new ArrayList<>(updated);
    if (!gateways.contains(current)) {
      gateways.add(current);
    }
    gatewayIndex = gateways.indexOf(current);
    dropStandby();
    if (returning) {
      cancelReturn();
    }
  }

  boolean isLoggedOn() {
    return loggedOn;
  }

  boolean canSendRequests() {
    return loggedOn && !isDraining();
  }

  /** Returns whether the connection remains only for the results of earlier requests. */
  boolean isDraining() {
    return drainReason != null;
  }

  /** Returns whether the link is changing its connection without having lost a gateway. */
  boolean isSwitching() {
    return switching || isDraining();
  }

  void startDraining(String reason) {
    drainReason = reason;
    returning = false;
  }

  /** Call once no attempt is in flight. */
  void finishDraining() {
    reconnectTo(
        getNextGatewayIndex(), Objects.requireNonNull(drainReason, "link is not draining"), true);
  }

  boolean shouldReturn() {
    return gatewayIndex != 0 && isFreeToMove() && !slowness.delaysReturn();
  }

  /** Starts to drain the connection, and then connects to the preferred gateway. */
  void startReturning() {
    if (shouldReturn()) {
      startDraining("returning to the preferred gateway");
      returning = true;
      drainDeadlineNs = resources.loop.getTimeNs() + RETURN_TIMEOUT_NS;
    }
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns the number of frames that all connections so far have received. */
  long getFrameCount() {
    return frameCount;
  }

  Connection getConnection() {
    return Objects.requireNonNull(attempt, "link is disconnected").connection;
  }

  void connect() {
    if (!closed) {
      attempt = standby != null ? standby : new Attempt(gatewayIndex);
      attempt.hasAnswered = false;
      attempt.silentTickCount = 0;
      releaseStandby();
      startLogonTimeout();
      handler.onConnect(getConnection());
    }
  }

  /** Reconnects unless a frame arrives within the timeout of a logon. */
  void startLogonTimeout() {
    awaitingFrame = true;
    remainingResponseNs = LOGON_TIMEOUT_FACTOR * heartbeatTimeoutNs;
  }

  void markLoggedOn() {
    loggedOn = true;
    switching = false;
    loggedOnAtNs = resources.loop.getTimeNs();
    heartbeats.sentAtNs = loggedOnAtNs;
  }

  /** Applies to the current connection, once it has logged on. */
  void setReadingEnabled(boolean enabled) {
    if (loggedOn && readingPaused == enabled) {
      readingPaused = !enabled;
      updateReading();
    }
  }

  void checkTimeouts(long nowNs, boolean hasPendingMessages) {
    if (returning && nowNs - drainDeadlineNs >= 0) {
      cancelReturn();
    }
    checkSlowGateway(nowNs, hasPendingMessages);
    // Leaving early needs another gateway, and could exceed a cancel-on-disconnect grace period.
    boolean mayLeaveEarly = loggedOn && gateways.size() > 1 && !monitored && isReading();
    silence.countTick(
        mayLeaveEarly && hadPendingMessages && hasPendingMessages && isGatewaySilent());
    hadPendingMessages = hasPendingMessages;
    if (frameCount > checkedFrameCount) {
      checkedFrameCount = frameCount;
      heartbeats.idleSinceNs = nowNs;
    }
    if (silence.checkTimeout() || (awaitingFrame && isReading() && remainingResponseNs <= 0)) {
      // The requests are sent again, so a gateway that resumes must not forward its old copies.
      getConnection().abort();
      reconnect(loggedOn ? "heartbeat timed out" : "logon timed out");
    } else if (loggedOn) {
      // Without another gateway, a delay of this process is no reason to leave.
      if (monitored && gateways.size() > 1) {
        remainingResponseNs -= resources.tickDelayNs;
      }
      if (isHeartbeatDue(nowNs, hasPendingMessages)) {
        sendHeartbeat(nowNs);
      }
      probeForClose(nowNs);
    }
    remainingResponseNs -= SessionGroup.TICK_NS;
    if (attempt != null && monitored && !attempt.hasAnswered && gateways.size() > 1) {
      tryAlternativeGateways(attempt);
    } else if (attempt != null) {
      updateStandby();
    }
  }

  /** Drops the connection, if any, and connects to the next gateway after a jittered backoff. */
  void reconnect(String reason) {
    reconnectTo(getNextGatewayIndex(), reason, false);
  }

  /**
   * Replaces a working connection by a new one to the same gateway, since the next may be silent.
   */
  void repeatLogon(String reason) {
    dropStandby();
    reconnectTo(gatewayIndex, reason, loggedOn);
  }

  private void reconnectTo(int nextGatewayIndex, String reason, boolean planned) {
    if (attempt == null) {
      return;
    }
    switching = planned;
    boolean wasStable = loggedOn && resources.loop.getTimeNs() - loggedOnAtNs > MAX_BACKOFF_NS;
    backoffNs = wasStable ? MIN_BACKOFF_NS : Math.min(2 * backoffNs, MAX_BACKOFF_NS);
    Endpoint.ClientPort gateway = gateways.get(gatewayIndex);
    gatewayIndex = returning ? 0 : nextGatewayIndex;
    dropStandbyUnlessAt(gatewayIndex);
    dropConnection();
    if (standby != null) {
      resources.loop.execute(this::connect);
    } else {
      resources.loop.schedule(
          resources.loop.getRandom().nextLong(backoffNs / 2, backoffNs),
          () -> resources.reconnectingLinks.addElement(this));
    }
    handler.onDisconnect(gateway.host() + ":" + gateway.port() + ": " + reason);
  }

  /**
   * Sends a heartbeat, and returns its number. Frames arrive in order, so those before its answer
   * precede the gateway's handling of any later message.
   */
  long writeHeartbeat() {
    Connection connection = getConnection();
    resources.encoder.writeHeartbeat(connection.beginFrame());
    connection.endFrame();
    return heartbeats.recordSent(connection, getActivityAtOffset(0));
  }

  long getSentHeartbeatCount() {
    return heartbeats.getSentCount();
  }

  void recordHeartbeatAnswer() {
    heartbeats.recordAnswer();
  }

  boolean isHeartbeatAnswered(long heartbeatNumber) {
    return heartbeats.isAnswered(heartbeatNumber);
  }

  /** Sends a heartbeat that cannot wait for the end of the loop's iteration. */
  void flushDueHeartbeat(long nowNs) {
    if (loggedOn && heartbeats.isDueForGateway(nowNs, monitored)) {
      flushHeartbeat(nowNs);
    }
  }

  /**
   * Returns whether to deliver the next element of the current frame. If not, pass the rest to
   * {@link #deferDelivery}.
   */
  boolean shouldContinueFrame() {
    return loggedOn
        && !(monitored && getConnection().isClosed())
        && !resources.deliveries.hasSliceEnded();
  }

  /** Runs {@code delivery} in a later slice, before all other input, unless the connection ends. */
  void deferDelivery(Runnable delivery) {
    if (loggedOn) {
      backlog.addFirst(delivery);
      updateReading();
    }
  }

  void deliverBacklog() {
    try {
      while (!backlog.isEmpty() && shouldContinueFrame()) {
        backlog.remove().run();
      }
    } catch (MalformedDataException exception) {
      reconnect("malformed frame: " + exception.getMessage());
    } catch (RuntimeException | Error failure) {
      // The rest of the frame is lost, so no later frame may follow.
      reconnect("frame handler failed: " + failure);
      throw failure;
    }
    if (loggedOn) {
      updateReading();
    }
  }

  void close() {
    resources.addMonitoredLinkCount(monitored && !closed ? -1 : 0);
    closed = true;
    dropConnection();
    dropStandby();
  }

  /**
   * Behind the backlog of a slow listener, only a failed write shows that the gateway has closed.
   */
  private void probeForClose(long nowNs) {
    if (monitored && !backlog.isEmpty() && nowNs - heartbeats.sentAtNs > CLOSE_PROBE_INTERVAL_NS) {
      flushHeartbeat(nowNs);
    }
  }

  private void updateReading() {
    awaitingFrame = false;
    getConnection().setReadingEnabled(isReading());
    if (!backlog.isEmpty()) {
      resources.deliveries.addWaitingLink(this);
    }
  }

  private void receiveFrame(ByteReader frame) {
    if (!loggedOn
        || !handler.callsListener()
        || (backlog.isEmpty() && !resources.deliveries.hasSliceEnded())) {
      handler.onFrame(frame);
      return;
    }
    byte[] bytes = frame.readBytes(frame.getRemaining());
    Runnable delivery = () -> handler.onFrame(new ByteReader(bytes));
    // The close that follows an error discards the backlog.
    if (resources.decoder.wrap(new ByteReader(bytes)) == MessageType.SESSION_ERROR) {
      delivery.run();
    } else {
      backlog.add(delivery);
      updateReading();
    }
  }

  private void flushHeartbeat(long nowNs) {
    writeHeartbeat();
    heartbeats.sentAtNs = nowNs;
    getConnection().flushFrames();
  }

  /** A session stays if a reconnect could exceed its grace period or the timeouts of its calls. */
  private boolean isFreeToMove() {
    return canSendRequests() && mayReturn && !monitored && isReading();
  }

  private void checkSlowGateway(long nowNs, boolean isPending) {
    heartbeats.updateMeasurement(nowNs, isReading());
    boolean shouldLeave = slowness.countTick(gateways.size(), isPending && isFreeToMove(), nowNs);
    if (shouldLeave && standby != null && standby.hasAnswered) {
      slowness.recordMove(nowNs);
      startDraining(SLOW_GATEWAY_REASON);
      drainDeadlineNs = nowNs + RETURN_TIMEOUT_NS;
    } else if (SLOW_GATEWAY_REASON.equals(drainReason) && nowNs - drainDeadlineNs >= 0) {
      getConnection().abort();
      reconnect(SLOW_GATEWAY_REASON);
    }
  }

  private GatewayActivity getActivityAtOffset(int offset) {
    return resources.getActivity(gateways.get((gatewayIndex + offset) % gateways.size()));
  }

  private void cancelReturn() {
    returning = false;
    drainReason = null;
  }

  private boolean isGatewaySilent() {
    return attempt != null && !attempt.activity.receivedFrame;
  }

  private int getNextGatewayIndex() {
    return (gatewayIndex + slowness.getNextOffset(gateways.size())) % gateways.size();
  }

  /** Opens a standby to each other gateway in turn, and moves to the first that answers. */
  private void tryAlternativeGateways(Attempt silent) {
    int turn = ++silent.silentTickCount / SILENT_TICKS_PER_ALTERNATIVE;
    if (standby != null && standby.hasAnswered) {
      silent.connection.abort();
      reconnectTo(standby.index, "another gateway answered first", false);
    } else if (turn > 0) {
      int index = (gatewayIndex + 1 + (turn - 1) % (gateways.size() - 1)) % gateways.size();
      dropStandbyUnlessAt(index);
      if (standby == null && resources.tryAcquireStandbyPermit(/* isUrgent= */ true)) {
        standby = new Attempt(index);
      }
    }
  }

  private void updateStandby() {
    dropStandbyUnlessAt(getNextGatewayIndex());
    boolean isUrgent = silence.isStandbyDue();
    boolean isKept =
        loggedOn && gateways.size() > 1 && standbyKeeper.isStandbyNeeded(standby != null);
    if (!isUrgent && !isKept) {
      dropStandby();
    } else if (standby == null && resources.tryAcquireStandbyPermit(isUrgent)) {
      standby = new Attempt(getNextGatewayIndex());
    }
    if (isKept && standby != null && standbyKeeper.isRenewalDue()) {
      if (standby.awaitsRenewal) {
        dropStandby();
      } else {
        standby.awaitsRenewal = true;
        standby.renewalStartNs = resources.loop.getTimeNs();
        standbyKeeper.sendRenewal(standby.connection);
      }
    }
  }

  private void dropStandbyUnlessAt(int index) {
    if (standby != null && standby.index != index) {
      dropStandby();
    }
  }

  private void dropStandby() {
    if (standby != null) {
      standby.connection.close();
      releaseStandby();
    }
  }

  private void releaseStandby() {
    if (standby != null) {
      standby = null;
      standbyKeeper.delayNextStandby();
    }
  }

  private boolean isHeartbeatDue(long nowNs, boolean hasPendingMessages) {
    return silence.isHeartbeatDue()
        || heartbeats.isDueForGateway(nowNs, monitored)
        || heartbeats.isDueForSession(nowNs, heartbeatTimeoutNs, hasPendingMessages || monitored)
        || (slowness.isMeasurementDue() && !heartbeats.isMeasuring());
  }

  private void sendHeartbeat(long nowNs) {
    if (getConnection().getQueuedBytes() > MAX_QUEUED_BYTES) {
      reconnect("send queue exceeds " + MAX_QUEUED_BYTES + " bytes");
      return;
    }
    writeHeartbeat();
    heartbeats.restartIntervals(nowNs);
    if (!awaitingFrame) {
      awaitingFrame = true;
      remainingResponseNs = heartbeatTimeoutNs;
    }
  }

  private void dropConnection() {
    if (attempt != null) {
      attempt.connection.close();
    }
    attempt = null;
    backlog.clear();
    if (loggedOn) {
      loggedOffAtNs = resources.loop.getTimeNs();
    }
    heartbeats.onDisconnect();
    slowness.onDisconnect();
    loggedOn = false;
    drainReason = null;
    returning = false;
    readingPaused = false;
    awaitingFrame = false;
  }

  /** One connection, whose late close event must not affect its successor. */
  private final class Attempt implements ConnectionHandler {
    private final GatewayActivity activity;
    private final Connection connection;
    private final int index;
    private boolean awaitsRenewal;
    private long renewalStartNs;
    // Whether the handshake has ended or a frame has arrived, since it was opened or promoted.
    private boolean hasAnswered;
    private int silentTickCount;

    Attempt(int index) {
      this.index = index;
      activity = resources.getActivity(gateways.get(index));
      connection = resources.loop.connect(gateways.get(index), this);
    }

    @Override
    public void onOpen(Connection source) {
      hasAnswered = true;
      renewalStartNs = resources.loop.getTimeNs();
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      hasAnswered = true;
      // If this is an error instead of the answer, the close follows.
      if (awaitsRenewal) {
        awaitsRenewal = false;
        activity.recordAnswer(renewalStartNs, resources.loop.getTimeNs());
        return;
      }
      // Any other frame before a logon is the error with which the gateway closes.
      if (this == standby) {
        dropStandby();
        return;
      }
      awaitingFrame = false;
      activity.receivedFrame = true;
      frameCount++;
      receiveFrame(frame);
    }

    @Override
    public void onClose(Connection source, String reason) {
      if (this == standby) {
        releaseStandby();
      } else if (this == attempt) {
        reconnect(reason);
      }
    }
  }
}
