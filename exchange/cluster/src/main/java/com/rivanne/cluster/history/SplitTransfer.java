package com.rivanne.cluster.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Side;

/**
 * Shares that a split moves between one firm and the venue account. Event blocks and pages of fills
 * share its encoding.
 *
 * @param fillNumber it settles as a fill at price 0, so it takes a number among the shard's fills,
 *     but no sequence of its instrument
 * @param change that of the position of {@code firm}
 */
public record SplitTransfer(
    long fillNumber, long epoch, long timeUs, Terms terms, int firm, long change) {
  /** What all transfers of one split share. */
  public record Terms(int instrumentId, int newShares, int oldShares, int venueAccount) {}

  /** Returns the firm that receives the shares as {@code BUY}, and the other as {@code SELL}. */
  public int getFirm(Side side) {
    return (change > 0) == (side == Side.BUY) ? firm : terms.venueAccount;
  }

  public long getQuantity() {
    return Math.abs(change);
  }

  public static SplitTransfer readFrom(ByteReader reader) {
    return new SplitTransfer(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        new Terms(
            reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readVarInt()),
        reader.readVarInt(),
        reader.readSignedVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(fillNumber);
    writer.writeVarLong(epoch);
    writer.writeVarLong(timeUs);
    writer.writeVarInt(terms.instrumentId);
    writer.writeVarInt(terms.newShares);
    writer.writeVarInt(terms.oldShares);
    writer.writeVarInt(terms.venueAccount);
    writer.writeVarInt(firm);
    writer.writeSignedVarLong(change);
  }
}
