package com.rivanne.operator.read;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.codec.ByteReader;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.AsyncLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over one shard's fills up to a head, reading one page ahead. A report sequence means the
 * same on every replica, so a failover neither repeats nor skips a fill. One operation may be in
 * progress at a time; after a failure, the next one continues where it stopped.
 */
public final class FillCursor {
  /** The value of {@link #getNextEpoch} once every fill up to the head has been delivered. */
  public static final long NO_EPOCH = Long.MAX_VALUE;

  private final ShardReader client;
  private final FillSelection selection;
  private final Executor executor;
  private final ByteReader rows = new ByteReader();
  private final Fill nextFill = new Fill();
  private FillCodec codec;
  private boolean hasNextFill;
  private long headSequence;
  private long pageEndSequence;
  private long pageEndEpoch;
  private @Nullable CompletableFuture<FillsPage> prefetchedPage;

  /** Creates a cursor before the first fill, whose consumers run on {@code executor}. */
  public FillCursor(ShardReader client, FillSelection selection, Executor executor) {
    this.client = client;
    this.selection = selection;
    this.executor = executor;
    codec = new FillCodec(selection.includeClientOrderIds());
  }

  /** Limits a new cursor to the fills between two positions. */
  public void setBounds(ShardHead start, ShardHead end) {
    pageEndSequence = start.lastSequence();
    headSequence = end.lastSequence();
  }

  /** Limits a new cursor to the fills of {@code range} that were acknowledged before this call. */
  public CompletableFuture<Void> seekToRange(EpochRange range) {
    return client
        .readHead()
        .thenCompose(
            head ->
                client
                    .findEpochEnd(range.firstEpoch() - 1, head)
                    .thenAcceptBoth(client.findEpochEnd(range.lastEpoch(), head), this::setBounds));
  }

  /** As {@link #seekToRange}, for every epoch that the shard has not archived. */
  CompletableFuture<Void> seekToRetainedFills() {
    return seekPastArchive(0);
  }

  /** Extends the cursor to every fill acknowledged before this call. */
  public CompletableFuture<ShardHead> updateHead() {
    return client
        .readHead()
        .thenApply(
            head -> {
              headSequence = head.lastSequence();
              return head;
            });
  }

  /** Passes the remaining fills of epochs through {@code epoch} to {@code consumer}, in order. */
  public CompletableFuture<Void> readThroughEpoch(long epoch, Consumer<Fill> consumer) {
    return AsyncLoop.repeatStep(
        executor,
        () -> {
          while (hasNextFill && nextFill.getEpoch() <= epoch) {
            consumer.accept(nextFill);
            decodeNextFill();
          }
          return getNextEpoch() > epoch || getNextEpoch() == NO_EPOCH
              ? CompletableFuture.completedFuture(false)
              : loadNextPage().thenApply(_ -> true);
        });
  }

  int getShard() {
    return client.getShard();
  }

  /** Starts to read the first page, so that many shards scan at the same time. */
  void prefetchPage() {
    if (prefetchedPage == null && pageEndSequence < headSequence) {
      prefetchedPage = requestPage();
    }
  }

  /** Returns a lower bound on the epoch of the next fill. */
  public long getNextEpoch() {
    if (hasNextFill) {
      return nextFill.getEpoch();
    }
    return pageEndSequence < headSequence ? pageEndEpoch : NO_EPOCH;
  }

  private CompletableFuture<Void> seekPastArchive(long archivedEpoch) {
    return seekToRange(new EpochRange(archivedEpoch + 1, EpochRange.UNBOUNDED))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof ArchivedException archived
                    ? seekPastArchive(archived.getArchivedEpoch())
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> loadNextPage() {
    CompletableFuture<FillsPage> requested =
        prefetchedPage == null ? requestPage() : prefetchedPage;
    prefetchedPage = null;
    return requested.thenAccept(
        page -> {
          pageEndSequence = page.throughSequence();
          pageEndEpoch = page.throughEpoch();
          prefetchedPage = pageEndSequence < headSequence ? requestPage() : null;
          codec = new FillCodec(selection.includeClientOrderIds());
          rows.wrap(page.rows());
          decodeNextFill();
        });
  }

  private CompletableFuture<FillsPage> requestPage() {
    return client.readFills(pageEndSequence, headSequence, selection);
  }

  private void decodeNextFill() {
    hasNextFill = rows.hasRemaining();
    if (hasNextFill) {
      codec.readFill(rows, nextFill);
    }
  }
}
