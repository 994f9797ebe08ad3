package com.rivanne.storage.wal;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * One record of a batch. Fields that its type does not use are zero or empty.
 *
 * <p>It is a type byte, the varints group (zigzag), index, term and payload length, and the
 * payload.
 *
 * <table>
 *   <caption>The types of records</caption>
 *   <tr><th>Type<th>Record<th>Effect
 *   <tr><td>0<td>Entry<td>Replaces the group's entries from this index on; all of them if it
 *       leaves a gap.
 *   <tr><td>1<td>Hard state<td>Replaces the group's hard state.
 *   <tr><td>2<td>Reset<td>Discards the group's entries in favor of a snapshot.
 *   <tr><td>3<td>Release<td>A durable snapshot covers the entries through this index.
 *   <tr><td>4<td>Snapshot index<td>Replaces the index of the group's durable snapshot, by which
 *       the loss of that snapshot is noticed.
 *   <tr><td>5<td>Commit index<td>Replaces the last index that the replica knew to be committed,
 *       which a forced recovery keeps.
 *   <tr><td>6<td>Owner<td>Names the log's node and cluster, in case the file {@code identity} is
 *       lost.
 *   <tr><td>7<td>Lineage<td>Replaces the log's lineage, which is in the index field.
 * </table>
 *
 * <p>Every segment starts with a copy of the last records of types 1 and 4 to 7, so recycling never
 * loses them.
 */
record WalRecord(Type type, int groupId, long index, long term, byte[] payload) {
  private static final Type[] TYPES = Type.values();
  private static final int VERSION_1_GROUP_COUNT = 1025;

  /** The ordinal is the code on disk. */
  enum Type {
    ENTRY,
    HARD_STATE,
    RESET,
    RELEASE,
    SNAPSHOT_INDEX,
    COMMIT_INDEX,
    OWNER,
    LINEAGE
  }

  static WalRecord readFrom(ByteReader reader) {
    var record =
        new WalRecord(
            reader.readEnum(TYPES),
            (int) reader.readSignedVarLong(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readByteArray());
    return record.groupId < 0 ? record.convertVersion1Index() : record;
  }

  /** Applies the next record of {@code reader} to {@code segments}, without copying an entry. */
  static void applyNextRecord(ByteReader reader, LiveSegments segments) {
    if (reader.peekByte() != Type.ENTRY.ordinal()) {
      segments.applyRecord(readFrom(reader));
      return;
    }
    reader.skipBytes(1);
    int groupId = (int) reader.readSignedVarLong();
    long index = reader.readVarLong();
    reader.readVarLong(); // The term.
    int payloadBytes = reader.readVarInt();
    reader.skipBytes(payloadBytes);
    segments.applyEntry(groupId, index, payloadBytes);
  }

  /**
   * Version 1 stored indexes as the hard states of negative group IDs: counting down from -1, first
   * the snapshot index of each possible group, and then the commit index of each.
   */
  private WalRecord convertVersion1Index() {
    int slot = -1 - groupId;
    return new WalRecord(
        slot < VERSION_1_GROUP_COUNT ? Type.SNAPSHOT_INDEX : Type.COMMIT_INDEX,
        slot % VERSION_1_GROUP_COUNT,
        new ByteReader(payload).readVarLong(),
        0,
        new byte[0]);
  }

  void writeTo(ByteWriter writer) {
    writeHeader(writer, type, groupId, index, term, payload.length);
    writer.writeBytes(payload);
  }

  /** Writes the part of a record that precedes its payload. */
  static void writeHeader(
      ByteWriter writer, Type type, int groupId, long index, long term, int payloadLength) {
    writer.writeByte(type.ordinal());
    writer.writeSignedVarLong(groupId);
    writer.writeVarLong(index);
    writer.writeVarLong(term);
    writer.writeVarInt(payloadLength);
  }
}
