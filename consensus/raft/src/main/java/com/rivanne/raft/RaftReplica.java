package com.rivanne.raft;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group, without I/O, clock or threads. Owned by one thread.
 *
 * <p>The host feeds in ticks, messages, write completions and commands, then calls {@link #flush},
 * and then reads the state that it cares about. Effects leave through {@link RaftOutput}.
 *
 * <p>Beyond Raft's guarantees, no committed entry is lost while at most a minority of the replicas
 * at a time runs on empty or rolled-back storage; see {@code docs/contributors/consensus.md}. An
 * {@link IllegalStateException} reports a violated invariant, after which the replica must not be
 * used.
 */
public final class RaftReplica {
  public static final int NO_LEADER = -1;
  public static final long NOT_ACCEPTED = -1;

  private final RaftLog log;
  private final WriteTracker writes;
  private final LocalState local;
  private final Handshaker handshaker;
  private final RoleMachine roles;
  private boolean started;

  /**
   * Restores a replica without emitting effects.
   *
   * @param arbiter the one that all replicas of this process share
   * @param random the source of the boot ID's nonce, so its sequence must differ between starts
   */
  public RaftReplica(
      RaftConfig config,
      ProcessArbiter arbiter,
      StoredState stored,
      RandomGenerator random,
      RaftOutput output) {
    log = new RaftLog(stored);
    writes = new WriteTracker(log, output);
    boolean hasGap =
        !stored.entries().isEmpty() && stored.firstIndex() > stored.snapshotIndex() + 1;
    HardState hardState =
        stored
            .hardState()
            .withTerm(Math.max(stored.hardState().term(), log.getLastTerm()))
            .withDamaged(stored.hardState().damaged() || hasGap);
    var boots = new BootRegistry(config.localId(), hardState.boots(), random);
    local = new LocalState(config, hardState, log, stored.lostLog(), boots, writes, output);
    if (local.isTrusted()) {
      boots.resumeBoot();
    } else {
      boots.drawBootId();
    }
    handshaker = new Handshaker(config, local, boots, arbiter);
    var context = new ReplicaContext(config, log, writes, local, output);
    roles = new RoleMachine(context, boots, handshaker, random);
  }

  /** Advances time by one tick. A host that was paused should not make up for missed ticks. */
  public void onTick() {
    ensureStarted();
    handshaker.onTick();
    roles.onTick();
  }

  public void onMessage(int senderId, Message message) {
    ensureStarted();
    roles.onMessage(senderId, message);
  }

  /** Reports that every write through {@code writeNumber} is durable. */
  public void onPersisted(long writeNumber) {
    writes.onPersisted(writeNumber);
    local.onPersisted(writeNumber);
  }

  /** Exchanges handshakes without waiting for the retransmission timer. */
  public void onPeerConnected(int peerId) {
    handshaker.requestAnswer(peerId);
  }

  /** Starts an election without waiting for the timeout, if {@code peerId} was the leader. */
  public void onPeerDisconnected(int peerId) {
    roles.onPeerDisconnected(peerId);
  }

  /**
   * Reports a durable snapshot from a peer. The host continues to apply at {@code index + 1}.
   *
   * @param index the snapshot's last index, at least {@link #getBaseIndex}
   */
  public void onSnapshotInstalled(long index, long term) {
    ensureStarted();
    if (log.containsEntry(index, term)) {
      log.commitThrough(index);
      writes.compactLog(index);
    } else {
      Invariants.checkRange("snapshot index", index, log.getCommitIndex() + 1, Long.MAX_VALUE);
      roles.resetLog(index, term);
    }
  }

  /** Emits the writes, appends and acknowledgements for all input since the last call. */
  public void flush() {
    ensureStarted();
    roles.flush();
  }

  /**
   * Appends a copy of the first {@code length} bytes of {@code payload} as a command. Followers
   * learn of its commit from a later append or heartbeat. The host must bound how far it proposes
   * beyond {@link #getCommitIndex}.
   *
   * @return its index, or {@link #NOT_ACCEPTED} unless this replica leads and is not transferring
   *     leadership
   */
  public long proposeBatch(byte[] payload, int length) {
    Leader leader = roles.getLeader();
    return leader == null ? NOT_ACCEPTED : leader.proposeCommand(payload, length);
  }

  /** As {@link #proposeBatch}, but each follower gets a {@link Message.CommitNotice} at once. */
  public long proposeEntry(byte[] payload) {
    Leader leader = roles.getLeader();
    return leader == null ? NOT_ACCEPTED : leader.proposeUrgentCommand(payload);
  }

  /**
   * Starts a linearizable read. Once {@link #getConfirmedReadRound} reaches the returned round
   * within the same term, the read may be served from the state at {@link #getCommitIndex}.
   *
   * @return the round, or {@link #NOT_ACCEPTED} unless this replica leads
   */
  public long requestRead() {
    Leader leader = roles.getLeader();
    return leader == null ? NOT_ACCEPTED : leader.requestRead();
  }

  /**
   * Refuses proposals until {@code targetId} has taken over, for at most one election timeout.
   *
   * @return false if this replica does not lead, the target is not {@link
   *     FollowerStatus#electable}, or a transfer to another follower is under way
   */
  public boolean transferLeadership(int targetId) {
    Leader leader = roles.getLeader();
    return leader != null && leader.startTransfer(peerId -> peerId == targetId);
  }

  /**
   * Names the nodes that exist and could hold a replica of this group, which a sole voter may have
   * to ask. Call it before {@link #requestPlacement} whenever they change.
   */
  public void setHostNodeIds(List<Integer> nodeIds) {
    handshaker.setHostNodeIds(nodeIds);
  }

  /**
   * Has this replica, whenever it leads, change the voters to {@code placement}, unless the group
   * knows that revision or a later one. Later leaders finish a change that has started. Call it
   * before any other input, because a sole voter's handshake needs the nodes of {@code placement}.
   */
  public void requestPlacement(Placement placement) {
    local.requestPlacement(placement);
  }

  /**
   * Returns the newest known membership. If it does not list this replica, the host may replace the
   * replica's storage with {@link #createTombstone}.
   */
  public Membership getMembership() {
    return local.getMembership();
  }

  /** Returns the hard state that remains when the replica's data is deleted. */
  public HardState createTombstone() {
    return HardState.forEmptyReplica(getTerm(), getMembership(), local.getBootVector());
  }

  /** Stops leading and tells the followers to elect a successor. Needs no write. */
  public void stepDown() {
    roles.stepDown();
  }

  /** Sets whether this replica may become leader. It still votes, and a leader keeps leading. */
  public void setCampaigningAllowed(boolean allowed) {
    roles.setCampaigningAllowed(allowed);
  }

  /** Makes a replica that would be the first to replace a lost leader let the others try first. */
  public void setCampaigningLast(boolean value) {
    roles.setCampaigningLast(value);
  }

  /** Sets a non-negative value of the host, which the leader sees in {@link FollowerStatus}. */
  public void setConnectivity(int connectivity) {
    roles.setConnectivity(connectivity);
  }

  /** Frees the entries through {@code index}, which a durable snapshot must cover. */
  public void compactLog(long index) {
    if (index > log.getBaseIndex()) {
      writes.compactLog(index);
    }
  }

  /**
   * Takes the operator's assertion that storage holds everything that was ever synced to it. A
   * false assertion can lose committed entries.
   *
   * @return false, with no effect, if storage is known to be {@link Trust#DAMAGED}
   */
  public boolean trustDisk() {
    if (local.getReportedTrust() != Trust.DAMAGED) {
      ensureStarted();
      local.becomeTrusted();
      skipHandshake();
    }
    return local.isTrusted();
  }

  /**
   * Becomes the leader without an election, which discards committed entries that this log lacks.
   * Only for one replica of a group whose majority is damaged, after {@link #fenceTerms} on all.
   *
   * @param keptIndex the last entry to keep, from the commit index to the last index
   * @param voterIds the fenced replicas that vote from now on, in addition to this one
   */
  public void forceLeadership(long keptIndex, List<Integer> voterIds) {
    Invariants.checkRange("keptIndex", keptIndex, getCommitIndex(), getLastIndex());
    skipHandshake();
    roles.forceLeadership(getTerm() + 1, keptIndex, voterIds);
  }

  /**
   * Lets the replica vote and follow without a handshake quorum. Its trust does not change.
   *
   * @param fenceTerm a term above any that the lost storage could have reached
   * @return whether the replica has durably entered that term
   */
  public boolean fenceTerms(long fenceTerm) {
    ensureStarted();
    roles.observeTerm(fenceTerm);
    skipHandshake();
    return getTerm() == fenceTerm && local.isTermDurable();
  }

  private void skipHandshake() {
    ensureStarted();
    if (!handshaker.isComplete()) {
      handshaker.skipQuorum();
      roles.onHandshakeComplete();
    }
  }

  public boolean isLeader() {
    return roles.getLeader() != null;
  }

  /** Returns the node ID of the presumed leader, or {@link #NO_LEADER}. */
  public int getLeaderId() {
    return roles.getLeaderId();
  }

  public long getTerm() {
    return local.getTerm();
  }

  public Trust getTrust() {
    return local.getReportedTrust();
  }

  /** Returns whether the replica is trusted, and has matched a leader's log since it started. */
  public boolean isCurrent() {
    return local.isCurrent();
  }

  /** Returns the index of this leader's first entry, or {@link Long#MAX_VALUE} on a non-leader. */
  public long getTermStartIndex() {
    Leader leader = roles.getLeader();
    return leader == null ? Long.MAX_VALUE : leader.getTermStartIndex();
  }

  /** Returns the highest read round of this term that is confirmed, or 0 on a non-leader. */
  public long getConfirmedReadRound() {
    Leader leader = roles.getLeader();
    return leader == null ? 0 : leader.getConfirmedReadRound();
  }

  /** Returns whether this replica leads, and every follower has confirmed {@code round}. */
  public boolean isReadConfirmedByAll(long round) {
    Leader leader = roles.getLeader();
    return leader != null && leader.isReadConfirmedByAll(round);
  }

  /**
   * Returns the index through which entries may be applied. It starts at the snapshot's index, and
   * can exceed what is durable locally.
   */
  public long getCommitIndex() {
    return log.getCommitIndex();
  }

  /** Returns the index of the last entry that has been compacted. */
  public long getBaseIndex() {
    return log.getBaseIndex();
  }

  public long getLastIndex() {
    return log.getLastIndex();
  }

  /** Returns an entry after {@link #getBaseIndex}, which is valid while the log contains it. */
  public Entry getEntry(long index) {
    return log.getEntry(index);
  }

  /** Returns the term of an entry at or after {@link #getBaseIndex}. */
  public long getEntryTerm(long index) {
    return log.getTerm(index);
  }

  /** Returns the size of the entries after {@code index}, which is at least the base index. */
  public long getLogBytesAfter(long index) {
    return log.countBytes(index, log.getLastIndex());
  }

  /** Returns the heap of the entries in memory. */
  public long estimateLogBytes() {
    return log.estimateHeapBytes();
  }

  /** Returns the state of each follower, or nothing on a non-leader. */
  public List<FollowerStatus> getFollowers() {
    Leader leader = roles.getLeader();
    return leader == null ? List.of() : leader.getFollowers();
  }

  public RaftStatus getStatus() {
    Elector elector = roles.getElector();
    Tally answers = handshaker.isComplete() ? elector.getAnswers() : handshaker.getAnswers();
    return new RaftStatus(
        isLeader() ? RaftRole.LEADER : elector.getRole(),
        getTerm(),
        getTrust(),
        isCurrent(),
        findWaitReason(answers),
        answers == null ? listSilentFollowerIds() : listAwaitedIds(answers),
        getMembership());
  }

  private List<Integer> listAwaitedIds(Tally answers) {
    List<Integer> targetIds = handshaker.listAwaitedTargetIds();
    return targetIds.isEmpty() ? answers.getAwaitedIds() : targetIds;
  }

  private List<Integer> listSilentFollowerIds() {
    return getFollowers().stream()
        .filter(follower -> !follower.responsive())
        .map(FollowerStatus::nodeId)
        .toList();
  }

  private WaitReason findWaitReason(@Nullable Tally answers) {
    if (local.mayCreateGroup()) {
      return WaitReason.NEW_GROUP;
    }
    if (answers != null && answers.isMajorityLost()) {
      return WaitReason.MAJORITY_DAMAGED;
    }
    if (!handshaker.isComplete()) {
      return WaitReason.HANDSHAKE;
    }
    if (getLeaderId() == NO_LEADER) {
      return WaitReason.ELECTION;
    }
    return local.hasCaughtUp() ? WaitReason.NONE : WaitReason.CATCH_UP;
  }

  /** Emits the effects of starting, which the constructor's caller may not be ready to receive. */
  private void ensureStarted() {
    if (started) {
      return;
    }
    started = true;
    local.persistTerm();
    if (log.getLastIndex() == log.getBaseIndex()) {
      // Storage may hold entries that end before the snapshot or do not continue it.
      writes.resetLog(log.getBaseIndex(), log.getLastTerm());
    }
    handshaker.requestAnswers();
    if (local.isTrusted()) {
      skipHandshake();
    }
  }
}
