package com.rivanne.raft;

import com.rivanne.raft.Message.Append;
import com.rivanne.raft.Message.CommitNotice;
import com.rivanne.raft.Message.FollowerResponse;
import com.rivanne.raft.Message.Handshake;
import com.rivanne.raft.Message.Heartbeat;
import com.rivanne.raft.Message.LeaderRequest;
import com.rivanne.raft.Message.OrphanedEntries;
import com.rivanne.raft.Message.Resignation;
import com.rivanne.raft.Message.SnapshotNotice;
import com.rivanne.raft.Message.TermNotice;
import com.rivanne.raft.Message.TimeoutNow;
import com.rivanne.raft.Message.Vote;
import com.rivanne.raft.Message.VoteRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Filters messages by boot and term, routes them, and moves a replica between terms and roles.
 *
 * <p>Invariants: {@code elector}, {@code leader} and {@code receiver} belong to the current term,
 * and at most one of the last two exists. Until the handshake is complete, the replica takes part
 * in nothing else.
 */
final class RoleMachine {
  /** A pre-vote request that arrived before this replica saw the reason for it. */
  private record DeferredPreVote(int peerId, Message message, long expiryTick) {}

  private final ReplicaContext context;
  private final RaftConfig config;
  private final LocalState local;
  private final RandomGenerator random;
  private final BootRegistry boots;
  private final Handshaker handshaker;
  private final LeaderTimeout leaderTimeout;
  private Elector elector;
  private @Nullable Leader leader;
  private @Nullable LogReceiver receiver;
  private @Nullable DeferredPreVote deferredPreVote;
  private boolean campaigningAllowed = true;
  private boolean campaigningLast;
  private int connectivity;
  private boolean leaderResigned;
  private long currentTick;
  // The leader of the receiver is presumed alive before this tick.
  private long leaderExpiryTick;
  private long campaignTick = Long.MAX_VALUE;

  RoleMachine(
      ReplicaContext context, BootRegistry boots, Handshaker handshaker, RandomGenerator random) {
    this.context = context;
    this.boots = boots;
    this.handshaker = handshaker;
    this.random = random;
    config = context.config();
    local = context.local();
    leaderTimeout = new LeaderTimeout(config.electionTicks());
    elector = new Elector(context);
  }

  @Nullable Leader getLeader() {
    return leader;
  }

  Elector getElector() {
    return elector;
  }

  int getLeaderId() {
    if (leader != null) {
      return config.localId();
    }
    return receiver != null && currentTick < leaderExpiryTick
        ? receiver.getLeaderId()
        : RaftReplica.NO_LEADER;
  }

  void setCampaigningAllowed(boolean allowed) {
    campaigningAllowed = allowed;
    if (!allowed) {
      elector.abandonCampaign();
    }
  }

  void setCampaigningLast(boolean value) {
    campaigningLast = value;
  }

  void setConnectivity(int value) {
    connectivity = value;
  }

  void stepDown() {
    if (leader != null) {
      leader = null;
      local.broadcastMessage(new Resignation());
      resetElectionTimer();
    }
  }

  void forceLeadership(long term, long keptIndex, List<Integer> voterIds) {
    observeTerm(term);
    context.writes().truncateLog(keptIndex);
    elector.voteForSelf();
    reissueMembershipAsVoter(becomeLeader(), voterIds);
  }

  /** The best surviving log may be a learner's. */
  private void reissueMembershipAsVoter(Leader newLeader, List<Integer> otherVoterIds) {
    Set<Integer> voterIds = new LinkedHashSet<>(otherVoterIds);
    voterIds.add(config.localId());
    newLeader.reissueMembership(List.copyOf(voterIds));
  }

  void flush() {
    if (handshaker.advanceHandshake()) {
      onHandshakeComplete();
    }
    handshaker.flush();
    context.writes().writeNewEntries();
    if (leader != null) {
      leader.flush();
    } else if (receiver != null) {
      receiver.flush();
    }
  }

  void onTick() {
    currentTick++;
    if (leader != null) {
      leader.onTick();
      if (!leader.hasResponsiveMajority()) {
        stepDown();
      }
    } else if (currentTick >= leaderExpiryTick) {
      if (currentTick == leaderExpiryTick && receiver != null) {
        // All followers time out together, so member order prevents a split vote without a delay.
        scheduleCampaign(receiver.getLeaderId());
      } else {
        seekLeader();
      }
      // No leader contacts a replica that has been removed.
      if (currentTick % config.electionTicks() == 0) {
        handshaker.requestMembership();
      }
    }
  }

