package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request to a shard's leader, which gets one {@link ControlResponse}.
 *
 * @param expectedRevision the command has no effect at any other {@link ShardControls#revision}, so
 *     a delayed copy cannot undo a later command
 * @param command null for a linearizable read
 * @param rejectionIndex unless {@link #NO_REJECTIONS}, the read asks for the {@link
 *     ControlResponse.RejectionPage} that starts at this index
 */
public record ControlRequest(
    int shard, long expectedRevision, int rejectionIndex, @Nullable ShardCommand command) {
  public static final int NO_REJECTIONS = -1;

  private static final int VERSION = 2;

  public ControlRequest(int shard, long expectedRevision, @Nullable ShardCommand command) {
    this(shard, expectedRevision, NO_REJECTIONS, command);
  }

  public static ControlRequest readFrom(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "control protocol");
    return new ControlRequest(
        frame.readVarInt(),
        frame.readVarLong(),
        frame.readVarInt() - 1,
        frame.hasRemaining() ? ShardCommand.readFrom(frame) : null);
  }

  public void writeTo(ByteWriter frame) {
    frame.writeByte(VERSION);
    frame.writeVarInt(shard);
    frame.writeVarLong(expectedRevision);
    frame.writeVarInt(rejectionIndex + 1);
    if (command != null) {
      command.writeTo(frame);
    }
  }
}
