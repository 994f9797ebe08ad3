package com.rivanne.gateway.request;

import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.ledger.LedgerSwapLinks;
import com.rivanne.gateway.limits.SharedPool;
import com.rivanne.gateway.link.LeaderTracker;
import com.rivanne.gateway.session.CredentialUsage;
import com.rivanne.gateway.session.Session;
import com.rivanne.protocol.wire.CheckpointCopy;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.RateLimiter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards checkpoint swaps to the group that stores their {@link CheckpointCopy}. Swaps beyond a
 * credential's window or byte rate for that group wait here. It never retries, because the client
 * repeats an unanswered swap. A session's equal swaps wait as one, which an answer to any of them
 * removes, so repeats cannot lengthen the wait that causes them. Loop-owned.
 */
public final class CheckpointRouter {
  // A swap is a log entry of its own.
  private static final int WORK_UNITS_PER_SWAP = 20;
  private static final int WORK_UNITS_PER_MERGED_SWAP = 1;
  private static final int OVERHEAD_BYTES_PER_SWAP = 512;
  private static final int MAX_FORWARDED_SWAPS_PER_CREDENTIAL = 32;
  private static final int MAX_WAITING_BYTES = 64 << 20;
  private static final int BYTES_PER_SECOND = 8 << 20;
  // All settlement shares the ledger's log.
  private static final int LEDGER_BYTES_PER_SECOND = 1 << 20;
  private static final long BURST_NS = 2 * LoopContext.TICK_NS;
  private static final int WINDOW_TIMEOUT_TICKS = 10;
  private static final int WAIT_TIMEOUT_TICKS = 50;

  private final EventLoop loop;
  private final List<LeaderTracker> leaders;
  private final LedgerSwapLinks ledger;
  private final SharedPool<CredentialUsage> waitingBytes = new SharedPool<>(MAX_WAITING_BYTES);
  private final Map<QueueKey, SwapQueue> queues = new LinkedHashMap<>();
  // The high half of a swap's ID is that of its session, so that a late answer is delivered too.
  private final Map<Integer, Session> sessionsById = new HashMap<>();
  private final Map<Session, Integer> idsBySession = new HashMap<>();
  private int lastSessionId;
  private int lastSwapNumber;
  private long tick;

  private record QueueKey(CredentialUsage usage, CheckpointCopy copy) {}

  private record SessionSwap(int sessionId, SwapCheckpoint swap)
      implements Comparable<SessionSwap> {
    private static final Comparator<SessionSwap> ORDER =
        Comparator.comparingInt(SessionSwap::sessionId)
            .thenComparing(entry -> entry.swap.name())
            .thenComparingLong(entry -> entry.swap.expectedVersion())
            .thenComparing(entry -> entry.swap.value(), Arrays::compare);

    int getByteCount() {
      return OVERHEAD_BYTES_PER_SWAP + swap.value().length;
    }

    // Bounds the time of a lookup among swaps whose hash codes a client has made equal.
    @Override
    public int compareTo(SessionSwap other) {
      return ORDER.compare(this, other);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof SessionSwap entry && compareTo(entry) == 0;
    }

    @Override
    public int hashCode() {
      return Objects.hash(
          sessionId, swap.name(), swap.expectedVersion(), Arrays.hashCode(swap.value()));
    }
  }

  private record ForwardedSwap(SessionSwap swap, long sendTick) {}

  public CheckpointRouter(LoopContext context, List<LeaderTracker> leaders) {
    loop = context.loop();
    ledger = new LedgerSwapLinks(context, this::onResponse);
    this.leaders = leaders;
  }

  public void forwardSwap(Session session, String credentialName, SwapCheckpoint swap) {
    int sessionId = idsBySession.computeIfAbsent(session, _ -> ++lastSessionId);
    sessionsById.put(sessionId, session);
    SwapQueue queue =
        queues.computeIfAbsent(
            new QueueKey(session.getUsage(), CheckpointCopy.forName(swap.name())),
            key -> new SwapQueue(key, key.copy().selectShard(credentialName, leaders.size())));
    var waiting = new SessionSwap(sessionId, swap);
    if (queue.arrivalTicksByWaitingSwap.replace(waiting, tick) != null) {
      session.chargeWork(WORK_UNITS_PER_MERGED_SWAP);
      return;
    }
    session.chargeWork(WORK_UNITS_PER_SWAP);
    if (waitingBytes.tryAcquire(session.getUsage(), waiting.getByteCount())) {
      queue.arrivalTicksByWaitingSwap.put(waiting, tick);
      queue.forwardSwaps();
    }
  }

