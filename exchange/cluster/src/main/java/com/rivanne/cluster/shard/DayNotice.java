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
 */
public record DayNotice(int shard, int tradingDay, long archivedSequence) {
  public static DayNotice readFrom(ByteReader frame) {
    return new DayNotice(frame.readVarInt(), frame.readVarInt(), frame.readVarLong());
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.DAY.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeVarInt(tradingDay);
    frame.writeVarLong(archivedSequence);
    connection.endFrame();
  }
}
