package com.rivanne.replicationapi;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;

/**
 * An operator's request to {@link ReplicationServiceId#BACKUP}. Each gets one {@link
 * BackupResponse}.
 *
 * @param backupId chosen at random for each attempt
 * @param position the epoch for {@link Step#PIN}, or the offset of a read
 */
public record BackupRequest(
    Step step, int groupId, long backupId, String fileName, long position, int length) {
  public static final int MAX_READ_BYTES = 1 << 20;
  private static final int VERSION = 1;

  /** The ordinal is the code on the wire. */
  public enum Step {
    /** Done if the replica has caught up. */
    PROBE,
    /**
     * Has the replica keep a snapshot of the first state that has sealed the epoch. Pending until
     * then; the result is the snapshot's length and the state's encoded position.
     */
    PIN,
    READ_SNAPSHOT,
    READ_FILE,
    RELEASE
  }

  public void writeTo(ByteWriter frame) {
    frame.writeByte(VERSION);
    frame.writeByte(step.ordinal());
    frame.writeVarInt(groupId);
    frame.writeLong(backupId);
    frame.writeString(fileName);
    frame.writeVarLong(position);
    frame.writeVarInt(length);
  }

  public static BackupRequest readFrom(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "backup protocol");
    var request =
        new BackupRequest(
            frame.readEnum(Step.values()),
            frame.readVarInt(),
            frame.readLong(),
            frame.readString(),
            frame.readVarLong(),
            frame.readVarInt());
    if (request.position < 0
        || request.position > Long.MAX_VALUE - MAX_READ_BYTES
        || request.length > MAX_READ_BYTES) {
      throw new MalformedDataException(
          "cannot read " + request.length + " bytes at position " + request.position);
    }
    return request;
  }
}
