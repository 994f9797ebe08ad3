package com.rivanne.cluster.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands for {@link InstrumentChange}s. They need cluster version 5. */
public sealed interface ChangeCommand extends ShardCommand {
  /**
   * Gives the change to those of the instruments that lack it, unless {@link
   * ShardChanges#findProblem} has a problem with any.
   */
  record SubmitChange(List<Integer> instrumentIds, InstrumentChange change)
      implements ChangeCommand {
    static final int TYPE = 40;

    public SubmitChange {
      instrumentIds = instrumentIds.stream().distinct().toList();
    }

    static SubmitChange readFrom(ByteReader reader) {
      return new SubmitChange(
          ListCodec.readList(reader, ByteReader::readVarInt), InstrumentChange.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      ListCodec.writeList(writer, instrumentIds, (id, target) -> target.writeVarInt(id));
      change.writeTo(writer);
    }
  }

  /** Withdraws those of the instruments' changes with this ID that are still scheduled. */
  record WithdrawChange(List<Integer> instrumentIds, String changeId) implements ChangeCommand {
    static final int TYPE = 41;

    static WithdrawChange readFrom(ByteReader reader) {
      return new WithdrawChange(
          ListCodec.readList(reader, ByteReader::readVarInt), reader.readString());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      ListCodec.writeList(writer, instrumentIds, (id, target) -> target.writeVarInt(id));
      writer.writeString(changeId);
    }
  }

  /**
   * Completes a split, if the shard still has exactly this record. The shard's leader proposes it.
   *
   * @param transfers null if they would exceed {@link #MAX_TRANSFER_COUNT}
   */
  record BookSplit(ChangeRecord split, @Nullable List<Transfer> transfers)
      implements ChangeCommand {
    /** Keeps the entry below 1 MiB. A firm needs one transfer for each {@code MAX_QUANTITY}. */
    public static final int MAX_TRANSFER_COUNT = 100_000;

    static final int TYPE = 42;

    /** A change of one firm's position, whose opposite goes to the venue account. */
    public record Transfer(int firm, long change) {
      public Transfer {
        if (!ClusterConfig.ALL_FIRMS.contains(firm) || !Limits.isValidQuantity(Math.abs(change))) {
          throw new IllegalArgumentException("firm " + firm + " cannot have change " + change);
        }
      }

      private static Transfer readFrom(ByteReader reader) {
        return new Transfer(reader.readVarInt(), reader.readSignedVarLong());
      }

      private void writeTo(ByteWriter writer) {
        writer.writeVarInt(firm);
        writer.writeSignedVarLong(change);
      }
    }

    static BookSplit readFrom(ByteReader reader) {
      return new BookSplit(
          ChangeRecord.readFrom(reader),
          reader.readBoolean() ? ListCodec.readList(reader, Transfer::readFrom) : null);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      split.writeTo(writer);
      writer.writeBoolean(transfers != null);
      if (transfers != null) {
        ListCodec.writeList(writer, transfers, Transfer::writeTo);
      }
    }
  }
}
