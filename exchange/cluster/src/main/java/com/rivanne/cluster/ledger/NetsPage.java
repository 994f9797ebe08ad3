package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * All rows of the requested firms from the request's position up to {@code next}. A page may be
 * empty although more rows follow, because the work for one page is bounded.
 *
 * @param slices in epoch order and at most one for each epoch; none for an epoch without rows or a
 *     summary to report
 * @param next the position for the next request; the request's own if its epoch is not settled
 * @param settledEpoch the last epoch that the answering replica has applied
 */
public record NetsPage(
    long requestId, List<EpochSlice> slices, NetsPosition next, long settledEpoch)
    implements LedgerMessage {
  static final int TYPE = 2;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    ListCodec.writeList(writer, slices, EpochSlice::writeTo);
    next.writeTo(writer);
    writer.writeVarLong(settledEpoch);
  }

  static NetsPage readFields(ByteReader reader) {
    return new NetsPage(
        reader.readVarLong(),
        ListCodec.readList(reader, EpochSlice::readFrom),
        NetsPosition.readFrom(reader),
        reader.readVarLong());
  }
}
