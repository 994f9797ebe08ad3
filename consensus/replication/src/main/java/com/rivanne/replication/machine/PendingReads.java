package com.rivanne.replication.machine;

import com.rivanne.raft.RaftReplica;
import com.rivanne.replication.Replica.ReadCallback;
import java.util.ArrayDeque;
import java.util.Queue;

/** Linearizable reads that wait for a quorum's confirmation and then for the state machine. */
public final class PendingReads {
  private record UnconfirmedRead(long term, long round, ReadCallback callback) {}

  private record ConfirmedRead(long commitIndex, ReadCallback callback) {}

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
      if (read.round() == RaftReplica.NOT_ACCEPTED
          || !raft.isLeader()
          || read.term() != raft.getTerm()) {
        unconfirmedReads.remove().callback().onRead(false);
      } else if (read.round() <= raft.getConfirmedReadRound()) {
        unconfirmedReads.remove();
        confirmedReads.add(new ConfirmedRead(raft.getCommitIndex(), read.callback()));
      } else {
        return;
      }
    }
  }

  void serveReads(long appliedIndex) {
    while (!confirmedReads.isEmpty() && confirmedReads.element().commitIndex() <= appliedIndex) {
      confirmedReads.remove().callback().onRead(true);
    }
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
