package com.rivanne.load;

import com.rivanne.load.workload.Workload;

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
}