  public void onResponse(CheckpointResponse response) {
    Session session = sessionsById.get((int) (response.swapId() >>> Integer.SIZE));
    if (session == null) {
      return;
    }
    session.sendCheckpoint(response.checkpoint());
    SwapQueue queue =
        queues.get(
            new QueueKey(session.getUsage(), CheckpointCopy.forName(response.checkpoint().name())));
    if (queue != null) {
      ForwardedSwap answered = queue.forwardedSwapsById.remove(response.swapId());
      if (answered != null) {
        queue.removeWaitingSwap(answered.swap());
      }
      queue.byteLimiter.acquireUnits(response.checkpoint().value().length, loop.getTimeNs());
      queue.forwardSwaps();
    }
  }

  public void onTick() {
    tick++;
    ledger.onTick();
    for (SwapQueue queue : queues.values()) {
      queue
          .forwardedSwapsById
          .values()
          .removeIf(swap -> tick - swap.sendTick() > WINDOW_TIMEOUT_TICKS);
      queue.forwardSwaps();
    }
    queues.values().removeIf(SwapQueue::isIdle);
  }

  public void removeSession(Session session) {
    sessionsById.remove(idsBySession.remove(session));
  }

  /** The unanswered swaps of one credential for one group. */
  private final class SwapQueue {
    private final CredentialUsage usage;
    private final int shard;
    private final boolean isLedger;
    // In the order of first arrival, with the tick of the latest repeat.
    private final SequencedMap<SessionSwap, Long> arrivalTicksByWaitingSwap = new LinkedHashMap<>();
    private final Map<Long, ForwardedSwap> forwardedSwapsById = new HashMap<>();
    private final RateLimiter byteLimiter;

    SwapQueue(QueueKey key, int shard) {
      usage = key.usage();
      this.shard = shard;
      isLedger = key.copy() == CheckpointCopy.LEDGER;
      byteLimiter =
          new RateLimiter(
              isLedger ? LEDGER_BYTES_PER_SECOND : BYTES_PER_SECOND, BURST_NS, loop.getTimeNs());
    }

    boolean isIdle() {
      return arrivalTicksByWaitingSwap.isEmpty()
          && forwardedSwapsById.isEmpty()
          && byteLimiter.getDelayNs(loop.getTimeNs() - BURST_NS) == 0;
    }

    void forwardSwaps() {
      Consumer<CheckpointRequest> sender = usage.isRevoked() ? null : findSender();
      while (!arrivalTicksByWaitingSwap.isEmpty()) {
        Map.Entry<SessionSwap, Long> waiting = arrivalTicksByWaitingSwap.firstEntry();
        if (sender != null && tick - waiting.getValue() <= WAIT_TIMEOUT_TICKS) {
          if (forwardedSwapsById.size() >= MAX_FORWARDED_SWAPS_PER_CREDENTIAL
              || byteLimiter.getDelayNs(loop.getTimeNs()) > 0
              || (isLedger && !ledger.tryConnect())) {
            return;
          }
          sendSwap(sender, waiting.getKey());
        }
        removeWaitingSwap(waiting.getKey());
      }
    }

    void removeWaitingSwap(SessionSwap swap) {
      if (arrivalTicksByWaitingSwap.remove(swap) != null) {
        waitingBytes.addAmount(usage, -swap.getByteCount());
      }
    }

    private @Nullable Consumer<CheckpointRequest> findSender() {
      if (isLedger) {
        return ledger::sendRequest;
      }
      Connection connection = leaders.get(shard).getConnection();
      return connection == null ? null : request -> request.send(connection);
    }

    private void sendSwap(Consumer<CheckpointRequest> sender, SessionSwap waiting) {
      long swapId =
          ((long) waiting.sessionId() << Integer.SIZE) | Integer.toUnsignedLong(++lastSwapNumber);
      forwardedSwapsById.put(swapId, new ForwardedSwap(waiting, tick));
      byteLimiter.acquireUnits(waiting.getByteCount(), loop.getTimeNs());
      sender.accept(
          new CheckpointRequest(shard, swapId, usage.getCheckpointOwner(), waiting.swap()));
    }
  }
}
