package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.TradingPhase;
import org.jspecify.annotations.Nullable;

/**
 * An instrument's phase and prices. Prices are in units of 0.0001, or {@link Prices#NONE}.
 *
 * @param auction the running auction, which a halt keeps
 * @param staticReferencePrice the center of the static range
 * @param openingPrice that of the day's opening auction
 * @param closingPrice the latest one, which may be of an earlier day
 */
public record InstrumentStatus(
    int instrumentId,
    TradingPhase phase,
    @Nullable Auction auction,
    long referencePrice,
    long staticReferencePrice,
    @Nullable VolatilityRanges ranges,
    long openingPrice,
    @Nullable ClosingPrice closingPrice) {
  /**
   * A running auction.
   *
   * @param ending whether it will end without a further command. The time is a secret.
   * @param blocksDayClose whether it ends the session, and is neither halted nor suspended
   */
  public record Auction(
      AuctionId id,
      AuctionType type,
      boolean ending,
      boolean blocksDayClose,
      AuctionIndication indication) {
    static Auction readFrom(ByteReader reader) {
      return new Auction(
          AuctionId.readFrom(reader),
          reader.readEnum(AuctionType.values()),
          reader.readBoolean(),
          reader.readBoolean(),
          new AuctionIndication(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong()));
    }

    void writeTo(ByteWriter writer) {
      id.writeTo(writer);
      writer.writeByte(type.getCode());
      writer.writeBoolean(ending);
      writer.writeBoolean(blocksDayClose);
      writer.writeVarLong(indication.buyPrice());
      writer.writeVarLong(indication.buyQuantity());
      writer.writeVarLong(indication.sellPrice());
      writer.writeVarLong(indication.sellQuantity());
    }
  }

  static InstrumentStatus readFrom(ByteReader reader) {
    return new InstrumentStatus(
        reader.readVarInt(),
        reader.readEnum(TradingPhase.values()),
        reader.readBoolean() ? Auction.readFrom(reader) : null,
        reader.readVarLong(),
        reader.readVarLong(),
        VolatilityRanges.readNullable(reader),
        reader.readVarLong(),
        ClosingPriceCodec.readNullable(reader));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(instrumentId);
    writer.writeByte(phase.getCode());
    writer.writeBoolean(auction != null);
    if (auction != null) {
      auction.writeTo(writer);
    }
    writer.writeVarLong(referencePrice);
    writer.writeVarLong(staticReferencePrice);
    VolatilityRanges.writeNullable(writer, ranges);
    writer.writeVarLong(openingPrice);
    ClosingPriceCodec.writeNullable(writer, closingPrice);
  }
}
