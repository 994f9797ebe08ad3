package com.rivanne.matching.credit;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.FirmSet;
import java.util.List;

/**
 * A count in a log of cluster version 5.
 *
 * @param totals exposure rows of the sums over all shards, grants included
 * @param withdrawnFirms the firms whose totals the shard no longer needs
 */
@SuppressWarnings("ArrayRecordComponent")
record LegacyCreditCount(
    long id,
    List<Receipt> receipts,
    boolean complete,
    byte[] totals,
    FirmSet withdrawnFirms,
    FirmSet exactFirms) {
  record Receipt(long reportDigest, FirmSet grantedFirms) {}

  static LegacyCreditCount readFrom(ByteReader reader) {
    return new LegacyCreditCount(
        reader.readVarLong(),
        ListCodec.readList(reader, input -> new Receipt(input.readLong(), FirmSet.readFrom(input))),
        reader.readBoolean(),
        reader.readByteArray(),
        FirmSet.readFrom(reader),
        FirmSet.readFrom(reader));
  }
}
