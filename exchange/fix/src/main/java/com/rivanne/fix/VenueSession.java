package com.rivanne.fix;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.SessionListener;
import com.rivanne.fix.market.MarketWatches;
import com.rivanne.fix.message.CustomTags;
import com.rivanne.fix.orders.ListingBarrier;
import com.rivanne.fix.orders.OrderSubmitter;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.session.ConfirmedRequests;
import com.rivanne.fix.session.RefusalTracker;
import com.rivanne.fix.session.Refusals;
import com.rivanne.fix.session.SessionOptions;
import com.rivanne.fix.session.SessionState;
import com.rivanne.fix.session.StateStore;
import com.rivanne.fix.session.StreamFence;
import com.rivanne.fix.session.UnansweredRequests;
import com.rivanne.fix.venue.SharedLimits;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.HistoryIds;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.Presence;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.EventLoop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A FIX session's two connections to the gateway. It logs both on, loads the session's state,
 * subscribes to reports, and then takes the session over with a first save. Owned by the event
 * loop.
 */
final class VenueSession implements StateStore.Listener {
  interface Listener extends ReportRelay.Listener {
    /** The first call means that the Logon can be answered. */
    void onSave(VenueSession source, SessionState state);

    void onConflict();

    /** Precedes the failure with which the gateway sends the session away. */
    void onDismissal();

    /** The open trading day may have changed. */
    void onVenueChange();
  }

  private static final int SEQUENCES_SKIPPED_AFTER_RESTORE = 100_000_000;

  private final Venue venue;
  private final String token;
  private final Listener listener;
  private final ClientSession requests;
  private final ClientSession reports;
  private final StreamFence fence;
  private final UnansweredRequests unanswered = new UnansweredRequests();
  private final OrderSubmitter submitter;
  private final StateStore store;
  private final ListingBarrier listingBarrier;
  private final MarketWatches marketWatches;
  private SessionOptions options;
  private int connectionDay;
  private FirmSet firms = FirmSet.EMPTY;
  private SessionState loadedState = SessionState.INITIAL;
  private ConfirmedRequests confirmedRequests = ConfirmedRequests.NONE;
  private @Nullable ReportRelay relay;
  private boolean cancelsOnDisconnect;
  // The first saved state, while the request connection logs on again with cancel-on-disconnect.
  private @Nullable SessionState deferredState;
  private boolean dismissed;
  private boolean closed;

  VenueSession(
      Venue venue, SessionOptions options, int connectionDay, String token, Listener listener) {
    this.connectionDay = connectionDay;
    this.venue = venue;
    this.options = options;
    this.token = token;
    this.listener = listener;
    SessionListener events = new GatewayEvents();
    requests = venue.openSession(token, ClientOptions.DEFAULT, events);
    reports = venue.openSession(token, ClientOptions.DEFAULT, events);
    fence = new StreamFence(venue, requests);
    submitter = new OrderSubmitter(venue, requests, fence);
    listingBarrier = new ListingBarrier(venue.loop(), requests, listener::onBacklogChange);
    marketWatches = new MarketWatches(venue, token, listener::onFailure);
    store = new StateStore(venue.loop(), requests, options, fence, unanswered, this);
  }

  EventLoop getLoop() {
    return venue.loop();
  }

  SharedLimits getLimits() {
    return venue.limits();
  }

  Venue getVenue() {
    return venue;
  }

  SessionOptions getOptions() {
    return options;
  }

  /** Returns a trading day that had opened before the initiator sent its Logon. */
  int getConnectionDay() {
    return connectionDay;
  }

  ClientSession getClient() {
    return requests;
  }

  OrderSubmitter getSubmitter() {
    return submitter;
  }

  StreamFence getFence() {
    return fence;
  }

  UnansweredRequests getUnansweredRequests() {
    return unanswered;
  }

  ListingBarrier getListingBarrier() {
    return listingBarrier;
  }

  MarketWatches getMarketWatches() {
    return marketWatches;
  }

  StateStore getStore() {
    return store;
  }

  long getHistoryId() {
    return reports.getLogon().historyId();
  }

  FirmSet getFirms() {
    return firms;
  }

  SessionState getLoadedState() {
    return loadedState;
  }

  /** Returns what the takeover has saved for this connection. */
  ConfirmedRequests getConfirmedRequests() {
    return confirmedRequests;
  }

  ReportRelay getRelay() {
    return Objects.requireNonNull(relay, "the session's state is not loaded");
  }

  /** Continues from {@code state} as if {@code resetOptions} were those of a new connection. */
  void resetSequences(SessionOptions resetOptions, SessionState state, int confirmedDay) {
    options = resetOptions;
    connectionDay = confirmedDay;
    // Their answers precede that of the reset on the same connection.
    unanswered.clearRequests();
    loadedState = state.withSequencesReset();
    getRelay().rewindStream(loadedState.resumePoints().getReportSequences());
    saveInitialState(/* resumesReports= */ true);
  }

