package com.rivanne.cluster.history;

import com.rivanne.cluster.control.ChangeCommand.BookSplit.Transfer;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.Side;

/**
 * Shares that a split moves between one firm and the venue account. Event blocks and pages of fills
 * share its encoding.
 *
 * @param fillNumber it settles as a fill at price 0, so it takes a number among the shard's fills,
 *     but no sequence of its instrument
 */
public record SplitTransfer(
    long fillNumber, long epoch, long timeUs, int instrumentId, Split split, Transfer transfer) {
  /** Returns the firm that receives the shares as {@code BUY}, and the other as {@code SELL}. */
  public int getFirm(Side side) {
    return (transfer.change() > 0) == (side == Side.BUY) ? transfer.firm() : split.venueAccount();
  }

  public long getQuantity() {
    return Math.abs(transfer.change());
  }

  public static SplitTransfer readFrom(ByteReader reader) {
    try {
      return new SplitTransfer(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarInt(),
          Split.readFrom(reader),
          Transfer.readFrom(reader));
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException("invalid split transfer: " + exception.getMessage());
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(fillNumber);
    writer.writeVarLong(epoch);
    writer.writeVarLong(timeUs);
    writer.writeVarInt(instrumentId);
    split.writeTo(writer);
    transfer.writeTo(writer);
  }
}
