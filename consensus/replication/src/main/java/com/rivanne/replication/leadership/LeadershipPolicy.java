package com.rivanne.replication.leadership;

import com.rivanne.raft.FollowerStatus;
import com.rivanne.raft.RaftReplica;
import com.rivanne.raft.RaftRole;
import com.rivanne.replication.GroupPolicy;
import com.rivanne.transport.NodeEvent;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a replica campaigns, and when and to whom a leader gives up its leadership. The
 * first rule that applies wins:
 *
 * <table>
 *   <caption>The rules, in order</caption>
 *   <tr><th>Condition<th>Action
 *   <tr><td>Nothing has committed for 2 election timeouts, at least 1 s, while a majority of
 *       electable followers answers heartbeats<td>Resign, and do not campaign until entries commit
 *       again
 *   <tr><td>The replica is stopping or behind, or its disk is not healthy<td>Transfer to the best
 *       successor, or else to any electable follower. For 2 election timeouts, at least 1 s, that
 *       needs a follower whose syncs keep up, because all may share one overloaded disk
 *   <tr><td>The node is slow, and a successor's is not<td>Transfer to the best successor
 *   <tr><td>A successor has had higher connectivity for 400 ms, or 2 s in the ledger<td>Transfer
 *       to the best successor
 *   <tr><td>The replica has just won, and its event loop has a backlog<td>The same
 *   <tr><td>The load balancer names a successor, or the preferred replica has been one for 4
 *       election timeouts<td>Transfer to it
 * </table>
 *
 * <p>A successor is electable, in the placement, up to date, and has at least the leader's
 * connectivity. So no rule undoes an earlier one, and a failure that affects all replicas alike
 * moves nothing. Timeouts count checks, so a pause of this process expires none. Owned by the event
 * loop.
 *
 * <p>A follower reports its <em>connectivity</em> in each heartbeat response. For a shard, it is
 * the number of gateways that have pinged within 800 ms. For the ledger, it is 1,024 for each shard
 * of whose voters a majority answers and applies seals, plus the number of gateways that have
 * echoed a probe within 1 s.
 *
 * <p>In a group without a majority of healthy disks, a lack of disk space or heap does not make a
 * replica unhealthy. Such a leader transfers to a successor that lacks neither.
 *
 * <p>A replica that is unhealthy or has resigned still campaigns once the group has had no leader
 * for an election timeout, because it may have the only log that can win. It also finishes an
 * election that it has started. Apart from this policy, Raft transfers leadership only to remove
 * the leader from the group.
 */
public final class LeadershipPolicy {
  public static final int CHECK_INTERVAL_MS = 50;

  private static final int PREFERENCE_DELAY_IN_ELECTION_TIMEOUTS = 4;
  private static final int COMMIT_TIMEOUT_IN_ELECTION_TIMEOUTS = 2;
  private static final int MIN_COMMIT_TIMEOUT_MS = 1000;
  // For this long after a restart, the JVM has not compiled all of a busy leader's code.
  private static final int COLD_PERIOD_MS = 60_000;

  /**
   * The state of the local replica at one check.
   *
   * @param healthy whether it could serve at once if it led
   * @param loopCaughtUp whether its event loop has capacity for a further leader
   * @param slow see {@code SlowNodeDetector}
   * @param newLeader whether it has won an election, but cannot serve yet
   * @param connectivity see {@code StateMachine.getConnectivity}
   * @param balanced whether a load balancer overrides the preferred leader
   */
  public record LocalCondition(
      boolean healthy,
      boolean loopCaughtUp,
      boolean slow,
      boolean newLeader,
      int connectivity,
      boolean balanced) {}

  private final RaftReplica raft;
  private final String groupName;
  private final SustainedCondition leaderless;
  private final SustainedCondition commitStalled;
  private final SustainedCondition longUnhealthy;
  // At two checks in a row, a follower has synced all that the log held at the check before.
  private final SustainedCondition promptFollower = new SustainedCondition(CHECK_INTERVAL_MS);
  private final SustainedCondition betterConnectedSuccessor;
  private final SustainedCondition preferredSuccessor;
  private int preferredLeaderId = RaftReplica.NO_LEADER;
  // Twice the state machine's value, plus one unless this node is slow.
  private int connectivity;
  private int coldCheckCount;
  private long previousCommitIndex;
  private long previousLastIndex;
  private long loggedTerm;
  // Set from a resignation until entries commit again. Its longer log would win the election.
  private boolean resigned;

  public LeadershipPolicy(
      RaftReplica raft, String groupName, GroupPolicy policy, long electionTimeoutNs) {
    this.raft = raft;
    this.groupName = groupName;
    coldCheckCount = raft.getTerm() > 0 ? COLD_PERIOD_MS / CHECK_INTERVAL_MS : 0;
    long electionTimeoutMs = TimeUnit.NANOSECONDS.toMillis(electionTimeoutNs);
    leaderless = new SustainedCondition(electionTimeoutMs);
    long commitTimeoutMs =
        Math.max(MIN_COMMIT_TIMEOUT_MS, COMMIT_TIMEOUT_IN_ELECTION_TIMEOUTS * electionTimeoutMs);
    commitStalled = new SustainedCondition(commitTimeoutMs);
    longUnhealthy = new SustainedCondition(commitTimeoutMs);
    betterConnectedSuccessor = new SustainedCondition(policy.connectivityDelayMs());
    preferredSuccessor =
        new SustainedCondition(PREFERENCE_DELAY_IN_ELECTION_TIMEOUTS * electionTimeoutMs);
  }

