package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;

/**
 * A reusable holder of a request and its position in a client's stream. The encoding is part of the
 * log format. A record depends on no other, so batches are joined by copying their bytes.
 *
 * <pre>
 * record = attributes:u8 streamId:i64 sequence tradingDay firm instrumentId clientOrderId
 *          [originalClientOrderId, unless NEW] [price quantity, unless CANCEL]
 * </pre>
 *
 * <p>Fields without a type are varints. Bit 7 of the attributes is "requires predecessor".
 */
public final class RequestRecord {
  private static final int REQUIRES_PREDECESSOR = 1 << 7;

  private final OrderRequest request = new OrderRequest();
  private long streamId;
  private long sequence;
  private boolean predecessorRequired;

  public OrderRequest getRequest() {
    return request;
  }

  public long getStreamId() {
    return streamId;
  }

  /** Returns the number of the request within its stream and shard, from 1. */
  public long getSequence() {
    return sequence;
  }

  public boolean isPredecessorRequired() {
    return predecessorRequired;
  }

  public RequestRecord setStreamPosition(
      long streamId, long sequence, boolean predecessorRequired) {
    this.streamId = streamId;
    this.sequence = sequence;
    this.predecessorRequired = predecessorRequired;
    return this;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte(request.getAttributes() | (predecessorRequired ? REQUIRES_PREDECESSOR : 0));
    writer.writeLong(streamId);
    writer.writeVarLong(sequence);
    writer.writeVarInt(request.getTradingDay());
    writer.writeVarInt(request.getFirm());
    writer.writeVarInt(request.getInstrumentId());
    request.getClientOrderId().writeTo(writer);
    if (request.getAction() != Action.NEW) {
      request.getOriginalClientOrderId().writeTo(writer);
    }
    if (request.getAction() != Action.CANCEL) {
      writer.writeVarLong(request.getPrice());
      writer.writeVarLong(request.getQuantity());
    }
  }

  public RequestRecord readFrom(ByteReader reader) {
    int attributes = reader.readByte();
    predecessorRequired = (attributes & REQUIRES_PREDECESSOR) != 0;
    streamId = reader.readLong();
    sequence = reader.readVarLong();
    request
        .setAttributes(attributes)
        .setTradingDay(reader.readVarInt())
        .setFirm(reader.readVarInt())
        .setInstrumentId(reader.readVarInt());
    readRequiredId(reader, request.getClientOrderId());
    if (request.getAction() == Action.NEW) {
      request.getOriginalClientOrderId().clear();
    } else {
      readRequiredId(reader, request.getOriginalClientOrderId());
    }
    if (request.getAction() == Action.CANCEL) {
      request.setPrice(Prices.NONE).setQuantity(0);
    } else {
      request.setPrice(reader.readVarLong()).setQuantity(reader.readVarLong());
    }
    return this;
  }

  private static void readRequiredId(ByteReader reader, ClientOrderId id) {
    if (id.readFrom(reader).isEmpty()) {
      throw new MalformedDataException("request record has an empty client order ID");
    }
  }
}
