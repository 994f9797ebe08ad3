package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;

/**
 * A reusable holder of a batch's header, which its {@link RequestRecord}s follow to the end of the
 * frame. Batches are numbered from 1 for each link, shard and tenure.
 */
public final class RequestBatch {
  public static final int MAX_REQUEST_COUNT = 256;

  /** The most requests that a gateway leaves unanswered for one link, shard and tenure. */
  public static final int MAX_IN_FLIGHT_REQUESTS = 32_768;

  private int shard;
  private long tenure;
  private long batchNumber;
  private long fillEpoch;
  private int requestCount;

  public static void send(
      Connection connection,
      int shard,
      long tenure,
      long batchNumber,
      long fillEpoch,
      int requestCount,
      ByteWriter records) {
    ByteWriter frame = ShardMessageType.BATCH.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeVarLong(tenure);
    frame.writeVarLong(batchNumber);
    frame.writeVarLong(fillEpoch);
    frame.writeVarInt(requestCount);
    frame.writeBytes(records);
    connection.endFrame();
  }

  /** Reads the header and leaves {@code frame} at the first record. */
  public RequestBatch readFrom(ByteReader frame) {
    shard = frame.readVarInt();
    tenure = frame.readVarLong();
    batchNumber = frame.readVarLong();
    fillEpoch = frame.readVarLong();
    requestCount = frame.readCount();
    if (requestCount < 1 || requestCount > MAX_REQUEST_COUNT) {
      throw new MalformedDataException(
          "requestCount " + requestCount + " is outside 1.." + MAX_REQUEST_COUNT);
    }
    return this;
  }

  public int getShard() {
    return shard;
  }

  public long getTenure() {
    return tenure;
  }

  public long getBatchNumber() {
    return batchNumber;
  }

  /** Returns the highest epoch of a fill that the gateway has seen, or 0. */
  public long getFillEpoch() {
    return fillEpoch;
  }

  public int getRequestCount() {
    return requestCount;
  }
}
