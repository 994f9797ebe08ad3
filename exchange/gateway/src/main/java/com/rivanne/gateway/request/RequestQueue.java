package com.rivanne.gateway.request;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.gateway.context.EpochTracker;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.limits.FairShare;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.gateway.link.LeaderTracker;
import com.rivanne.gateway.link.MatchingLink;
import com.rivanne.gateway.session.CredentialUsage;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.SessionTable;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.transport.Connection;
import com.rivanne.transport.DeferredTask;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bounded queue of one shard's unanswered requests. The requests since the last write leave as
 * one batch, and a new leader gets all unanswered batches again in their original order.
 * Loop-owned.
 *
 * <p>A shard serves requests in arrival order, so whatever is forwarded delays every other client.
 * A credential's requests beyond its window therefore wait here, in a backlog of their own.
 *
 * <p>Beyond the {@link OverloadLimit}, a request is refused, unless it requires its predecessor.
 * Its sender would send it and all later ones again, and the shard would idle during those round
 * trips. So such a request waits in its credential's backlog instead.
 *
 * <p>A refusal should not wait in the queue. So an order that would wait too long at the shard's
 * current rate is refused when it arrives. If the rate then falls, a request is still refused once
 * it has waited for 5 s, unless its sender retries in order and the shard still answers.
 */
public final class RequestQueue {
  private static final int TIMEOUT_TICKS = 50;
  // Expected waits: below TIMEOUT_TICKS, and below the client library's default requestTimeout.
  private static final int MAX_WAIT_TICKS = 35;
  private static final int MAX_ORDERED_WAIT_TICKS = 80;

  private static final long NO_TICK = -1;

  private final GatewayLimits limits;
  private final EpochTracker epochs;
  private final int shard;
  private final LeaderTracker leader;
  private final BatchPool pool;
  private final SessionTable sessions;
  private final DeferredTask sendTask;
  private final OverloadLimit overload;
  // This many requests fit whatever the other shards hold.
  private final int reservedRequestCount;
  // Below this queue length, hasQueueSpace holds for every session.
  private final int uncontendedRequestCount;

  private final InFlightBatches inFlight = new InFlightBatches();
  private final ArrayDeque<PendingBatch> unsentBatches = new ArrayDeque<>();
  private final RequestBacklogs backlogs;
  // The batch of the last request, and how many more it takes before any limit can be reached.
  private @Nullable PendingBatch openBatch;
  private int uncheckedCount;
  private int requestCount;
  private long tick;
  private long lastResultTick = NO_TICK;

  public RequestQueue(
      LoopContext context, int shard, LeaderTracker leader, BatchPool pool, SessionTable sessions) {
    limits = context.limits();
    epochs = context.epochs();
    this.shard = shard;
    this.leader = leader;
    this.pool = pool;
    this.sessions = sessions;
    reservedRequestCount = limits.maxRequests() / context.cluster().getShardCount();
    uncontendedRequestCount =
        Math.min(
            reservedRequestCount,
            Math.min(limits.maxSessionRequests(), limits.maxShardRequests() / 2));
    overload = new OverloadLimit(limits.credential().requestWindow());
    backlogs = new RequestBacklogs(shard, this::canForward);
    sendTask = new DeferredTask(context.loop(), this::sendBatches);
  }

  /** Returns whether the request repeats one that waits for credit, and so needs no permit. */
  public boolean takeCreditRetry(Session session, long sequence, int firm) {
    return pool.getCreditRetries().takeRequest(session.getSlot(), shard, sequence, firm);
  }

  /** Queues {@code request} and returns {@link Reason#NONE}, or returns why it is refused. */
  public Reason offerRequest(Session session, RequestRecord request) {
    CredentialUsage usage = session.getUsage();
    if (uncheckedCount <= 0
        || usage.getRequestCount(shard) >= usage.getRequestWindow()
        || session.hasRefusal(shard)) {
      Reason refusal = checkRequest(session, request);
      if (refusal != Reason.NONE) {
        return refusal;
      }
      selectOpenBatch(usage, request);
    }
    Objects.requireNonNull(openBatch).appendRequest(session, request);
    uncheckedCount--;
    requestCount++;
    pool.countRequest();
    return Reason.NONE;
  }

