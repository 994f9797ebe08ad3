package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.transport.Connection;
import java.util.List;

/**
 * The cancel-on-disconnect sessions that a loop of {@code gatewayId} serves or has just refused. It
 * lacks a link to the receiver, so another gateway sends this.
 *
 * @param startTimeNs as in {@link PresenceUpdate}
 */
public record ForwardedPresence(
    int gatewayId, int loopIndex, long startTimeNs, List<Long> sessionIds) {
  public static ForwardedPresence readFrom(ByteReader frame) {
    return new ForwardedPresence(
        frame.readVarInt(),
        frame.readVarInt(),
        frame.readLong(),
        ListCodec.readList(frame, ByteReader::readLong));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.FORWARDED_PRESENCE.beginFrame(connection);
    frame.writeVarInt(gatewayId);
    frame.writeVarInt(loopIndex);
    frame.writeLong(startTimeNs);
    ListCodec.writeList(frame, sessionIds, (id, target) -> target.writeLong(id));
    connection.endFrame();
  }
}
