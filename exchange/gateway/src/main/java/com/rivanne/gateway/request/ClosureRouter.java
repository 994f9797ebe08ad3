package com.rivanne.gateway.request;

import com.rivanne.cluster.shard.QueryRequest;
import com.rivanne.cluster.shard.QueryResponse;
import com.rivanne.gateway.limits.SharedPool;
import com.rivanne.gateway.link.LeaderTracker;
import com.rivanne.gateway.session.CredentialUsage;
import com.rivanne.gateway.session.Session;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.StreamClosures;
import com.rivanne.transport.Connection;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Has shards confirm {@link StreamClosures}. Each shard has at most one request in flight, for the
 * closures of all sessions. So a failover of many FIX sessions takes about two round trips, and
 * uses no credential's query window. Loop-owned.
 */
final class ClosureRouter {
  private static final int MAX_PENDING_CLOSURES = 1 << 19;
  private static final int MAX_STREAMS_PER_REQUEST = 4096;

  private record PendingClosure(Session session, long queryId, long streamId, long deadlineTick) {}

  private final List<ShardQueue> queues;
  private final LongSupplier queryIdSource;
  private final SharedPool<CredentialUsage> slots = new SharedPool<>(MAX_PENDING_CLOSURES);
  private final DeferredTask sendTask;
  private long tick;

  ClosureRouter(EventLoop loop, List<LeaderTracker> leaders, LongSupplier queryIdSource) {
    this.queryIdSource = queryIdSource;
    queues =
        IntStream.range(0, leaders.size())
            .mapToObj(shard -> new ShardQueue(shard, leaders.get(shard)))
            .toList();
    sendTask = new DeferredTask(loop, this::sendRequests);
  }

  /** Starts {@code closure}, or returns why it is refused. */
  Reason offerClosure(Session session, Query closure) {
    int shard = OrderIds.getShard(closure.orderId());
    if (shard >= queues.size()) {
      session.sendQueryResult(new QueryResult(closure.queryId(), Reason.NONE, List.of()));
    } else if (slots.tryAcquire(session.getUsage(), 1)) {
      session.pinToLoop();
      long streamId = StreamClosures.getStreamId(closure);
      long deadlineTick = tick + QueryRouter.TIMEOUT_TICKS;
      var pending = new PendingClosure(session, closure.queryId(), streamId, deadlineTick);
      queues.get(shard).closures.addLast(pending);
      sendTask.requestRun();
    } else {
      return Reason.GATEWAY_QUEUE_FULL;
    }
    return Reason.NONE;
  }

  void onResponse(QueryResponse response) {
    if (response.shard() < queues.size()) {
      queues.get(response.shard()).onResult(response.result());
    }
  }

  void onTick() {
    tick++;
    queues.forEach(ShardQueue::failExpiredClosures);
    sendRequests();
  }

  private void sendRequests() {
    queues.forEach(ShardQueue::sendRequest);
  }

  private final class ShardQueue {
    private final int shard;
    private final LeaderTracker leader;
    // Oldest first. The request in flight covers the first sentCount.
    private final ArrayDeque<PendingClosure> closures = new ArrayDeque<>();
    private int sentCount;
    private long sentQueryId;
    private int sentGeneration;

    ShardQueue(int shard, LeaderTracker leader) {
      this.shard = shard;
      this.leader = leader;
    }

    void sendRequest() {
      while (!closures.isEmpty() && leader.isUnavailable()) {
        finishFirstClosure(Reason.NO_LEADER);
      }
      Connection connection = leader.getConnection();
      if (closures.isEmpty()
          || connection == null
          || (sentCount > 0 && sentGeneration == leader.getGeneration())) {
        return;
      }
      Set<Long> streamIds = new LinkedHashSet<>();
      sentCount = 0;
      for (PendingClosure closure : closures) {
        streamIds.add(closure.streamId());
        sentCount++;
        if (streamIds.size() == MAX_STREAMS_PER_REQUEST) {
          break;
        }
      }
      sentQueryId = queryIdSource.getAsLong();
      sentGeneration = leader.getGeneration();
      QueryRequest.forClosures(shard, sentQueryId, List.copyOf(streamIds)).send(connection);
    }

    void onResult(QueryResult result) {
      if (result.queryId() != sentQueryId) {
        return;
      }
      if (result.reason().endsRetries()) {
        while (sentCount > 0) {
          finishFirstClosure(result.reason());
        }
        sendRequest();
      } else {
        // The next tick repeats the request.
        sentCount = 0;
      }
    }

    void failExpiredClosures() {
      while (!closures.isEmpty() && closures.getFirst().deadlineTick() <= tick) {
        finishFirstClosure(Reason.TIMEOUT);
      }
    }

    private void finishFirstClosure(Reason reason) {
      PendingClosure closure = closures.removeFirst();
      sentCount = Math.max(0, sentCount - 1);
      slots.addAmount(closure.session().getUsage(), -1);
      closure.session().sendQueryResult(new QueryResult(closure.queryId(), reason, List.of()));
    }
  }
}