  private Reason checkRequest(Session session, RequestRecord request) {
    if (leader.isUnavailable()) {
      return Reason.NO_LEADER;
    }
    overload.countRequest(request.getRequest().getInstrumentId());
    if (overload.isWatchingInstruments()
        && requestCount > session.getUsage().getRequestCount(shard)) {
      overload.recordSharing();
    }
    if (session.followsRefusal(shard, request)
        || wouldWaitTooLong(session, request.getRequest())
        || !tryFreeQueueSpace(session, request.getRequest())
        || isRefusedByOverload(session, request)) {
      session.recordRefusal(shard, request.getSequence());
      return Reason.GATEWAY_QUEUE_FULL;
    }
    session.clearRefusal(shard);
    return Reason.NONE;
  }

  private void selectOpenBatch(CredentialUsage usage, RequestRecord request) {
    ArrayDeque<PendingBatch> batches =
        needsBacklog(usage, request) ? backlogs.reserveRequest(usage) : unsentBatches;
    PendingBatch batch = batches.peekLast();
    if (batch == null || !batch.canAppend(tick)) {
      batch = pool.acquireBatch(shard, tick);
      batches.addLast(batch);
      sendTask.requestRunBeforeWrite(leader.getConnection());
    }
    int batchSpace = RequestBatch.MAX_REQUEST_COUNT - batch.getRequestCount();
    int queueSpace =
        overload.isWatchingInstruments() || overload.getBackloggedRate() > 0
            ? 0
            : uncontendedRequestCount - requestCount;
    openBatch = batch;
    uncheckedCount = backlogs.isEmpty() ? Math.min(batchSpace, queueSpace) : 0;
  }

  /** Returns whether a request has been unanswered for a whole tick, or has no leader to go to. */
  public boolean isDelayed() {
    List<PendingBatch> batches = inFlight.getBatches();
    return leader.getConnection() == null
        || (!batches.isEmpty() && batches.getFirst().getCreationTick() < tick - 1);
  }

  public void onResults(MatchingLink source, BatchReply reply, ByteReader results) {
    if (!isFromLatestLeader(source, reply)) {
      return;
    }
    PendingBatch batch = inFlight.getBatch(reply);
    int outstandingCount = batch.getOutstandingCount();
    try {
      for (int index = reply.getFirstIndex(); results.hasRemaining(); index++) {
        Reason reason = reply.readResult(results);
        batch.addResult(index, reason, reply.getOrderId(), reply.getTradingDay());
      }
    } finally {
      countResults(batch, outstandingCount - batch.getOutstandingCount());
    }
    if (!unsentBatches.isEmpty() || !backlogs.isEmpty()) {
      sendTask.requestRun();
    }
  }

  /** Takes back the refused batch and all later ones, none of which did anything. */
  public void onRefusal(MatchingLink source, BatchReply reply) {
    if (isFromLatestLeader(source, reply)) {
      leader.revokeLeadership(source);
      inFlight.removeBatchesFrom(reply.getBatchNumber()).forEach(this::requeueBatch);
    }
  }

  public void onNewLeader() {
    for (PendingBatch batch : inFlight.removeBatchesFrom(1)) {
      batch.markPossiblyApplied();
      requeueBatch(batch);
    }
    overload.clearLimit();
    sendTask.requestRun();
  }

