package com.rivanne.raft;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.List;

/**
 * What a replica stores besides its log. There is no stored vote, because a replica never votes in
 * the term in which it starts.
 *
 * @param damaged whether storage was found empty or corrupt and the replica has not caught up since
 * @param mayCreateGroup whether storage was formatted for a new group, so that the replica clears
 *     {@code damaged} once every other voter has reported term 0
 * @param trustedLineageId the {@link RaftConfig#lineageId} in which the announced local boot is
 *     trusted, or {@link #NOT_TRUSTED}
 */
public record HardState(
    long term,
    boolean damaged,
    Membership membership,
    boolean mayCreateGroup,
    BootVector boots,
    long trustedLineageId) {
  static final long NOT_TRUSTED = 0;

  /** Returns the state of formatted storage, which may as well replace a lost disk. */
  public static HardState forNewGroup(List<Integer> voterIds) {
    return new HardState(
        0, true, createMembership(1, voterIds), true, BootVector.EMPTY, NOT_TRUSTED);
  }

  /** Returns the state of each replica of a group that a backup restarts in {@code term}. */
  public static HardState forRestoredGroup(long term, List<Integer> voterIds) {
    return new HardState(
        term, false, createMembership(1, voterIds), false, BootVector.EMPTY, NOT_TRUSTED);
  }

  /** Returns the state of a replica that finds nothing in storage, and asks {@code nodeIds}. */
  public static HardState forEmptyStorage(List<Integer> nodeIds) {
    return forEmptyReplica(0, createMembership(0, nodeIds), BootVector.EMPTY);
  }

  /** Returns the state of a replica that has just joined its group, or has been deleted. */
  public static HardState forEmptyReplica(long term, Membership membership, BootVector boots) {
    return new HardState(term, true, membership, false, boots, NOT_TRUSTED);
  }

  /** Reads all of {@code reader}. Releases up to 0.3.0 stored nothing after the membership. */
  public static HardState readFrom(ByteReader reader) {
    return new HardState(
        reader.readVarLong(),
        reader.readBoolean(),
        Membership.readFrom(reader),
        reader.hasRemaining() && reader.readBoolean(),
        reader.hasRemaining() ? BootVector.readFrom(reader) : BootVector.EMPTY,
        reader.hasRemaining() ? reader.readVarLong() : NOT_TRUSTED);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(term);
    writer.writeBoolean(damaged);
    membership.writeTo(writer);
    writer.writeBoolean(mayCreateGroup);
    boots.writeTo(writer);
    writer.writeVarLong(trustedLineageId);
  }

  public HardState withDamaged(boolean newDamaged) {
    return new HardState(term, newDamaged, membership, mayCreateGroup, boots, trustedLineageId);
  }

  HardState withTerm(long newTerm) {
    return new HardState(newTerm, damaged, membership, mayCreateGroup, boots, trustedLineageId);
  }

  private static Membership createMembership(long version, List<Integer> voterIds) {
    return new Membership(
        0, version, voterIds, List.of(), new Placement(0, voterIds), voterIds.size());
  }
}