  void onMessage(int peerId, Message message) {
    // This precedes the membership, which must not be stored without the boots that it came with.
    observeBoots(message.getBootVector());
    if (message.isValidForAnyBoot() || admitMessage(peerId, message)) {
      observeTerm(message.term());
      observeMembership(message.findMembership());
      switch (message.body()) {
        case LeaderRequest request -> onLeaderRequest(peerId, request);
        case FollowerResponse response -> onFollowerResponse(peerId, response);
        case VoteRequest request -> onVoteRequest(peerId, message, request);
        case Vote vote -> onVote(peerId, vote);
        case Handshake handshake -> handshaker.onHandshake(peerId, message, handshake);
        case OrphanedEntries orphaned when getLeaderId() == RaftReplica.NO_LEADER ->
            local.appendOrphanedEntries(orphaned);
        case OrphanedEntries _, TermNotice _ -> {}
      }
    }
  }

  /** A spurious call is harmless: replicas that still receive heartbeats ignore the pre-vote. */
  void onPeerDisconnected(int peerId) {
    if (leader != null) {
      leader.onPeerDisconnected(peerId);
    } else if (getLeaderId() == peerId) {
      leaderExpiryTick = currentTick;
      scheduleCampaign(peerId);
    }
  }

  void onHandshakeComplete() {
    // An earlier boot may have voted in this term.
    elector.voteForSelf();
    scheduleCampaign(RaftReplica.NO_LEADER);
  }

  /** Replaces the log with a snapshot whose last entry it does not contain. */
  void resetLog(long snapshotIndex, long snapshotTerm) {
    // A log that lacks a committed entry cannot belong to the latest leader.
    stepDown();
    elector.abandonCampaign();
    observeTerm(snapshotTerm);
    context.writes().resetLog(snapshotIndex, snapshotTerm);
    if (receiver != null) {
      receiver.onLogReset();
    }
  }

  /** Returns whether the message is between current boots, not from a past term, and usable now. */
  private boolean admitMessage(int peerId, Message message) {
    if (message.senderBootId() != boots.getBootId(peerId)
        || message.receiverBootId() != boots.getLocalBootId()) {
      if (handshaker.isComplete()) {
        // One of the two may have missed a boot, or the sender must learn that it is superseded.
        handshaker.requestAnswer(peerId);
      }
      return false;
    }
    if (!handshaker.isComplete()) {
      if (message.body() instanceof VoteRequest request && request.preVote()) {
        deferPreVote(peerId, message);
      }
      return false;
    }
    boolean isStale = message.term() < local.getTerm();
    if (isStale && (message.body() instanceof Heartbeat || message.body() instanceof VoteRequest)) {
      local.sendMessage(peerId, new TermNotice());
    }
    return !isStale;
  }

  void observeTerm(long term) {
    if (term > local.getTerm()) {
      local.advanceTerm(term);
      elector = new Elector(context);
      leader = null;
      receiver = null;
      leaderResigned = false;
      leaderExpiryTick = currentTick;
      resetElectionTimer();
    }
  }

  private void observeMembership(@Nullable Membership membership) {
    if (membership != null && membership.isNewerThan(local.getMembership())) {
      // Votes and acknowledgements count only in the membership for which they were collected.
      stepDown();
      elector.abandonCampaign();
      local.setMembership(membership);
    }
  }

  private void observeBoots(BootVector vector) {
    if (vector.isEmpty()) {
      return;
    }
    BootVector previous = boots.getVector();
    boolean wasAnnounced = boots.isAnnounced();
    if (!boots.mergeVector(vector)) {
      return;
    }
    local.persistBootVector();
    handshaker.notifyPeers();
    if (wasAnnounced && !boots.isAnnounced()) {
      startNewBoot();
    }
    for (BootVector.NodeBoots node : vector.nodes()) {
      if (node.nodeId() != config.localId()
          && node.announcedId() > previous.getAnnouncedId(node.nodeId())) {
        onPeerDisconnected(node.nodeId());
        if (leader != null) {
          leader.onPeerRestarted(node.nodeId());
        }
      }
    }
  }

  /** Continues as after a restart, because a higher boot of this node has superseded it. */
  private void startNewBoot() {
    stepDown();
    elector.abandonCampaign();
    receiver = null;
    local.endBoot();
    handshaker.restartAsSuperseded();
  }

