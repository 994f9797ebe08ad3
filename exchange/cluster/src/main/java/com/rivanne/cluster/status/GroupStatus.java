package com.rivanne.cluster.status;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.replicationapi.Compatibility;
import com.rivanne.replicationapi.DiskCondition;
import java.util.List;

/**
 * One replica's view of its Raft group.
 *
 * @param epoch a shard's open epoch, or the ledger's settled epoch; 0 while being restored
 * @param current whether the replica has caught up and its vote is trusted
 * @param damaged whether it started on empty or corrupt storage and has not caught up since
 * @param awaitedNodeIds the peers that have not answered its handshake, campaign or heartbeats
 * @param voterIds the voters of the newest membership that it knows
 * @param learnerIds the replicas of that membership that are joining or leaving
 * @param placementRevision the revision of the configuration that this membership follows
 */
public record GroupStatus(
    int groupId,
    boolean leading,
    long term,
    long appliedIndex,
    long epoch,
    boolean current,
    boolean damaged,
    Phase phase,
    DiskCondition disk,
    List<Integer> awaitedNodeIds,
    List<Integer> voterIds,
    List<Integer> learnerIds,
    long placementRevision,
    Compatibility compatibility) {

  /** What a replica is doing. The ordinal is the code on the wire. */
  public enum Phase {
    SERVING,
    /** Has restarted, and must complete a handshake with its peers before it may vote. */
    HANDSHAKE,
    /** Has stopped for an operator, because a majority has lost its storage. */
    MAJORITY_DAMAGED,
    ELECTION,
    CATCH_UP,
    /** Is newly formatted, and counts as damaged until every voter has confirmed a new group. */
    NEW_GROUP,
    /** Belongs to a ledger that waits for {@code rivanne recover} to supply its missed epochs. */
    REBUILD
  }

  /** Returns whether the replica is damaged, and its group is known not to be new. */
  public boolean hasLostData() {
    return damaged && phase != Phase.NEW_GROUP;
  }

  /** Returns whether the replica leads or follows a leader, which may not be serving yet. */
  public boolean knowsLeader() {
    return phase == Phase.SERVING || phase == Phase.CATCH_UP || phase == Phase.REBUILD;
  }

  static GroupStatus readFrom(ByteReader reader) {
    return new GroupStatus(
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readEnum(Phase.values()),
        reader.readEnum(DiskCondition.values()),
        ListCodec.readList(reader, ByteReader::readVarInt),
        ListCodec.readList(reader, ByteReader::readVarInt),
        ListCodec.readList(reader, ByteReader::readVarInt),
        reader.readVarLong(),
        Compatibility.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(groupId);
    writer.writeBoolean(leading);
    writer.writeVarLong(term);
    writer.writeVarLong(appliedIndex);
    writer.writeVarLong(epoch);
    writer.writeBoolean(current);
    writer.writeBoolean(damaged);
    writer.writeByte(phase.ordinal());
    writer.writeByte(disk.ordinal());
    for (List<Integer> nodeIds : List.of(awaitedNodeIds, voterIds, learnerIds)) {
      ListCodec.writeList(writer, nodeIds, (nodeId, target) -> target.writeVarInt(nodeId));
    }
    writer.writeVarLong(placementRevision);
    compatibility.writeTo(writer);
  }
}
