package com.rivanne.replication.machine;

import com.rivanne.raft.RaftReplica;
import java.util.NavigableMap;

/** What a state machine held after the log that ends at ({@code lastIndex}, {@code lastTerm}). */
record DryRunResult(
    long lastTerm,
    long lastIndex,
    byte[] position,
    NavigableMap<Long, Long> firstIndexByOutputCount) {
  /**
   * Reads the result from {@code driver}, which must have applied the whole log of {@code raft}.
   */
  static DryRunResult readFrom(StateMachineDriver driver, RaftReplica raft) {
    return new DryRunResult(
        raft.getEntryTerm(raft.getLastIndex()),
        raft.getLastIndex(),
        driver.getMachine().encodePosition(),
        driver.getFirstIndexByOutputCount());
  }

  boolean matchesLog(RaftReplica raft) {
    return lastIndex == raft.getLastIndex() && lastTerm == raft.getEntryTerm(lastIndex);
  }

  /**
   * Returns the first index with at least {@code outputCount} outputs, or else {@code lastIndex}.
   */
  long findIndexOfOutput(long outputCount) {
    var entry = firstIndexByOutputCount.ceilingEntry(outputCount);
    return entry == null ? lastIndex : entry.getValue();
  }
}
