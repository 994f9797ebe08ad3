package com.rivanne.fix.session;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.RequestNumbers;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Which of a session's requests have results that the initiator has confirmed. A request's
 * {@linkplain RequestNumbers number} is its connection's first number plus its MsgSeqNum.
 *
 * @param sessionKey random, or 0 before the first connection
 * @param firstNumber of the latest connection
 * @param confirmedNumber every lower number of its range is confirmed
 * @param shardMask the shards that have given a final result to a request of that range
 * @param endedRanges for each shard, the last earlier range in which it gave a final result
 * @param lacksOnlyReports whether the connection has ended, and the report stream has the result of
 *     every unconfirmed request
 */
public record ConfirmedRequests(
    long sessionKey,
    long firstNumber,
    long confirmedNumber,
    long shardMask,
    List<EndedRange> endedRanges,
    ReportRanges reportRanges,
    boolean lacksOnlyReports) {
  public static final ConfirmedRequests NONE =
      new ConfirmedRequests(0, 0, 0, 0, List.of(), ReportRanges.COMPLETE, false);

  private static final long NUMBERS_PER_CONNECTION = 1L << 31;
  private static final long RANGE_COUNT = 1L << (Long.SIZE - 1 - RequestNumbers.POSITION_BITS);

  /** Shards that are equal modulo 64 share a bit, which can only lose a confirmation. */
  public record EndedRange(long confirmedNumber, long shardMask) {
    private static EndedRange readFrom(ByteReader reader) {
      return new EndedRange(reader.readVarLong(), reader.readVarLong());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarLongPair(confirmedNumber, shardMask);
    }
  }

  static ConfirmedRequests readFrom(ByteReader reader) {
    return new ConfirmedRequests(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        ListCodec.readList(reader, EndedRange::readFrom),
        ReportRanges.readFrom(reader),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(sessionKey);
    writer.writeVarLong(firstNumber);
    writer.writeVarLong(confirmedNumber);
    writer.writeVarLong(shardMask);
    ListCodec.writeList(writer, endedRanges, EndedRange::writeTo);
    reportRanges.writeTo(writer);
    writer.writeBoolean(lacksOnlyReports);
  }

  /** Sets the fields of the request for {@code shard} that has the MsgSeqNum {@code sequence}. */
  void stampRequest(OrderRequest request, int shard, int sequence) {
    request
        .setExtensionValue(ExtensionField.SESSION_KEY, sessionKey)
        .setExtensionValue(ExtensionField.REQUEST_NUMBER, firstNumber + sequence)
        .setExtensionValue(ExtensionField.CONFIRMED_NUMBER, confirmedNumber);
    for (EndedRange range : endedRanges) {
      if ((range.shardMask() & (1L << shard)) != 0) {
        request.setExtensionValue(
            ExtensionField.PREVIOUS_CONFIRMED_NUMBER, range.confirmedNumber());
      }
    }
  }

  /**
   * Returns the state of the next connection. Its range is the same only if no result is lost.
   *
   * @param resumesReports whether it sends every report that the initiator has not confirmed
   */
  public ConfirmedRequests startConnection(boolean resumesReports, RandomGenerator random) {
    long nextNumber = firstNumber + NUMBERS_PER_CONNECTION;
    boolean isComplete = confirmedNumber == nextNumber - 1;
    return (isComplete || (lacksOnlyReports && resumesReports))
            && RequestNumbers.getRange(nextNumber) == RequestNumbers.getRange(firstNumber)
        ? new ConfirmedRequests(
            sessionKey,
            nextNumber,
            isComplete ? nextNumber : confirmedNumber,
            shardMask,
            endedRanges,
            reportRanges,
            false)
        : startRange(random);
  }

  /** Leaves the unconfirmed requests so for good. */
  public ConfirmedRequests startRange(RandomGenerator random) {
    long number = random.nextLong(1, RANGE_COUNT) << RequestNumbers.POSITION_BITS;
    List<EndedRange> ranges =
        Stream.concat(
                endedRanges.stream()
                    .map(
                        old -> new EndedRange(old.confirmedNumber(), old.shardMask() & ~shardMask)),
                Stream.of(new EndedRange(confirmedNumber, shardMask)))
            .filter(range -> range.shardMask() != 0)
            .toList();
    long key = sessionKey == 0 ? random.nextLong(1, Long.MAX_VALUE) : sessionKey;
    return new ConfirmedRequests(key, number, number, 0, ranges, reportRanges, false);
  }

  /** Notes that {@code shard} has had a request of the current range, with its confirmations. */
  ConfirmedRequests withShard(int shard) {
    long mask = shardMask | (1L << shard);
    return mask == shardMask ? this : copyWith(confirmedNumber, mask, reportRanges, false);
  }

  ConfirmedRequests withReportRanges(ReportRanges ranges) {
    return copyWith(confirmedNumber, shardMask, ranges, lacksOnlyReports);
  }

  /** Returns whether the reports of an earlier connection's requests are not confirmed yet. */
  boolean awaitsEarlierReports() {
    return confirmedNumber < firstNumber;
  }

  /** Confirms the earlier connections' requests, and this one's before {@code endSequence}. */
  ConfirmedRequests confirmBefore(int endSequence) {
    return withProgress(Math.max(confirmedNumber, firstNumber + endSequence), false);
  }

  /** Returns the state after a connection whose results are all confirmed. */
  ConfirmedRequests confirmConnection() {
    return withProgress(firstNumber + NUMBERS_PER_CONNECTION - 1, false);
  }

  /** Returns the state after a connection whose unconfirmed results are all reports. */
  ConfirmedRequests awaitReports() {
    return withProgress(confirmedNumber, true);
  }

  private ConfirmedRequests withProgress(long newConfirmedNumber, boolean newLacksOnlyReports) {
    return copyWith(newConfirmedNumber, shardMask, reportRanges, newLacksOnlyReports);
  }

  private ConfirmedRequests copyWith(
      long newConfirmedNumber, long mask, ReportRanges ranges, boolean newLacksOnlyReports) {
    return new ConfirmedRequests(
        sessionKey,
        firstNumber,
        newConfirmedNumber,
        mask,
        endedRanges,
        ranges,
        newLacksOnlyReports);
  }
}
