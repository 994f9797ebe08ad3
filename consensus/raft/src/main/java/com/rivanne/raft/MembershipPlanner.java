package com.rivanne.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Chooses a leader's next step toward a placement. A step adds or removes at most one voter, so any
 * majorities of two consecutive memberships overlap.
 *
 * <p>A replica joins as a learner, and leaves as one. A later leader can undo a step that has not
 * reached a majority, but not the one before it. A replica that finds itself in neither list
 * therefore knows that no quorum will need its data again.
 */
final class MembershipPlanner {
  private final Membership current;
  private final Placement target;
  private final int leaderId;
  private final IntPredicate isReady;

  /** {@code isReady} tells whether a node's replica is responsive, trusted and caught up. */
  MembershipPlanner(Membership current, Placement target, int leaderId, IntPredicate isReady) {
    this.current = current;
    this.target = target;
    this.leaderId = leaderId;
    this.isReady = isReady;
  }

  /** Returns nothing while the next step waits for a replica, or needs another leader. */
  Optional<Membership> findNextStep() {
    List<Integer> voterIds = current.voterIds();
    List<Integer> joiningIds =
        target.nodeIds().stream().filter(id -> !current.isVoter(id)).toList();
    if (!target.equals(current.target()) || !joiningIds.equals(current.learnerIds())) {
      return Optional.of(createStep(voterIds, joiningIds));
    }
    if (voterIds.size() <= target.nodeIds().size()) {
      return joiningIds.stream()
          .filter(isReady::test)
          .findFirst()
          .map(id -> createStep(addId(voterIds, id), removeId(joiningIds, id)));
    }
    return voterIds.stream()
        .filter(id -> id != leaderId && canDemote(id))
        .min(Comparator.comparing(isReady::test))
        .map(id -> createStep(removeId(voterIds, id), addId(joiningIds, id)));
  }

  /** Returns whether {@code nodeId} is a surplus voter without which a majority is ready. */
  boolean canDemote(int nodeId) {
    List<Integer> remainingIds = removeId(current.voterIds(), nodeId);
    return !target.nodeIds().contains(nodeId)
        && remainingIds.size() >= target.nodeIds().size()
        && 2 * remainingIds.stream().filter(isReady::test).count() > remainingIds.size();
  }

  private Membership createStep(List<Integer> voterIds, List<Integer> learnerIds) {
    return new Membership(
        current.term(),
        current.version() + 1,
        voterIds,
        learnerIds,
        target,
        current.voterIds().size());
  }

  private static List<Integer> addId(List<Integer> nodeIds, int nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).toList();
  }

  private static List<Integer> removeId(List<Integer> nodeIds, int nodeId) {
    return nodeIds.stream().filter(id -> id != nodeId).toList();
  }
}
