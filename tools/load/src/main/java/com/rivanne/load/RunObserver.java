package com.rivanne.load;

import com.rivanne.load.workload.Workload;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Follows a {@link LoadRun}. Every method is called on the run's first event loop. */
@FunctionalInterface
public interface RunObserver {
  /** Called once a second. */
  void onProgress(LoadProgress progress);

  /** Called when no request is pending, before the clock of the first measured phase starts. */
  default void onBooksFilled() {}

  /**
   * Returns whether to skip the rest of the phases. What was sent is verified; rates still refer to
   * the planned durations.
   */
  default boolean shouldStop() {
    return false;
  }

  /** Called in a process that has joined a run, before it connects. May block. */
  default void onJoined(Workload workload) {}

  /** Starts the opening auctions of a workload that has them. Must not block. */
  default CompletableFuture<?> startAuctions(List<Integer> instrumentIds) {
    return CompletableFuture.failedFuture(
        new LoadException("an opening auction needs the operator's certificate"));
  }

  /** Ends those auctions, and completes once their fills are acknowledged. Must not block. */
  default CompletableFuture<?> endAuctions(List<Integer> instrumentIds) {
    return CompletableFuture.completedFuture(null);
  }
}
