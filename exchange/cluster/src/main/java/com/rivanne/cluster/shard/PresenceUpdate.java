package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.transport.Connection;
import java.util.List;

/**
 * States that cancel-on-disconnect sessions have gained their first connection to the sending
 * gateway loop, or lost their last. A new link starts with no session.
 */
public record PresenceUpdate(boolean connected, List<Long> sessionIds) {
  public static PresenceUpdate readFrom(ByteReader frame) {
    return new PresenceUpdate(frame.readBoolean(), ListCodec.readList(frame, ByteReader::readLong));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.PRESENCE.beginFrame(connection);
    frame.writeBoolean(connected);
    ListCodec.writeList(frame, sessionIds, (id, target) -> target.writeLong(id));
    connection.endFrame();
  }
}
