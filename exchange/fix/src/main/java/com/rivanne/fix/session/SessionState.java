package com.rivanne.fix.session;

import com.rivanne.client.ReportCursor;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.fix.reports.SentReport;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster stores about a FIX session, so that any gateway can continue it.
 *
 * <p>Some engines count the Logout that refuses a Logon as a received message, and then expect a
 * higher number than the gateway has stored. The gateway cannot tell whether an engine did, but
 * each refused Logon has also used one of the initiator's own numbers. So the gateway raises the
 * {@code MsgSeqNum} of its next Logon by as many numbers as the initiator has used beyond the
 * stored one. If the Logon has {@code NextExpectedMsgSeqNum}, it raises it only up to that value.
 * The counted numbers may be those of missed reports. So for each unread number before its Logon
 * that the initiator does not resend as an application message, one more unconfirmed report is sent
 * again, with {@code PossResend}.
 *
 * @param nextInboundSequence the initiator has received the answer to every message before it
 * @param firstUnreadSequence the last connection has processed every inbound MsgSeqNum before it
 * @param inboundDay no later message arrived before this trading day; 0 if none has arrived
 * @param nextOutboundSequence above every MsgSeqNum that was sent, or will be before the next save
 * @param historyId the history to which the positions belong
 * @param firm the last Logon's {@link SessionOptions#firm}, or {@link #UNKNOWN_FIRM}
 * @param unconfirmedRejects those that the next connection must repeat
 * @param confirmedRequests tells the shards which requests can have no retry
 * @param failedReplaces the latest ones, oldest first, whose ClOrdIDs a later request may name
 * @param resumePoints the latest is the position through which the initiator has its reports
 * @param unconfirmedReports every report that was sent after that position, or null if not known
 */
