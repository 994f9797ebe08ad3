package com.rivanne.operator.read;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.operator.OperatorSession;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Streams the selected fills of all shards in bounded memory. Each instrument's are in order. */
public final class FillStream {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final List<FillCursor> cursors;
  private final Executor executor;
  private final Listener listener;

  /**
   * Prepares the stream.
   *
   * @param timeout how long a shard may stay unreadable
   * @param executor runs the listener, and must run one task at a time
   */
  public FillStream(
      OperatorSession session,
      FillSelection selection,
      Duration timeout,
      Executor executor,
      Listener listener) {
    this.executor = executor;
    this.listener = listener;
    ClusterConfig config = session.getConfig();
    IntStream shards =
        selection.instrumentId() == FillSelection.ANY
            ? IntStream.range(0, config.getShardCount())
            : IntStream.of(config.instruments().get(selection.instrumentId()).shard());
    cursors =
        shards
            .mapToObj(
                shard ->
                    new FillCursor(new ShardClient(session, shard, timeout), selection, executor))
            .toList();
  }

  /** Delivers every fill acknowledged before this call, ordered by epoch and then by shard. */
  public CompletableFuture<Void> readAcknowledgedFills() {
    return AsyncLoop.collectAll(cursors.stream().map(FillCursor::updateHead).toList())
        .thenCompose(_ -> AsyncLoop.repeatStep(executor, this::readEarliestEpoch))
        .thenRunAsync(listener::onCaughtUp, executor);
  }

  /**
   * Delivers the acknowledged fills and then new ones, and never completes normally. While
   * following, an unreadable shard is retried for ever and does not delay the others.
   */
  public CompletableFuture<Void> followFills() {
    return readAcknowledgedFills()
        .thenCompose(
            _ ->
                CompletableFuture.anyOf(
                    cursors.stream().map(this::followShard).toArray(CompletableFuture<?>[]::new)))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Boolean> readEarliestEpoch() {
    FillCursor earliest =
        Collections.min(
            cursors,
            Comparator.comparingLong(FillCursor::getNextEpoch)
                .thenComparingInt(cursor -> cursor.getClient().getShard()));
    long epoch = earliest.getNextEpoch();
    return epoch == FillCursor.NO_EPOCH
        ? CompletableFuture.completedFuture(false)
        : earliest.readThroughEpoch(epoch, listener::onFill).thenApply(_ -> true);
  }

  private CompletableFuture<Void> followShard(FillCursor cursor) {
    return AsyncLoop.repeatStep(executor, () -> pollShard(cursor).thenApply(_ -> true));
  }

  private CompletableFuture<Void> pollShard(FillCursor cursor) {
    return cursor
        .getClient()
        .waitFor(POLL_INTERVAL)
        .thenCompose(_ -> cursor.updateHead())
        .thenCompose(_ -> cursor.readThroughEpoch(FillCursor.NO_EPOCH, listener::onFill))
        .thenRunAsync(listener::onCaughtUp, executor)
        .exceptionallyAsync(ReadFailures.handleWith(listener::onShardUnreadable), executor);
  }

  /** Receives a stream. An exception from any method fails the stream. */
  public interface Listener {
    /** Takes a fill, whose holder is valid only during the call. */
    void onFill(Fill fill);

    /** Says that no further fill may follow for a while. */
    default void onCaughtUp() {}

    /** Says that a followed shard did not answer within the timeout. */
    default void onShardUnreadable(String description) {}
  }
}
