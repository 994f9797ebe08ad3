package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.FirmExposure;
import java.util.List;

/**
 * One page of the answer to a {@link CreditRequest}.
 *
 * @param refusal why there is no answer, or else empty
 * @param staleShards the shards whose parts are from before the request
 * @param rows in order of their firms; a page with {@link #MAX_ROW_COUNT} may have a successor
 */
public record CreditResponse(
    long requestId, String refusal, List<Integer> staleShards, List<Row> rows)
    implements LedgerMessage {
  public static final int MAX_ROW_COUNT = 65_536;

  static final int TYPE = 21;

  /** A firm's exposure over all shards, which includes the orders that have a reservation. */
  public record Row(int firm, FirmExposure exposure) {}

  public static CreditResponse createRefusal(CreditRequest request, String reason) {
    return new CreditResponse(request.requestId(), reason, List.of(), List.of());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    writer.writeString(refusal);
    ListCodec.writeList(writer, staleShards, (shard, output) -> output.writeVarInt(shard));
    ListCodec.writeList(
        writer,
        rows,
        (row, output) -> {
          output.writeVarInt(row.firm());
          row.exposure().writeTo(output);
        });
  }

  static CreditResponse readFields(ByteReader reader) {
    return new CreditResponse(
        reader.readVarLong(),
        reader.readString(),
        ListCodec.readList(reader, ByteReader::readVarInt),
        ListCodec.readList(
            reader, input -> new Row(input.readVarInt(), FirmExposure.readFrom(input))));
  }
}
