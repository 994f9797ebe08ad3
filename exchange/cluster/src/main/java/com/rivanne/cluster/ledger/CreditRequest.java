package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;

/**
 * Asks the ledger's leader for the exposures of those of {@code firms} that have a credit limit.
 *
 * @param firstFirm where the page starts
 * @param minPercent unless 0, leaves out the firms that use no more than this share of any limit
 */
public record CreditRequest(long requestId, FirmSet firms, int firstFirm, int minPercent)
    implements LedgerMessage {
  static final int TYPE = 20;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    firms.writeTo(writer);
    writer.writeVarInt(firstFirm);
    writer.writeVarInt(minPercent);
  }

  static CreditRequest readFields(ByteReader reader) {
    return new CreditRequest(
        reader.readVarLong(), FirmSet.readFrom(reader), reader.readVarInt(), reader.readVarInt());
  }
}
