package com.rivanne.replication.disk;

import com.rivanne.raft.HardState;
import com.rivanne.raft.StoredState;
import java.util.List;

/**
 * A lost snapshot whose entries are still in the write-ahead log. Raft starts as damaged and
 * without them, but the log keeps them until a leader replaces them, so that the replica is
 * complete again if the operator puts the snapshot back. Until then, the log's records show the
 * loss at every start.
 */
public final class DeferredSnapshotLoss {
  private final long snapshotIndex;
  private final long snapshotTerm;
  private final boolean wasMarkedDamaged;
  private final LogSuffix storedSuffix;
  private HardState hardState;

  public DeferredSnapshotLoss(StoredState state, boolean wasMarkedDamaged, LogSuffix storedSuffix) {
    this.storedSuffix = storedSuffix;
    this.wasMarkedDamaged = wasMarkedDamaged;
    snapshotIndex = state.snapshotIndex();
    snapshotTerm = state.snapshotTerm();
    hardState = state.hardState();
  }

  /** Returns the index of the snapshot from which Raft started, or 0 without one. */
  public long getSnapshotIndex() {
    return snapshotIndex;
  }

  /** Returns the entries that continue the lost snapshot. */
  public LogSuffix getStoredSuffix() {
    return storedSuffix;
  }

  /** Notes Raft's {@code damagedState}, and returns it without the mark that the loss caused. */
  public HardState updateHardState(HardState damagedState) {
    hardState = damagedState;
    return damagedState.withDamaged(wasMarkedDamaged);
  }

  /**
   * Returns the state that replaces the group's records. It has the damaged mark, which Raft clears
   * once it has caught up.
   */
  public StoredState createReplacementState() {
    return new StoredState(hardState, snapshotIndex, snapshotTerm, snapshotIndex + 1, List.of());
  }
}
