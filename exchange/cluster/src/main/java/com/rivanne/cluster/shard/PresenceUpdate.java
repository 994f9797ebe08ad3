package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.transport.Connection;
import java.util.List;

/**
 * States that cancel-on-disconnect sessions have logged on to the sending gateway loop, or lost
 * their last connection to it. A new link starts with no session.
 *
 * @param logonAgesMs how long ago each of {@code sessions} logged on, if a new link repeats the
 *     logons; otherwise empty. An older release neither sends nor reads it.
 */
public record PresenceUpdate(List<GracePeriod> sessions, List<Long> logonAgesMs) {
  /** The period of a session that has lost its last connection. */
  public static final long DISCONNECTED = 0;

  public PresenceUpdate(List<GracePeriod> sessions) {
    this(sessions, List.of());
  }

  public static PresenceUpdate readFrom(ByteReader frame) {
    List<GracePeriod> sessions = ListCodec.readList(frame, GracePeriod::readFrom);
    return new PresenceUpdate(
        sessions,
        frame.hasRemaining() ? ListCodec.readList(frame, ByteReader::readVarLong) : List.of());
  }

  public long getLogonAgeMs(int index) {
    return index < logonAgesMs.size() ? logonAgesMs.get(index) : 0;
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.PRESENCE.beginFrame(connection);
    ListCodec.writeList(frame, sessions, GracePeriod::writeTo);
    ListCodec.writeList(frame, logonAgesMs, (ageMs, writer) -> writer.writeVarLong(ageMs));
    connection.endFrame();
  }
}