  void setReportsEnabled(boolean enabled) {
    reports.setReadingEnabled(
        requests.isClosed() || (enabled && (relay == null || !relay.isFull())));
  }

  void sendPresence(Presence presence) {
    if (cancelsOnDisconnect && !requests.isClosed()) {
      requests.sendPresence(presence);
    }
  }

  /**
   * Ends the session's presence. The final save continues on the report connection, whose reports
   * are discarded from now on. Idempotent.
   */
  void closeRequestConnection() {
    if (!requests.isClosed()) {
      requests.close();
      reports.setReadingEnabled(true);
      store.setClient(reports);
    }
  }

  /** Also returns the session's share of the {@link SharedLimits}. Idempotent. */
  void close() {
    if (closed) {
      return;
    }
    closed = true;
    venue.limits().removeSession(token);
    requests.close();
    reports.close();
    marketWatches.close();
    if (relay != null) {
      relay.close();
    }
  }

  @Override
  public void onLoad(SessionState state) {
    boolean historyChanged = !HistoryIds.matchesHistory(state.historyId(), getHistoryId());
    // No connection has read any message since that reset.
    boolean followsRefusedReset =
        getLimits()
            .getLostResets()
            .hasResetAfter(token, options.name(), store.getPreviousLogonTimeMs());
    // The initiator has reset its numbers with a Logon that is not stored, or no longer.
    boolean followsLostReset =
        !options.resetsSequences()
            && options.logonSequence() < state.nextInboundSequence()
            && (historyChanged || followsRefusedReset);
    loadedState =
        options.resetsSequences() || followsLostReset ? state.withSequencesReset() : state;
    if (!options.resetsSequences() && historyChanged) {
      // The abandoned history may have used MsgSeqNums beyond the restored one.
      int raisedSequence =
          Math.min(state.nextOutboundSequence(), SessionState.MAX_SEQUENCE)
              + SEQUENCES_SKIPPED_AFTER_RESTORE;
      loadedState =
          loadedState.withSequences(
              Math.max(raisedSequence, options.nextExpectedSequence()),
              // It may also have answered any request before this Logon.
              new Refusals(options.logonSequence() - 1, Refusals.NO_MARKER));
    }
    String problem = options.findSequenceProblem(loadedState);
    if (problem == null) {
      problem = options.findFirmProblem(state, requests.getLogon().permittedFirms());
    }
    if (problem != null) {
      listener.onFailure(problem);
      return;
    }
    // A session without a stored state may have begun in the abandoned history, even if it resets.
    if (state.resumePoints().getReportSequences().length == 0
        && options.reportStart() == SessionOptions.ReportStart.RESUME
        && historyChanged) {
      reportFailure(SessionError.forChangedHistory(state.historyId(), getHistoryId()));
      return;
    }

    if (options.continuesUnknownSession(state) && !followsRefusedReset) {
      // A connection without a stored state may have refused any request before this Logon.
      loadedState =
          loadedState.withSequences(
              loadedState.nextOutboundSequence(),
              new Refusals(options.logonSequence() - 1, Refusals.NO_MARKER));
      if (options.reportStart() == SessionOptions.ReportStart.RESUME) {
        options = options.withReportStart(SessionOptions.ReportStart.OLDEST);
      }
    }
    unanswered.applyLogon(
        options.resetsSequences() || followsLostReset, requests.getLogon().tradingDay());
    if (options.reportStart() == SessionOptions.ReportStart.NOW || options.firm() != state.firm()) {
      // No report would answer an accepted one, and another firm would make it another request.
      unanswered.clearRequests();
    }
    if (options.nextExpectedSequence() > 0) {
      loadedState = loadedState.rewindTo(options.nextExpectedSequence());
    }
    ReportCursor cursor =
        switch (options.reportStart()) {
          case RESUME -> loadedState.getCursor();
          case OLDEST -> ReportCursor.OLDEST;
          case NOW -> ReportCursor.NOW;
        };
    relay = new ReportRelay(venue, reports, requests, options.dropCopy(), listener);
    reports.subscribe(
        firms, ReportTopic.FILLS.getMask() | ReportTopic.ORDER_EVENTS.getMask(), cursor);
  }

  @Override
  public void onSave(SessionState state) {
    CancelOnDisconnect cancelOnDisconnect = options.cancelOnDisconnect();
    if (cancelOnDisconnect != null && !cancelsOnDisconnect) {
      // Not before the takeover, or each refused Logon would restart the grace period.
      cancelsOnDisconnect = true;
      deferredState = state;
      requests.enableCancelOnDisconnect(cancelOnDisconnect);
    } else {
      fence.completeTakeover(() -> listener.onSave(this, state));
    }
  }

  @Override
  public void onConflict() {
    listener.onConflict();
  }

  @Override
  public void onStoreFailure(String cause) {
    listener.onFailure(cause);
  }

