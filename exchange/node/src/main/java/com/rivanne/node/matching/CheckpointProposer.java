package com.rivanne.node.matching;

import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.matching.CheckpointTable;
import com.rivanne.matching.ShardEntries;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.replication.Replica;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.RateLimiter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Proposes the checkpoint swaps of one leader's term, and answers each once it is applied. A swap
 * that cannot be proposed gets no answer, and its client repeats it. Owned by the shard's event
 * loop.
 */
final class CheckpointProposer {
  private static final int MAX_PENDING_SWAPS = 1024;
  // For each owner. FIX sessions must still log on, to cancel.
  private static final int LOW_SPACE_BYTES_PER_SECOND = 16 << 10;
  private static final long LOW_SPACE_BURST_NS = TimeUnit.SECONDS.toNanos(4);

  private final EventLoop loop;
  private final Replica replica;
  private final CheckpointTable table;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private final Map<String, Integer> pendingCountsByOwner = new HashMap<>();
  private final Map<String, RateLimiter> lowSpaceLimitersByOwner = new HashMap<>();

  private record Proposal(long index, Connection connection, CheckpointRequest request) {}

  CheckpointProposer(EventLoop loop, Replica replica, CheckpointTable table) {
    this.loop = loop;
    this.replica = replica;
    this.table = table;
  }

  void proposeSwap(Connection connection, CheckpointRequest request) {
    // An owner gets at most half of the slots that the others leave.
    if (pendingCountsByOwner.getOrDefault(request.owner(), 0)
        >= MAX_PENDING_SWAPS - proposals.size()) {
      return;
    }
    byte[] payload = ShardEntries.encodeSwapCheckpoint(request);
    if (replica.isDiskSpaceLow() && !tryAcquireLowSpace(request.owner(), payload.length)) {
      return;
    }
    long index = replica.proposeEntry(payload);
    if (index != Replica.NOT_PROPOSED) {
      proposals.add(new Proposal(index, connection, request));
      pendingCountsByOwner.merge(request.owner(), 1, Integer::sum);
    }
  }

  private boolean tryAcquireLowSpace(String owner, int byteCount) {
    long nowNs = loop.getTimeNs();
    RateLimiter limiter =
        lowSpaceLimitersByOwner.computeIfAbsent(
            owner, _ -> new RateLimiter(LOW_SPACE_BYTES_PER_SECOND, LOW_SPACE_BURST_NS, nowNs));
    if (limiter.getDelayNs(nowNs) > 0) {
      return false;
    }
    limiter.acquireUnits(byteCount, nowNs);
    return true;
  }

  void answerSwaps(long appliedIndex) {
    while (!proposals.isEmpty() && proposals.getFirst().index() <= appliedIndex) {
      Proposal proposal = proposals.removeFirst();
      CheckpointRequest request = proposal.request();
      pendingCountsByOwner.merge(request.owner(), -1, Integer::sum);
      Checkpoint checkpoint = table.getCheckpoint(request);
      new CheckpointResponse(request.swapId(), checkpoint).send(proposal.connection());
    }
  }
}
