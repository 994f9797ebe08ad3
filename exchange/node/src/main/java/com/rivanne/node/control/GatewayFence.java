package com.rivanne.node.control;

import com.rivanne.cluster.shard.FenceMessage;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Waits until every gateway loop that can send requests to one leader has applied a change. A link
 * that does not acknowledge it is closed, and gets it first when it reconnects. Owned by the
 * shard's event loop.
 */
public final class GatewayFence {
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  // Polls are counted, not time, so that a paused leader closes no link.
  private static final int ACKNOWLEDGEMENT_TIMEOUT_POLLS = 400;

  private final EventLoop loop;
  private final int shard;
  private final Backlog admittedRequests;
  private final Set<Long> revokedTokenIds;
  // No request of these can still enter the log.
  private final Set<Long> fencedTokenIds = new HashSet<>();
  private final List<Connection> connections = new ArrayList<>();
  private final Map<Long, Barrier> barriersById = new HashMap<>();
  private boolean stopped;

  /** A queue of unanswered requests. */
  @FunctionalInterface
  public interface Backlog {
    /** Returns a condition that holds once the requests that are queued now have been applied. */
    BooleanSupplier captureBacklog();
  }

  public GatewayFence(
      EventLoop loop, int shard, List<Long> revokedTokenIds, Backlog admittedRequests) {
    this.loop = loop;
    this.shard = shard;
    this.revokedTokenIds = new LinkedHashSet<>(revokedTokenIds);
    this.admittedRequests = admittedRequests;
  }

  /** Call before the leader announces itself on {@code connection}. */
  public void addConnection(Connection connection) {
    connections.add(connection);
    if (!revokedTokenIds.isEmpty()) {
      new FenceMessage(shard, 0, List.copyOf(revokedTokenIds)).send(connection);
    }
  }

  /** Call once the requests of {@code connection} that were not admitted have been dropped. */
  public void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  public void onAcknowledgement(Connection connection, long fenceId, Backlog linkRequests) {
    Barrier barrier = barriersById.get(fenceId);
    if (barrier != null && barrier.unacknowledged.remove(connection) && barrier.awaitsRequests) {
      barrier.linkBacklogs.put(connection, linkRequests.captureBacklog());
    }
  }

  public void stop() {
    stopped = true;
  }

  /** Runs {@code action} once no request of {@code tokenIds} can be applied any more. */
  void revokeTokens(List<Long> tokenIds, Runnable action) {
    if (fencedTokenIds.containsAll(tokenIds)) {
      action.run();
      return;
    }
    revokedTokenIds.addAll(tokenIds);
    startBarrier(
        tokenIds,
        () -> {
          fencedTokenIds.addAll(tokenIds);
          action.run();
        });
  }

  /** Runs {@code action} once the gateways have applied the notices that were sent so far. */
  void awaitNotices(Runnable action) {
    startBarrier(List.of(), action);
  }

  private void startBarrier(List<Long> tokenIds, Runnable action) {
    Barrier barrier = new Barrier(!tokenIds.isEmpty(), action);
    barriersById.put(barrier.fenceId, barrier);
    connections.forEach(new FenceMessage(shard, barrier.fenceId, tokenIds)::send);
    barrier.pollCompletion();
  }

  private final class Barrier {
    private final long fenceId = loop.getRandom().nextLong();
    private final List<Connection> unacknowledged = new ArrayList<>(connections);
    private final Map<Connection, BooleanSupplier> linkBacklogs = new LinkedHashMap<>();
    private final boolean awaitsRequests;
    private final Runnable action;
    private @Nullable BooleanSupplier admittedBacklog;
    private int pollCount;

    Barrier(boolean awaitsRequests, Runnable action) {
      this.awaitsRequests = awaitsRequests;
      this.action = action;
    }

    void pollCompletion() {
      if (stopped) {
        return;
      }
      if (isComplete()) {
        barriersById.remove(fenceId);
        action.run();
        return;
      }
      if (++pollCount == ACKNOWLEDGEMENT_TIMEOUT_POLLS) {
        unacknowledged.forEach(Connection::close);
      }
      loop.schedule(POLL_INTERVAL_NS, this::pollCompletion);
    }

    private boolean isComplete() {
      unacknowledged.retainAll(connections);
      linkBacklogs.keySet().retainAll(connections);
      linkBacklogs.values().removeIf(BooleanSupplier::getAsBoolean);
      if (!unacknowledged.isEmpty() || !linkBacklogs.isEmpty()) {
        return false;
      }
      // The admitted requests of a closed link are still applied.
      if (admittedBacklog == null) {
        admittedBacklog = admittedRequests.captureBacklog();
      }
      return !awaitsRequests || admittedBacklog.getAsBoolean();
    }
  }
}
