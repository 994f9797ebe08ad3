package com.rivanne.replication.machine;

import com.rivanne.replication.snapshot.SnapshotDownload;

/**
 * The state of a {@link StateMachineLifecycle}. Immutable; the event loop replaces it.
 *
 * <pre>
 * Preserving  -> Restoring, Preparing, Stopped
 * Restoring   -> Running, DryRunning, Preparing (a file is corrupt)
 * Running     -> Saving, Preparing, Stopped
 * Saving      -> Running, Preparing, Stopped
 * DryRunning  -> Preparing, Stopped
 * Preparing   -> Restoring, Downloading, Preserving
 * Downloading -> Restoring, Preserving
 * </pre>
 *
 * <p>Invariants: the workers of a state machine change the replica's files only in an {@link
 * Active} state and while they drain after it. The file worker changes them only after that, in a
 * {@link Replacing} state. Nothing changes them in {@link Preserving}, or in a dry run that starts
 * from it.
 */
sealed interface LifecycleState {
  /** Why the state machine is being replaced. */
  enum Reason {
    /** The process has started, or a dry run has ended. */
    START,
    /** The operator's recovery needs the position after the whole log. */
    DRY_RUN,
    /** A peer's snapshot replaces the entries that the replica has not applied. */
    CATCH_UP,
    /** A peer's snapshot replaces the files that were preserved. */
    REPLACE_PRESERVED,
    /** A file is corrupt. */
    REPAIR
  }

  /** A state machine runs. */
  sealed interface Active extends LifecycleState {
    StateMachineDriver driver();
  }

  /** No state machine runs, and the replica is on its way to a new one. */
  sealed interface Replacing extends LifecycleState {
    Reason reason();
  }

  /**
   * The replica has lost its snapshot or its log, so restoring a state machine would delete bytes
   * that it cannot rebuild. It waits until a leader shows that the group can replace them, or the
   * operator accepts their loss.
   */
  record Preserving() implements LifecycleState {}

  /** The file worker hides the bytes beyond the stored snapshot and reads a state machine. */
  record Restoring(Reason reason) implements Replacing {}

  /** The state machine applies committed entries. */
  record Running(StateMachineDriver driver) implements Active {}

  /** As {@link Running}, from the capture of a snapshot until the log has released its entries. */
  record Saving(StateMachineDriver driver) implements Active {}

  /** The state machine applies the whole log, committed or not, and is then discarded. */
  record DryRunning(StateMachineDriver driver) implements Active {}

  /** The previous state machine closes its files, and a download reads the stored snapshot. */
  record Preparing(Reason reason) implements Replacing {}

  /** Peers supply a snapshot, or the corrupt extents of the stored one. */
  record Downloading(Reason reason, SnapshotDownload download) implements Replacing {}

  /** The replica has left its group, or {@link CompatibilityMonitor} has halted it. */
  record Stopped() implements LifecycleState {}
}
