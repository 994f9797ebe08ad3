package com.rivanne.operator.read;

import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.operator.OperatorException;
import java.util.concurrent.CompletableFuture;

/** Reads the fills of one shard. A failure is an {@link OperatorException}. Thread-safe. */
public interface ShardReader {
  int getShard();

  /** Returns a position that includes every request acknowledged before this call. */
  CompletableFuture<ShardHead> readHead();

  /** Returns the position before the first event of {@code epoch}, which the shard has opened. */
  CompletableFuture<ShardHead> findEpochStart(long epoch);

  /**
   * Returns the position after the last event of {@code epoch}, or {@code head} if that is earlier.
   */
  default CompletableFuture<ShardHead> findEpochEnd(long epoch, ShardHead head) {
    return epoch < head.openEpoch()
        ? findEpochStart(epoch + 1)
        : CompletableFuture.completedFuture(head);
  }

  /** Returns a page that advances toward {@code throughSequence}, which is committed. */
  CompletableFuture<FillsPage> readFills(
      long afterSequence, long throughSequence, FillSelection selection);
}