public record SessionState(
    int nextInboundSequence,
    int firstUnreadSequence,
    int inboundDay,
    int nextOutboundSequence,
    long highestFillEpoch,
    long historyId,
    int firm,
    List<StoredReject> unconfirmedRejects,
    Refusals refusals,
    ConfirmedRequests confirmedRequests,
    List<FailedReplace> failedReplaces,
    ResumePoints resumePoints,
    @Nullable List<SentReport> unconfirmedReports) {
  /** How many MsgSeqNums a save reserves, and so how far they jump after a gateway has failed. */
  public static final int RESERVED_SEQUENCES = 1_000_000;

  public static final int MAX_SEQUENCE = 2_000_000_000;
  public static final int UNKNOWN_FIRM = -1;
  public static final SessionState INITIAL =
      new SessionState(
          1,
          1,
          0,
          1,
          0,
          0,
          UNKNOWN_FIRM,
          List.of(),
          Refusals.NONE,
          ConfirmedRequests.NONE,
          List.of(),
          ResumePoints.of(new long[0]),
          List.of());

  private static final int FORMAT_VERSION = 7;
  // Has no history ID or failed replaces, and the confirmed position as its only resume point.
  private static final int OLDEST_FORMAT_VERSION = 2;

  static SessionState readFrom(ByteReader reader) {
    int version =
        FormatVersions.readVersion(reader, OLDEST_FORMAT_VERSION, FORMAT_VERSION, "session state");
    int nextInboundSequence = reader.readVarInt();
    int firstUnreadSequence = version >= 7 ? reader.readVarInt() : nextInboundSequence;
    int inboundDay = reader.readVarInt();
    int nextOutboundSequence = reader.readVarInt();
    long highestFillEpoch = reader.readVarLong();
    long historyId = version > OLDEST_FORMAT_VERSION ? reader.readVarLong() : 0;
    boolean hasVersion4Fields = version >= 4;
    int firm = hasVersion4Fields ? reader.readVarInt() - 1 : UNKNOWN_FIRM;
    Refusals refusals = hasVersion4Fields ? Refusals.readFrom(reader) : Refusals.NONE;
    if (version == 5) {
      skipClockOffsets(reader);
    }
    ConfirmedRequests confirmedRequests =
        version >= 7 ? ConfirmedRequests.readFrom(reader) : ConfirmedRequests.NONE;
    StoredReject[] rejects = new StoredReject[version >= 6 ? reader.readCount() : 0];
    Arrays.setAll(rejects, _ -> StoredReject.readFrom(reader));
    FailedReplace[] replaces =
        new FailedReplace[version > OLDEST_FORMAT_VERSION ? reader.readCount() : 0];
    Arrays.setAll(replaces, _ -> FailedReplace.readFrom(reader));
    List<FailedReplace> failedReplaces = List.of(replaces);
    long[] sequences = new long[reader.readCount()];
    Arrays.setAll(sequences, _ -> reader.readSignedVarLong());
    ResumePoints points =
        version == OLDEST_FORMAT_VERSION
            ? ResumePoints.of(sequences)
            : ResumePoints.readIncrements(sequences, reader);
    List<SentReport> reports = reader.readBoolean() ? new ArrayList<>() : null;
    while (reports != null && reader.hasRemaining()) {
      reports.add(
          new SentReport(
              nextOutboundSequence - reader.readVarInt(),
              reader.readVarInt(),
              reader.readVarLong(),
              hasVersion4Fields && reader.readBoolean()));
    }
    return new SessionState(
        nextInboundSequence,
        firstUnreadSequence,
        inboundDay,
        nextOutboundSequence,
        highestFillEpoch,
        historyId,
        firm,
        List.of(rejects),
        refusals,
        confirmedRequests,
        failedReplaces,
        points,
        reports);
  }

  private static void skipClockOffsets(ByteReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      reader.readSignedVarLong();
      reader.readLong();
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte(FORMAT_VERSION);
    writer.writeVarInt(nextInboundSequence);
    writer.writeVarInt(firstUnreadSequence);
    writer.writeVarInt(inboundDay);
    writer.writeVarInt(nextOutboundSequence);
    writer.writeVarLong(highestFillEpoch);
    writer.writeVarLong(historyId);
    writer.writeVarInt(firm + 1);
    refusals.writeTo(writer);
    confirmedRequests.writeTo(writer);
    writer.writeVarInt(unconfirmedRejects.size());
    unconfirmedRejects.forEach(reject -> reject.writeTo(writer));
    writer.writeVarInt(failedReplaces.size());
    failedReplaces.forEach(replace -> replace.writeTo(writer));
    long[] oldestSequences = resumePoints.getOldestReportSequences();
    writer.writeVarInt(oldestSequences.length);
    Arrays.stream(oldestSequences).forEach(writer::writeSignedVarLong);
    resumePoints.writeIncrements(writer);
    writer.writeBoolean(unconfirmedReports != null);
    if (unconfirmedReports != null) {
      for (SentReport report : unconfirmedReports) {
        writer.writeVarInt(nextOutboundSequence - report.messageSequence());
        writer.writeVarInt(report.shard());
        writer.writeVarLong(report.reportSequence());
        writer.writeBoolean(report.repeated());
      }
    }
  }

  /** A credential can write its own checkpoints, so a stored state is untrusted input. */
  void validateFields(int shardCount) {
    checkField(nextInboundSequence > 0, "nextInboundSequence");
    checkField(firstUnreadSequence >= nextInboundSequence, "firstUnreadSequence");
    checkField(nextOutboundSequence > 0, "nextOutboundSequence");
    checkField(inboundDay >= 0 && inboundDay <= Limits.MAX_TRADING_DAY, "inboundDay");
    checkField(highestFillEpoch >= 0, "highestFillEpoch");
    checkField(resumePoints.isValid(shardCount), "resumePoints");
    checkField(
        failedReplaces.stream().allMatch(replace -> ClientOrderId.isValid(replace.originalId())),
        "failedReplaces");
    if (unconfirmedReports != null) {
      for (SentReport report : unconfirmedReports) {
        checkField(report.shard() >= 0 && report.shard() < shardCount, "shard");
        checkField(report.messageSequence() > 0, "messageSequence");
        checkField(report.reportSequence() > 0, "reportSequence");
      }
    }
  }

  private static void checkField(boolean valid, String fieldName) {
    if (!valid) {
      throw new MalformedDataException(fieldName + " is out of range");
    }
  }

  public int resolveInboundDay(int currentDay) {
    return inboundDay == 0 ? currentDay : inboundDay;
  }

  public ReportCursor getCursor() {
    long[] reportSequences = resumePoints.getReportSequences();
    return reportSequences.length == 0
        ? ReportCursor.NOW
        : ReportCursor.ofReports(reportSequences, highestFillEpoch, historyId);
  }

  /** After a reset, the initiator cannot say which of the unconfirmed reports it has received. */
  public SessionState withSequencesReset() {
    boolean allConfirmed = unconfirmedReports != null && unconfirmedReports.isEmpty();
    return new SessionState(
        1,
        1,
        0,
        1,
        highestFillEpoch,
        historyId,
        firm,
        List.of(),
        Refusals.NONE,
        confirmedRequests,
        failedReplaces,
        ResumePoints.of(resumePoints.getReportSequences()),
        allConfirmed ? List.of() : null);
  }

  public SessionState withNextOutboundSequence(int sequence) {
    return withSequences(sequence, refusals);
  }

  public SessionState withSequences(int outboundSequence, Refusals newRefusals) {
    return copyWith(
        outboundSequence, newRefusals, failedReplaces, resumePoints, unconfirmedReports);
  }

  /** Starts the reports anew, so that no ResendRequest leads back before {@code sequences}. */
  public SessionState withReportStart(long[] sequences, boolean mayRepeatReports) {
    ReportRanges ranges =
        confirmedRequests
            .reportRanges()
            .restartReports(resumePoints.getReportSequences(), sequences);
    return withReportRanges(ranges)
        .withReports(ResumePoints.of(sequences), mayRepeatReports ? null : List.of());
  }

  /** Withdraws the confirmation of the reports from {@code messageSequence} on. */
  public SessionState rewindTo(int messageSequence) {
    return messageSequence < resumePoints.getMessageSequence()
        ? withOnlyResumePoints(resumePoints.rewindTo(messageSequence))
        : this;
  }

  /** Returns a shorter state that loses no report, or null if there is none. */
  @Nullable SessionState shrinkState() {
    if (unconfirmedReports != null) {
      return withOnlyResumePoints(resumePoints);
    }
    if (resumePoints.hasInteriorPoint()) {
      return withOnlyResumePoints(resumePoints.withoutInteriorPoint());
    }
    if (failedReplaces.isEmpty()) {
      ReportRanges empty = ReportRanges.createEmpty(resumePoints.getReportSequences().length);
      return confirmedRequests.reportRanges().equals(empty) ? null : withReportRanges(empty);
    }
    List<FailedReplace> laterReplaces = failedReplaces.subList(1, failedReplaces.size());
    return copyWith(nextOutboundSequence, refusals, laterReplaces, resumePoints, null);
  }

  private SessionState withReportRanges(ReportRanges ranges) {
    return new SessionState(
        nextInboundSequence,
        firstUnreadSequence,
        inboundDay,
        nextOutboundSequence,
        highestFillEpoch,
        historyId,
        firm,
        unconfirmedRejects,
        refusals,
        confirmedRequests.withReportRanges(ranges),
        failedReplaces,
        resumePoints,
        unconfirmedReports);
  }

  private SessionState withOnlyResumePoints(ResumePoints points) {
    return withReports(points, null);
  }

  private SessionState withReports(ResumePoints points, @Nullable List<SentReport> reports) {
    return copyWith(nextOutboundSequence, refusals, failedReplaces, points, reports);
  }

  private SessionState copyWith(
      int outboundSequence,
      Refusals newRefusals,
      List<FailedReplace> replaces,
      ResumePoints points,
      @Nullable List<SentReport> reports) {
    return new SessionState(
        nextInboundSequence,
        firstUnreadSequence,
        inboundDay,
        outboundSequence,
        highestFillEpoch,
        historyId,
        firm,
        unconfirmedRejects,
        newRefusals,
        confirmedRequests,
        replaces,
        points,
        reports);
  }
}
