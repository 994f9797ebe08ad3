package com.rivanne.raft;

import com.rivanne.raft.Message.Vote;
import com.rivanne.raft.Message.VoteRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's votes and campaigns within one term.
 *
 * <p>An election stays open while a later pre-vote runs, so voters whose sync takes longer than the
 * election timeout can still decide it.
 *
 * <table>
 *   <caption>When a replica campaigns</caption>
 *   <tr><th>Trigger<th>First campaign
 *   <tr><td>The connection to the leader closes, or the leader resigns<td>At once for the first
 *       follower in member order, {@code staggerTicks} later for each further one. For 60 s after
 *       its restart, the first follower comes last.
 *   <tr><td>A pre-vote arrives from a replica with an older log, and there is no leader<td>At once
 *   <tr><td>The leader is silent for its {@code LeaderTimeout}<td>In member order, as after a
 *       disconnect
 *   <tr><td>A vote request arrives from a replica with an older log<td>After {@code staggerTicks},
 *       unless that replica wins
 *   <tr><td>A campaign has no winner<td>After 1 to 2 times {@code electionTicks}
 *   <tr><td>Leadership transfer<td>Once the target has the whole log, without a pre-vote
 * </table>
 */
final class Elector {
  private static final int NO_VOTE = -1;

  private final RaftConfig config;
  private final RaftLog log;
  private final LocalState local;
  private int votedId = NO_VOTE;
  private @Nullable Tally preVotes;
  private @Nullable Tally votes;

  Elector(ReplicaContext context) {
    config = context.config();
    log = context.log();
    local = context.local();
  }

  /** Returns the replica's role, given that it does not lead. */
  RaftRole getRole() {
    if (preVotes != null) {
      return RaftRole.PRE_CANDIDATE;
    }
    return votes != null ? RaftRole.CANDIDATE : RaftRole.FOLLOWER;
  }

  /** Returns the answers to the latest campaign, or null if there is none. */
  @Nullable Tally getAnswers() {
    return preVotes != null ? preVotes : votes;
  }

  boolean hasVoted() {
    return votedId != NO_VOTE;
  }

  boolean hasWonPreVote() {
    return preVotes != null && preVotes.hasQuorum();
  }

  boolean hasWonElection() {
    return votes != null && votes.hasQuorum();
  }

  /** Causes a refusal of every other candidate in this term. */
  void voteForSelf() {
    votedId = config.localId();
  }

  void requestPreVotes() {
    preVotes = broadcastRequest(true);
  }

  void requestVotes() {
    voteForSelf();
    votes = broadcastRequest(false);
  }

  void abandonCampaign() {
    preVotes = null;
    votes = null;
  }

  /** Returns whether the vote or pre-vote was granted. */
  boolean answerRequest(int peerId, VoteRequest request) {
    if (local.getMembership().isNewerThan(request.membership())) {
      return false;
    }
    int logOrder = log.getEnd().compareWith(new LogEnd(request.lastIndex(), request.lastTerm()));
    if (logOrder > 0 || (!request.preVote() && votedId != NO_VOTE && votedId != peerId)) {
      return false;
    }
    if (!request.preVote()) {
      votedId = peerId;
    }
    // Of two simultaneous pre-candidates only one continues, or they would split the vote.
    if (!request.preVote() || logOrder < 0 || precedesLocalVoter(peerId)) {
      preVotes = null;
    }
    local.sendMessage(peerId, new Vote(request.preVote(), local.createAttestation()));
    return true;
  }

  void recordVote(int peerId, Vote vote) {
    Tally tally = vote.preVote() ? preVotes : votes;
    if (tally != null) {
      tally.recordAnswer(peerId, vote.attestation());
    }
  }

  private boolean precedesLocalVoter(int peerId) {
    List<Integer> voterIds = local.getMembership().voterIds();
    return voterIds.indexOf(peerId) < voterIds.indexOf(config.localId());
  }

  private Tally broadcastRequest(boolean preVote) {
    local.broadcastMessage(
        new VoteRequest(
            preVote,
            log.getLastIndex(),
            log.getLastTerm(),
            local.getMembership(),
            local.getBootVector()));
    return new Tally(config, local);
  }
}
