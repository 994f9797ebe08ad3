package com.rivanne.replication.machine;

import com.rivanne.codec.ClusterVersions;
import com.rivanne.raft.RaftReplica;
import com.rivanne.replication.StateMachine;
import com.rivanne.replication.loop.LoopBinding;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replication.peer.DigestSample;
import com.rivanne.replication.peer.PeerNetwork;
import com.rivanne.replication.peer.ReplicaReport;
import com.rivanne.replicationapi.Compatibility;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the replicas of one group on the same rules, by exchanging {@link ReplicaReport}s. A leader
 * starts the highest cluster version that every member supports. A replica that cannot run the
 * group's version, or whose state differs from the majority's, halts its state machine until the
 * process restarts. Its files stay as they are, and Raft keeps running. Owned by the event loop.
 */
public final class CompatibilityMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompatibilityMonitor.class);
  private static final int CHECKS_PER_REPORT = 2;
  private static final int OVERSUBSCRIBED_CHECKS_PER_REPORT = 5;
  private static final int EXPIRY_IN_REPORTS = 10;
  // Voters notice a failover of the consumer at different times.
  private static final int CONSUMER_GRACE_IN_REPORTS = 10;
  // A voter that trails the commit index by more delays the consumer.
  private static final int MAX_LAG_IN_REPORTS = 10;

  private record PeerSupport(ReplicaReport report, long expiryCheckCount) {}

  private final LoopBinding binding;
  private final int groupId;
  private final RaftReplica raft;
  private final StateMachineLifecycle lifecycle;
  private final VoterDisks voterDisks;
  private final int maxClusterVersion;
  private final long checksPerReport;
  private final Map<Integer, PeerSupport> supportByPeerId = new HashMap<>();
  // The commit index at each of the last reports.
  private final long[] recentCommitIndexes = new long[MAX_LAG_IN_REPORTS];
  private long checkCount;
  private long reportsWithoutConsumerMajority;
  // The commit index when this leader last lacked a majority with space. 0 once one has applied it.
  private long catchUpIndex;
  private int clusterVersion;
  private long divergedIndex;
  private long proposalTerm;
  private int proposedVersion;
  private volatile boolean halted;

  public CompatibilityMonitor(
      LoopBinding binding, int groupId, RaftReplica raft, StateMachineLifecycle lifecycle) {
    this.binding = binding;
    this.groupId = groupId;
    this.raft = raft;
    this.lifecycle = lifecycle;
    voterDisks = new VoterDisks(binding, raft);
    maxClusterVersion = binding.getContext().config().maxClusterVersion();
    checksPerReport =
        binding.getContext().host().isOversubscribed()
            ? OVERSUBSCRIBED_CHECKS_PER_REPORT
            : CHECKS_PER_REPORT;
  }

  /** Thread-safe. */
  public boolean isHalted() {
    return halted;
  }

  public Compatibility getStatus() {
    StateMachineDriver driver = findDriver();
    List<Integer> differingIds =
        listPeerIds().stream()
            .filter(peerId -> driver != null && driver.getDigests().differsFrom(peerId))
            .filter(peerId -> findMaxVersion(peerId) != 0)
            .toList();
    return new Compatibility(clusterVersion, maxClusterVersion, divergedIndex, differingIds);
  }

  public void onReport(int peerId, ReplicaReport report) {
    supportByPeerId.put(
        peerId, new PeerSupport(report, checkCount + EXPIRY_IN_REPORTS * checksPerReport));
    clusterVersion = Math.max(clusterVersion, report.clusterVersion());
    StateMachineDriver driver = findDriver();
    if (driver != null) {
      driver.getDigests().compareReport(peerId, report);
    }
    haltIfIncompatible();
  }

  /** Returns the last report of {@code peerId}, or null without a recent one. */
  public @Nullable ReplicaReport findReport(int peerId) {
    PeerSupport support = supportByPeerId.get(peerId);
    return support == null || checkCount > support.expiryCheckCount() ? null : support.report();
  }

  /** The peer may come back with another build. */
  public void onPeerDisconnected(int peerId) {
    supportByPeerId.remove(peerId);
  }

  /** Called periodically. */
  public void checkPeers() {
    StateMachineDriver driver = findDriver();
    haltIfIncompatible();
    raiseVersion();
    if (driver != null) {
      driver.getHandle().setMajoritySlow(raft.isLeader() && isMajoritySlow());
    }
    if (++checkCount % checksPerReport == 0) {
      sendReports();
    }
  }

  private void haltIfIncompatible() {
    StateMachineDriver driver = findDriver();
    if (driver != null && !halted) {
      clusterVersion = Math.max(clusterVersion, driver.getMachine().getClusterVersion());
      divergedIndex = driver.getDigests().getDivergedIndex();
    }
    if (!halted && (clusterVersion > maxClusterVersion || divergedIndex != 0)) {
      halted = true;
      LOGGER.error(
          "Halting {}: {}",
          binding.getContext().getCluster().getGroupName(groupId),
          getStatus().describeHalt());
      // The cause lies in the build or the machine, so the node's other replicas should not lead.
      binding.getContext().leadershipFlags().avoidLeadership();
    }
    if (halted && lifecycle.canStopReplica()) {
      lifecycle.stopReplica(() -> {});
    }
  }

  private void raiseVersion() {
    StateMachineDriver driver = findDriver();
    if (driver == null || driver.getAppliedIndex() < raft.getTermStartIndex()) {
      return;
    }
    int commonVersion = maxClusterVersion;
    for (int peerId : listPeerIds()) {
      commonVersion = Math.min(commonVersion, findMaxVersion(peerId));
    }
    // The transport refuses every build that lacks MIN_WRITABLE, so no report is needed for it.
    int targetVersion = Math.max(commonVersion, ClusterVersions.MIN_WRITABLE);
    StateMachine machine = driver.getMachine();
    boolean proposed = proposalTerm == raft.getTerm() && proposedVersion >= targetVersion;
    if (targetVersion > machine.getClusterVersion()
        && !proposed
        && raft.proposeEntry(machine.createVersionEntry(targetVersion))
            != RaftReplica.NOT_ACCEPTED) {
      proposalTerm = raft.getTerm();
      proposedVersion = targetVersion;
    }
  }

  private void sendReports() {
    LoopContext context = binding.getContext();
    StateMachineDriver driver = findDriver();
    DigestSample latest = DigestSample.NONE;
    DigestSample confirmed = DigestSample.NONE;
    if (driver != null) {
      latest = driver.getDigests().getLatestSample();
      confirmed =
          driver
              .getDigests()
              .findConfirmedSample(raft.getMembership().voterIds(), context.nodeId());
    }
    var report =
        new ReplicaReport(
            clusterVersion,
            maxClusterVersion,
            latest,
            confirmed,
            checkLowSpaceVotersNeeded(),
            isConnectedToConsumer(context.nodeId()),
            driver != null && driver.checkApplySlow());
    for (int peerId : listPeerIds()) {
      PeerNetwork.Route route = context.network().openRoute(peerId);
      if (route != null) {
        route.control().sendReport(groupId, report);
      }
    }
  }

  /** Without a slow voter, a missing majority is an outage that delayed proposals do not end. */
  private boolean isMajoritySlow() {
    List<Integer> voterIds = raft.getMembership().voterIds();
    int fastCount = 0;
    boolean hasSlowVoter = false;
    for (int voterId : voterIds) {
      ReplicaReport report = findReport(voterId);
      if (report != null && report.applySlow()) {
        hasSlowVoter = true;
      } else if (voterId == binding.getContext().nodeId()
          || (report != null && report.latest().index() > 0)) {
        fastCount++;
      }
    }
    return hasSlowVoter && 2 * fastCount <= voterIds.size();
  }

  /** A voter that returns replaces one without space only after it has applied what it missed. */
  private boolean checkLowSpaceVotersNeeded() {
    int slot = (int) (checkCount / checksPerReport % MAX_LAG_IN_REPORTS);
    long dueIndex = recentCommitIndexes[slot];
    recentCommitIndexes[slot] = raft.getCommitIndex();
    if (checkMajorityMissing(dueIndex)) {
      catchUpIndex = raft.getCommitIndex();
      return true;
    }
    if (!raft.isLeader() || voterDisks.hasWritableMajority(id -> hasApplied(id, catchUpIndex))) {
      catchUpIndex = 0;
    }
    return catchUpIndex != 0;
  }

  private boolean hasApplied(int nodeId, long index) {
    ReplicaReport report = findReport(nodeId);
    return nodeId == binding.getContext().nodeId()
        || (report != null && report.latest().index() >= index);
  }

  /** If no voter is connected to the consumer, a further up-to-date replica would not help it. */
  private boolean checkMajorityMissing(long dueIndex) {
    boolean consumerLacksMajority =
        raft.isLeader()
            && raft.getMembership().voterIds().stream().anyMatch(this::isConnectedToConsumer)
            && !voterDisks.hasWritableMajority(
                id -> isConnectedToConsumer(id) && hasApplied(id, dueIndex));
    reportsWithoutConsumerMajority = consumerLacksMajority ? reportsWithoutConsumerMajority + 1 : 0;
    return reportsWithoutConsumerMajority > CONSUMER_GRACE_IN_REPORTS
        || (raft.isLeader() && !voterDisks.hasWritableMajority(id -> hasApplied(id, dueIndex)));
  }

  private boolean isConnectedToConsumer(int nodeId) {
    if (nodeId == binding.getContext().nodeId()) {
      StateMachineDriver driver = findDriver();
      return driver != null && driver.getMachine().isConnectedToConsumer();
    }
    ReplicaReport report = findReport(nodeId);
    return report != null && report.connectedToConsumer();
  }

  /** Returns the highest version that {@code peerId} can run, or 0 without a recent report. */
  private int findMaxVersion(int peerId) {
    ReplicaReport report = findReport(peerId);
    return report == null ? 0 : report.maxClusterVersion();
  }

  private List<Integer> listPeerIds() {
    return raft.getMembership().getPeerIds(binding.getContext().nodeId());
  }

  /** A dry run applies entries that may never commit, so it does not count. */
  private @Nullable StateMachineDriver findDriver() {
    return lifecycle.isInDryRun() ? null : lifecycle.getDriver();
  }
}
