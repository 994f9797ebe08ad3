package com.rivanne.fix.session;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.wire.SwapCheckpoint;
import java.util.Arrays;
import java.util.Comparator;

/**
 * The value of one copy of a {@link ReplicatedCheckpoint}: the state of a Paxos acceptor.
 *
 * <pre>
 * value = writerId:i64 [1 promisedBallot:i64 ballot:i64 writeNumber:i64] payload
 * </pre>
 *
 * @param writerId random, identifies the connection that wrote the record
 * @param promisedBallot the copy accepts no payload of a lower ballot
 * @param ballot that of the payload, or 0 while the home copy is the only one
 * @param writeNumber orders the payloads of one ballot
 */
@SuppressWarnings("ArrayRecordComponent")
record CopyRecord(
    long writerId, long promisedBallot, long ballot, long writeNumber, byte[] payload) {
  static final int MAX_PAYLOAD_BYTES = SwapCheckpoint.MAX_VALUE_BYTES - 4 * Long.BYTES - 1;
  static final CopyRecord EMPTY = new CopyRecord(0, 0, 0, 0, new byte[0]);
  static final Comparator<CopyRecord> PAYLOAD_ORDER =
      Comparator.comparingLong(CopyRecord::ballot).thenComparingLong(CopyRecord::writeNumber);

  // No payload starts with this byte, so a value of an earlier release has ballot 0.
  private static final int BALLOT_MARKER = 1;
  private static final long MAX_NUMBER = 1L << 62;

  static CopyRecord decodeValue(byte[] value) {
    if (value.length == 0) {
      return EMPTY;
    }
    ByteReader reader = new ByteReader(value);
    long writerId = reader.readLong();
    if (reader.readByte() != BALLOT_MARKER) {
      return new CopyRecord(0, 0, 0, 0, Arrays.copyOfRange(value, Long.BYTES, value.length));
    }
    return new CopyRecord(
        writerId,
        readNumber(reader),
        readNumber(reader),
        readNumber(reader),
        Arrays.copyOfRange(value, reader.getPosition(), value.length));
  }

  byte[] encodeValue() {
    ByteWriter writer = new ByteWriter();
    writer.writeLong(writerId);
    writer.writeByte(BALLOT_MARKER);
    writer.writeLong(promisedBallot);
    writer.writeLong(ballot);
    writer.writeLong(writeNumber);
    writer.writeBytes(payload);
    return writer.toByteArray();
  }

  private static long readNumber(ByteReader reader) {
    long number = reader.readLong();
    if (number < 0 || number > MAX_NUMBER) {
      throw new MalformedDataException("a ballot or writeNumber is out of range");
    }
    return number;
  }
}
