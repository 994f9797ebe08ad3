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
 * @param startTimeNs when the loop started, by the gateway's clock; it changes at a restart
 */
public record PresenceUpdate(int loopIndex, long startTimeNs, List<SessionEvent> events) {
  /** The state of a session on one gateway loop. The ordinal is the code on the wire. */
  public enum State {
    CONNECTED,
    /** The client has sent nothing since the gateway was paused. A later event decides. */
    UNCONFIRMED,
    DISCONNECTED,
    /** The grace period has run since the time of the event, and not since its arrival. */
    DISCONNECTED_EARLIER,
    /**
     * The gateway has sent the client away or refused its logon, so the client's absence is no
     * evidence of its failure. The end of an accepted connection is a separate event.
     */
    DISMISSED,
    /** As {@link #DISMISSED}, for a relay's client, which may wait for one gateway at a time. */
    DISMISSED_BY_RELAY,
    /**
     * The session's only connections are those of logons that a relay may still refuse. They delay
     * a cancellation, and a disconnect from this state changes no running grace period.
     */
    PROVISIONAL
  }

  /**
   * {@code timeNs} is the time of the session's logon or disconnect, by the gateway's monotonic
   * clock.
   */
  public record SessionEvent(long sessionId, State state, long timeNs) {
    private static final State[] STATES_BY_CODE = State.values();

    private static SessionEvent readFrom(ByteReader frame) {
      return new SessionEvent(frame.readLong(), frame.readEnum(STATES_BY_CODE), frame.readLong());
    }

    private void writeTo(ByteWriter frame) {
      frame.writeLong(sessionId);
      frame.writeByte(state.ordinal());
      frame.writeLong(timeNs);
    }
  }

  public static PresenceUpdate readFrom(ByteReader frame) {
    return new PresenceUpdate(
        frame.readInt(), frame.readLong(), ListCodec.readList(frame, SessionEvent::readFrom));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.PRESENCE.beginFrame(connection);
    frame.writeInt(loopIndex);
    frame.writeLong(startTimeNs);
    ListCodec.writeList(frame, events, SessionEvent::writeTo);
    connection.endFrame();
  }
}
