package com.rivanne.cluster.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Side;

/**
 * What a bust must know of its fill. The shard's leader reads it from the history.
 *
 * @param sequence the number of the fill within its instrument
 * @param previousPrice the price of the instrument's preceding fill of the same day, or 0
 */
public record BustedFill(
    int day,
    int instrumentId,
    long sequence,
    long epoch,
    long price,
    long quantity,
    long previousPrice,
    Party buyer,
    Party seller) {
  /**
   * One side of the fill.
   *
   * @param clientOrderId the ID that the order had when it traded
   * @param reportSequence the position of this side's report of the fill
   */
  public record Party(int firm, long orderId, String clientOrderId, long reportSequence) {
    private static Party readFrom(ByteReader reader) {
      Party party =
          new Party(
              reader.readVarInt(), reader.readVarLong(), reader.readString(), reader.readVarLong());
      if (!ClientOrderId.isValid(party.clientOrderId)) {
        throw new MalformedDataException("invalid clientOrderId in " + party);
      }
      return party;
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarInt(firm);
      writer.writeVarLong(orderId);
      writer.writeString(clientOrderId);
      writer.writeVarLong(reportSequence);
    }
  }

  public Party getParty(Side side) {
    return side == Side.BUY ? buyer : seller;
  }

  public BustedFill withPreviousPrice(long value) {
    return new BustedFill(
        day, instrumentId, sequence, epoch, price, quantity, value, buyer, seller);
  }

  public static BustedFill readFrom(ByteReader reader) {
    return new BustedFill(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        Party.readFrom(reader),
        Party.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(day);
    writer.writeVarInt(instrumentId);
    writer.writeVarLong(sequence);
    writer.writeVarLong(epoch);
    writer.writeVarLong(price);
    writer.writeVarLong(quantity);
    writer.writeVarLong(previousPrice);
    buyer.writeTo(writer);
    seller.writeTo(writer);
  }
}
