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
  private final List<Entry> entries;

  TestDisk(StoredState state) {
    hardState = state.hardState();
    snapshotIndex = state.snapshotIndex();
    snapshotTerm = state.snapshotTerm();
    firstIndex = state.firstIndex();
    entries = new ArrayList<>(state.entries());
  }

  StoredState copyState() {
    return new StoredState(
        hardState, snapshotIndex, snapshotTerm, firstIndex, List.copyOf(entries));
  }

  void replaceSuffix(long index, List<Entry> suffix) {
    assertThat(index).as("first written index").isBetween(firstIndex, firstIndex + entries.size());
    entries.subList((int) (index - firstIndex), entries.size()).clear();
    entries.addAll(suffix);
  }

  void resetLog(long afterIndex) {
    entries.clear();
    firstIndex = afterIndex + 1;
  }
}
