package com.rivanne.raft;

import com.rivanne.raft.Message.FollowerResponse;
import com.rivanne.raft.Message.Heartbeat;
import com.rivanne.raft.Message.TimeoutNow;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership: commitment, heartbeats, read confirmation, leadership transfer and
 * membership changes.
 */
final class Leader {
  private final ReplicaContext context;
  private final RaftConfig config;
  private final RaftLog log;
  private final LocalState local;
  private final long termStartIndex;
  // The other voters first, then the learners.
  private LogSender[] senders = {};
  // Scratch space with one element for each voter.
  private long[] quorumValues = {};
  // The indexes in quorumValues of Membership.getRetainedIds.
  private int[] retainedIndexes = {};
  // A follower that has the log through this recent commit index counts as caught up.
  private long catchUpIndex;
  // The last entry whose commit the followers must learn at once.
  private long urgentIndex;
  private int ticksUntilHeartbeat;
  private long requestedReadRound;
  private long sentReadRound;
  private long confirmedReadRound;
  private @Nullable LogSender transferTarget;
  private int ticksUntilTransferAbort;
  private boolean timeoutNowSent;
  // The time for which a quorum of followers has had a membership that this replica has not stored.
  private int membershipLagTicks;

  Leader(ReplicaContext context) {
    this.context = context;
    config = context.config();
    log = context.log();
    local = context.local();
    updateSenders();
    log.appendEntry(new Entry(local.getTerm(), EntryType.NO_OP, new byte[0]));
    termStartIndex = log.getLastIndex();
    urgentIndex = termStartIndex;
  }

  long getTermStartIndex() {
    return termStartIndex;
  }

  long getConfirmedReadRound() {
    return confirmedReadRound;
  }

  boolean isReadConfirmedByAll(long round) {
    return Arrays.stream(senders).allMatch(sender -> sender.getReadRound() >= round);
  }

  List<FollowerStatus> getFollowers() {
    return Arrays.stream(senders).map(LogSender::getStatus).toList();
  }

  boolean hasResponsiveMajority() {
    return findMajorityValue(1, sender -> sender.isResponsive() ? 1 : 0) == 1;
  }

  long proposeCommand(byte[] payload, int length) {
    if (transferTarget != null) {
      return RaftReplica.NOT_ACCEPTED;
    }
    log.appendEntry(new Entry(local.getTerm(), EntryType.COMMAND, payload, 0, length));
    return log.getLastIndex();
  }

  long proposeUrgentCommand(byte[] payload) {
    long index = proposeCommand(payload, payload.length);
    if (index != RaftReplica.NOT_ACCEPTED) {
      urgentIndex = index;
    }
    return index;
  }

  /** Returns a round that no heartbeat has carried yet. Reads between two flushes share it. */
  long requestRead() {
    requestedReadRound = sentReadRound + 1;
    return requestedReadRound;
  }

  /** Starts a transfer to the electable follower with the longest log among the given voters. */
  boolean startTransfer(IntPredicate peerFilter) {
    if (transferTarget == null) {
      transferTarget =
          Arrays.stream(senders, 0, quorumValues.length - 1)
              .filter(sender -> sender.isElectable() && peerFilter.test(sender.getPeerId()))
              .max(Comparator.comparingLong(LogSender::getMatchIndex))
              .orElse(null);
      ticksUntilTransferAbort = config.electionTicks();
      timeoutNowSent = false;
    }
    return transferTarget != null && peerFilter.test(transferTarget.getPeerId());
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
    transferIfDiskLags();
    advanceMembership();
  }

  /** The next step needs the local write. Disks that are all slow alike move no leader. */
  private void transferIfDiskLags() {
    boolean isLagging =
        !local.isTermDurable()
            && transferTarget == null
            && findMajorityValue(0, LogSender::getMembershipVersion)
                == local.getMembership().version();
    membershipLagTicks = isLagging ? membershipLagTicks + 1 : 0;
    if (membershipLagTicks >= config.electionTicks()) {
      startTransfer(_ -> true);
    }
  }

  /** Reissues the membership in this term, which supersedes any change of an earlier leader. */
  void reissueMembership(List<Integer> voterIds) {
    Membership current = local.getMembership();
    List<Integer> learnerIds =
        current.learnerIds().stream().filter(id -> !voterIds.contains(id)).toList();
    setMembership(
        new Membership(
            local.getTerm(),
            current.version() + 1,
            voterIds,
            learnerIds,
            current.target(),
            Math.min(current.previousVoterCount(), current.voterIds().size())));
  }

  void onResponse(int peerId, FollowerResponse response) {
    int index = findSenderIndex(peerId);
    if (index >= 0) {
      senders[index].onResponse(response);
    }
  }

  void onPeerDisconnected(int peerId) {
    int index = findSenderIndex(peerId);
    if (index >= 0) {
      senders[index].onDisconnected();
    }
  }

  /** Forgets what the peer's previous boot acknowledged, since its storage may have lost it. */
  void onPeerRestarted(int peerId) {
    int index = findSenderIndex(peerId);
    if (index >= 0) {
      senders[index] = new LogSender(peerId, context);
      ticksUntilHeartbeat = 0;
    }
  }

