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
 *
 * @param unconfirmedLogons of the sessions whose clients have sent nothing since the gateway was
 *     paused. A later event confirms or ends each one.
 * @param closedLogons of the sessions that left before the link opened. Each can be later than the
 *     logon of a connection that remains on another gateway loop.
 */
public record PresenceUpdate(
    int loopIndex,
    List<SessionEvent> events,
    List<SessionEvent> unconfirmedLogons,
    List<SessionEvent> closedLogons) {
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

  public PresenceUpdate(int loopIndex, List<SessionEvent> events) {
    this(loopIndex, events, List.of(), List.of());
  }

  public static PresenceUpdate readFrom(ByteReader frame) {
    return new PresenceUpdate(
        frame.readInt(), readEvents(frame), readEvents(frame), readEvents(frame));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.PRESENCE.beginFrame(connection);
    frame.writeInt(loopIndex);
    ListCodec.writeList(frame, events, SessionEvent::writeTo);
    ListCodec.writeList(frame, unconfirmedLogons, SessionEvent::writeTo);
    ListCodec.writeList(frame, closedLogons, SessionEvent::writeTo);
    connection.endFrame();
  }

  /** The first builds of release 0.3.0 send only one list. */
  private static List<SessionEvent> readEvents(ByteReader frame) {
    return frame.hasRemaining() ? ListCodec.readList(frame, SessionEvent::readFrom) : List.of();
  }
}
