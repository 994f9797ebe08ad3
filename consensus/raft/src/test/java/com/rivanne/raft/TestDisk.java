package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;

/** The durable part of a replica's storage. */
final class TestDisk {
  HardState hardState;
  long snapshotIndex;
  long snapshotTerm;
  private long firstIndex;
  private LogEnd lostLogEnd;
  private final List<Entry> entries;

  TestDisk(StoredState state) {
    hardState = state.hardState();
    snapshotIndex = state.snapshotIndex();
    snapshotTerm = state.snapshotTerm();
    firstIndex = state.firstIndex();
    lostLogEnd = state.lostLogEnd();
    entries = new ArrayList<>(state.entries());
  }

  StoredState copyState() {
    return new StoredState(
        hardState, snapshotIndex, snapshotTerm, firstIndex, List.copyOf(entries), lostLogEnd);
  }

  /** Returns what a host finds if the snapshot is corrupt, and the log is intact. */
  StoredState copyStateWithoutSnapshot() {
    LogEnd logEnd = hardState.damaged() ? lostLogEnd : new RaftLog(copyState()).getEnd();
    return new StoredState(hardState.withDamaged(true), 0, 0, 1, List.of(), logEnd);
  }

  void replaceSuffix(long index, List<Entry> suffix) {
    assertThat(index).as("first written index").isBetween(firstIndex, firstIndex + entries.size());
    entries.subList((int) (index - firstIndex), entries.size()).clear();
    entries.addAll(suffix);
    lostLogEnd = LogEnd.UNKNOWN;
  }

  void resetLog(long afterIndex) {
    entries.clear();
    firstIndex = afterIndex + 1;
    if (afterIndex > 0) {
      lostLogEnd = LogEnd.UNKNOWN;
    }
  }
}
