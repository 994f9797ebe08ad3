package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.wire.ListPosition;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.StreamClosures;
import com.rivanne.transport.Connection;
import java.util.List;

/**
 * Asks the leader of {@code shard} for a linearizable answer. The query ID is the gateway's.
 *
 * @param closedStreamIds unless it is empty, the request is for the closure of these streams
 */
public record QueryRequest(int shard, Query query, List<Long> closedStreamIds) {
  public QueryRequest(int shard, Query query) {
    this(shard, query, List.of());
  }

  public static QueryRequest forClosures(int shard, long queryId, List<Long> streamIds) {
    Query query = StreamClosures.createQuery(shard, streamIds.getFirst()).withQueryId(queryId);
    return new QueryRequest(shard, query, streamIds);
  }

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
            frame.readBoolean() ? ReferenceRejection.readFrom(frame) : null),
        ListCodec.readList(frame, ByteReader::readLong));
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
    ListCodec.writeList(frame, closedStreamIds, (id, target) -> target.writeLong(id));
    connection.endFrame();
  }
}
