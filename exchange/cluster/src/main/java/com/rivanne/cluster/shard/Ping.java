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
