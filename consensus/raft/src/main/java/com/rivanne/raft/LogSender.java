package com.rivanne.raft;

import com.rivanne.raft.Message.Append;
import com.rivanne.raft.Message.AppendAccepted;
import com.rivanne.raft.Message.AppendRejected;
import com.rivanne.raft.Message.CommitNotice;
import com.rivanne.raft.Message.FollowerResponse;
import com.rivanne.raft.Message.HeartbeatResponse;
import com.rivanne.raft.Message.SnapshotNotice;
import java.util.List;

/**
 * A leader's side of replication to one boot of one follower.
 *
 * <p>Entries are never resent on a timer. A follower that answers heartbeats but makes no progress
 * gets an empty append, and its response shows whether anything was lost.
 *
 * <p>Invariant: {@code matchIndex <= sentIndex <= log.lastIndex}, and {@code matchIndex} only
 * rises.
 */
final class LogSender {

  private enum Mode {
    /** Looks for the last common entry, with one request at a time. */
    PROBE,
    /** Streams entries without waiting for acknowledgements. */
    PIPELINE
  }

  private final int peerId;
  private final RaftConfig config;
  private final RaftLog log;
  private final LocalState local;
  private Mode mode = Mode.PROBE;
  private boolean probeInFlight;
  private long matchIndex;
  // The previous index of the next append.
  private long sentIndex;
  private long notifiedIndex;
  private long readRound;
  private long membershipVersion;
  private boolean electable;
  private int connectivity;
  private long ticksSinceResponse;
  private long ticksSinceProgress;

  LogSender(int peerId, ReplicaContext context) {
    this.peerId = peerId;
    config = context.config();
    log = context.log();
    local = context.local();
    sentIndex = log.getLastIndex();
  }

  int getPeerId() {
    return peerId;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getReadRound() {
    return readRound;
  }

  /** Returns the version of the leader's latest membership that the follower has stored. */
  long getMembershipVersion() {
    return membershipVersion;
  }

  boolean isResponsive() {
    return ticksSinceResponse < config.electionTicks();
  }

  boolean isElectable() {
    return electable && isResponsive();
  }

  FollowerStatus getStatus() {
    return new FollowerStatus(
        peerId, matchIndex, isResponsive(), isElectable(), needsSnapshot(), connectivity);
  }

  void onTick() {
    ticksSinceResponse++;
    boolean isIdle = mode == Mode.PIPELINE && matchIndex == sentIndex;
    ticksSinceProgress = isIdle ? 0 : ticksSinceProgress + 1;
  }

  /** Stops sending entries until the follower answers again. */
  void onDisconnected() {
    electable = false;
    mode = Mode.PROBE;
    probeInFlight = true;
  }

  void onResponse(FollowerResponse response) {
    ticksSinceResponse = 0;
    switch (response) {
      case AppendAccepted accepted -> onAccepted(accepted.matchIndex());
      case AppendRejected rejected -> onRejected(rejected);
      case HeartbeatResponse heartbeat -> onHeartbeatResponse(heartbeat);
    }
  }

  void flush(long urgentIndex) {
    if (mode == Mode.PIPELINE && needsSnapshot()) {
      startProbe(sentIndex);
    }
    if (mode == Mode.PIPELINE) {
      streamEntries();
      notifyCommit(urgentIndex);
    } else if (!probeInFlight) {
      sendProbe(true);
    }
  }

  private void onAccepted(long index) {
    Invariants.checkRange("acknowledged index", index, 0, log.getLastIndex());
    if (index > matchIndex) {
      matchIndex = index;
      ticksSinceProgress = 0;
    }
    if (matchIndex >= sentIndex) {
      sentIndex = matchIndex;
      mode = Mode.PIPELINE;
    }
  }

  private void onRejected(AppendRejected rejected) {
    boolean isCurrent =
        switch (mode) {
          case PIPELINE -> rejected.previousIndex() >= matchIndex;
          case PROBE -> rejected.previousIndex() == sentIndex || needsSnapshot();
        };
    if (!isCurrent) {
      return;
    }
    long candidateIndex = log.findLastIndexAtMost(rejected.hintIndex(), rejected.hintTerm());
    if (candidateIndex > rejected.hintIndex()
        || log.getTerm(candidateIndex) > rejected.hintTerm()) {
      // Not even the base entry can match.
      candidateIndex--;
    }
    long probeIndex = Math.max(matchIndex, candidateIndex);
    if (mode == Mode.PIPELINE || probeIndex != sentIndex) {
      startProbe(probeIndex);
    }
  }

  private void onHeartbeatResponse(HeartbeatResponse response) {
    readRound = Math.max(readRound, response.readRound());
    membershipVersion = Math.max(membershipVersion, response.membershipVersion());
    electable = response.electable();
    connectivity = response.connectivity();
    if (ticksSinceProgress >= config.heartbeatTicks()) {
      sendProbe(false);
    }
  }

  private void startProbe(long previousIndex) {
    mode = Mode.PROBE;
    probeInFlight = false;
    sentIndex = previousIndex;
  }

  private void sendProbe(boolean includeEntries) {
    probeInFlight = true;
    ticksSinceProgress = 0;
    if (needsSnapshot()) {
      long baseIndex = log.getBaseIndex();
      local.sendMessage(peerId, new SnapshotNotice(baseIndex, log.getTerm(baseIndex)));
    } else {
      sendAppend(includeEntries ? log.getEntries(sentIndex, config.maxAppendBytes()) : List.of());
    }
  }

  private void streamEntries() {
    while (sentIndex < log.getLastIndex() && countBytesInFlight() < config.maxInFlightBytes()) {
      List<Entry> entries = log.getEntries(sentIndex, config.maxAppendBytes());
      sendAppend(entries);
      sentIndex += entries.size();
    }
  }

  private void notifyCommit(long urgentIndex) {
    if (notifiedIndex < urgentIndex && Math.min(matchIndex, log.getCommitIndex()) >= urgentIndex) {
      notifiedIndex = urgentIndex;
      local.sendMessage(peerId, new CommitNotice(log.getCommitIndex()));
    }
  }

  private void sendAppend(List<Entry> entries) {
    local.sendMessage(
        peerId, new Append(sentIndex, log.getTerm(sentIndex), log.getCommitIndex(), entries));
  }

  private long countBytesInFlight() {
    return log.countBytes(Math.max(matchIndex, log.getBaseIndex()), sentIndex);
  }

  private boolean needsSnapshot() {
    return sentIndex < log.getBaseIndex();
  }
}
