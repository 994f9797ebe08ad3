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
 * @param closedDay unless 0, the read asks for that day's {@link ControlResponse.ClosingPrices}
 * @param readsChanges whether the read asks for the {@link ShardChanges}
 */
public record ControlRequest(
    int shard,
    long expectedRevision,
    int rejectionIndex,
    int closedDay,
    boolean readsChanges,
    @Nullable ShardCommand command) {
  public static final int NO_REJECTIONS = -1;

  private static final int VERSION = 2;

  public ControlRequest(int shard, long expectedRevision, @Nullable ShardCommand command) {
    this(shard, expectedRevision, NO_REJECTIONS, 0, false, command);
  }

  public static ControlRequest createRejectionRead(int shard, int rejectionIndex) {
    return new ControlRequest(shard, 0, rejectionIndex, 0, false, null);
  }

  public static ControlRequest createClosingPriceRead(int shard, int closedDay) {
    return new ControlRequest(shard, 0, NO_REJECTIONS, closedDay, false, null);
  }

  public static ControlRequest createChangeRead(int shard) {
    return new ControlRequest(shard, 0, NO_REJECTIONS, 0, true, null);
  }

  public static ControlRequest readFrom(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "control protocol");
    return new ControlRequest(
        frame.readVarInt(),
        frame.readVarLong(),
        frame.readVarInt() - 1,
        frame.readVarInt(),
        frame.readBoolean(),
        frame.hasRemaining() ? ShardCommand.readFrom(frame) : null);
  }

  public void writeTo(ByteWriter frame) {
    frame.writeByte(VERSION);
    frame.writeVarInt(shard);
    frame.writeVarLong(expectedRevision);
    frame.writeVarInt(rejectionIndex + 1);
    frame.writeVarInt(closedDay);
    frame.writeBoolean(readsChanges);
    if (command != null) {
      command.writeTo(frame);
    }
  }
}
