package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.transport.Connection;
import java.util.List;

/**
 * States that cancel-on-disconnect sessions have logged on to the gateway loop {@code loopIndex},
 * or lost their last connection to it. The first update on a link lists all sessions of that loop,
 * and replaces what its earlier links have reported.
 */
public record PresenceUpdate(int loopIndex, List<SessionEvent> events) {
  /** The period of a session that has lost its last connection. */
  public static final long DISCONNECTED = 0;

  /** A logon or a disconnect at {@code timeNs} of the gateway's monotonic clock. */
  public record SessionEvent(GracePeriod period, long timeNs) {
    public static SessionEvent readFrom(ByteReader frame) {
      return new SessionEvent(GracePeriod.readFrom(frame), frame.readLong());
    }

    /** Tells a gateway loop that this logon, on another one, has changed its session's period. */
    public void sendAsLaterLogon(Connection connection) {
      writeTo(ShardMessageType.LATER_LOGON.beginFrame(connection));
      connection.endFrame();
    }

    private void writeTo(ByteWriter frame) {
      period.writeTo(frame);
      frame.writeLong(timeNs);
    }
  }

  public static PresenceUpdate readFrom(ByteReader frame) {
    return new PresenceUpdate(frame.readInt(), ListCodec.readList(frame, SessionEvent::readFrom));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.PRESENCE.beginFrame(connection);
    frame.writeInt(loopIndex);
    ListCodec.writeList(frame, events, SessionEvent::writeTo);
    connection.endFrame();
  }
}
