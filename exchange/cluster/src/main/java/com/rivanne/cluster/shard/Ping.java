package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;

/**
 * A liveness probe that carries the protocol version. A gateway sends it first and then
 * periodically, and the matching loop answers each one with its own.
 */
public final class Ping {
  /** See {@link #readSaturatedShard}. */
  public static final int NO_SHARD = -1;

  private static final int PROTOCOL_VERSION = 3;

  private Ping() {}

  public static void send(Connection connection) {
    beginFrame(connection);
    connection.endFrame();
  }

  /** Sends a gateway's ping, which ends with {@code timeNs} of its monotonic clock. */
  public static void send(Connection connection, long timeNs) {
    beginFrame(connection).writeLong(timeNs);
    connection.endFrame();
  }

  /**
   * Sends a matching loop's answer. It ends with the shard whose leader alone fills that loop,
   * unless {@code saturatedShard} is {@link #NO_SHARD}. Earlier releases ignore that end.
   */
  public static void sendAnswer(Connection connection, int saturatedShard) {
    ByteWriter frame = beginFrame(connection);
    if (saturatedShard != NO_SHARD) {
      frame.writeVarInt(saturatedShard);
    }
    connection.endFrame();
  }

  /** Reads what follows the version of {@link #sendAnswer}. */
  public static int readSaturatedShard(ByteReader frame) {
    return frame.hasRemaining() ? frame.readVarInt() : NO_SHARD;
  }

  /** Throws {@link MalformedDataException} if the sender speaks another version. */
  public static void checkVersion(ByteReader frame) {
    FormatVersions.checkVersion(frame, PROTOCOL_VERSION, "shard protocol");
  }

  private static ByteWriter beginFrame(Connection connection) {
    ByteWriter frame = ShardMessageType.PING.beginFrame(connection);
    frame.writeByte(PROTOCOL_VERSION);
    return frame;
  }
}
