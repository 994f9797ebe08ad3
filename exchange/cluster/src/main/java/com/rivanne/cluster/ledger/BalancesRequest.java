package com.rivanne.cluster.ledger;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;

/** Asks any ledger replica for the first {@link BalancesPage} of a range of firms. */
public record BalancesRequest(long requestId, long epoch, int firstFirm, int lastFirm)
    implements LedgerMessage {
  static final int TYPE = 5;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    writer.writeVarLong(epoch);
    writer.writeVarInt(firstFirm);
    writer.writeVarInt(lastFirm);
  }

  static BalancesRequest readFields(ByteReader reader) {
    var request =
        new BalancesRequest(
            reader.readVarLong(), reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
    if (request.epoch < 0
        || request.firstFirm > request.lastFirm
        || request.lastFirm > ClusterConfig.MAX_FIRM_COUNT) {
      throw new MalformedDataException("invalid range in " + request);
    }
    return request;
  }
}
