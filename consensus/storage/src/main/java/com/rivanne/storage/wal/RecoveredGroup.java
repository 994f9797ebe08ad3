package com.rivanne.storage.wal;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the write-ahead log held for one group when it was opened. */
public final class RecoveredGroup {
  private final List<WalEntry> entries = new ArrayList<>();
  private byte @Nullable [] hardState;
  private long resetIndex;
  private long snapshotIndex;
  private long commitIndex;

  RecoveredGroup() {}

  /** Returns the last hard state, or null if the log is new or was lost to damage. */
  public byte @Nullable [] getHardState() {
    return hardState;
  }

  /** Returns entries with consecutive indexes: all unreleased ones, and maybe one before them. */
  public List<WalEntry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  /** Returns the index of the last reset, or 0 if there was none or its segment was recycled. */
  public long getResetIndex() {
    return resetIndex;
  }

  /** Returns the last recorded snapshot index, or 0. */
  public long getSnapshotIndex() {
    return snapshotIndex;
  }

  /** Returns the last recorded commit index, or 0. */
  public long getCommitIndex() {
    return commitIndex;
  }

  void applyRecord(WalRecord record) {
    switch (record.type()) {
      case ENTRY -> appendEntry(new WalEntry(record.index(), record.term(), record.payload()));
      case HARD_STATE -> hardState = record.payload();
      case SNAPSHOT_INDEX -> snapshotIndex = record.index();
      case COMMIT_INDEX -> commitIndex = record.index();
      case RESET -> {
        entries.clear();
        resetIndex = record.index();
      }
      case RELEASE -> removeEntriesBefore(record.index());
      case OWNER, LINEAGE ->
          throw new IllegalArgumentException(
              "a record of type " + record.type() + " belongs to no group");
    }
  }

  /** The entry at {@code index} stays: its term shows whether the rest continues the snapshot. */
  private void removeEntriesBefore(long index) {
    if (!entries.isEmpty()) {
      entries.subList(0, Math.clamp(index - entries.getFirst().index(), 0, entries.size())).clear();
    }
  }

  private void appendEntry(WalEntry entry) {
    if (!entries.isEmpty()) {
      long precedingCount = entry.index() - entries.getFirst().index();
      boolean isContiguous = precedingCount >= 0 && precedingCount <= entries.size();
      entries.subList(isContiguous ? (int) precedingCount : 0, entries.size()).clear();
    }
    entries.add(entry);
  }
}
