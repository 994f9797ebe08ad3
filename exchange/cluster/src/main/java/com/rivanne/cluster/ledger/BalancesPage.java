package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The sums of all changes through the requested epoch, for the firms before {@code nextFirm}.
 *
 * @param rows in the encoding of {@link NetsWriter}, with each firm's instruments ordered by ID
 * @param nextFirm the request's first firm if the replica has not settled the epoch
 */
public record BalancesPage(long requestId, byte[] rows, int nextFirm) implements LedgerMessage {
  static final int TYPE = 6;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    writer.writeByteArray(rows);
    writer.writeVarInt(nextFirm);
  }

  static BalancesPage readFields(ByteReader reader) {
    return new BalancesPage(reader.readVarLong(), reader.readByteArray(), reader.readVarInt());
  }
}