  private void reportFailure(SessionError error) {
    boolean invalidCursor =
        error.code() == SessionError.Code.INVALID_CURSOR
            || error.code() == SessionError.Code.HISTORY_CHANGED;
    listener.onFailure(
        error.message()
            + (invalidCursor ? "; log on with " + CustomTags.REPORT_START + "=OLDEST" : ""));
  }

  /** Takes the session over, and reserves outbound MsgSeqNums. */
  private void saveInitialState(boolean resumesReports) {
    ConfirmedRequests stored = loadedState.confirmedRequests();
    // The abandoned history may have had later connections, with the next numbers.
    confirmedRequests =
        HistoryIds.matchesHistory(loadedState.historyId(), getHistoryId())
            ? stored.startConnection(resumesReports, venue.loop().getRandom())
            : stored.startRange(venue.loop().getRandom());
    store.saveState(
        new SessionState(
            loadedState.nextInboundSequence(),
            loadedState.firstUnreadSequence(),
            loadedState.resolveInboundDay(connectionDay),
            options.chooseOutboundSequence(loadedState) + SessionState.RESERVED_SEQUENCES,
            loadedState.highestFillEpoch(),
            getHistoryId(),
            options.firm(),
            loadedState.unconfirmedRejects(),
            RefusalTracker.createInitialRefusals(loadedState, options),
            confirmedRequests,
            loadedState.failedReplaces(),
            loadedState.resumePoints(),
            null));
  }

  private final class GatewayEvents implements SessionListener {
    @Override
    public void onLogon(LogonAccepted logon) {
      store.rereadLedger();
      SessionState savedState = deferredState;
      if (savedState != null && requests.isLoggedOn()) {
        deferredState = null;
        onSave(savedState);
      }
      if (!firms.isEmpty() || !requests.isLoggedOn() || !reports.isLoggedOn()) {
        return;
      }
      firms =
          options.firm() == SessionOptions.ALL_FIRMS
              ? logon.permittedFirms()
              : FirmSet.of(options.firm());
      checkFirms(requests, () -> checkFirms(reports, store::loadState));
    }

    @Override
    public void onListingChange(LogonAccepted updated) {
      listener.onVenueChange();
    }

    /** Runs {@code next} if {@code session}, whose listing may lag, can act for the firms. */
    private void checkFirms(ClientSession session, Runnable next) {
      if (canActForFirms(session)) {
        next.run();
        return;
      }
      session.submitQuery(
          Query.forListingBarrier(0),
          result -> {
            if (closed) {
              return;
            }
            if (canActForFirms(session)) {
              next.run();
            } else if (result.reason() == Reason.NONE) {
              listener.onFailure(
                  "the credential may act only for firms " + session.getLogon().permittedFirms());
            } else {
              listener.onDismissal();
              listener.onFailure("shard 0 has not confirmed the list of firms; try again");
            }
          });
    }

    private boolean canActForFirms(ClientSession session) {
      return !firms.isEmpty() && session.getLogon().permittedFirms().containsAll(firms);
    }

    @Override
    public void onSubscribed() {
      boolean resumes =
          options.reportStart() == SessionOptions.ReportStart.RESUME
              && loadedState.resumePoints().getReportSequences().length > 0;
      if (!resumes) {
        loadedState =
            loadedState.withReportStart(
                getRelay().getRelayedSequences(),
                options.reportStart() == SessionOptions.ReportStart.OLDEST);
      }
      fence.prepareTakeover();
      saveInitialState(resumes);
    }

    @Override
    public void onCheckpoint(Checkpoint checkpoint) {
      store.onCheckpoint(checkpoint);
    }

    @Override
    public void onResult(long correlationId, Reason reason, long orderId, int tradingDay) {
      submitter.onResult(correlationId, reason, orderId, tradingDay);
      listener.onBacklogChange();
    }

    @Override
    public void onReport(ExecutionReport report) {
      if (!requests.isClosed()) {
        getRelay().onReport(report);
      }
    }

    @Override
    public void onBust(ExecutionReport bust) {
      if (!requests.isClosed()) {
        getRelay().onBust(bust);
      }
    }

    @Override
    public void onProgress(int shard, long openEpoch) {
      if (!requests.isClosed()) {
        getRelay().onProgress(shard, openEpoch);
      }
    }

    @Override
    public void onGatewayLeaving(String message) {
      dismissed = true;
      listener.onDismissal();
      listener.onFailure(message);
      preventLogonAfterDismissal();
    }

    @Override
    public void onDisconnect(String reason) {
      venue.loop().defer(this::preventLogonAfterDismissal);
    }

    /** Another loop could still accept that logon, which shards take for the initiator's return. */
    private void preventLogonAfterDismissal() {
      if (dismissed && cancelsOnDisconnect && !requests.isLoggedOn()) {
        closeRequestConnection();
      }
    }

    @Override
    public void onFailure(SessionError error) {
      reportFailure(error);
    }
  }
}
