package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.transport.Connection;
import java.util.List;

/**
 * States that cancel-on-disconnect sessions have logged on to the sending gateway loop, or lost
 * their last connection to it. A new link starts with no session.
 */
public record PresenceUpdate(List<GracePeriod> sessions) {
  /** The period of a session that has lost its last connection. */
  public static final long DISCONNECTED = 0;

  public static PresenceUpdate readFrom(ByteReader frame) {
    return new PresenceUpdate(ListCodec.readList(frame, GracePeriod::readFrom));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.PRESENCE.beginFrame(connection);
    ListCodec.writeList(frame, sessions, GracePeriod::writeTo);
    connection.endFrame();
  }
}
