package com.rivanne.operator.status;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.replicationapi.DiskCondition;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One Raft group, as the replicas that answered see it.
 *
 * @param members the voters, the preferred leader first
 * @param absentVoterIds the voters whose node has been removed, or runs without a replica. If the
 *     replicas that answered have missed a move, these include the nodes that the group has left.
 * @param hasUnknownVoters whether voters were added after the revision of the configuration, so
 *     that {@code members} is incomplete
 */
public record GroupView(
    int groupId,
    List<NodeConfig> members,
    List<Integer> absentVoterIds,
    boolean hasUnknownVoters,
    Map<NodeConfig, GroupStatus> answers) {

  /** Returns the replica that leads in the highest term that any replica reports. */
  public Optional<NodeConfig> findLeader() {
    long term = getTerm();
    return findMembers(status -> status.leading() && status.term() == term).stream().findFirst();
  }

  public @Nullable String findLeaderName() {
    return findLeader().map(NodeConfig::name).orElse(null);
  }

  public List<String> getMemberNames() {
    return members.stream().map(NodeConfig::name).toList();
  }

  public long getTerm() {
    return answers.values().stream().mapToLong(GroupStatus::term).max().orElse(0);
  }

  /** Returns the cluster version that the group runs, or 0 if no replica that answered knows it. */
  public int getClusterVersion() {
    return answers.values().stream()
        .mapToInt(status -> status.compatibility().clusterVersion())
        .max()
        .orElse(0);
  }

  /** Returns a shard's open epoch or the ledger's settled epoch, or 0 if no replica answered. */
  public long getEpoch() {
    return answers.values().stream().mapToLong(GroupStatus::epoch).max().orElse(0);
  }

  List<NodeConfig> findMembers(Predicate<GroupStatus> condition) {
    return members.stream()
        .filter(member -> answers.containsKey(member) && condition.test(answers.get(member)))
        .toList();
  }

  /**
   * Returns whether the group has a leader that the replica on {@code node} does not hear, or that
   * does not hear it.
   */
  boolean isDisconnectedFromLeader(NodeConfig node) {
    GroupStatus replica = answers.get(node);
    GroupStatus leader = findLeader().map(answers::get).orElse(null);
    return replica != null
        && leader != null
        && (replica.phase() == GroupStatus.Phase.ELECTION
            || leader.awaitedNodeIds().contains(node.id()));
  }

  /** Returns whether every quorum needs a replica that is low on disk space. */
  boolean isSpaceLow() {
    return !findMembers(status -> status.disk() == DiskCondition.SPACE_LOW).isEmpty()
        && 2 * findMembers(status -> status.disk().isDiskHealthy()).size() <= members.size();
  }

  /**
   * Returns whether the group has no leader and a majority runs without its data, which during a
   * move may be a majority of the previous voters.
   */
  public boolean isMajorityLost() {
    return findLeader().isEmpty()
        && !hasUnknownVoters
        && (2 * findMembers(GroupStatus::hasLostData).size() > members.size()
            || !findMembers(status -> status.phase() == GroupStatus.Phase.MAJORITY_DAMAGED)
                .isEmpty()
            || isMajorityDamagedOrAbsent());
  }

  /**
   * Returns whether the majority is lost, but a forced leader is copying its data to the others. It
   * counts as the leader once a majority has them.
   */
  public boolean isCopyingFromForcedLeader() {
    return isMajorityLost()
        && !findMembers(status -> !status.damaged() && status.knowsLeader()).isEmpty();
  }

  /** Returns whether this is the ledger, and its leader waits for {@code rivanne recover}. */
  boolean isRebuilding() {
    return findLeader()
        .map(answers::get)
        .filter(leader -> leader.phase() == GroupStatus.Phase.REBUILD)
        .isPresent();
  }

  /** An intact replica with other voters shows that the membership may be superseded. */
  private boolean isMajorityDamagedOrAbsent() {
    int lostCount = findMembers(GroupStatus::hasLostData).size() + absentVoterIds.size();
    Set<Integer> voterIds = new HashSet<>(absentVoterIds);
    members.forEach(member -> voterIds.add(member.id()));
    return 2 * lostCount > voterIds.size()
        && !answers.isEmpty()
        && answers.values().stream()
            .allMatch(status -> status.damaged() || voterIds.equals(Set.copyOf(status.voterIds())));
  }

  /** Returns the replicas that answered, the members first. */
  public List<NodeConfig> listReplicas() {
    return Stream.concat(
            members.stream().filter(answers::containsKey),
            answers.keySet().stream().sorted(Comparator.comparingInt(NodeConfig::id)))
        .distinct()
        .toList();
  }

  /** Returns the members that did not answer, but may have a replica. */
  List<NodeConfig> findUnresponsiveMembers() {
    return members.stream()
        .filter(member -> !answers.containsKey(member) && !absentVoterIds.contains(member.id()))
        .toList();
  }
}
