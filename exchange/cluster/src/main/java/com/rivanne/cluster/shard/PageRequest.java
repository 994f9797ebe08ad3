package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;

/**
 * Asks a leader for the selected reports after {@code afterSequence}, up to about {@code maxBytes}.
 * A gateway has one request in flight for each link and shard. A replica that does not lead may
 * ignore it.
 */
public record PageRequest(
    int shard, long pageId, long afterSequence, int maxBytes, ReportSelection selection) {
  public static PageRequest readFrom(ByteReader frame) {
    return new PageRequest(
        frame.readVarInt(),
        frame.readVarLong(),
        frame.readVarLong(),
        frame.readVarInt(),
        ReportSelection.readFrom(frame));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.PAGE_REQUEST.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeVarLong(pageId);
    frame.writeVarLong(afterSequence);
    frame.writeVarInt(maxBytes);
    selection.writeTo(frame);
    connection.endFrame();
  }
}
