package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.transport.Connection;
import java.util.List;

/**
 * A leader's request that a gateway loop stop forwarding for {@code revokedTokenIds}. The loop
 * echoes it without those IDs, which also acknowledges every earlier notice.
 */
public record FenceMessage(int shard, long fenceId, List<Long> revokedTokenIds) {
  public static FenceMessage readFrom(ByteReader frame) {
    return new FenceMessage(
        frame.readVarInt(), frame.readLong(), ListCodec.readList(frame, ByteReader::readLong));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.FENCE.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeLong(fenceId);
    ListCodec.writeList(frame, revokedTokenIds, (id, target) -> target.writeLong(id));
    connection.endFrame();
  }
}
