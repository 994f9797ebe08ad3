package com.rivanne.raft;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks one leader per term, one committed log, and linearizable reads, across all boots. */
final class SafetyChecker {
  private record Read(RaftReplica replica, long term, long round, long minIndex) {}

  private final List<Entry> committedEntries = new ArrayList<>();
  private final Map<Long, RaftReplica> leadersByTerm = new HashMap<>();
  private final List<Read> pendingReads = new ArrayList<>();
  private final Map<Long, Long> rivalIdByExitedId = new HashMap<>();
  int confirmedReadCount;

  int getCommittedCount() {
    return committedEntries.size();
  }

  int getLeaderCount() {
    return leadersByTerm.size();
  }

  List<String> getAppliedCommands(TestNode node) {
    return committedEntries.subList(0, (int) node.appliedIndex).stream()
        .filter(entry -> entry.type() == EntryType.COMMAND)
        .map(entry -> new String(entry.copyPayload(), StandardCharsets.UTF_8))
        .toList();
  }

  void requestRead(RaftReplica replica) {
    long round = replica.requestRead();
    if (round != RaftReplica.NOT_ACCEPTED) {
      pendingReads.add(new Read(replica, replica.getTerm(), round, committedEntries.size()));
    }
  }

  /** Checks that two processes do not end each other. */
  void recordExit(long processId, long rivalId) {
    if (rivalIdByExitedId.getOrDefault(rivalId, 0L) == processId) {
      throw new AssertionError("processes " + processId + " and " + rivalId + " both exited");
    }
    rivalIdByExitedId.put(processId, rivalId);
  }

  void checkNode(TestNode node) {
    RaftReplica replica = node.replica;
    if (replica.isLeader()
        && !leadersByTerm.computeIfAbsent(replica.getTerm(), _ -> replica).equals(replica)) {
      throw new AssertionError("node " + node.id + " is a second leader of " + replica.getTerm());
    }
    while (node.appliedIndex < replica.getCommitIndex()) {
      checkEntry(node, (int) ++node.appliedIndex);
    }
    pendingReads.removeIf(read -> read.replica().equals(replica) && finishRead(read));
  }

  private void checkEntry(TestNode node, int index) {
    Entry entry = node.replica.getEntry(index);
    if (index > committedEntries.size()) {
      committedEntries.add(entry.copy());
    }
    Entry expected = committedEntries.get(index - 1);
    if (entry.term() != expected.term()
        || !Arrays.equals(entry.copyPayload(), expected.copyPayload())) {
      throw new AssertionError("node " + node.id + " committed another entry at index " + index);
    }
  }

  private boolean finishRead(Read read) {
    RaftReplica replica = read.replica();
    if (replica.getTerm() != read.term()) {
      return true;
    }
    if (replica.getConfirmedReadRound() < read.round()) {
      return false;
    }
    if (replica.getCommitIndex() < read.minIndex()) {
      throw new AssertionError(
          "read at index " + replica.getCommitIndex() + " misses index " + read.minIndex());
    }
    confirmedReadCount++;
    return true;
  }
}
