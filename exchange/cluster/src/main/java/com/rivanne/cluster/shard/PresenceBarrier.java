package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;

/**
 * Sent by a matching loop in its {@code tick}, and echoed by the gateway. The echo follows every
 * {@link PresenceUpdate} of an earlier logon on that link.
 */
public record PresenceBarrier(long tick) {
  public static PresenceBarrier readFrom(ByteReader frame) {
    return new PresenceBarrier(frame.readVarLong());
  }

  public void send(Connection connection) {
    ShardMessageType.PRESENCE_BARRIER.beginFrame(connection).writeVarLong(tick);
    connection.endFrame();
  }
}
