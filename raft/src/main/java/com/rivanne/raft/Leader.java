package com.rivanne.raft;

import com.rivanne.raft.Message.FollowerResponse;
import com.rivanne.raft.Message.Heartbeat;
import com.rivanne.raft.Message.TimeoutNow;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One term of leadership: commitment, heartbeats, read confirmation and leadership transfer. */
final class Leader {
  private final ReplicaContext context;
  private final RaftConfig config;
  private final RaftLog log;
  private final LocalState local;
  private final int localRank;
  private final LogSender[] senders;
  private final long[] quorumValues;
  private final long termStartIndex;
  private int ticksUntilHeartbeat;
  private long requestedReadRound;
  private long sentReadRound;
  private long confirmedReadRound;
  private @Nullable LogSender transferTarget;
  private int ticksUntilTransferAbort;
  private boolean timeoutNowSent;

  Leader(ReplicaContext context) {
    this.context = context;
    config = context.config();
    log = context.log();
    local = context.local();
    localRank = config.getLocalRank();
    senders =
        config
            .getPeerRanks()
            .mapToObj(rank -> new LogSender(rank, context))
            .toArray(LogSender[]::new);
    quorumValues = new long[config.getMemberCount()];
    log.appendEntry(new Entry(local.getTerm(), EntryType.NO_OP, new byte[0]));
    termStartIndex = log.getLastIndex();
  }

  long getTermStartIndex() {
    return termStartIndex;
  }

  long getConfirmedReadRound() {
    return confirmedReadRound;
  }

  List<FollowerStatus> getFollowers() {
    return Arrays.stream(senders).map(LogSender::getStatus).toList();
  }

  boolean hasResponsiveMajority() {
    return findMajorityValue(1, sender -> sender.isResponsive() ? 1 : 0) == 1;
  }

  long proposeCommand(byte[] payload) {
    if (transferTarget != null) {
      return RaftReplica.NOT_ACCEPTED;
    }
    log.appendEntry(new Entry(local.getTerm(), EntryType.COMMAND, payload));
    return log.getLastIndex();
  }

  /** Returns a round that no heartbeat has carried yet. Reads between two flushes share it. */
  long requestRead() {
    requestedReadRound = sentReadRound + 1;
    return requestedReadRound;
  }

  /** Starts a transfer to the electable follower with the longest log among the given ranks. */
  boolean startTransfer(IntPredicate rankFilter) {
    if (transferTarget == null) {
      transferTarget =
          Arrays.stream(senders)
              .filter(sender -> sender.isElectable() && rankFilter.test(sender.getRank()))
              .max(Comparator.comparingLong(LogSender::getMatchIndex))
              .orElse(null);
      ticksUntilTransferAbort = config.electionTicks();
      timeoutNowSent = false;
    }
    return transferTarget != null && rankFilter.test(transferTarget.getRank());
  }

  void onTick() {
    ticksUntilHeartbeat--;
    for (LogSender sender : senders) {
      sender.onTick();
    }
    if (transferTarget != null
        && (--ticksUntilTransferAbort <= 0 || !transferTarget.isElectable())) {
      transferTarget = null;
    }
  }

  void onResponse(int rank, FollowerResponse response) {
    senders[getSenderIndex(rank)].onResponse(response);
  }

  void onPeerDisconnected(int rank) {
    senders[getSenderIndex(rank)].onDisconnected();
  }

  /** Forgets what the peer's previous boot acknowledged, since its storage may have lost it. */
  void onPeerRestarted(int rank) {
    senders[getSenderIndex(rank)] = new LogSender(rank, context);
    ticksUntilHeartbeat = 0;
  }

  void flush() {
    long majorityIndex =
        findMajorityValue(context.writes().getDurableIndex(), LogSender::getMatchIndex);
    // Counting replicas commits only entries of the leader's own term (Raft paper, section 5.4.2).
    if (majorityIndex >= termStartIndex) {
      log.commitThrough(majorityIndex);
    }
    for (LogSender sender : senders) {
      sender.flush();
    }
    if (ticksUntilHeartbeat <= 0 || requestedReadRound > sentReadRound) {
      ticksUntilHeartbeat = config.heartbeatTicks();
      sentReadRound = requestedReadRound;
      local.broadcastMessage(
          new Heartbeat(log.getCommitIndex(), log.getLastIndex(), sentReadRound));
    }
    // Until its first entry commits, the leader's commit index may trail its predecessor's.
    if (confirmedReadRound < sentReadRound && log.getCommitIndex() >= termStartIndex) {
      long majorityRound = findMajorityValue(sentReadRound, LogSender::getReadRound);
      confirmedReadRound = Math.max(confirmedReadRound, majorityRound);
    }
    if (transferTarget != null
        && !timeoutNowSent
        && transferTarget.getMatchIndex() == log.getLastIndex()) {
      timeoutNowSent = true;
      local.sendMessage(transferTarget.getRank(), new TimeoutNow());
    }
  }

  /** Returns the highest value that a majority of the members has reached. */
  private long findMajorityValue(long localValue, ToLongFunction<LogSender> followerValue) {
    for (int index = 0; index < senders.length; index++) {
      quorumValues[index] = followerValue.applyAsLong(senders[index]);
    }
    quorumValues[senders.length] = localValue;
    Arrays.sort(quorumValues);
    return quorumValues[quorumValues.length - config.getMajority()];
  }

  private int getSenderIndex(int rank) {
    return rank < localRank ? rank : rank - 1;
  }
}
