package com.rivanne.client;

import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.StreamClosures;
import com.rivanne.transport.Connection;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A session's unanswered queries. A query is idempotent, so it is sent again after any refusal or
 * reconnect until its timeout. Owned by the session's event loop.
 */
final class PendingQueries {
  private static final int MAX_PENDING_QUERIES = 4_096;

  private final LoopResources resources;
  private final GatewayLink link;
  private final ClientOptions options;
  private final Map<Long, PendingQuery> queriesById = new LinkedHashMap<>();
  private long nextQueryId = 1;

  PendingQueries(LoopResources resources, GatewayLink link, ClientOptions options) {
    this.resources = resources;
    this.link = link;
    this.options = options;
  }

  void submitQuery(Query unnumbered, Consumer<QueryResult> callback) {
    Query query = unnumbered.withQueryId(nextQueryId++);
    long deadlineNs = resources.loop.getTimeNs() + options.requestTimeout().toNanos();
    PendingQuery pending = new PendingQuery(query, deadlineNs, callback);
    if (link.isClosed() || queriesById.size() >= MAX_PENDING_QUERIES) {
      pending.lastReason = link.isClosed() ? Reason.NO_GATEWAY : Reason.CLIENT_QUEUE_FULL;
      callback.accept(pending.createFailure());
      return;
    }
    queriesById.put(query.queryId(), pending);
    sendQuery(pending);
  }

  boolean isEmpty() {
    return queriesById.isEmpty();
  }

  void onAnswer(QueryResult result) {
    PendingQuery pending = queriesById.get(result.queryId());
    if (pending == null) {
      return;
    }
    // Requests wait for a closure, and must get its refusal at once.
    if (pending.query.isFinishedBy(result.reason()) || StreamClosures.isClosure(pending.query)) {
      completeQuery(result);
    } else {
      pending.possiblyApplied |= result.reason() == Reason.TIMEOUT;
      pending.endAttempt(result.reason());
    }
  }

  void onDisconnect() {
    for (PendingQuery pending : queriesById.values()) {
      pending.possiblyApplied |= pending.inFlight;
      pending.endAttempt(Reason.NO_GATEWAY);
    }
  }

  void onLogon() {
    queriesById.values().forEach(this::sendQuery);
  }

  void checkTimeouts(long nowNs) {
    if (queriesById.isEmpty()) {
      return;
    }
    for (PendingQuery pending : List.copyOf(queriesById.values())) {
      long allowedOverdueNs =
          pending.inFlight || link.isSwitching() ? options.lastAttemptTimeout().toNanos() : 0;
      if (nowNs - pending.deadlineNs >= allowedOverdueNs) {
        completeQuery(pending.createFailure());
      } else if (!pending.inFlight) {
        sendQuery(pending);
      }
    }
  }

  void abandonQueries() {
    List.copyOf(queriesById.values()).forEach(pending -> completeQuery(pending.createFailure()));
  }

  void abandonInstruments(BitSet instrumentIds) {
    for (PendingQuery pending : List.copyOf(queriesById.values())) {
      int instrumentId = pending.query.instrumentId();
      if (instrumentId >= 0 && instrumentIds.get(instrumentId)) {
        completeQuery(pending.createFailure());
      }
    }
  }

  private void sendQuery(PendingQuery pending) {
    if (link.isLoggedOn()) {
      pending.inFlight = true;
      Connection connection = link.getConnection();
      resources.encoder.writeQuery(connection.beginFrame(), pending.query);
      connection.endFrame();
    }
  }

  private void completeQuery(QueryResult result) {
    PendingQuery pending = queriesById.remove(result.queryId());
    if (pending != null) {
      resources.recordEvent();
      pending.callback.accept(result);
    }
  }

  private static final class PendingQuery {
    private final Query query;
    private final long deadlineNs;
    private final Consumer<QueryResult> callback;
    private boolean inFlight;
    private boolean possiblyApplied;
    private Reason lastReason = Reason.NO_GATEWAY;

    PendingQuery(Query query, long deadlineNs, Consumer<QueryResult> callback) {
      this.query = query;
      this.deadlineNs = deadlineNs;
      this.callback = callback;
    }

    void endAttempt(Reason reason) {
      inFlight = false;
      lastReason = reason;
    }

    QueryResult createFailure() {
      boolean unknown = inFlight || (possiblyApplied && query.rejection() != null);
      return new QueryResult(query.queryId(), unknown ? Reason.TIMEOUT : lastReason, List.of());
    }
  }
}
