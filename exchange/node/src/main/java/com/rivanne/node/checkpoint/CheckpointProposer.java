package com.rivanne.node.checkpoint;

import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointTable;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.replication.Replica;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.RateLimiter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Proposes the checkpoint swaps of one leader's term, and answers each once it is applied. A swap
 * that cannot be proposed gets no answer, and its client repeats it. Owned by the group's event
 * loop.
 */
public final class CheckpointProposer {
  private static final int MAX_PENDING_SWAPS = 1024;
  // For each owner. FIX sessions must still log on, to cancel.
  private static final int LOW_SPACE_BYTES_PER_SECOND = 16 << 10;
  private static final long LOW_SPACE_BURST_NS = TimeUnit.SECONDS.toNanos(4);
  // Each owner may add this fraction of the heap while a voter is near its limit, for that reason.
  private static final int LOW_HEAP_GROWTH_DIVISOR = 4096;
  // Each owner may add this fraction of the heap in a second, so that it cannot pass both of the
  // heap's limits between two health checks and stop all orders.
  private static final int GROWTH_RATE_DIVISOR = 32;
  private static final long GROWTH_BURST_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Replica replica;
  private final CheckpointTable table;
  private final Function<CheckpointRequest, byte[]> entryEncoder;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private final Map<String, Integer> pendingCountsByOwner = new HashMap<>();
  private final Map<String, RateLimiter> lowSpaceLimitersByOwner = new HashMap<>();
  private final Map<String, Long> lowHeapMaxBytesByOwner = new HashMap<>();
  private final Map<String, RateLimiter> growthLimitersByOwner = new HashMap<>();

  private record Proposal(long index, CheckpointRequest request, Consumer<Checkpoint> callback) {}

  public CheckpointProposer(
      EventLoop loop,
      Replica replica,
      CheckpointTable table,
      Function<CheckpointRequest, byte[]> entryEncoder) {
    this.loop = loop;
    this.replica = replica;
    this.table = table;
    this.entryEncoder = entryEncoder;
  }

  public void proposeSwap(CheckpointRequest request, Consumer<Checkpoint> callback) {
    // An owner gets at most half of the slots that the others leave.
    if (pendingCountsByOwner.getOrDefault(request.owner(), 0)
        >= MAX_PENDING_SWAPS - proposals.size()) {
      return;
    }
    int addedBytes = table.getAddedBytes(request);
    if (addedBytes > 0 && !tryAcquireHeap(request.owner(), addedBytes)) {
      return;
    }
    byte[] payload = entryEncoder.apply(request);
    if (replica.isDiskSpaceLow() && !tryAcquireLowSpace(request.owner(), payload.length)) {
      return;
    }
    long index = replica.proposeEntry(payload);
    if (index != Replica.NOT_PROPOSED) {
      proposals.add(new Proposal(index, request, callback));
      pendingCountsByOwner.merge(request.owner(), 1, Integer::sum);
    }
  }

  private boolean tryAcquireHeap(String owner, int byteCount) {
    long heapBytes = replica.getMaxHeapBytes();
    if (replica.isStateNearHeapLimit() || replica.isMemoryLow()) {
      long storedBytes = table.getStoredBytes(owner);
      long maxBytes =
          lowHeapMaxBytesByOwner.computeIfAbsent(
              owner, _ -> storedBytes + heapBytes / LOW_HEAP_GROWTH_DIVISOR);
      if (storedBytes + byteCount > maxBytes) {
        return false;
      }
    } else {
      lowHeapMaxBytesByOwner.clear();
    }
    double bytesPerSecond = (double) heapBytes / GROWTH_RATE_DIVISOR;
    return tryAcquireBytes(
        growthLimitersByOwner.computeIfAbsent(
            owner, _ -> new RateLimiter(bytesPerSecond, GROWTH_BURST_NS, loop.getTimeNs())),
        byteCount);
  }

  private boolean tryAcquireLowSpace(String owner, int byteCount) {
    return tryAcquireBytes(
        lowSpaceLimitersByOwner.computeIfAbsent(
            owner,
            _ -> new RateLimiter(LOW_SPACE_BYTES_PER_SECOND, LOW_SPACE_BURST_NS, loop.getTimeNs())),
        byteCount);
  }

  private boolean tryAcquireBytes(RateLimiter limiter, int byteCount) {
    long nowNs = loop.getTimeNs();
    if (limiter.getDelayNs(nowNs) > 0) {
      return false;
    }
    limiter.acquireUnits(byteCount, nowNs);
    return true;
  }

  public void answerSwaps(long appliedIndex) {
    while (!proposals.isEmpty() && proposals.getFirst().index() <= appliedIndex) {
      Proposal proposal = proposals.removeFirst();
      CheckpointRequest request = proposal.request();
      pendingCountsByOwner.merge(request.owner(), -1, Integer::sum);
      proposal.callback().accept(table.getCheckpoint(request));
    }
  }
}
