package com.rivanne.replication;

import com.rivanne.raft.Entry;
import com.rivanne.raft.EntryType;
import com.rivanne.raft.RaftReplica;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Feeds entries, leadership changes and reads to a running state machine, on its event loop. */
final class StateMachineDriver {
  // Bounds the time for which one group's backlog delays the loop's other groups.
  private static final int MAX_APPLY_BYTES_PER_ITERATION = 128 << 10;
  private static final int MAX_PREFETCH_BYTES = 1 << 20;

  private final StateMachine machine;
  private final ReplicaHandle handle;
  private final RaftReplica raft;
  private final boolean dryRun;
  private final NavigableMap<Long, Long> firstIndexByFillCount = new TreeMap<>();
  private long appliedIndex;
  private long announcedIndex;
  private boolean entryPartlyApplied;
  private boolean reportedLeader;
  private int reportedLeaderId = Replica.NO_LEADER;
  private long reportedTerm;

  StateMachineDriver(
      StateMachine machine,
      ReplicaHandle handle,
      RaftReplica raft,
      long appliedIndex,
      boolean dryRun) {
    this.dryRun = dryRun;
    this.machine = machine;
    this.handle = handle;
    this.raft = raft;
    this.appliedIndex = appliedIndex;
    recordFillCount();
  }

  /** Returns the index at which a dry run first reached each fill count. */
  NavigableMap<Long, Long> getFirstIndexByFillCount() {
    return firstIndexByFillCount;
  }

  StateMachine getMachine() {
    return machine;
  }

  ReplicaHandle getHandle() {
    return handle;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns whether the state is exactly that of {@link #getAppliedIndex}. */
  boolean isAtEntryBoundary() {
    return !entryPartlyApplied;
  }

  /** Delivers what has happened since the last call, and returns whether work remains. */
  boolean deliverEvents() {
    if (dryRun) {
      applyEntries();
      return canApply();
    }
    // A lost leadership is reported before the entries of the successor.
    reportLeadership();
    announceEntries();
    applyEntries();
    reportLeadership();
    handle.getReads().checkConfirmations();
    if (isAtEntryBoundary()) {
      handle.getReads().serveReads(appliedIndex);
    }
    return canApply();
  }

  private boolean canApply() {
    return appliedIndex < (dryRun ? raft.getLastIndex() : raft.getCommitIndex())
        && !handle.isSuspended();
  }

  private void announceEntries() {
    announcedIndex = Math.clamp(announcedIndex, appliedIndex, raft.getLastIndex());
    long unappliedBytes = raft.getLogBytesAfter(appliedIndex);
    while (announcedIndex < raft.getLastIndex()
        && unappliedBytes - raft.getLogBytesAfter(announcedIndex) < MAX_PREFETCH_BYTES) {
      Entry entry = raft.getEntry(++announcedIndex);
      if (entry.type() == EntryType.COMMAND) {
        machine.onAppend(announcedIndex, entry.payload());
      }
    }
  }

  private void applyEntries() {
    int appliedBytes = 0;
    while (canApply() && appliedBytes < MAX_APPLY_BYTES_PER_ITERATION) {
      Entry entry = raft.getEntry(appliedIndex + 1);
      if (entry.type() == EntryType.COMMAND) {
        // Set first, because the state machine may resume before apply returns.
        handle.setSuspended(true);
        entryPartlyApplied = !machine.apply(appliedIndex + 1, entry.term(), entry.payload());
        if (entryPartlyApplied) {
          return;
        }
        handle.setSuspended(false);
      }
      appliedIndex++;
      recordFillCount();
      appliedBytes += entry.payload().length;
      handle.getReads().serveReads(appliedIndex);
    }
  }

  private void recordFillCount() {
    if (dryRun) {
      firstIndexByFillCount.putIfAbsent(machine.getFillCount(), appliedIndex);
    }
  }

  private void reportLeadership() {
    handle.setAppliedIndex(appliedIndex);
    if (reportedLeader != handle.isLeader()
        || reportedLeaderId != raft.getLeaderId()
        || reportedTerm != raft.getTerm()) {
      reportedLeader = handle.isLeader();
      reportedLeaderId = raft.getLeaderId();
      reportedTerm = raft.getTerm();
      machine.onLeadershipChange();
    }
  }
}
