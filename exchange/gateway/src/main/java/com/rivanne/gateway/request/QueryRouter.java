package com.rivanne.gateway.request;

import com.rivanne.cluster.shard.QueryRequest;
import com.rivanne.cluster.shard.QueryResponse;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.context.VenueListing;
import com.rivanne.gateway.limits.FairShare;
import com.rivanne.gateway.limits.SharedPool;
import com.rivanne.gateway.link.LeaderTracker;
import com.rivanne.gateway.session.CredentialUsage;
import com.rivanne.gateway.session.Session;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.wire.ListPosition;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.StreamClosures;
import com.rivanne.transport.Connection;
import com.rivanne.transport.DeferredTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends each query to the leaders of the shards that could hold the order, and merges their
 * answers. A query fails unless all of them answer. A credential's queries beyond its window wait
 * here, where they delay no other client. Loop-owned.
 */
public final class QueryRouter {
  static final int TIMEOUT_TICKS = 50;

  private static final int NOT_SENT = 0;
  private static final int WORK_UNITS_PER_SHARD = 4;
  private static final int WORK_UNITS_PER_LIST_PAGE = 64;
  private static final int MAX_RETAINED_MATCH_BYTES = 32 << 20;

  private final VenueListing listing;
  private final int maxShardQueries;
  private final List<LeaderTracker> leaders;
  private final Map<Long, PendingQuery> pendingQueries = new LinkedHashMap<>();
  private final Map<CredentialUsage, ArrayDeque<PendingQuery>> backlogs = new LinkedHashMap<>();
  private final SharedPool<CredentialUsage> matchBuffers =
      new SharedPool<>(MAX_RETAINED_MATCH_BYTES);
  private final DeferredTask drainTask;
  private final ClosureRouter closures;
  private long lastQueryId;
  private int shardQueryCount;

  public QueryRouter(LoopContext context, List<LeaderTracker> leaders) {
    listing = context.listing();
    maxShardQueries = context.limits().maxShardQueries();
    this.leaders = leaders;
    drainTask = new DeferredTask(context.loop(), this::drainBacklogs);
    closures = new ClosureRouter(context.loop(), leaders, () -> ++lastQueryId);
  }

  /** Starts {@code query}, whose instrument must be listed, or returns why it is refused. */
  public Reason offerQuery(Session session, Query query) {
    return StreamClosures.isClosure(query)
        ? closures.offerClosure(session, query)
        : offerQuery(session, query, session::sendQueryResult);
  }

  /**
   * Calls {@code callback} once: with {@link Reason#NONE} when the listing has every addition that
   * preceded this call, or else with a reason whose status is busy or unavailable.
   */
  public void confirmListing(Session session, Consumer<Reason> callback) {
    Reason refusal =
        offerQuery(
            session,
            Query.forListingBarrier(0),
            result -> callback.accept(Query.getBarrierReason(result.reason())));
    if (refusal != Reason.NONE) {
      callback.accept(refusal);
    }
  }

  /** Calls {@code callback} once, with the reason that {@link Query#forRejection} describes. */
  public void storeRejection(
      Session session, ReferenceRejection rejection, int shard, Consumer<Reason> callback) {
    Reason refusal =
        offerQuery(
            session,
            Query.forRejection(rejection, shard),
            result -> callback.accept(result.reason()));
    if (refusal != Reason.NONE) {
      callback.accept(refusal);
    }
  }

  private Reason offerQuery(Session session, Query query, Consumer<QueryResult> callback) {
    int heldCount = session.getUsage().getShardQueryCount();
    // A few flooding credentials leave no free capacity, so each credential's first query passes.
    if (heldCount > 0 && !FairShare.canAcquire(heldCount, shardQueryCount, maxShardQueries)) {
      return Reason.GATEWAY_QUEUE_FULL;
    }
    PendingQuery pending = new PendingQuery(session, query, ++lastQueryId, callback);
    pendingQueries.put(lastQueryId, pending);
    shardQueryCount += pending.shardCount;
    session.addShardQueryCount(pending.shardCount);
    session.chargeWork(
        query.listPosition() == null
            ? WORK_UNITS_PER_SHARD * pending.shardCount
            : WORK_UNITS_PER_LIST_PAGE);
    backlogs.computeIfAbsent(session.getUsage(), _ -> new ArrayDeque<>()).addLast(pending);
    drainTask.requestRun();
    return Reason.NONE;
  }

  public void onResponse(QueryResponse response) {
    PendingQuery pending = pendingQueries.get(response.result().queryId());
    if (pending != null) {
      pending.addResponse(response);
    } else {
      closures.onResponse(response);
    }
  }

  public void onTick() {
    closures.onTick();
    for (PendingQuery pending : List.copyOf(pendingQueries.values())) {
      if (++pending.ageTicks >= TIMEOUT_TICKS) {
        pending.failQuery(Reason.TIMEOUT);
      } else if (pending.forwarded) {
        pending.sendRequests();
      }
    }
  }

  private void drainBacklogs() {
    backlogs.forEach(
        (usage, backlog) -> {
          while (!backlog.isEmpty() && usage.canForwardQuery()) {
            backlog.removeFirst().forwardUnlessExpired();
          }
        });
    backlogs.values().removeIf(ArrayDeque::isEmpty);
  }

