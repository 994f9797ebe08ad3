package com.rivanne.fix.session;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.RequestNumbers;
import java.util.random.RandomGenerator;

/**
 * Which of a session's requests have results that the initiator has confirmed. A request's
 * {@linkplain RequestNumbers number} is its connection's first number plus its MsgSeqNum.
 *
 * @param sessionKey random, or 0 before the first connection
 * @param firstNumber of the latest connection
 * @param confirmedNumber every lower number of its range is confirmed
 * @param previousConfirmedNumber the same for an earlier range, or 0
 * @param lacksOnlyReports whether the connection has ended, and the report stream has the result of
 *     every unconfirmed request
 */
public record ConfirmedRequests(
    long sessionKey,
    long firstNumber,
    long confirmedNumber,
    long previousConfirmedNumber,
    boolean lacksOnlyReports) {
  public static final ConfirmedRequests NONE = new ConfirmedRequests(0, 0, 0, 0, false);

  private static final long NUMBERS_PER_CONNECTION = 1L << 31;
  private static final long RANGE_COUNT = 1L << (Long.SIZE - 1 - RequestNumbers.POSITION_BITS);

  static ConfirmedRequests readFrom(ByteReader reader) {
    return new ConfirmedRequests(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(sessionKey);
    writer.writeVarLong(firstNumber);
    writer.writeVarLong(confirmedNumber);
    writer.writeVarLong(previousConfirmedNumber);
    writer.writeBoolean(lacksOnlyReports);
  }

  /** Sets the fields of the request that has the MsgSeqNum {@code sequence}. */
  void stampRequest(OrderRequest request, int sequence) {
    request
        .setExtensionValue(ExtensionField.SESSION_KEY, sessionKey)
        .setExtensionValue(ExtensionField.REQUEST_NUMBER, firstNumber + sequence)
        .setExtensionValue(ExtensionField.CONFIRMED_NUMBER, confirmedNumber)
        .setExtensionValue(ExtensionField.PREVIOUS_CONFIRMED_NUMBER, previousConfirmedNumber);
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
            previousConfirmedNumber,
            false)
        : startRange(random);
  }

  /** Leaves the unconfirmed requests so for good. */
  public ConfirmedRequests startRange(RandomGenerator random) {
    long number = random.nextLong(1, RANGE_COUNT) << RequestNumbers.POSITION_BITS;
    boolean hasConfirmedAny =
        confirmedNumber != RequestNumbers.getRange(confirmedNumber) << RequestNumbers.POSITION_BITS;
    return new ConfirmedRequests(
        sessionKey == 0 ? random.nextLong(1, Long.MAX_VALUE) : sessionKey,
        number,
        number,
        hasConfirmedAny ? confirmedNumber : previousConfirmedNumber,
        false);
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
    return new ConfirmedRequests(
        sessionKey, firstNumber, newConfirmedNumber, previousConfirmedNumber, newLacksOnlyReports);
  }
}
