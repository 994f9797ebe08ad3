package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;

/** Asks the leader of {@code shard} for a {@link DayNotice} with current ages. */
public record DayRequest(int shard) {
  public static DayRequest readFrom(ByteReader frame) {
    return new DayRequest(frame.readVarInt());
  }

  public void send(Connection connection) {
    ShardMessageType.DAY_REQUEST.beginFrame(connection).writeVarInt(shard);
    connection.endFrame();
  }
}
