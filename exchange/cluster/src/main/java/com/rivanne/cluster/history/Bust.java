package com.rivanne.cluster.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Side;

/**
 * The reversal of one fill. Event blocks, snapshots and pages of fills share its encoding.
 *
 * @param reportSequence the position of the buyer's report, which the seller's follows
 * @param fillNumber the reversal settles as a fill with opposite sides, so it takes a number among
 *     the shard's fills, but no sequence of its instrument
 * @param epoch the epoch in which the reversal settles, which follows that of the fill
 * @param commandId tells the command that caused the bust from those that repeated it
 * @param buyerOpenQuantity what remained of the buy order in the book at the bust, or 0
 */
public record Bust(
    long reportSequence,
    long fillNumber,
    long epoch,
    long timeUs,
    BustedFill fill,
    String reason,
    long commandId,
    long buyerOpenQuantity,
    long sellerOpenQuantity) {
  public long getReportSequence(Side side) {
    return side == Side.BUY ? reportSequence : reportSequence + 1;
  }

  public long getOpenQuantity(Side side) {
    return side == Side.BUY ? buyerOpenQuantity : sellerOpenQuantity;
  }

  public static Bust readFrom(ByteReader reader) {
    return new Bust(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        BustedFill.readFrom(reader),
        reader.readString(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(reportSequence);
    writer.writeVarLong(fillNumber);
    writer.writeVarLong(epoch);
    writer.writeVarLong(timeUs);
    fill.writeTo(writer);
    writer.writeString(reason);
    writer.writeLong(commandId);
    writer.writeVarLong(buyerOpenQuantity);
    writer.writeVarLong(sellerOpenQuantity);
  }
}