  public void onTick() {
    tick++;
    // A client that fills its own window and then waits for results does not overload a shard.
    overload.onTick(
        requestCount,
        pool.getRequestCount() > limits.maxSessionRequests(),
        leader.isSaturated(shard));
    long expiredTick = leader.isUnavailable() ? tick : tick - TIMEOUT_TICKS;
    // A shard that still answers will reach every forwarded batch. A timeout would only discard
    // those results and cause retries, which add load to an overloaded shard.
    for (PendingBatch batch : inFlight.getBatches()) {
      if (Math.max(batch.getCreationTick(), lastResultTick) <= expiredTick) {
        batch.answerRemainingRequests(Reason.TIMEOUT);
      }
    }
    boolean isAnswering = lastResultTick > expiredTick;
    // A batch from a backlog can be older than those before it.
    unsentBatches.removeIf(
        batch -> batch.getCreationTick() <= expiredTick && expireBatch(batch, isAnswering));
    backlogs.expireBatches(expiredTick, batch -> expireBatch(batch, isAnswering));
    // The leader's link may have become responsive again.
    sendBatches();
  }

  /** Returns whether no request of the unsent {@code batch} remains, and it is released. */
  private boolean expireBatch(PendingBatch batch, boolean isShardAnswering) {
    Reason refusal = leader.getConnection() == null ? Reason.NO_LEADER : Reason.GATEWAY_QUEUE_FULL;
    if (isShardAnswering) {
      uncountRequests(batch.refuseUnorderedRequests(refusal));
      if (batch.getRequestCount() > 0) {
        return false;
      }
    }
    batch.answerRemainingRequests(refusal);
    releaseBatch(batch);
    return true;
  }

  /**
   * A credential's requests advance by its forwarded ones whenever the shard has answered all that
   * is forwarded. Cancels pass, and so does a session that holds less than the smallest window. A
   * new leader can be slow for seconds, so a sender that retries in order passes until the timeout.
   */
  private boolean wouldWaitTooLong(Session session, OrderRequest request) {
    int answersPerTick = overload.getBackloggedRate();
    boolean isOrdered = sessions.retriesInOrder(session.getSlot());
    if (answersPerTick == 0
        || !request.hasTerms()
        || session.getRequestCount(shard) < limits.credential().requestWindow()
        || (isOrdered && overload.getBackloggedTickCount() < TIMEOUT_TICKS)) {
      return false;
    }
    CredentialUsage usage = session.getUsage();
    int ownCount = usage.getRequestCount(shard);
    int ownForwardedCount = ownCount - backlogs.getRequestCount(usage);
    long forwardedCount = (long) requestCount - backlogs.getRequestCount();
    long maxTicks = isOrdered ? MAX_ORDERED_WAIT_TICKS : MAX_WAIT_TICKS;
    if (forwardedCount * ownCount <= maxTicks * answersPerTick * ownForwardedCount
        || ownForwardedCount == 0) {
      return false;
    }
    overload.recordOverflow();
    return true;
  }

  private boolean needsBacklog(CredentialUsage usage, RequestRecord request) {
    return backlogs.getRequestCount(usage) > 0
        || usage.getRequestCount(shard) >= usage.getRequestWindow()
        || (request.isPredecessorRequired()
            && overload.isShared()
            && exceedsOverloadLimit(usage, request));
  }

  /** The limit protects other credentials, so a credential that is alone fills its window. */
  private boolean canForward(CredentialUsage usage, int forwardedCount) {
    if (forwardedCount >= usage.getRequestWindow()) {
      return false;
    }
    if (!overload.isShared()
        || requestCount - backlogs.getRequestCount() < overload.getLimit()
        || isBelowEqualPart(forwardedCount)) {
      return true;
    }
    overload.recordExcess();
    return false;
  }

  /**
   * Each flooding credential halves the free space, so about 20 leave none. A request within its
   * credential's window therefore displaces the newest requests of the longest backlog.
   */
  private boolean tryFreeQueueSpace(Session session, OrderRequest request) {
    if (session.getRequestCount(shard) >= limits.maxSessionRequests()) {
      overload.recordOverflow();
      return false;
    }
    CredentialUsage usage = session.getUsage();
    while (!hasQueueSpace(session, request)) {
      if (backlogs.isEmpty()
          || usage.getRequestCount(shard) >= usage.getRequestWindow()
          || backlogs.getRequestCount(usage) > 0) {
        overload.recordOverflow();
        return false;
      }
      PendingBatch batch = backlogs.removeLastOfLongest();
      batch.answerRemainingRequests(Reason.GATEWAY_QUEUE_FULL);
      releaseBatch(batch);
    }
    return true;
  }

