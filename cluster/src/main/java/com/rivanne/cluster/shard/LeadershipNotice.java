package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;

/**
 * States whether the sender leads {@code shard}. Sent for each led shard when a link opens, and
 * whenever a replica starts or stops leading. A leader follows it at once with an empty feed frame.
 */
public record LeadershipNotice(int shard, long term, boolean leading) {
  public static LeadershipNotice readFrom(ByteReader frame) {
    return new LeadershipNotice(frame.readVarInt(), frame.readVarLong(), frame.readBoolean());
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.LEADERSHIP.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeVarLong(term);
    frame.writeBoolean(leading);
    connection.endFrame();
  }
}
