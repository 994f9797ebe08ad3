package com.rivanne.operator.read;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.codec.ByteReader;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.transport.EventLoop;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads a bounded part of the selected fills from all shards, for a reader that keeps its position
 * between requests. Used once.
 */
public final class FillPager {
  private static final int ROW_BYTES_PER_ROUND = 256 << 10;
  private static final int MIN_ROW_BYTES = 1 << 10;
  private static final int SUFFICIENT_FILL_COUNT = 5_000;
  private static final long MAX_SCAN_NS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final FillSelection selection;
  private final List<ShardClient> shards;
  // Written on the loop.
  private final long[] sequences;
  private final long[] endSequences;
  private long firstEpoch;
  private int fillCount;

  /**
   * Where a read continues.
   *
   * @param sequences by shard, the last report sequence that was read, or {@link #NOT_STARTED}
   */
  public record Position(long firstEpoch, List<Long> sequences) {
    /**
     * The shard starts at {@code firstEpoch}: it was not selected, or had not opened that epoch.
     */
    public static final long NOT_STARTED = -1;
  }

  public FillPager(ClusterHistory history, FillSelection selection) {
    this.selection = selection;
    loop = history.getSession().getEventLoop();
    shards = history.selectShards(selection).mapToObj(history::getShard).toList();
    sequences = new long[history.getShardCount()];
    endSequences = new long[sequences.length];
  }

  /** Selects the fills of {@code range} that were acknowledged before this call. */
  public CompletableFuture<?> seekToRange(EpochRange range) {
    return seekToPosition(
        new Position(
            range.firstEpoch(), Collections.nCopies(sequences.length, Position.NOT_STARTED)),
        range.lastEpoch());
  }

  /** As {@link #seekToRange}, starting at the result of an earlier {@link #getPosition}. */
  public CompletableFuture<?> seekToPosition(Position position, long lastEpoch) {
    firstEpoch = position.firstEpoch();
    Arrays.setAll(sequences, position.sequences()::get);
    return callShards(
        shards, shard -> shard.readHead().thenCompose(head -> seekShard(shard, head, lastEpoch)));
  }

  /** Passes the next fills to {@code consumer}, those of each shard in order. */
  public CompletableFuture<Void> readPage(Consumer<Fill> consumer) {
    long startTimeNs = loop.getTimeNs();
    return AsyncLoop.repeatStep(
        loop,
        () ->
            readRound(consumer)
                .thenApply(
                    _ ->
                        hasMore()
                            && fillCount < SUFFICIENT_FILL_COUNT
                            && loop.getTimeNs() - startTimeNs < MAX_SCAN_NS));
  }

  public Position getPosition() {
    return new Position(firstEpoch, Arrays.stream(sequences).boxed().toList());
  }

  /** Returns whether a part of the selected history is still unread. */
  public boolean hasMore() {
    return !listUnfinishedShards().isEmpty();
  }

  private CompletableFuture<Void> seekShard(ShardClient shard, ShardHead head, long lastEpoch) {
    return findStartSequence(shard, head)
        .thenAcceptBoth(
            shard.findEpochEnd(lastEpoch, head),
            (start, end) -> {
              sequences[shard.getShard()] = start;
              endSequences[shard.getShard()] =
                  start == Position.NOT_STARTED ? start : end.lastSequence();
            });
  }

  private CompletableFuture<Long> findStartSequence(ShardClient shard, ShardHead head) {
    long sequence = sequences[shard.getShard()];
    return sequence == Position.NOT_STARTED && firstEpoch <= head.openEpoch()
        ? shard.findEpochStart(firstEpoch).thenApply(ShardHead::lastSequence)
        : CompletableFuture.completedFuture(sequence);
  }

  private CompletableFuture<?> readRound(Consumer<Fill> consumer) {
    List<ShardClient> unfinished = listUnfinishedShards();
    int maxRowBytes = Math.max(MIN_ROW_BYTES, ROW_BYTES_PER_ROUND / Math.max(1, unfinished.size()));
    return callShards(
        unfinished,
        client -> {
          int shard = client.getShard();
          return client
              .readFills(sequences[shard], endSequences[shard], selection, maxRowBytes)
              .thenAccept(
                  page -> {
                    decodeRows(page, consumer);
                    sequences[shard] = page.throughSequence();
                  });
        });
  }

  private void decodeRows(FillsPage page, Consumer<Fill> consumer) {
    FillCodec codec = new FillCodec(selection.includeClientOrderIds());
    ByteReader rows = new ByteReader(page.rows());
    Fill fill = new Fill();
    while (rows.hasRemaining()) {
      codec.readFill(rows, fill);
      consumer.accept(fill);
      fillCount++;
    }
  }

  private List<ShardClient> listUnfinishedShards() {
    return shards.stream()
        .filter(shard -> sequences[shard.getShard()] < endSequences[shard.getShard()])
        .toList();
  }

  private static CompletableFuture<?> callShards(
      List<ShardClient> clients, Function<ShardClient, CompletableFuture<Void>> call) {
    return AsyncLoop.collectAll(clients.stream().map(call).toList());
  }
}
