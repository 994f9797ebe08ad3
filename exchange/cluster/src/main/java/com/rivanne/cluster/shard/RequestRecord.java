package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;

/**
 * A reusable holder of a request and its position in a client's stream. The encoding is part of the
 * log format.
 *
 * <pre>
 * record = [0x7F gracePeriodMs sessionId:i64, with cancel-on-disconnect]
 *          attributes position firm instrumentId clientOrderId
 *          [originalClientOrderId, if CANCEL or REPLACE] [price quantity, if NEW or REPLACE]
 * position  = literal | reference
 * literal   = 2*dayStamp streamId:i64 sequence
 * reference = 2*distance+1 sequenceIncrement
 * </pre>
 *
 * <p>Numbers without a type are varints. The attributes are those of {@link
 * OrderRequest#writeAttributes}, with "requires predecessor" as their flag. The day stamp is {@link
 * OrderRequest#getDayStamp}. A reference, which only entries before cluster version 5 have, starts
 * {@code distance} bytes after the literal that it repeats. In a gateway's batch, {@link
 * FixedRecordFormat} may replace everything after the session.
 */
public final class RequestRecord {
  /** Above every alias. */
  public static final int NO_ALIAS = Integer.MAX_VALUE;

  private static final int REQUIRES_PREDECESSOR = 1 << 7;
  // No attributes start with this byte.
  private static final int SESSION_PREFIX = 0x7F;

  private final OrderRequest request = new OrderRequest();
  private long streamId;
  private long sequence;
  private boolean predecessorRequired;
  private long sessionId;
  private int gracePeriodMs;
  private int alias = NO_ALIAS;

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

  /** Returns the number by which a row referred to the stream, or else {@link #NO_ALIAS}. */
  public int getAlias() {
    return alias;
  }

  public RequestRecord setAlias(int value) {
    alias = value;
    return this;
  }

  /** Returns the sender's cancel-on-disconnect session. Valid if there is a grace period. */
  public long getSessionId() {
    return sessionId;
  }

  /** Returns how long the order outlives its session's last connection, or 0 for always. */
  public int getGracePeriodMs() {
    return gracePeriodMs;
  }

  /** Returns whether {@link #writeTo} writes the session, which only an order needs. */
  public boolean hasSession() {
    return gracePeriodMs != 0 && request.hasTerms();
  }

  public RequestRecord setSession(long sessionId, int gracePeriodMs) {
    this.sessionId = sessionId;
    this.gracePeriodMs = gracePeriodMs;
    return this;
  }

  /** Writes the record for a gateway's batch, in the form that is fastest to write and read. */
  public void writeToBatch(ByteWriter writer) {
    if (FixedRecordFormat.canWrite(this)) {
      writeSession(writer);
      FixedRecordFormat.writeRecord(writer, this);
    } else {
      writeTo(writer);
    }
  }

  public void writeTo(ByteWriter writer) {
    writeSession(writer);
    request.writeAttributes(writer, predecessorRequired ? REQUIRES_PREDECESSOR : 0);
    writer.writeVarLong(2L * request.getDayStamp());
    writer.writeLong(streamId);
    writer.writeVarLong(sequence);
    writer.writeVarInt(request.getFirm());
    writer.writeVarInt(request.getInstrumentId());
    writeIds(writer, request);
    if (request.hasTerms()) {
      writer.writeVarLong(request.getPrice());
      writer.writeVarLong(request.getQuantity());
    }
  }

  public RequestRecord readFrom(ByteReader reader) {
    int attributes = reader.readByte();
    gracePeriodMs = 0;
    alias = NO_ALIAS;
    if (attributes == SESSION_PREFIX) {
      gracePeriodMs = reader.readVarInt();
      sessionId = reader.readLong();
      attributes = reader.readByte();
    }
    if (attributes == FixedRecordFormat.PREFIX) {
      return FixedRecordFormat.readRecord(reader, this);
    }
    predecessorRequired = (attributes & REQUIRES_PREDECESSOR) != 0;
    request.readAttributes(attributes, reader);
    readPosition(reader);
    request
        .setFirm(ByteReader.toInt(reader.readVarLongPair()))
        .setInstrumentId(ByteReader.toInt(reader.getSecondValue()));
    readIds(reader, request);
    if (!request.hasTerms()) {
      request.setPrice(Prices.NONE).setQuantity(0);
    } else {
      request.setPrice(reader.readVarLongPair()).setQuantity(reader.getSecondValue());
    }
    return this;
  }

  /** Writes the own ID of {@code request}, and the original one if it has that. */
  public static void writeIds(ByteWriter writer, OrderRequest request) {
    request.getClientOrderId().writeTo(writer);
    if (request.hasOriginalId()) {
      request.getOriginalClientOrderId().writeTo(writer);
    }
  }

  /** Reads the output of {@link #writeIds} into a request that has its attributes already. */
  public static void readIds(ByteReader reader, OrderRequest request) {
    readRequiredId(reader, request.getClientOrderId());
    if (!request.hasOriginalId()) {
      request.getOriginalClientOrderId().clear();
    } else {
      readRequiredId(reader, request.getOriginalClientOrderId());
    }
  }

  private void writeSession(ByteWriter writer) {
    if (hasSession()) {
      writer.writeByte(SESSION_PREFIX);
      writer.writeVarInt(gracePeriodMs);
      writer.writeLong(sessionId);
    }
  }

  private void readPosition(ByteReader reader) {
    int offset = reader.getPosition();
    if ((reader.peekByte() & 1) == 0) {
      readLiteral(reader);
      return;
    }
    long code = reader.readVarLongPair();
    long sequenceIncrement = reader.getSecondValue();
    int endOffset = reader.getPosition();
    reader.setPosition(offset - (code >>> 1));
    readLiteral(reader);
    reader.setPosition(endOffset);
    sequence += sequenceIncrement;
  }

  private void readLiteral(ByteReader reader) {
    long dayCode = reader.readVarLong();
    if ((dayCode & ~(2L * Integer.MAX_VALUE)) != 0) {
      throw new MalformedDataException("request record has an invalid trading day code " + dayCode);
    }
    request.setDayStamp((int) (dayCode >>> 1));
    streamId = reader.readLong();
    sequence = reader.readVarLong();
  }

  private static void readRequiredId(ByteReader reader, ClientOrderId id) {
    if (id.readFrom(reader).isEmpty()) {
      throw new MalformedDataException("request record has an empty client order ID");
    }
  }
}
