package com.rivanne.protocol.wire;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.Reason;

/**
 * The packed encoding of results. See rivanne-client-protocol.xml. They are elements of the message
 * of {@link PackedReport}, because a session's results and reports alternate, and a message of
 * their own would rarely hold more than one.
 */
public final class PackedResults {
  public static final int ELEMENT_BYTES = 20;

  // In the position of a report's length, which is never 0.
  private static final int TAG = 0;
  private static final int REASON_SHIFT = 8;
  private static final int DAY_SHIFT = 16;
  private static final int SHARD_BITS = 16;
  private static final int POSITION_OFFSET = 4;
  private static final int ORDER_ID_OFFSET = 12;

  /** Receives the fields of a result. */
  @FunctionalInterface
  public interface Handler {
    void onAnswer(int shard, long sequence, Reason reason, long orderId, int tradingDay);
  }

  private PackedResults() {}

  public static boolean canPack(long sequence) {
    return sequence >>> (Long.SIZE - SHARD_BITS) == 0;
  }

  public static void writeResult(
      ByteWriter writer, int shard, long sequence, Reason reason, long orderId, int tradingDay) {
    int offset = writer.reserveBytes(ELEMENT_BYTES);
    putResult(writer.getArray(), offset, shard, sequence, reason, orderId, tradingDay);
  }

  public static void putResult(
      byte[] target,
      int offset,
      int shard,
      long sequence,
      Reason reason,
      long orderId,
      int tradingDay) {
    int head = TAG | (reason.getCode() << REASON_SHIFT) | (tradingDay << DAY_SHIFT);
    LittleEndian.putInt(target, offset, head);
    LittleEndian.putLong(target, offset + POSITION_OFFSET, (sequence << SHARD_BITS) | shard);
    LittleEndian.putLong(target, offset + ORDER_ID_OFFSET, orderId);
  }

  /** Returns whether the next element of {@code reader}, which must have one, is a result. */
  public static boolean isResultNext(ByteReader reader) {
    return reader.getArray()[reader.getPosition()] == TAG;
  }

  /** Consumes the next result of {@code reader}, and passes it to {@code handler}. */
  public static void readResult(ByteReader reader, Handler handler) {
    int offset = reader.skipBytes(ELEMENT_BYTES);
    byte[] source = reader.getArray();
    int head = LittleEndian.getInt(source, offset);
    long position = LittleEndian.getLong(source, offset + POSITION_OFFSET);
    handler.onAnswer(
        (char) position,
        position >>> SHARD_BITS,
        Reason.fromCode(Byte.toUnsignedInt((byte) (head >>> REASON_SHIFT))),
        LittleEndian.getLong(source, offset + ORDER_ID_OFFSET),
        head >>> DAY_SHIFT);
  }
}