  private void onLeaderRequest(int peerId, LeaderRequest request) {
    if (leaderResigned) {
      return;
    }
    LogReceiver logReceiver = followLeader(peerId);
    switch (request) {
      case Append append -> logReceiver.onAppend(append);
      case CommitNotice notice -> logReceiver.onLeaderCommit(notice.commitIndex());
      case Heartbeat heartbeat ->
          logReceiver.onHeartbeat(heartbeat, campaigningAllowed, connectivity);
      case SnapshotNotice notice -> logReceiver.onSnapshotNotice(notice);
      case TimeoutNow _ -> startElection();
      case Resignation _ -> {
        leaderResigned = true;
        onPeerDisconnected(peerId);
      }
    }
  }

  private LogReceiver followLeader(int peerId) {
    if (leader != null || (receiver != null && receiver.getLeaderId() != peerId)) {
      throw new IllegalStateException(
          "node %d is a second leader in term %d".formatted(peerId, local.getTerm()));
    }
    if (receiver == null) {
      receiver = new LogReceiver(peerId, context);
    }
    elector.abandonCampaign();
    leaderExpiryTick = leaderTimeout.recordMessage(currentTick);
    resetElectionTimer();
    return receiver;
  }

  private void onFollowerResponse(int peerId, FollowerResponse response) {
    if (leader != null) {
      leader.onResponse(peerId, response);
    }
  }

  private void onVoteRequest(int peerId, Message message, VoteRequest request) {
    if (!request.preVote()) {
      if (elector.answerRequest(peerId, request)) {
        resetElectionTimer();
      } else if (!elector.hasVoted() && getLeaderId() == RaftReplica.NO_LEADER) {
        // A leader that resumed after the pre-vote has extended this log, so nobody may win.
        campaignTick = Math.min(campaignTick, currentTick + config.staggerTicks());
      }
    } else if (getLeaderId() != RaftReplica.NO_LEADER) {
      deferPreVote(peerId, message);
    } else if (!elector.answerRequest(peerId, request) && elector.getRole() == RaftRole.FOLLOWER) {
      // Both have lost the leader and this log is the more up to date, so do not await the timer.
      startPreVote();
    }
  }

  private void onVote(int peerId, Vote vote) {
    elector.recordVote(peerId, vote);
    advanceCampaign();
  }

  private void deferPreVote(int peerId, Message message) {
    deferredPreVote = new DeferredPreVote(peerId, message, currentTick + config.electionTicks());
  }

  private void scheduleCampaign(int formerLeaderId) {
    long precedingVoterCount =
        local.getMembership().voterIds().stream()
            .takeWhile(id -> id != config.localId())
            .filter(id -> id != formerLeaderId)
            .count();
    if (precedingVoterCount == 0 && campaigningLast && formerLeaderId != RaftReplica.NO_LEADER) {
      precedingVoterCount = local.getMembership().voterIds().size() - 1L;
    }
    campaignTick = currentTick + precedingVoterCount * config.staggerTicks();
    seekLeader();
  }

  /** Campaigns if that is due, and answers the pre-vote that was deferred for a presumed leader. */
  private void seekLeader() {
    if (!handshaker.isComplete()) {
      return;
    }
    if (currentTick >= campaignTick) {
      startPreVote();
    }
    DeferredPreVote deferred = deferredPreVote;
    deferredPreVote = null;
    if (deferred != null && currentTick < deferred.expiryTick()) {
      onMessage(deferred.peerId(), deferred.message());
    }
  }

  private boolean canCampaign() {
    return campaigningAllowed && local.getMembership().getElectorIds().contains(config.localId());
  }

  private void startPreVote() {
    resetElectionTimer();
    if (canCampaign()) {
      elector.requestPreVotes();
      advanceCampaign();
    }
  }

  private void startElection() {
    if (canCampaign()) {
      observeTerm(local.getTerm() + 1);
      elector.requestVotes();
      advanceCampaign();
    }
  }

  private void advanceCampaign() {
    if (elector.hasWonElection()) {
      Leader newLeader = becomeLeader();
      if (!local.isVoter()) {
        reissueMembershipAsVoter(newLeader, local.getMembership().voterIds());
      }
    } else if (elector.hasWonPreVote()) {
      startElection();
    }
  }

  private Leader becomeLeader() {
    elector.abandonCampaign();
    local.becomeTrusted();
    leader = new Leader(context);
    return leader;
  }

  private void resetElectionTimer() {
    campaignTick = currentTick + config.electionTicks() + random.nextInt(config.electionTicks());
  }
}
