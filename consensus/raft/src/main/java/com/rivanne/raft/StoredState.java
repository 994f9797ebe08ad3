package com.rivanne.raft;

import java.util.List;

/**
 * What the host found in storage at start.
 *
 * @param hardState must have {@code damaged} set if any part of storage was missing or corrupt
 * @param snapshotIndex the last index in the restored snapshot, or 0 without one
 * @param snapshotTerm the term of the entry at {@code snapshotIndex}, or 0 without a snapshot
 * @param firstIndex the index of the first of {@code entries}; ignored if there are none
 * @param entries every stored entry, including those that the snapshot covers, since they show
 *     whether the later ones continue the snapshot
 * @param lostLog the stored log if the only damage is a lost snapshot; otherwise {@link
 *     LostLog#UNKNOWN}
 */
public record StoredState(
    HardState hardState,
    long snapshotIndex,
    long snapshotTerm,
    long firstIndex,
    List<Entry> entries,
    LostLog lostLog) {

  public StoredState(
      HardState hardState,
      long snapshotIndex,
      long snapshotTerm,
      long firstIndex,
      List<Entry> entries) {
    this(hardState, snapshotIndex, snapshotTerm, firstIndex, entries, LostLog.UNKNOWN);
  }

  /** Returns a state with neither a snapshot nor entries. */
  public static StoredState createEmpty(HardState hardState) {
    return new StoredState(hardState, 0, 0, 1, List.of());
  }
}
