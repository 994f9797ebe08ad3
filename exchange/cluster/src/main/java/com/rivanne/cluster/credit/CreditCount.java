package com.rivanne.cluster.credit;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.FirmSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the shards the result of their previous {@link ExposureReport}s, and asks each for its
 * next. A shard records both in one log entry.
 *
 * @param id rises with each count, also from one leader of the ledger to the next
 * @param receipts by shard. Empty if there is no result, which asks for full reports.
 * @param complete whether the shards now have the total of every firm that is over a limit. Only
 *     then do they renew the caps.
 * @param totals {@link ExposureRows} of the sums over all shards, grants included. They replace
 *     those that a shard has of the same firms.
 * @param withdrawnFirms the firms whose totals the shards no longer need
 * @param exactFirms further firms whose every change the next reports must have
 */
@SuppressWarnings("ArrayRecordComponent")
public record CreditCount(
    long id,
    List<Receipt> receipts,
    boolean complete,
    byte[] totals,
    FirmSet withdrawnFirms,
    FirmSet exactFirms) {
  /**
   * What concerns only one shard.
   *
   * @param reportDigest of the report that was counted
   * @param grantedFirms the firms whose requests in that report were counted too
   */
  public record Receipt(long reportDigest, FirmSet grantedFirms) {}

  public static CreditCount createFirst(long id) {
    return new CreditCount(id, List.of(), false, new byte[0], FirmSet.EMPTY, FirmSet.EMPTY);
  }

  public static @Nullable CreditCount readNullable(ByteReader reader) {
    return reader.readBoolean() ? readFrom(reader) : null;
  }

  public static CreditCount readFrom(ByteReader reader) {
    return new CreditCount(
        reader.readVarLong(),
        ListCodec.readList(reader, input -> new Receipt(input.readLong(), FirmSet.readFrom(input))),
        reader.readBoolean(),
        reader.readByteArray(),
        FirmSet.readFrom(reader),
        FirmSet.readFrom(reader));
  }

  public static void writeNullable(ByteWriter writer, @Nullable CreditCount count) {
    writer.writeBoolean(count != null);
    if (count != null) {
      count.writeTo(writer);
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(id);
    ListCodec.writeList(
        writer,
        receipts,
        (receipt, output) -> {
          output.writeLong(receipt.reportDigest());
          receipt.grantedFirms().writeTo(output);
        });
    writer.writeBoolean(complete);
    writer.writeByteArray(totals);
    withdrawnFirms.writeTo(writer);
    exactFirms.writeTo(writer);
  }

  /** Returns the count for the log of {@code shard}, whose only receipt is that shard's. */
  public CreditCount selectShard(int shard) {
    return receipts.isEmpty()
        ? this
        : new CreditCount(
            id, List.of(receipts.get(shard)), complete, totals, withdrawnFirms, exactFirms);
  }
}
