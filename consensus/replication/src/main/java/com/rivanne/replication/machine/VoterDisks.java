package com.rivanne.replication.machine;

import com.rivanne.raft.FollowerStatus;
import com.rivanne.raft.RaftReplica;
import com.rivanne.replication.loop.LoopBinding;
import com.rivanne.replicationapi.DiskCondition;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One replica's view of the disks of its group's voters. Owned by the event loop. */
public final class VoterDisks {
  private final LoopBinding binding;
  private final RaftReplica raft;

  public VoterDisks(LoopBinding binding, RaftReplica raft) {
    this.binding = binding;
    this.raft = raft;
  }

  /** Returns whether this node or a connected voter has {@code condition}. Allocates nothing. */
  boolean hasCondition(DiskCondition condition) {
    boolean found = binding.getContext().disk().getCondition() == condition;
    List<Integer> voterIds = raft.getMembership().voterIds();
    for (int index = 0; index < voterIds.size(); index++) {
      found |= findCondition(voterIds.get(index)) == condition;
    }
    return found;
  }

  /** Returns whether this node or a connected voter is near its heap limit. Allocates nothing. */
  boolean hasStateNearHeapLimit() {
    boolean found = binding.getContext().disk().isStateNearHeapLimit();
    List<Integer> voterIds = raft.getMembership().voterIds();
    for (int index = 0; index < voterIds.size(); index++) {
      found |= binding.getContext().network().isPeerNearHeapLimit(voterIds.get(index));
    }
    return found;
  }

  /**
   * Returns whether a majority of the voters is connected and has sound disks with their reserve. A
   * leader also leaves out the followers that do not answer or need a snapshot.
   */
  boolean hasWritableMajority() {
    return hasWritableMajority(_ -> true);
  }

  /** Counts only the voters whose node ID satisfies {@code isEligible}. */
  boolean hasWritableMajority(IntPredicate isEligible) {
    List<Integer> voterIds = raft.getMembership().voterIds();
    int writableCount = 0;
    for (int index = 0; index < voterIds.size(); index++) {
      int voterId = voterIds.get(index);
      writableCount += isEligible.test(voterId) && isWritable(voterId) ? 1 : 0;
    }
    for (FollowerStatus follower : raft.getFollowers()) {
      if ((!follower.responsive() || follower.needsSnapshot())
          && voterIds.contains(follower.nodeId())
          && isEligible.test(follower.nodeId())
          && isWritable(follower.nodeId())) {
        writableCount--;
      }
    }
    return 2 * writableCount > voterIds.size();
  }

  /** Returns whether a writable majority remains without the voters that lack heap. */
  public boolean hasHealthyMajority() {
    return hasWritableMajority(this::isHealthy);
  }

  public boolean isHealthy(int nodeId) {
    return findCondition(nodeId) == DiskCondition.HEALTHY;
  }

  private boolean isWritable(int nodeId) {
    DiskCondition condition = findCondition(nodeId);
    return condition != null && condition.isDiskHealthy();
  }

  private @Nullable DiskCondition findCondition(int nodeId) {
    return nodeId == binding.getContext().nodeId()
        ? binding.getContext().disk().getCondition()
        : binding.getContext().network().findPeerDisk(nodeId);
  }
}
