package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.transport.Connection;

/**
 * Asks the leader of {@code shard} to apply a swap of the credential whose checkpoint owner is
 * {@code owner}. The ledger ignores {@code shard}.
 */
public record CheckpointRequest(int shard, long swapId, String owner, SwapCheckpoint swap) {
  public static CheckpointRequest readFrom(ByteReader reader) {
    try {
      return new CheckpointRequest(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readString(),
          new SwapCheckpoint(
              reader.readString(), reader.readSignedVarLong(), reader.readByteArray()));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid checkpoint: " + e.getMessage());
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(shard);
    writer.writeVarLong(swapId);
    writer.writeString(owner);
    writer.writeString(swap.name());
    writer.writeSignedVarLong(swap.expectedVersion());
    writer.writeByteArray(swap.value());
  }

  public void send(Connection connection) {
    writeTo(ShardMessageType.CHECKPOINT_REQUEST.beginFrame(connection));
    connection.endFrame();
  }
}
