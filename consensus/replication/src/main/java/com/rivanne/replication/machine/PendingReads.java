package com.rivanne.replication.machine;

import com.rivanne.raft.RaftReplica;
import com.rivanne.replication.Replica.ReadCallback;
import java.util.ArrayDeque;
import java.util.Queue;

/** Linearizable reads that wait for a quorum's confirmation and then for the state machine. */
public final class PendingReads {
  private record UnconfirmedRead(long term, long round, ReadCallback callback) {}

  private record ConfirmedRead(long term, long commitIndex, ReadCallback callback) {}

  private final RaftReplica raft;
  private final Queue<UnconfirmedRead> unconfirmedReads = new ArrayDeque<>();
  private final Queue<ConfirmedRead> confirmedReads = new ArrayDeque<>();

  PendingReads(RaftReplica raft) {
    this.raft = raft;
  }

  void addRead(ReadCallback callback) {
    unconfirmedReads.add(new UnconfirmedRead(raft.getTerm(), raft.requestRead(), callback));
  }

  /** Fails the reads of an ended leadership, and fixes the index of those that are confirmed. */
  void checkConfirmations() {
    // A callback may add a read, which waits for the next call.
    for (int remaining = unconfirmedReads.size(); remaining > 0; remaining--) {
      UnconfirmedRead read = unconfirmedReads.element();
      if (read.round() == RaftReplica.NOT_ACCEPTED || !isLeaderOf(read.term())) {
        unconfirmedReads.remove().callback().onRead(false);
      } else if (read.round() <= raft.getConfirmedReadRound()) {
        unconfirmedReads.remove();
        confirmedReads.add(new ConfirmedRead(read.term(), raft.getCommitIndex(), read.callback()));
      } else {
        return;
      }
    }
  }

  void serveReads(long appliedIndex) {
    while (!confirmedReads.isEmpty() && confirmedReads.element().commitIndex() <= appliedIndex) {
      ConfirmedRead read = confirmedReads.remove();
      read.callback().onRead(isLeaderOf(read.term()));
    }
  }

  private boolean isLeaderOf(long term) {
    return raft.isLeader() && raft.getTerm() == term;
  }

  public void failReads() {
    while (!confirmedReads.isEmpty()) {
      confirmedReads.remove().callback().onRead(false);
    }
    for (int remaining = unconfirmedReads.size(); remaining > 0; remaining--) {
      unconfirmedReads.remove().callback().onRead(false);
    }
  }
}
