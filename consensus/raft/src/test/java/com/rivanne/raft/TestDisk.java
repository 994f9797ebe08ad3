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
  private LostLog lostLog;
  private final List<Entry> entries;

  TestDisk(StoredState state) {
    hardState = state.hardState();
    snapshotIndex = state.snapshotIndex();
    snapshotTerm = state.snapshotTerm();
    firstIndex = state.firstIndex();
    lostLog = state.lostLog();
    entries = new ArrayList<>(state.entries());
  }

  StoredState copyState() {
    return new StoredState(
        hardState, snapshotIndex, snapshotTerm, firstIndex, List.copyOf(entries), lostLog);
  }

  /** Returns what a host finds if the snapshot is corrupt, and the log is intact. */
  StoredState copyStateWithoutSnapshot() {
    RaftLog log = new RaftLog(copyState());
    boolean isContinued = log.getLastIndex() > snapshotIndex;
    var intactLog = new LostLog(log.getEnd(), isContinued ? List.copyOf(entries) : List.of());
    return new StoredState(
        hardState.withDamaged(true), 0, 0, 1, List.of(), hardState.damaged() ? lostLog : intactLog);
  }

  void replaceSuffix(long index, List<Entry> suffix) {
    assertThat(index).as("first written index").isBetween(firstIndex, firstIndex + entries.size());
    entries.subList((int) (index - firstIndex), entries.size()).clear();
    entries.addAll(suffix);
    lostLog = LostLog.UNKNOWN;
  }

  void resetLog(long afterIndex) {
    entries.clear();
    firstIndex = afterIndex + 1;
    if (afterIndex > 0) {
      lostLog = LostLog.UNKNOWN;
    }
  }
}
