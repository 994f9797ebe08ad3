package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command on phases, reference prices or volatility ranges, which needs cluster version 5. A
 * shard ignores the instruments of other shards. Prices are in units of 0.0001.
 */
public sealed interface AuctionCommand extends ShardCommand {
  /**
   * Lifts any halt, and starts auctions that last until {@link EndAuctions}. A running auction of
   * the same type continues. One of another type is taken over under a new number.
   *
   * @param referencePrice or {@link Prices#NONE} to keep it
   */
  record StartAuctions(List<Integer> instrumentIds, AuctionType type, long referencePrice)
      implements AuctionCommand {
    static final int TYPE = 9;

    public StartAuctions {
      checkOptionalPrice(referencePrice);
      if (type == AuctionType.VOLATILITY) {
        throw new IllegalArgumentException("no command can start an auction of type " + type);
      }
    }

    static StartAuctions readFrom(ByteReader reader) {
      return new StartAuctions(
          readIds(reader), reader.readEnum(AuctionType.values()), reader.readVarLong());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writeTypeAndIds(writer, TYPE, instrumentIds);
      writer.writeByte(type.getCode());
      writer.writeVarLong(referencePrice);
    }
  }

  /**
   * Uncrosses those of the auctions that still run, without an extension. One that is halted or
   * postponed stays {@linkplain InstrumentStatus.Auction#ending ending}, and uncrosses by itself.
   */
  record EndAuctions(List<AuctionId> auctions) implements AuctionCommand {
    static final int TYPE = 10;

    static EndAuctions readFrom(ByteReader reader) {
      return new EndAuctions(ListCodec.readList(reader, AuctionId::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      ListCodec.writeList(writer, auctions, AuctionId::writeTo);
    }
  }

  /**
   * Sets the volatility ranges, or lifts them if null.
   *
   * @param referencePrice the new center of both ranges, or {@link Prices#NONE} to keep them
   */
  record SetRanges(
      List<Integer> instrumentIds, @Nullable VolatilityRanges ranges, long referencePrice)
      implements AuctionCommand {
    static final int TYPE = 11;

    public SetRanges {
      checkOptionalPrice(referencePrice);
    }

    static SetRanges readFrom(ByteReader reader) {
      return new SetRanges(
          readIds(reader), VolatilityRanges.readNullable(reader), reader.readVarLong());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writeTypeAndIds(writer, TYPE, instrumentIds);
      VolatilityRanges.writeNullable(writer, ranges);
      writer.writeVarLong(referencePrice);
    }
  }

  /** Closes or opens the instruments that are not in an auction. A halt stays. */
  record SetClosed(List<Integer> instrumentIds, boolean closed) implements AuctionCommand {
    static final int TYPE = 12;

    static SetClosed readFrom(ByteReader reader) {
      return new SetClosed(readIds(reader), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writeTypeAndIds(writer, TYPE, instrumentIds);
      writer.writeBoolean(closed);
    }
  }

  /**
   * Applies {@code action} to all instruments of the shard, and to those that it lists before the
   * next step. Has no effect unless {@code step} exceeds {@link AuctionOverview#scheduleStep}.
   *
   * @param randomEpochs the longest delay of an auction's end
   */
  record RunScheduleStep(long step, ScheduleAction action, int randomEpochs)
      implements AuctionCommand {
    static final int TYPE = 13;

    public RunScheduleStep {
      VolatilityRanges.checkRange("step", step, 1, Long.MAX_VALUE);
      VolatilityRanges.checkRange("randomEpochs", randomEpochs, 0, VolatilityRanges.MAX_EPOCHS);
    }

    static RunScheduleStep readFrom(ByteReader reader) {
      return new RunScheduleStep(
          reader.readVarLong(), reader.readEnum(ScheduleAction.values()), reader.readVarInt());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(step);
      writer.writeByte(action.ordinal());
      writer.writeVarInt(randomEpochs);
    }
  }

  private static void checkOptionalPrice(long referencePrice) {
    if (referencePrice != Prices.NONE) {
      VolatilityRanges.checkRange(
          "referencePrice", referencePrice, Limits.MIN_PRICE, Limits.MAX_PRICE);
    }
  }

  private static List<Integer> readIds(ByteReader reader) {
    return ListCodec.readList(reader, ByteReader::readVarInt);
  }

  private static void writeTypeAndIds(ByteWriter writer, int type, List<Integer> instrumentIds) {
    writer.writeByte(type);
    ListCodec.writeList(writer, instrumentIds, (id, target) -> target.writeVarInt(id));
  }
}