  private boolean hasQueueSpace(Session session, OrderRequest request) {
    int shardCapacity = Limits.getQueueCapacity(limits.maxShardRequests(), request);
    int loopCapacity = Limits.getQueueCapacity(limits.maxRequests(), request);
    int credentialRequestCount = session.getUsage().getRequestCount(shard);
    return FairShare.canAcquire(credentialRequestCount, requestCount, shardCapacity)
        && (requestCount < reservedRequestCount
            || FairShare.canAcquire(requestCount, pool.getRequestCount(), loopCapacity));
  }

  /** A session that retries in order does not mark its oldest request, so that one passes too. */
  private boolean isRefusedByOverload(Session session, RequestRecord request) {
    if (request.isPredecessorRequired()
        || !exceedsOverloadLimit(session.getUsage(), request)
        || session.getRequestCount(shard) == 0) {
      return false;
    }
    overload.recordExcess();
    return true;
  }

  /**
   * Cancels pass, and so do an instrument within its share and a credential that holds less than an
   * equal part of the limit. The backlogs of other credentials do not count, because {@code
   * request} would pass them.
   */
  private boolean exceedsOverloadLimit(CredentialUsage usage, RequestRecord request) {
    int limit = overload.getLimit();
    return requestCount >= limit
        && request.getRequest().hasTerms()
        && overload.exceedsShare(request.getRequest().getInstrumentId())
        && !isBelowEqualPart(usage.getRequestCount(shard))
        && requestCount - backlogs.getRequestCount() + backlogs.getRequestCount(usage) >= limit;
  }

  private boolean isBelowEqualPart(int credentialRequestCount) {
    return credentialRequestCount * (long) sessions.getHolderCount(shard) < overload.getLimit();
  }

  private boolean isFromLatestLeader(MatchingLink source, BatchReply reply) {
    return leader.isLatestLink(source) && reply.getTenure() == leader.getTenure();
  }

  private void sendBatches() {
    uncheckedCount = 0;
    backlogs.moveBatches(unsentBatches);
    Connection connection = leader.getConnection();
    while (connection != null && !unsentBatches.isEmpty() && inFlight.hasSpace()) {
      PendingBatch batch = unsentBatches.removeFirst();
      if (sessions.mayHaveRevokedRequests()) {
        uncountRequests(batch.removeObsoleteRequests());
        if (batch.getRequestCount() == 0) {
          releaseBatch(batch);
          continue;
        }
      }
      inFlight.addBatch(batch);
      RequestBatch.send(
          connection,
          shard,
          leader.getTenure(),
          batch.getNumber(),
          epochs.getHighestFillEpoch(),
          batch.getRequestCount(),
          batch.getRecords());
    }
  }

  private void countResults(PendingBatch batch, int resultCount) {
    if (resultCount > 0) {
      lastResultTick = tick;
      overload.recordAnswers(resultCount, batch.getRoundTripNs());
      batch.recordLatency(resultCount);
      uncountRequests(resultCount);
      if (inFlight.countResults(batch, resultCount)) {
        releaseBatch(batch);
      }
    }
  }

  private void requeueBatch(PendingBatch batch) {
    if (batch.isAbandoned()) {
      releaseBatch(batch);
      return;
    }
    if (batch.getOutstandingCount() < batch.getRequestCount()) {
      uncountRequests(batch.removeObsoleteRequests());
    }
    if (batch.getRequestCount() == 0) {
      releaseBatch(batch);
    } else {
      unsentBatches.addFirst(batch);
    }
  }

  private void uncountRequests(int count) {
    requestCount -= count;
    pool.uncountRequests(count);
  }

  private void releaseBatch(PendingBatch batch) {
    uncountRequests(batch.getOutstandingCount());
    pool.releaseBatch(batch);
  }
}
