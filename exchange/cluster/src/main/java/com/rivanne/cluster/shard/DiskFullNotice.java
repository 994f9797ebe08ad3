package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;

/**
 * States that {@code shard} lacks the disk space to commit even a refusal, so the gateway must
 * refuse its requests. The leader repeats it with each {@link Ping} while that holds.
 */
public record DiskFullNotice(int shard) {
  public static DiskFullNotice readFrom(ByteReader frame) {
    return new DiskFullNotice(frame.readVarInt());
  }

  public void send(Connection connection) {
    ShardMessageType.DISK_FULL.beginFrame(connection).writeVarInt(shard);
    connection.endFrame();
  }
}
