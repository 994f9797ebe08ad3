package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.wire.ListPosition;
import com.rivanne.protocol.wire.Query;
import com.rivanne.transport.Connection;

/** Asks the leader of {@code shard} for a linearizable answer. The query ID is the gateway's. */
public record QueryRequest(int shard, Query query) {
  public static QueryRequest readFrom(ByteReader frame) {
    return new QueryRequest(
        frame.readVarInt(),
        new Query(
            frame.readVarLong(),
            frame.readVarInt(),
            frame.readInt(),
            frame.readVarLong(),
            new ClientOrderId().readFrom(frame),
            frame.readVarLong(),
            ListPosition.readNullable(frame),
            frame.readBoolean() ? ReferenceRejection.readFrom(frame) : null));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.QUERY_REQUEST.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeVarLong(query.queryId());
    frame.writeVarInt(query.firm());
    frame.writeInt(query.instrumentId());
    frame.writeVarLong(query.orderId());
    query.clientOrderId().writeTo(frame);
    frame.writeVarLong(query.detailSequence());
    ListPosition.writeNullable(frame, query.listPosition());
    frame.writeBoolean(query.rejection() != null);
    if (query.rejection() != null) {
      query.rejection().writeTo(frame);
    }
    connection.endFrame();
  }
}
