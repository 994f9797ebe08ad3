package com.rivanne.replication;

import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.raft.RaftReplica;
import java.util.NavigableMap;

/** What a state machine held after the log that ends at ({@code lastIndex}, {@code lastTerm}). */
record DryRunResult(
    long lastTerm,
    long lastIndex,
    SettlementPosition position,
    NavigableMap<Long, Long> firstIndexByFillCount) {
  /**
   * Reads the result from {@code driver}, which must have applied the whole log of {@code raft}.
   */
  static DryRunResult readFrom(StateMachineDriver driver, RaftReplica raft) {
    return new DryRunResult(
        raft.getEntryTerm(raft.getLastIndex()),
        raft.getLastIndex(),
        driver.getMachine().getSettlementPosition(),
        driver.getFirstIndexByFillCount());
  }

  boolean matchesLog(RaftReplica raft) {
    return lastIndex == raft.getLastIndex() && lastTerm == raft.getEntryTerm(lastIndex);
  }

  /** Returns the first index with at least {@code fillCount} fills, or else {@code lastIndex}. */
  long findIndexOfFill(long fillCount) {
    var entry = firstIndexByFillCount.ceilingEntry(fillCount);
    return entry == null ? lastIndex : entry.getValue();
  }
}