  void flush() {
    long majorityIndex = findMajorityIndex();
    // Counting replicas commits only entries of the leader's own term (Raft paper, section 5.4.2).
    if (majorityIndex >= termStartIndex) {
      log.commitThrough(majorityIndex);
    }
    for (LogSender sender : senders) {
      sender.flush(urgentIndex);
    }
    if (ticksUntilHeartbeat <= 0 || requestedReadRound > sentReadRound) {
      ticksUntilHeartbeat = config.heartbeatTicks();
      sentReadRound = requestedReadRound;
      catchUpIndex = log.getCommitIndex();
      local.broadcastMessage(
          new Heartbeat(
              log.getCommitIndex(),
              log.getLastIndex(),
              sentReadRound,
              local.getMembership(),
              isMembershipStoredByAll() ? BootVector.EMPTY : local.getBootVector()));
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
      local.sendMessage(transferTarget.getPeerId(), new TimeoutNow());
    }
  }

  private boolean isMembershipStoredByAll() {
    for (LogSender sender : senders) {
      if (sender.getMembershipVersion() != local.getMembership().version()) {
        return false;
      }
    }
    return true;
  }

  private void advanceMembership() {
    Membership current = local.getMembership();
    Placement target = canFinishExchange(current) ? current.target() : local.getTarget();
    boolean isDone = target.revision() == current.target().revision() && current.hasReachedTarget();
    if (isDone || transferTarget != null || log.getCommitIndex() < termStartIndex) {
      return;
    }
    if (current.term() != local.getTerm()) {
      reissueMembership(current.voterIds());
    } else if (isEstablished(current)) {
      var planner = new MembershipPlanner(current, target, config.localId(), this::isReady);
      Optional<Membership> step = planner.findNextStep().filter(this::keepsCommittedEntries);
      if (step.isPresent()) {
        setMembership(step.get());
      } else if (planner.canDemote(config.localId())) {
        startTransfer(target.nodeIds()::contains);
      }
    }
  }

  /** A newer target waits for that, because its first step would need three of the four voters. */
  private boolean canFinishExchange(Membership current) {
    if (current.getRetainedIds().isEmpty()) {
      return false;
    }
    var planner = new MembershipPlanner(current, current.target(), config.localId(), this::isReady);
    return current.voterIds().stream().anyMatch(planner::canDemote);
  }

  /**
   * Returns whether a majority of its voters stores {@code membership} and all committed entries.
   */
  private boolean isEstablished(Membership membership) {
    return local.isTermDurable()
        && findMajorityValue(membership.version(), LogSender::getMembershipVersion)
            == membership.version()
        && findMajorityIndex() >= log.getCommitIndex();
  }

  /** Without this, demoting one of three voters could leave a single copy of an entry. */
  private boolean keepsCommittedEntries(Membership next) {
    long holderCount =
        Arrays.stream(senders)
                .filter(
                    sender ->
                        next.isVoter(sender.getPeerId())
                            && sender.getMatchIndex() >= log.getCommitIndex())
                .count()
            + (context.writes().getDurableIndex() >= log.getCommitIndex() ? 1 : 0);
    return next.voterIds().size() >= quorumValues.length || holderCount >= next.getMajority();
  }

  private boolean isReady(int nodeId) {
    int index = findSenderIndex(nodeId);
    return index < 0
        ? nodeId == config.localId()
        : senders[index].isElectable()
            // A learner that rejoins must know of that, or it could still delete its data.
            && senders[index].getMembershipVersion() == local.getMembership().version()
            && senders[index].getMatchIndex() >= catchUpIndex;
  }

  private void setMembership(Membership membership) {
    local.setMembership(membership);
    updateSenders();
    ticksUntilHeartbeat = 0;
  }

  private void updateSenders() {
    senders = local.getPeerIds().stream().map(this::findOrCreateSender).toArray(LogSender[]::new);
    quorumValues = new long[local.getMembership().voterIds().size()];
    retainedIndexes =
        local.getMembership().getRetainedIds().stream()
            .mapToInt(id -> id == config.localId() ? quorumValues.length - 1 : findSenderIndex(id))
            .toArray();
  }

  private LogSender findOrCreateSender(int peerId) {
    int index = findSenderIndex(peerId);
    return index < 0 ? new LogSender(peerId, context) : senders[index];
  }

  private long findMajorityIndex() {
    return findMajorityValue(context.writes().getDurableIndex(), LogSender::getMatchIndex);
  }

  /** Returns the highest value that a quorum of the voters has reached. */
  private long findMajorityValue(long localValue, ToLongFunction<LogSender> followerValue) {
    for (int index = 0; index < quorumValues.length - 1; index++) {
      quorumValues[index] = followerValue.applyAsLong(senders[index]);
    }
    quorumValues[quorumValues.length - 1] = localValue;
    long retainedValue =
        retainedIndexes.length == 0
            ? Long.MIN_VALUE
            : Math.min(quorumValues[retainedIndexes[0]], quorumValues[retainedIndexes[1]]);
    Arrays.sort(quorumValues);
    return Math.max(
        retainedValue, quorumValues[quorumValues.length - local.getMembership().getMajority()]);
  }

  /** Returns -1 for a node that is not a follower. */
  private int findSenderIndex(int peerId) {
    int index = senders.length - 1;
    while (index >= 0 && senders[index].getPeerId() != peerId) {
      index--;
    }
    return index;
  }
}
