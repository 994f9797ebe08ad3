package com.rivanne.cluster.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReferenceRejection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of a shard that no client requested. The encoding is part of the log format.
 *
 * <p>Every command is idempotent, because one whose response was lost is sent again. A constructor
 * refuses any value that would make applying the command throw.
 */
public sealed interface ShardCommand
    permits AuctionCommand,
        BustTrade,
        ChangeCommand,
        ShardCommand.SetHalted,
        ShardCommand.SetFirmControl,
        ShardCommand.SetCreditLimits,
        ShardCommand.ExtendListing,
        ShardCommand.ExpireSessions,
        ShardCommand.ImportRejections,
        ShardCommand.RevokeTokens,
        ShardCommand.SetBand {
  /** Writes the type code and the fields. */
  void writeTo(ByteWriter writer);

  static ShardCommand readFrom(ByteReader reader) {
    int type = reader.readByte();
    try {
      return switch (type) {
        case BustTrade.TYPE -> BustTrade.readFrom(reader);
        case ChangeCommand.SubmitChange.TYPE -> ChangeCommand.SubmitChange.readFrom(reader);
        case ChangeCommand.WithdrawChange.TYPE -> ChangeCommand.WithdrawChange.readFrom(reader);
        case ChangeCommand.BookSplit.TYPE -> ChangeCommand.BookSplit.readFrom(reader);
        case SetHalted.TYPE ->
            new SetHalted(ListCodec.readList(reader, ByteReader::readVarInt), reader.readBoolean());
        case SetFirmControl.TYPE ->
            new SetFirmControl(
                FirmSet.readFrom(reader),
                reader.readEnum(FirmControl.values()),
                reader.readVarLong());
        case SetCreditLimits.TYPE ->
            new SetCreditLimits(
                FirmSet.readFrom(reader),
                reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                reader.readVarInt());
        case ExtendListing.TYPE ->
            new ExtendListing(Listing.readFrom(reader), reader.readBoolean());
        case ExpireSessions.TYPE ->
            new ExpireSessions(ListCodec.readList(reader, ByteReader::readLong));
        case SetBand.TYPE ->
            new SetBand(
                ListCodec.readList(reader, ByteReader::readVarInt), PriceBand.readNullable(reader));
        case RevokeTokens.TYPE ->
            new RevokeTokens(ListCodec.readList(reader, ByteReader::readLong), reader.readString());
        case ImportRejections.TYPE ->
            new ImportRejections(ListCodec.readList(reader, ReferenceRejection::readFrom));
        case AuctionCommand.StartAuctions.TYPE -> AuctionCommand.StartAuctions.readFrom(reader);
        case AuctionCommand.EndAuctions.TYPE -> AuctionCommand.EndAuctions.readFrom(reader);
        case AuctionCommand.SetRanges.TYPE -> AuctionCommand.SetRanges.readFrom(reader);
        case AuctionCommand.SetClosed.TYPE -> AuctionCommand.SetClosed.readFrom(reader);
        case AuctionCommand.RunScheduleStep.TYPE -> AuctionCommand.RunScheduleStep.readFrom(reader);
        default -> throw new MalformedDataException("unknown shard command type " + type);
      };
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid shard command: " + e.getMessage());
    }
  }

  private static void checkFirms(FirmSet firms) {
    if (!ClusterConfig.ALL_FIRMS.containsAll(firms)) {
      throw new IllegalArgumentException(
          "firms " + firms + " are outside 1.." + ClusterConfig.MAX_FIRM_COUNT);
    }
  }

  /** Halts or resumes those of the instruments that belong to the shard. */
  record SetHalted(List<Integer> instrumentIds, boolean halted) implements ShardCommand {
    static final int TYPE = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      ListCodec.writeList(writer, instrumentIds, (id, target) -> target.writeVarInt(id));
      writer.writeBoolean(halted);
    }
  }

  /** Sets a control for some firms, or lifts it if {@code value} is 0. */
  record SetFirmControl(FirmSet firms, FirmControl control, long value) implements ShardCommand {
    static final int TYPE = 2;

    public SetFirmControl {
      checkFirms(firms);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      firms.writeTo(writer);
      writer.writeByte(control.ordinal());
      writer.writeVarLong(value);
    }
  }

  /** Sets those values of {@link CreditLimits} that are not {@link #UNCHANGED}. */
  record SetCreditLimits(FirmSet firms, long maxGross, long maxNet, long shardCap, int shardCount)
      implements ShardCommand {
    public static final long UNCHANGED = -1;

    static final int TYPE = 21;

    public SetCreditLimits {
      checkFirms(firms);
      for (long amount : new long[] {maxGross, maxNet, shardCap}) {
        if (amount < UNCHANGED || amount > CreditLimits.MAX_LIMIT) {
          throw new IllegalArgumentException(
              "amount " + amount + " is outside 0.." + CreditLimits.MAX_LIMIT);
        }
      }
      if (shardCount < 1) {
        throw new IllegalArgumentException("shardCount " + shardCount + " is not positive");
      }
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      firms.writeTo(writer);
      writer.writeSignedVarLong(maxGross);
      writer.writeSignedVarLong(maxNet);
      writer.writeSignedVarLong(shardCap);
      writer.writeVarInt(shardCount);
    }
  }

  /**
   * Replaces the shard's listing, if this one extends it. Every shard must hold a listing before
   * any opens it, so that a gateway learns of whatever is tradable from any one shard.
   *
   * @param open whether the shard also starts to accept the listed firms and instruments
   */
  record ExtendListing(Listing listing, boolean open) implements ShardCommand {
    static final int TYPE = 3;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      listing.writeTo(writer);
      writer.writeBoolean(open);
    }
  }

  /** Cancels the cancel-on-disconnect orders of these owners. The shard's leader proposes it. */
  record ExpireSessions(List<Long> ownerIds) implements ShardCommand {
    static final int TYPE = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      ListCodec.writeList(writer, ownerIds, (id, target) -> target.writeLong(id));
    }
  }

  /**
   * Gives the shard the rejections that shard 0 has stored for instruments before they were listed.
   * It must precede the {@link ExtendListing} that opens them.
   */
  record ImportRejections(List<ReferenceRejection> rejections) implements ShardCommand {
    static final int TYPE = 8;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      ListCodec.writeList(writer, rejections, ReferenceRejection::writeTo);
    }

    @Override
    public String toString() {
      return "ImportRejections[count=" + rejections.size() + "]";
    }
  }

  /**
   * Records tokens whose revocation the ledger has committed. No request of theirs follows this
   * entry.
   *
   * @param checkpointOwner whose checkpoints may be deleted from now on
   */
  record RevokeTokens(List<Long> tokenIds, String checkpointOwner) implements ShardCommand {
    static final int TYPE = 6;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      ListCodec.writeList(writer, tokenIds, (id, target) -> target.writeLong(id));
      writer.writeString(checkpointOwner);
    }
  }

  /** Sets the band of those of the instruments that belong to the shard, or lifts it if null. */
  record SetBand(List<Integer> instrumentIds, @Nullable PriceBand band) implements ShardCommand {
    static final int TYPE = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      ListCodec.writeList(writer, instrumentIds, (id, target) -> target.writeVarInt(id));
      PriceBand.writeNullable(writer, band);
    }
  }
}