  /** Call once in each {@link #CHECK_INTERVAL_MS}. */
  public void checkLeadership(LocalCondition local) {
    connectivity = 2 * local.connectivity() + (local.slow() ? 0 : 1);
    raft.setConnectivity(connectivity);
    coldCheckCount = Math.max(0, coldCheckCount - 1);
    raft.setCampaigningLast(coldCheckCount > 0 || local.slow());
    applyRules(local);

    resigned &= raft.getCommitIndex() == previousCommitIndex;
    previousCommitIndex = raft.getCommitIndex();
    previousLastIndex = raft.getLastIndex();
    // An unfit replica may have the only log that can win. It leads until it can hand over.
    boolean leaderOverdue = leaderless.recordCheck(raft.getLeaderId() == RaftReplica.NO_LEADER);
    // A candidate has already deposed the leader, and its voters wait for an election timeout.
    raft.setCampaigningAllowed(
        (local.healthy() && local.loopCaughtUp() && !resigned)
            || leaderOverdue
            || raft.getStatus().role() == RaftRole.CANDIDATE);
  }

  public void setPreferredLeader(int nodeId) {
    preferredLeaderId = nodeId;
  }

  /** Transfers leadership to {@code nodeId} now, if it is a successor. */
  public void requestLeader(int nodeId) {
    raft.getFollowers().stream()
        .filter(follower -> follower.nodeId() == nodeId && isSuccessor(follower))
        .forEach(this::transferLeadership);
  }

  private void applyRules(LocalCondition local) {
    List<FollowerStatus> candidates =
        raft.getFollowers().stream()
            .filter(
                follower -> follower.electable() && raft.getMembership().isVoter(follower.nodeId()))
            .toList();
    List<FollowerStatus> successors = candidates.stream().filter(this::isSuccessor).toList();
    Optional<FollowerStatus> best = findBest(successors);
    boolean mustResign = checkCommitStall(candidates);
    boolean transferOverdue = longUnhealthy.recordCheck(!local.healthy());
    boolean hasPromptFollower =
        promptFollower.recordCheck(
            candidates.stream().anyMatch(follower -> follower.matchIndex() >= previousLastIndex));
    boolean hasBetterSuccessor = best.isPresent() && best.get().connectivity() > connectivity;
    boolean betterConnected = betterConnectedSuccessor.recordCheck(hasBetterSuccessor);
    boolean preferredReady =
        preferredSuccessor.recordCheck(
            !local.balanced()
                && successors.stream()
                    .anyMatch(follower -> follower.nodeId() == preferredLeaderId));

    if (mustResign) {
      // A transfer needs a follower with the whole log.
      NodeEvent.LEADERSHIP_GIVEN_UP.logEvent("group", groupName, "cause", "commits_stalled");
      resigned = true;
      raft.stepDown();
    } else if (!local.healthy()) {
      best.or(() -> candidates.stream().max(Comparator.comparingLong(FollowerStatus::matchIndex)))
          .filter(_ -> hasPromptFollower || transferOverdue)
          .ifPresent(follower -> giveUpLeadership(follower, "unhealthy"));
    } else if (local.slow() && hasBetterSuccessor) {
      giveUpLeadership(best.orElseThrow(), "slow");
    } else if (betterConnected) {
      betterConnectedSuccessor.reset();
      giveUpLeadership(best.orElseThrow(), "lower_connectivity");
    } else if (local.newLeader() && !local.loopCaughtUp()) {
      best.ifPresent(follower -> giveUpLeadership(follower, "loop_backlog"));
    } else if (preferredReady) {
      preferredSuccessor.reset();
      requestLeader(preferredLeaderId);
    }
  }

  /**
   * Time counts only while a majority of followers is electable, which those that are slow or short
   * of disk space are not. It does not restart otherwise, because each reconnect of a stalled
   * channel makes its follower unelectable for a moment.
   */
  private boolean checkCommitStall(List<FollowerStatus> candidates) {
    boolean stalled =
        raft.isLeader()
            && raft.getCommitIndex() == previousCommitIndex
            && raft.getLastIndex() > raft.getCommitIndex();
    long followerCount = candidates.stream().filter(follower -> !follower.needsSnapshot()).count();
    if (stalled && 2 * followerCount <= raft.getMembership().voterIds().size()) {
      return false;
    }
    return commitStalled.recordCheck(stalled);
  }

  private boolean isSuccessor(FollowerStatus follower) {
    return follower.electable()
        && follower.matchIndex() >= previousCommitIndex
        && follower.connectivity() >= connectivity
        && raft.getMembership().target().nodeIds().contains(follower.nodeId());
  }

  /** Logs the cause once in a term, since a transfer is requested at each check until it ends. */
  private void giveUpLeadership(FollowerStatus target, String cause) {
    if (loggedTerm != raft.getTerm()) {
      loggedTerm = raft.getTerm();
      NodeEvent.LEADERSHIP_GIVEN_UP.logEvent("group", groupName, "cause", cause);
    }
    transferLeadership(target);
  }

  private void transferLeadership(FollowerStatus target) {
    raft.transferLeadership(target.nodeId());
  }

  private static Optional<FollowerStatus> findBest(List<FollowerStatus> followers) {
    return followers.stream()
        .max(
            Comparator.comparingInt(FollowerStatus::connectivity)
                .thenComparingLong(FollowerStatus::matchIndex));
  }

  /** Counts the consecutive checks at which a condition holds. */
  private static final class SustainedCondition {
    private final long delayMs;
    private long checkCount;

    SustainedCondition(long delayMs) {
      this.delayMs = delayMs;
    }

    /** Returns whether the condition has held for more than the delay. */
    boolean recordCheck(boolean holds) {
      checkCount = holds ? checkCount + 1 : 0;
      return checkCount * CHECK_INTERVAL_MS > delayMs;
    }

    void reset() {
      checkCount = 0;
    }
  }
}
