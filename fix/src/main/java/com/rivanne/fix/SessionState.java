package com.rivanne.fix;

import com.rivanne.client.ReportCursor;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster stores about a FIX session, so that any gateway can continue it.
 *
 * @param nextInboundSequence the initiator has received the answer to every message before it
 * @param inboundDay no later message arrived before this trading day; 0 if none has arrived
 * @param nextOutboundSequence above every MsgSeqNum that was sent, or will be before the next save
 * @param historyId the history to which the positions belong
 * @param reportSequences for each shard, the position through which the initiator has its reports
 * @param unconfirmedReports every report that was sent after those positions, or null if not known
 */
record SessionState(
    int nextInboundSequence,
    int inboundDay,
    int nextOutboundSequence,
    long highestFillEpoch,
    long historyId,
    long[] reportSequences,
    @Nullable List<SentReport> unconfirmedReports) {
  static final SessionState INITIAL = new SessionState(1, 0, 1, 0, 0, new long[0], List.of());

  private static final int FORMAT_VERSION = 3;

  /** A report, and the MsgSeqNum under which it was sent. */
  record SentReport(int messageSequence, int shard, long reportSequence) {}

  static SessionState readFrom(ByteReader reader) {
    int version = FormatVersions.readVersion(reader, 2, FORMAT_VERSION, "session state");
    int nextInboundSequence = reader.readVarInt();
    int inboundDay = reader.readVarInt();
    int nextOutboundSequence = reader.readVarInt();
    long highestFillEpoch = reader.readVarLong();
    long historyId = version >= 3 ? reader.readVarLong() : 0;
    long[] sequences = new long[reader.readCount()];
    Arrays.setAll(sequences, _ -> reader.readSignedVarLong());
    List<SentReport> reports = reader.readBoolean() ? new ArrayList<>() : null;
    while (reports != null && reader.hasRemaining()) {
      reports.add(
          new SentReport(
              nextOutboundSequence - reader.readVarInt(),
              reader.readVarInt(),
              reader.readVarLong()));
    }
    return new SessionState(
        nextInboundSequence,
        inboundDay,
        nextOutboundSequence,
        highestFillEpoch,
        historyId,
        sequences,
        reports);
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte(FORMAT_VERSION);
    writer.writeVarInt(nextInboundSequence);
    writer.writeVarInt(inboundDay);
    writer.writeVarInt(nextOutboundSequence);
    writer.writeVarLong(highestFillEpoch);
    writer.writeVarLong(historyId);
    writer.writeVarInt(reportSequences.length);
    Arrays.stream(reportSequences).forEach(writer::writeSignedVarLong);
    writer.writeBoolean(unconfirmedReports != null);
    if (unconfirmedReports != null) {
      for (SentReport report : unconfirmedReports) {
        writer.writeVarInt(nextOutboundSequence - report.messageSequence());
        writer.writeVarInt(report.shard());
        writer.writeVarLong(report.reportSequence());
      }
    }
  }

  int resolveInboundDay(int currentDay) {
    return inboundDay == 0 ? currentDay : inboundDay;
  }

  ReportCursor getCursor() {
    return reportSequences.length == 0
        ? ReportCursor.NOW
        : ReportCursor.ofReports(reportSequences, highestFillEpoch, historyId);
  }

  /** After a reset, the initiator cannot say which of the unconfirmed reports it has received. */
  SessionState withSequencesReset() {
    boolean allConfirmed = unconfirmedReports != null && unconfirmedReports.isEmpty();
    return new SessionState(
        1, 0, 1, highestFillEpoch, historyId, reportSequences, allConfirmed ? List.of() : null);
  }

  SessionState withoutUnconfirmedReports() {
    return new SessionState(
        nextInboundSequence,
        inboundDay,
        nextOutboundSequence,
        highestFillEpoch,
        historyId,
        reportSequences,
        null);
  }
}
