package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.transport.Connection;

/** The answer to a {@link CheckpointRequest}, once that is committed and applied. */
public record CheckpointResponse(long swapId, Checkpoint checkpoint) {
  public static CheckpointResponse readFrom(ByteReader frame) {
    return new CheckpointResponse(
        frame.readVarLong(),
        new Checkpoint(
            frame.readString(), frame.readVarLong(), frame.readBoolean(), frame.readByteArray()));
  }

  public void writeTo(ByteWriter frame) {
    frame.writeVarLong(swapId);
    frame.writeString(checkpoint.name());
    frame.writeVarLong(checkpoint.version());
    frame.writeBoolean(checkpoint.limitReached());
    frame.writeByteArray(checkpoint.value());
  }

  public void send(Connection connection) {
    writeTo(ShardMessageType.CHECKPOINT_RESPONSE.beginFrame(connection));
    connection.endFrame();
  }
}
