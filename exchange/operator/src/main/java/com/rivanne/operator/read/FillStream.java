package com.rivanne.operator.read;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.ReadFailures;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Streams the selected fills of all shards in bounded memory. Each instrument's are in order. */
public final class FillStream {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final List<FillCursor> cursors;
  private final Executor executor;
  private final Listener listener;
  // The seeks that have not succeeded yet.
  private final Map<FillCursor, Function<FillCursor, CompletableFuture<Void>>> pendingSeeks =
      new ConcurrentHashMap<>();
  private long firstEpoch;

  /** Prepares the stream. {@code executor} runs the listener, and must run one task at a time. */
  public FillStream(
      HistorySource source, FillSelection selection, Executor executor, Listener listener) {
    this.executor = executor;
    this.listener = listener;
    cursors =
        source
            .selectShards(selection)
            .mapToObj(shard -> new FillCursor(source.getShard(shard), selection, executor))
            .toList();
  }

  /** As {@link #readFills}, for every epoch that is not archived. */
  public CompletableFuture<Void> readAcknowledgedFills() {
    return deliverFills(FillCursor::seekToRetainedFills);
  }

  /**
   * Delivers every fill of {@code range} acknowledged before this call, by epoch and then by shard.
   */
  public CompletableFuture<Void> readFills(EpochRange range) {
    firstEpoch = range.firstEpoch();
    return deliverFills(cursor -> cursor.seekToRange(range));
  }

  /** As {@link #followFills}, after {@code read}, which it completes if a shard was unreadable. */
  public CompletableFuture<Void> followRead(CompletableFuture<Void> read, EventLoop timerLoop) {
    return read.exceptionallyAsync(this::reportFailure, executor)
        .thenCompose(_ -> followFills(timerLoop));
  }

  /**
   * Continues a finished read that had no last epoch with all new fills, and never completes
   * normally. An unreadable shard is retried indefinitely and does not delay the others.
   */
  public CompletableFuture<Void> followFills(EventLoop timerLoop) {
    return CompletableFuture.anyOf(
            cursors.stream()
                .map(cursor -> followShard(cursor, timerLoop))
                .toArray(CompletableFuture<?>[]::new))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> deliverFills(Function<FillCursor, CompletableFuture<Void>> seek) {
    cursors.forEach(cursor -> pendingSeeks.put(cursor, seek));
    return AsyncLoop.collectAll(cursors.stream().map(this::finishSeek).toList())
        .thenRun(() -> cursors.forEach(FillCursor::prefetchPage))
        .thenCompose(_ -> AsyncLoop.repeatStep(executor, this::readEarliestEpoch))
        .thenRunAsync(listener::onCaughtUp, executor);
  }

  private CompletableFuture<Void> finishSeek(FillCursor cursor) {
    var seek = pendingSeeks.get(cursor);
    return seek == null
        ? CompletableFuture.completedFuture(null)
        : seek.apply(cursor).thenRun(() -> pendingSeeks.remove(cursor));
  }

  private void deliverNewFill(Fill fill) {
    if (fill.getEpoch() >= firstEpoch) {
      listener.onFill(fill);
    }
  }

  private CompletableFuture<Boolean> readEarliestEpoch() {
    FillCursor earliest =
        Collections.min(
            cursors,
            Comparator.comparingLong(FillCursor::getNextEpoch)
                .thenComparingInt(FillCursor::getShard));
    long epoch = earliest.getNextEpoch();
    return epoch == FillCursor.NO_EPOCH
        ? CompletableFuture.completedFuture(false)
        : earliest.readThroughEpoch(epoch, listener::onFill).thenApply(_ -> true);
  }

  private CompletableFuture<Void> followShard(FillCursor cursor, EventLoop timerLoop) {
    return AsyncLoop.repeatStep(executor, () -> pollShard(cursor, timerLoop).thenApply(_ -> true));
  }

  private CompletableFuture<Void> pollShard(FillCursor cursor, EventLoop timerLoop) {
    return AsyncLoop.waitFor(timerLoop, POLL_INTERVAL)
        .thenCompose(_ -> finishSeek(cursor))
        .thenCompose(_ -> cursor.updateHead())
        .thenCompose(_ -> cursor.readThroughEpoch(FillCursor.NO_EPOCH, this::deliverNewFill))
        .thenRunAsync(listener::onCaughtUp, executor)
        .exceptionallyAsync(this::reportFailure, executor);
  }

  private Void reportFailure(Throwable failure) {
    if (failure.getCause() instanceof ArchivedException archived) {
      throw archived;
    }
    return ReadFailures.handleWith(listener::onShardUnreadable).apply(failure);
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
