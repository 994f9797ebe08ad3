package com.rivanne.cluster.credit;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.FirmSet;
import java.util.List;

/**
 * Gives the shards the result of their previous {@link ExposureReport}s, and asks each for its
 * next. A shard records both in one log entry.
 *
 * @param id rises with each count, also from one leader of the ledger to the next
 * @param receipts by shard. Empty if there is no result, which asks for full reports.
 * @param complete whether the caps of every firm that this count does not name fit within its
 *     remaining credit. Only then do the shards renew them.
 * @param caps {@link ExposureRows} of the firms whose caps change to other than the configured ones
 * @param withdrawnFirms the firms that return to their configured caps
 * @param exactFirms further firms whose every change the next reports must have
 */
@SuppressWarnings("ArrayRecordComponent")
public record CreditCount(
    long id,
    List<Receipt> receipts,
    boolean complete,
    byte[] caps,
    FirmSet withdrawnFirms,
    FirmSet exactFirms) {
  /** The cap of an exposure that is over its limit. */
  public static final long OVER_LIMIT = -1;

  /**
   * What concerns only one shard.
   *
   * @param reportDigest of the report that was counted
   * @param grants {@link ReservationRow}s of that report's requests that are granted
   * @param totals {@link ExposureRows} of the exact sums over all shards, without grants
   */
  public record Receipt(long reportDigest, byte[] grants, byte[] totals) {}

  public static CreditCount createFirst(long id) {
    return new CreditCount(id, List.of(), false, new byte[0], FirmSet.EMPTY, FirmSet.EMPTY);
  }

  public static CreditCount readFrom(ByteReader reader) {
    return new CreditCount(
        reader.readVarLong(),
        ListCodec.readList(
            reader,
            input -> new Receipt(input.readLong(), input.readByteArray(), input.readByteArray())),
        reader.readBoolean(),
        reader.readByteArray(),
        FirmSet.readFrom(reader),
        FirmSet.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(id);
    ListCodec.writeList(
        writer,
        receipts,
        (receipt, output) -> {
          output.writeLong(receipt.reportDigest());
          output.writeByteArray(receipt.grants());
          output.writeByteArray(receipt.totals());
        });
    writer.writeBoolean(complete);
    writer.writeByteArray(caps);
    withdrawnFirms.writeTo(writer);
    exactFirms.writeTo(writer);
  }

  /** Returns the count for the log of {@code shard}, whose only receipt is that shard's. */
  public CreditCount selectShard(int shard) {
    return receipts.isEmpty()
        ? this
        : new CreditCount(
            id, List.of(receipts.get(shard)), complete, caps, withdrawnFirms, exactFirms);
  }
}
