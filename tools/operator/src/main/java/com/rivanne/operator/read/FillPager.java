package com.rivanne.operator.read;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.codec.ByteReader;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads a bounded part of the selected fills from all shards, for a reader that keeps its position
 * between requests. The position is one report sequence for each shard. Used once.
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
  private int fillCount;

  public FillPager(ClusterHistory history, FillSelection selection) {
    this.selection = selection;
    loop = history.getSession().getEventLoop();
    shards = IntStream.range(0, history.getShardCount()).mapToObj(history::getShard).toList();
    sequences = new long[shards.size()];
    endSequences = new long[shards.size()];
  }

  /** Selects the fills of {@code range} that were acknowledged before this call. */
  public CompletableFuture<?> seekToRange(EpochRange range) {
    return seekShards(
        range.lastEpoch(),
        (shard, head) ->
            shard.findEpochEnd(range.firstEpoch() - 1, head).thenApply(ShardHead::lastSequence));
  }

  /** As {@link #seekToRange}, starting at the result of an earlier {@link #getPosition}. */
  public CompletableFuture<?> seekToPosition(long[] position, long lastEpoch) {
    return seekShards(
        lastEpoch, (shard, _) -> CompletableFuture.completedFuture(position[shard.getShard()]));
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

  public long[] getPosition() {
    return sequences.clone();
  }

  /** Returns whether a part of the selected history is still unread. */
  public boolean hasMore() {
    return !listUnfinishedShards().isEmpty();
  }

  private CompletableFuture<?> seekShards(
      long lastEpoch, BiFunction<ShardClient, ShardHead, CompletableFuture<Long>> startFinder) {
    return callShards(
        shards,
        shard ->
            shard
                .readHead()
                .thenCompose(
                    head ->
                        startFinder
                            .apply(shard, head)
                            .thenAcceptBoth(
                                shard.findEpochEnd(lastEpoch, head),
                                (start, end) -> {
                                  sequences[shard.getShard()] = start;
                                  endSequences[shard.getShard()] = end.lastSequence();
                                })));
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
