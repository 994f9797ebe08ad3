package com.rivanne.node.matching;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.ControlsNotice;
import com.rivanne.cluster.shard.DayNotice;
import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.cluster.shard.Ping;
import com.rivanne.cluster.shard.PresenceBarrier;
import com.rivanne.cluster.shard.QueryResponse;
import com.rivanne.cluster.shard.ReportReader;
import com.rivanne.cluster.shard.ShardMessageType;
import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;

/** The gateway's end of a link, which decodes and keeps every message. */
final class RecordingGateway implements ConnectionHandler {
  final List<LeadershipNotice> notices = new ArrayList<>();
  final List<Reply> replies = new ArrayList<>();
  final List<Position> answeredPositions = new ArrayList<>();
  final List<Reports> feedFrames = new ArrayList<>();
  final List<Reports> pages = new ArrayList<>();
  final List<QueryResult> queryResults = new ArrayList<>();
  final List<MarketMessage> marketMessages = new ArrayList<>();
  Connection connection;
  boolean closed;
  boolean echoesBarriers = true;
  long lastReportTimeUs;
  long lastReadBatchNumber;

  record Position(long batchNumber, int index) {}

  /** A refusal has no {@code reasons}. */
  record Reply(long tenure, long batchNumber, List<Reason> reasons) {}

  record Reports(
      long afterSequence, long throughSequence, long openEpoch, List<Long> clientOrderIds) {}

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    ShardMessageType type = ShardMessageType.readFrom(frame);
    switch (type) {
      case PING -> Ping.checkVersion(frame);
      case PRESENCE_BARRIER -> {
        if (echoesBarriers) {
          PresenceBarrier.readFrom(frame).send(source);
        }
      }
      case LEADERSHIP -> notices.add(LeadershipNotice.readFrom(frame));
      case RESULTS -> readResults(frame);
      case REFUSAL -> replies.add(readReply(new BatchReply().readFrom(frame), frame));
      case FEED -> feedFrames.add(readReports(new ReportReader().wrapFeed(frame)));
      case PAGE -> pages.add(readReports(new ReportReader().wrapPage(frame)));
      case QUERY_RESPONSE -> queryResults.add(QueryResponse.readFrom(frame).result());
      case DAY -> DayNotice.readFrom(frame);
      case CONTROLS -> ControlsNotice.readFrom(frame);
      case MARKET -> marketMessages.add(MarketMessage.readFrom(frame));
      default -> throw new AssertionError("unexpected " + type);
    }
  }

  @Override
  public void onClose(Connection source, String reason) {
    closed = true;
  }

  /** Joins the results of a batch that got several replies. */
  List<Reason> listReasons(long batchNumber) {
    return replies.stream()
        .filter(reply -> reply.batchNumber() == batchNumber)
        .flatMap(reply -> reply.reasons().stream())
        .toList();
  }

  private void readResults(ByteReader frame) {
    BatchReply header = new BatchReply().readFrom(frame);
    lastReadBatchNumber = Math.max(lastReadBatchNumber, header.getBatchNumber());
    if (frame.hasRemaining()) {
      Reply reply = readReply(header, frame);
      replies.add(reply);
      for (int offset = 0; offset < reply.reasons().size(); offset++) {
        answeredPositions.add(new Position(reply.batchNumber(), header.getFirstIndex() + offset));
      }
    }
  }

  private static Reply readReply(BatchReply reply, ByteReader frame) {
    List<Reason> reasons = new ArrayList<>();
    while (frame.hasRemaining()) {
      reasons.add(reply.readResult(frame));
    }
    return new Reply(reply.getTenure(), reply.getBatchNumber(), reasons);
  }

  private Reports readReports(ReportReader reader) {
    List<Long> clientOrderIds = new ArrayList<>();
    while (reader.hasNextReport()) {
      var report = reader.readReport();
      lastReportTimeUs = report.getTimeUs();
      clientOrderIds.add(report.getClientOrderId().getNumber());
    }
    return new Reports(
        reader.getAfterSequence(),
        reader.getThroughSequence(),
        reader.getOpenEpoch(),
        clientOrderIds);
  }
}
