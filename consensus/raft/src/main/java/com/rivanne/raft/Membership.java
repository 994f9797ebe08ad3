package com.rivanne.raft;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The replicas of a group. It is not a log entry: like the term, it is part of the hard state, and
 * a replica adopts any newer one that it receives. See {@code docs/contributors/consensus.md}.
 *
 * <p>With two voters, a unanimous quorum includes the learners, and a learner with the best log
 * campaigns and becomes a voter. An empty disk halts two voters during a change from or to one
 * voter.
 *
 * <p>While one of three voters is being exchanged, there are four, and a quorum is any set that is
 * a majority both of the three before and of the three after: any three, or the two that remain. So
 * the group survives the loss of a zone that has both the leaving and the joining voter.
 *
 * @param term the term of the leader that created it
 * @param version rises with every change; 0 marks a guess of a replica with empty storage
 * @param voterIds earlier voters campaign first when the group is known to have no leader
 * @param learnerIds replicas that receive the log but count toward no quorum
 * @param target the placement toward which leaders change the voters
 * @param previousVoterCount the voter count before the last step, whose majority may alone have
 *     some committed entries
 */
public record Membership(
    long term,
    long version,
    List<Integer> voterIds,
    List<Integer> learnerIds,
    Placement target,
    int previousVoterCount) {

  public Membership {
    voterIds = List.copyOf(voterIds);
    learnerIds = List.copyOf(learnerIds);
  }

  public static Membership readFrom(ByteReader reader) {
    long term = reader.readVarLong();
    long version = reader.readVarLong();
    List<Integer> voterIds = readNodeIds(reader);
    Membership membership =
        new Membership(
            term,
            version,
            voterIds,
            readNodeIds(reader),
            new Placement(reader.readVarLong(), readNodeIds(reader)),
            // A hard state of a release up to 0.3.0 ends here, so assume the lowest possible count.
            reader.hasRemaining() ? reader.readVarInt() : Math.max(1, voterIds.size() - 1));
    if (membership.voterIds.isEmpty() || membership.target.nodeIds().isEmpty()) {
      throw new MalformedDataException(membership + " needs voters and a target");
    }
    return membership;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(term);
    writer.writeVarLong(version);
    writeNodeIds(writer, voterIds);
    writeNodeIds(writer, learnerIds);
    writer.writeVarLong(target.revision());
    writeNodeIds(writer, target.nodeIds());
    writer.writeVarInt(previousVoterCount);
  }

  public Membership withTarget(Placement newTarget) {
    return new Membership(term, version, voterIds, learnerIds, newTarget, previousVoterCount);
  }

  public boolean isNewerThan(Membership other) {
    return term == other.term ? version > other.version : term > other.term;
  }

  public boolean isVoter(int nodeId) {
    return voterIds.contains(nodeId);
  }

  public boolean hasSoleVoter(int nodeId) {
    return voterIds.size() == 1 && isVoter(nodeId);
  }

  public boolean isMember(int nodeId) {
    return isVoter(nodeId) || learnerIds.contains(nodeId);
  }

  /** Returns whether the group is known, and not only guessed, to have no replica on the node. */
  public boolean excludesNode(int nodeId) {
    return version > 0 && !isMember(nodeId);
  }

  /** Returns the voters and learners other than {@code localId}. */
  public List<Integer> getPeerIds(int localId) {
    return Stream.concat(voterIds.stream(), learnerIds.stream())
        .filter(id -> id != localId)
        .toList();
  }

  /** Returns whether exactly the nodes of the target are members, and all of them vote. */
  public boolean hasReachedTarget() {
    return learnerIds.isEmpty()
        && voterIds.size() == target.nodeIds().size()
        && voterIds.containsAll(target.nodeIds());
  }

  boolean hasSameVersion(Membership other) {
    return term == other.term && version == other.version;
  }

  /**
   * Returns the replicas that may campaign, and that a unanimous quorum needs. Two voters have only
   * one replica in common with a majority of the three voters before or after them. That one may
   * have an old disk, so the learners take part too.
   */
  List<Integer> getElectorIds() {
    return voterIds.size() == 2
        ? Stream.concat(voterIds.stream(), learnerIds.stream()).toList()
        : voterIds;
  }

  /**
   * Returns the lowest voter count under which an entry may have been committed that a majority of
   * these voters lacks. During a change, that can be the count of the previous or the next step.
   */
  int getMinVoterCount() {
    if (hasReachedTarget()) {
      return voterIds.size();
    }
    boolean isDemotionNext = voterIds.size() > target.nodeIds().size();
    return Math.min(previousVoterCount, voterIds.size() - (isDemotionNext ? 1 : 0));
  }

  /**
   * Returns the two voters that are a quorum by themselves during an exchange, and otherwise none.
   * An exchange lasts from the promotion of the last voter until the next step.
   */
  List<Integer> getRetainedIds() {
    boolean isExchange =
        voterIds.size() == 4
            && previousVoterCount == 3
            && learnerIds.isEmpty()
            && target.nodeIds().size() == 3
            && voterIds.containsAll(target.nodeIds())
            && target.nodeIds().contains(voterIds.getLast());
    return isExchange
        ? target.nodeIds().stream().filter(id -> !id.equals(voterIds.getLast())).toList()
        : List.of();
  }

  int getMajority() {
    return voterIds.size() / 2 + 1;
  }

  private static List<Integer> readNodeIds(ByteReader reader) {
    return ListCodec.readList(reader, ByteReader::readVarInt);
  }

  private static void writeNodeIds(ByteWriter writer, List<Integer> nodeIds) {
    writer.writeVarInt(nodeIds.size());
    nodeIds.forEach(writer::writeVarInt);
  }
}
