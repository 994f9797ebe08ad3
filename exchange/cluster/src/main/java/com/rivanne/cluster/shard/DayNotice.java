package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;

/**
 * A leader's view of the trading days. It precedes the {@link LeadershipNotice}, and is repeated
 * when it changes.
 *
 * @param tradingDay a day that every shard has opened
 * @param archivedSequence reports through this sequence can no longer be read
 * @param ageUs how long ago every shard had opened {@code tradingDay}, at least
 * @param shardDay the day that this shard has opened
 * @param shardAgeUs how long ago it opened that day, at least
 * @param uncertaintyUs by how much that age may exceed {@code shardAgeUs}; omitted on the wire if 0
 */
public record DayNotice(
    int shard,
    int tradingDay,
    long archivedSequence,
    long ageUs,
    int shardDay,
    long shardAgeUs,
    long uncertaintyUs) {
  public static DayNotice readFrom(ByteReader frame) {
    return new DayNotice(
        frame.readVarInt(),
        frame.readVarInt(),
        frame.readVarLong(),
        frame.readVarLong(),
        frame.readVarInt(),
        frame.readVarLong(),
        frame.hasRemaining() ? frame.readVarLong() : 0);
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.DAY.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeVarInt(tradingDay);
    frame.writeVarLong(archivedSequence);
    frame.writeVarLong(ageUs);
    frame.writeVarInt(shardDay);
    frame.writeVarLong(shardAgeUs);
    if (uncertaintyUs != 0) {
      frame.writeVarLong(uncertaintyUs);
    }
    connection.endFrame();
  }
}