  private IntStream selectShards(Query query) {
    if (query.listPosition() != null) {
      return IntStream.of(query.listPosition().shard()).filter(shard -> shard < leaders.size());
    }
    if (query.orderId() != OrderIds.NONE) {
      return IntStream.of(OrderIds.getShard(query.orderId()))
          .filter(shard -> shard < leaders.size());
    }
    return query.instrumentId() == Query.ANY_INSTRUMENT
        ? IntStream.range(0, leaders.size())
        : IntStream.of(listing.getReferenceData().getShard(query.instrumentId()));
  }

  private final class PendingQuery {
    private final Session session;
    private final Consumer<QueryResult> callback;
    private final long clientQueryId;
    private final Query query;
    private final int shardCount;
    // For each shard that has not answered, the generation of the leader that was asked.
    private final Map<Integer, Integer> queriedGenerations = new TreeMap<>();
    private final List<QueryResult.Match> matches = new ArrayList<>();
    private int matchBytes;
    private int archivedDay;
    private @Nullable ListPosition listPosition;
    private FirmExposure exposure = FirmExposure.UNLIMITED;
    private int ageTicks;
    private boolean forwarded;
    private boolean sent;

    PendingQuery(Session session, Query original, long queryId, Consumer<QueryResult> callback) {
      this.session = session;
      this.callback = callback;
      clientQueryId = original.queryId();
      query = original.withQueryId(queryId);
      selectShards(query).forEach(shard -> queriedGenerations.put(shard, NOT_SENT));
      // A query for a nonexistent shard also occupies the backlog.
      shardCount = Math.max(1, queriedGenerations.size());
    }

    void forwardUnlessExpired() {
      if (ageTicks < TIMEOUT_TICKS) {
        forwarded = true;
        session.getUsage().addForwardedQueryCount(1);
        sendRequests();
      }
    }

    void sendRequests() {
      // Checked first: clients repeat a failed query, and its requests would count in no window.
      if (queriedGenerations.keySet().stream()
          .map(leaders::get)
          .anyMatch(LeaderTracker::isUnavailable)) {
        failQuery(Reason.NO_LEADER);
        return;
      }
      for (Map.Entry<Integer, Integer> entry : queriedGenerations.entrySet()) {
        LeaderTracker leader = leaders.get(entry.getKey());

        Connection connection = leader.getConnection();
        if (connection != null && entry.getValue() != leader.getGeneration()) {
          entry.setValue(leader.getGeneration());
          sent = true;
          new QueryRequest(entry.getKey(), query).send(connection);
        }
      }
      finishIfAnswered();
    }

    void addResponse(QueryResponse response) {
      Reason reason = response.result().reason();
      if (reason != Reason.NONE && query.isFinishedBy(reason)) {
        finishQuery(reason);
      } else if (reason != Reason.NONE) {
        queriedGenerations.replace(response.shard(), NOT_SENT);
      } else if (queriedGenerations.remove(response.shard()) != null) {
        archivedDay = Math.max(archivedDay, response.result().archivedDay());
        listPosition = response.result().listPosition();
        if (response.result().exposure() != null) {
          exposure = exposure.addShard(response.result().exposure());
        }
        // Another firm's order must look exactly like one that does not exist.
        if (!session.getPermittedFirms().contains(response.firm())
            || tryAddMatches(response.result())) {
          finishIfAnswered();
        }
      }
    }

    /** Finishes the query and returns false if the matches of {@code result} exceed a limit. */
    private boolean tryAddMatches(QueryResult result) {
      int byteCount = result.estimateMatchBytes();
      if (matchBytes + byteCount > QueryResult.MAX_MATCH_BYTES) {
        finishQuery(QueryResult.TOO_MANY_MATCHES);
        return false;
      }
      if (!matchBuffers.tryAcquire(session.getUsage(), byteCount)) {
        finishQuery(Reason.GATEWAY_QUEUE_FULL);
        return false;
      }
      matchBytes += byteCount;
      matches.addAll(result.matches());
      return true;
    }

    /** A rejection that has reached a shard may be stored, and one that has not is refused. */
    void failQuery(Reason reason) {
      if (query.rejection() == null) {
        finishQuery(reason);
      } else {
        finishQuery(sent ? Reason.TIMEOUT : Reason.NO_LEADER);
      }
    }

    void finishQuery(Reason reason) {
      pendingQueries.remove(query.queryId());
      shardQueryCount -= shardCount;
      matchBuffers.addAmount(session.getUsage(), -matchBytes);
      session.addShardQueryCount(-shardCount);
      if (forwarded) {
        session.getUsage().addForwardedQueryCount(-1);
        drainTask.requestRun();
      }
      matches.sort(Comparator.comparingInt(QueryResult.Match::instrumentId));
      callback.accept(
          new QueryResult(
              clientQueryId,
              reason,
              reason == Reason.NONE ? matches : List.of(),
              archivedDay,
              listPosition,
              reason == Reason.NONE && query.asksForCredit() ? exposure : null));
    }

    private void finishIfAnswered() {
      if (queriedGenerations.isEmpty()) {
        finishQuery(Reason.NONE);
      }
    }
  }
}
