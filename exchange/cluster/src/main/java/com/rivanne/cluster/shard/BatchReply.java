package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Reason;
import com.rivanne.transport.Connection;

/**
 * Encodes and decodes an answer to one {@link RequestBatch}: a refusal, or the results of
 * consecutive requests. Each request gets one result, and those of one stream arrive in order. An
 * answer without results shows that the leader has read the batch. Reusable and not thread-safe.
 */
public final class BatchReply {
  private int shard;
  private long tenure;
  private long batchNumber;
  private int firstIndex;
  private long orderId;
  private int tradingDay;

  /** Starts a frame. The caller appends each result with {@link #writeResult} and ends it. */
  public static ByteWriter beginResults(
      Connection connection, int shard, long tenure, long batchNumber, int firstIndex) {
    ByteWriter frame = ShardMessageType.RESULTS.beginFrame(connection);
    writeHeader(frame, shard, tenure, batchNumber, firstIndex);
    return frame;
  }

  public static void writeResult(ByteWriter writer, Reason reason, long orderId, int tradingDay) {
    writer.writeByte(reason.getCode());
    writer.writeVarLong(orderId);
    writer.writeVarInt(tradingDay);
  }

  /**
   * States that the sender does not lead in the tenure of {@code batch}, so that this batch and
   * every later one of that tenure and link did nothing.
   */
  public static void sendRefusal(Connection connection, RequestBatch batch) {
    ByteWriter frame = ShardMessageType.REFUSAL.beginFrame(connection);
    writeHeader(frame, batch.getShard(), batch.getTenure(), batch.getBatchNumber(), 0);
    connection.endFrame();
  }

  /** Reads the header and leaves {@code frame} at the first result, if there is one. */
  public BatchReply readFrom(ByteReader frame) {
    shard = frame.readVarInt();
    tenure = frame.readVarLong();
    batchNumber = frame.readVarLong();
    firstIndex = frame.readByte();
    return this;
  }

  /** Reads the next result and returns its reason. The getters give the rest. */
  public Reason readResult(ByteReader frame) {
    Reason reason = Reason.fromCode(frame.readByte());
    orderId = frame.readVarLong();
    tradingDay = frame.readVarInt();
    return reason;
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

  /** Returns the index, within its batch, of the request that the first result answers. */
  public int getFirstIndex() {
    return firstIndex;
  }

  public long getOrderId() {
    return orderId;
  }

  /** Returns the day that recorded the result, or 0 if none did. */
  public int getTradingDay() {
    return tradingDay;
  }

  private static void writeHeader(
      ByteWriter frame, int shard, long tenure, long batchNumber, int firstIndex) {
    frame.writeVarInt(shard);
    frame.writeVarLong(tenure);
    frame.writeVarLong(batchNumber);
    frame.writeByte(firstIndex);
  }
}
