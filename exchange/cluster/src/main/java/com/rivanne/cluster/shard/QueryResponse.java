package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.wire.ListPosition;
import com.rivanne.protocol.wire.OrderDetails;
import com.rivanne.protocol.wire.OrderTerms;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.transport.Connection;
import java.util.List;

/**
 * One shard's answer to a {@link QueryRequest}. The gateway repeats the request if the result's
 * reason is not {@link Reason#NONE}.
 *
 * @param firm the owner of the matches, by which the gateway authorizes a query that names no firm
 */
public record QueryResponse(int shard, int firm, QueryResult result) {
  private static final int MAX_SMALL_ANSWER_BYTES = 4 << 10;

  public static QueryResponse readFrom(ByteReader frame) {
    return new QueryResponse(
        frame.readVarInt(),
        frame.readVarInt(),
        new QueryResult(
            frame.readVarLong(),
            Reason.fromCode(frame.readByte()),
            ListCodec.readList(frame, QueryResponse::readMatch),
            frame.readVarInt(),
            ListPosition.readNullable(frame),
            frame.readBoolean() ? FirmExposure.readFrom(frame) : null));
  }

  /**
   * Sends a refusal instead if the matches exceed a frame, or are large while {@code connection}
   * has a backlog.
   */
  public void send(Connection connection) {
    int matchBytes = result.estimateMatchBytes();
    if (matchBytes > QueryResult.MAX_MATCH_BYTES) {
      createRefusal(QueryResult.TOO_MANY_MATCHES).writeFrame(connection);
    } else if (matchBytes > MAX_SMALL_ANSWER_BYTES
        && connection.getQueuedBytes() > Connection.MAX_FRAME_BYTES) {
      createRefusal(Reason.SHARD_QUEUE_FULL).writeFrame(connection);
    } else {
      writeFrame(connection);
    }
  }

  private QueryResponse createRefusal(Reason reason) {
    return new QueryResponse(shard, firm, new QueryResult(result.queryId(), reason, List.of()));
  }

  private void writeFrame(Connection connection) {
    ByteWriter frame = ShardMessageType.QUERY_RESPONSE.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeVarInt(firm);
    frame.writeVarLong(result.queryId());
    frame.writeByte(result.reason().getCode());
    ListCodec.writeList(frame, result.matches(), QueryResponse::writeMatch);
    frame.writeVarInt(result.archivedDay());
    ListPosition.writeNullable(frame, result.listPosition());
    frame.writeBoolean(result.exposure() != null);
    if (result.exposure() != null) {
      result.exposure().writeTo(frame);
    }
    connection.endFrame();
  }

  private static QueryResult.Match readMatch(ByteReader reader) {
    return new QueryResult.Match(
        reader.readVarInt(),
        reader.readVarLong(),
        OrderStatus.fromCode(reader.readByte()),
        Reason.fromCode(reader.readByte()),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBoolean()
            ? new OrderTerms(
                Side.fromCode(reader.readByte()),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                CancelCause.fromCode(reader.readByte()))
            : null,
        reader.readBoolean() ? readDetails(reader) : null);
  }

  private static OrderDetails readDetails(ByteReader reader) {
    return new OrderDetails(
        reader.readString(),
        reader.readString(),
        Side.fromCode(reader.readByte()),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        NetChange.joinHalves(reader.readLong(), reader.readLong()),
        CancelCause.fromCode(reader.readByte()),
        reader.readVarLong());
  }

  private static void writeMatch(QueryResult.Match match, ByteWriter writer) {
    writer.writeVarInt(match.instrumentId());
    writer.writeVarLong(match.orderId());
    writer.writeByte(match.status().getCode());
    writer.writeByte(match.reason().getCode());
    writer.writeVarLong(match.filledQuantity());
    writer.writeVarInt(match.tradingDay());
    OrderTerms terms = match.terms();
    writer.writeBoolean(terms != null);
    if (terms != null) {
      writer.writeByte(terms.side().getCode());
      writer.writeVarLong(terms.price());
      writer.writeVarLong(terms.remainingQuantity());
      writer.writeVarLong(terms.timeUs());
      writer.writeByte(terms.cancelCause().getCode());
    }
    OrderDetails details = match.details();
    writer.writeBoolean(details != null);
    if (details != null) {
      writer.writeString(details.clientOrderId());
      writer.writeString(details.cancelClientOrderId());
      writer.writeByte(details.side().getCode());
      writer.writeVarLong(details.price());
      writer.writeVarLong(details.quantity());
      writer.writeVarLong(details.filledQuantity());
      writer.writeLong(details.filledValue().shiftRight(Long.SIZE).longValue());
      writer.writeLong(details.filledValue().longValue());
      writer.writeByte(details.cancelCause().getCode());
      writer.writeVarLong(details.reportSequence());
    }
  }
}
