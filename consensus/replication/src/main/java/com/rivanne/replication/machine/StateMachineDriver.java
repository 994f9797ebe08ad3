package com.rivanne.replication.machine;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.raft.Entry;
import com.rivanne.raft.EntryType;
import com.rivanne.raft.RaftReplica;
import com.rivanne.replication.Replica;
import com.rivanne.replication.StateMachine;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Feeds entries, leadership changes and reads to a running state machine, on its event loop. */
public final class StateMachineDriver {
  private final StateMachine machine;
  private final ReplicaHandle handle;
  private final RaftReplica raft;
  private final boolean dryRun;
  private final BackupPin backupPin;
  private final NavigableMap<Long, Long> firstIndexByOutputCount = new TreeMap<>();
  private final DigestComparator digests = new DigestComparator();
  private final ByteReader payload = new ByteReader();
  private final ApplyRate applyRate = new ApplyRate();
  private long appliedIndex;
  private long totalAppliedBytes;
  private boolean entryPartlyApplied;
  private boolean reportedLeader;
  private int reportedLeaderId = Replica.NO_LEADER;
  private long reportedTerm;

  StateMachineDriver(
      StateMachine machine,
      ReplicaHandle handle,
      RaftReplica raft,
      long appliedIndex,
      boolean dryRun,
      BackupPin backupPin) {
    this.backupPin = backupPin;
    this.dryRun = dryRun;
    this.machine = machine;
    this.handle = handle;
    this.raft = raft;
    this.appliedIndex = appliedIndex;
    handle.setClusterVersion(machine.getClusterVersion());
    recordOutputCount();
  }

  /** Returns the index at which a dry run first reached each fill count. */
  NavigableMap<Long, Long> getFirstIndexByOutputCount() {
    return firstIndexByOutputCount;
  }

  public StateMachine getMachine() {
    return machine;
  }

  public ReplicaHandle getHandle() {
    return handle;
  }

  DigestComparator getDigests() {
    return digests;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  private long getBacklogBytes() {
    return raft.getLogBytesAfter(appliedIndex) - raft.getLogBytesAfter(raft.getCommitIndex());
  }

  /** Returns whether the committed entries need seconds to apply. Call every 100 ms. */
  boolean checkApplySlow() {
    return applyRate.checkSlow(totalAppliedBytes, getBacklogBytes());
  }

  /** Returns whether the state is exactly that of {@link #getAppliedIndex}. */
  boolean isAtEntryBoundary() {
    return !entryPartlyApplied;
  }

  /**
   * Delivers what has happened since the last call, but entries only until they reach {@code
   * maxBytes}. Returns their size.
   */
  long deliverEvents(long maxBytes) {
    if (dryRun) {
      return applyEntries(maxBytes);
    }
    // A lost leadership is reported before the entries of the successor.
    reportLeadership();
    long appliedBytes = applyEntries(maxBytes);
    reportLeadership();
    handle.getReads().checkConfirmations();
    if (isAtEntryBoundary()) {
      handle.getReads().serveReads(appliedIndex);
    }
    return appliedBytes;
  }

  public boolean canApply() {
    return appliedIndex < (dryRun ? raft.getLastIndex() : raft.getCommitIndex())
        && !handle.isSuspended()
        && handle.isVersionSupported();
  }

  private long applyEntries(long maxBytes) {
    long appliedBytes = 0;
    while (appliedBytes < maxBytes && canApply()) {
      Entry entry = raft.getEntry(appliedIndex + 1);
      if (entry.type() == EntryType.COMMAND) {
        // Set first, because the state machine may resume before apply returns.
        handle.setSuspended(true);
        payload.wrap(entry.array(), entry.offset(), entry.length());
        entryPartlyApplied = !machine.applyEntry(appliedIndex + 1, entry.term(), payload);
        if (entryPartlyApplied) {
          break;
        }
        handle.setSuspended(false);
        if (!dryRun) {
          backupPin.onEntryApplied(machine, handle, appliedIndex + 1, entry.term());
        }
      }
      appliedIndex++;
      handle.setClusterVersion(machine.getClusterVersion());
      if (machine.getClusterVersion() >= ClusterVersions.V2) {
        digests.recordDigest(appliedIndex, entry.term(), machine.getStateDigest());
      }
      recordOutputCount();
      appliedBytes += entry.length();
      handle.getReads().serveReads(appliedIndex);
    }
    totalAppliedBytes += appliedBytes;
    return appliedBytes;
  }

  private void recordOutputCount() {
    if (dryRun) {
      firstIndexByOutputCount.putIfAbsent(machine.getOutputCount(), appliedIndex);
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
