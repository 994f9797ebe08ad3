package com.rivanne.recovery;

import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.operator.status.GroupView;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.protocol.wire.HistoryIds;
import com.rivanne.replicationapi.RecoveryRequest;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Closes the venue to clients and reopens it. A failure is an {@link OperatorException}. */
public final class AccessClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  private final OperatorSession session;
  private final Duration timeout;
  private final EventLoop loop;
  private final LedgerClient ledger;

  public AccessClient(OperatorSession session, Duration timeout) {
    this.session = session;
    this.timeout = timeout;
    loop = session.getEventLoop();
    ledger = new LedgerClient(session, timeout);
  }

  public CompletableFuture<ClientAccess> readAccess() {
    return ledger.updateAccess(null);
  }

  /** Completes once the closure is committed. */
  CompletableFuture<ClientAccess> closeVenue() {
    return readAccess().thenCompose(access -> submitChange(access.createClosure()));
  }

  /**
   * Ends the closure {@code examined}, and returns the new state. It has a new history ID if a
   * shard was restored or recovered.
   */
  public CompletableFuture<ClientAccess> reopenVenue(ClientAccess examined) {
    return CompletableFuture.supplyAsync(() -> loop.getTimeNs() + timeout.toNanos(), loop)
        .thenCompose(
            deadlineNs ->
                readShardRoundSum(deadlineNs)
                    .thenCompose(sum -> awaitPhases(examined, deadlineNs).thenApply(_ -> sum)))
        .thenApplyAsync(
            roundSum ->
                examined.createReopening(
                    roundSum, loop.getRandom().nextLong(1, HistoryIds.MIN_DERIVED_ID)),
            loop)
        .thenCompose(this::submitChange);
  }

  /** Never completes normally, and fails once a restore or recovery has closed the venue. */
  public CompletableFuture<Void> watchForClosure() {
    AtomicReference<ClientAccess> openAccess = new AtomicReference<>();
    return AsyncLoop.repeatStep(
        loop,
        () ->
            readAccess()
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty())
                .thenAccept(
                    result -> result.ifPresent(access -> checkUnchanged(openAccess, access)))
                .thenCompose(_ -> AsyncLoop.waitFor(loop, WATCH_INTERVAL))
                .thenApply(_ -> true));
  }

  private static void checkUnchanged(
      AtomicReference<ClientAccess> openAccess, ClientAccess access) {
    ClientAccess earlier = openAccess.get();
    if (earlier != null && !earlier.equals(access)) {
      throw new OperatorException(
          "the cluster was restored or recovered, so fills that were listed may be lost; list them again");
    }
    if (!access.closed()) {
      openAccess.set(access);
    }
  }

  /** Waits until every shard has a leader, so that no recovery is in progress. */
  private CompletableFuture<Long> readShardRoundSum(long deadlineNs) {
    return new StatusCollector(session, STATUS_TIMEOUT)
        .collectStatus()
        .thenComposeAsync(
            status -> {
              List<GroupView> shards = status.getShards();
              Optional<GroupView> leaderless =
                  shards.stream().filter(shard -> shard.findLeader().isEmpty()).findFirst();
              if (leaderless.isEmpty()) {
                return CompletableFuture.completedFuture(
                    shards.stream()
                        .mapToLong(shard -> RecoveryRequest.getRound(shard.getTerm()))
                        .sum());
              }
              if (loop.getTimeNs() >= deadlineNs) {
                throw new OperatorException(
                    GroupNames.getDisplayName(leaderless.get().groupId())
                        + " has no leader, so the venue stays closed; see 'rivanne status'");
              }
              return AsyncLoop.waitFor(loop, POLL_INTERVAL)
                  .thenCompose(_ -> readShardRoundSum(deadlineNs));
            },
            loop);
  }

  /** Otherwise clients would trade in the phase of the lost history until the next step applies. */
  private CompletableFuture<Void> awaitPhases(ClientAccess closure, long deadlineNs) {
    return AsyncLoop.repeatStep(
        loop,
        () ->
            ledger
                .confirmReopening(closure)
                .thenCompose(
                    response -> {
                      if (response.readyToReopen()) {
                        return CompletableFuture.completedFuture(false);
                      }
                      if (loop.getTimeNs() >= deadlineNs) {
                        throw new OperatorException(
                            "not every shard has entered the phase for now, so the venue stays closed; see 'rivanne status'");
                      }
                      return AsyncLoop.waitFor(loop, POLL_INTERVAL).thenApply(_ -> true);
                    }));
  }

  private CompletableFuture<ClientAccess> submitChange(ClientAccess change) {
    return ledger
        .updateAccess(change)
        .thenCompose(
            access -> {
              if (access.isApplicable(change)) {
                return AsyncLoop.waitFor(loop, POLL_INTERVAL)
                    .thenCompose(_ -> submitChange(change));
              }
              if (access.closed() != change.closed()) {
                throw new OperatorException(
                    "another command has "
                        + (access.closed() ? "closed" : "reopened")
                        + " the venue meanwhile; repeat this one");
              }
              return CompletableFuture.completedFuture(access);
            });
  }
}
