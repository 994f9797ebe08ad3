package com.rivanne.raft;

import com.rivanne.raft.Message.Append;
import com.rivanne.raft.Message.AppendAccepted;
import com.rivanne.raft.Message.AppendRejected;
import com.rivanne.raft.Message.Heartbeat;
import com.rivanne.raft.Message.HeartbeatResponse;
import com.rivanne.raft.Message.SnapshotNotice;
import java.util.List;

/**
 * A follower's side of replication from the leader of one term.
 *
 * <p>Invariant: the local log equals the leader's through {@code matchIndex}, as shown by comparing
 * terms. Being committed locally is no substitute: a snapshot may come from a later term than this
 * leader's, whose log may then lack it.
 */
final class LogReceiver {
  private final int leaderId;
  private final ReplicaContext context;
  private final RaftLog log;
  private final LocalState local;
  private long matchIndex;
  private long acknowledgedIndex;
  private long leaderCommitIndex;
  private boolean responseRequested;
  // The leader's last index at some time after this boot started. Its log through that index holds
  // every committed entry that an earlier boot acknowledged.
  private long catchUpIndex = Long.MAX_VALUE;

  LogReceiver(int leaderId, ReplicaContext context) {
    this.leaderId = leaderId;
    this.context = context;
    log = context.log();
    local = context.local();
    // Only this leader creates entries of its term. It does not probe a boot that has resumed.
    if (log.getLastTerm() == local.getTerm()) {
      matchIndex = log.getLastIndex();
    }
  }

  int getLeaderId() {
    return leaderId;
  }

  void onAppend(Append append) {
    if (!log.containsEntry(append.previousIndex(), append.previousTerm())) {
      rejectAppend(append.previousIndex(), append.previousTerm());
      return;
    }
    List<Entry> entries = append.entries();
    for (int offset = 0; offset < entries.size(); offset++) {
      storeEntry(append.previousIndex() + 1 + offset, entries.get(offset));
    }
    recordMatch(append.previousIndex() + entries.size());
    onLeaderCommit(append.commitIndex());
  }

  void onLeaderCommit(long commitIndex) {
    leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    log.commitThrough(Math.min(leaderCommitIndex, matchIndex));
  }

  void onHeartbeat(Heartbeat heartbeat, boolean campaigningAllowed, int connectivity) {
    onLeaderCommit(heartbeat.commitIndex());
    catchUpIndex = Math.min(catchUpIndex, heartbeat.lastIndex());
    boolean electable = campaigningAllowed && local.isCurrent();
    local.sendMessage(
        leaderId,
        new HeartbeatResponse(
            heartbeat.readRound(),
            heartbeat.membership().version(),
            electable,
            connectivity,
            heartbeat.boots().isEmpty() ? BootVector.EMPTY : local.getBootVector()));
  }

  void onSnapshotNotice(SnapshotNotice notice) {
    if (log.containsEntry(notice.baseIndex(), notice.baseTerm())) {
      recordMatch(notice.baseIndex());
    } else if (notice.baseIndex() < log.getBaseIndex()) {
      rejectAppend(notice.baseIndex(), notice.baseTerm());
    } else {
      context.output().requestSnapshot(getLeaderId(), notice.baseIndex());
    }
  }

  /** Tells the leader where the log continues after a snapshot has replaced it. */
  void onLogReset() {
    matchIndex = 0;
    rejectAppend(0, 0);
  }

  /** Sends one acknowledgement for everything that has become durable since the last. */
  void flush() {
    long durableMatchIndex = Math.min(matchIndex, context.writes().getDurableIndex());
    if (durableMatchIndex > acknowledgedIndex || responseRequested) {
      acknowledgedIndex = durableMatchIndex;
      responseRequested = false;
      local.sendMessage(leaderId, new AppendAccepted(durableMatchIndex));
    }
    if (durableMatchIndex >= catchUpIndex) {
      local.becomeTrusted();
    }
  }

  private void storeEntry(long index, Entry entry) {
    if (log.containsEntry(index, entry.term())) {
      return;
    }
    if (index <= log.getLastIndex()) {
      context.writes().truncateLog(index - 1);
    }
    log.appendEntry(entry);
  }

  private void recordMatch(long index) {
    // No write will complete for this request, so nothing else would cause a response.
    responseRequested |= index <= context.writes().getDurableIndex();
    matchIndex = Math.max(matchIndex, index);
  }

  private void rejectAppend(long previousIndex, long previousTerm) {
    long hintIndex = log.findLastIndexAtMost(previousIndex, previousTerm);
    local.sendMessage(
        leaderId, new AppendRejected(previousIndex, hintIndex, log.getTerm(hintIndex)));
  }
}
